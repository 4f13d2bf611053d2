#include <algorithm>
#include <limits>

#include "cli/cluster/member_query.h"
#include "cli/cluster/node_lock.h"
#include "cli/cluster/selector.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

// Jobs that were open when the removal began can move slots back to the shard.
constexpr int kMaxDrainCount = 5;

// Omits the shards that `add-shard` has only planned.
std::set<ShardId> list_formed_shards(const ClusterMap& map) {
  const std::set<ShardId> planned_ids = map.list_planned_additions();
  const std::map<ShardId, SlotSet> slots_by_owner = map.group_slots_by_owner();
  std::set<ShardId> ids;
  for (const auto& [id, shard] : map.get_shards()) {
    if (!planned_ids.contains(id) || slots_by_owner.contains(id)) {
      ids.insert(id);
    }
  }
  return ids;
}

bool is_only_planned(const ClusterMap& map, ShardId id) {
  return map.find_shard(id) != nullptr && !list_formed_shards(map).contains(id);
}

// The removed nodes may be stopped only once the tombstone no longer depends on them.
Status check_tombstone_spread(ClusterClient& cluster, ShardId removed_id) {
  for (const ShardId id : list_formed_shards(cluster.get_map())) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                            cluster.run_on_primary(id, {"CLUSTER", "GETMAP"}));
    ClusterMap map;
    SLOTKV_RETURN_IF_ERROR(map.merge_encoded(reply.text));
    if (!map.is_shard_removed(removed_id)) {
      return make_error("shard {} has not received the removal", abbreviate_id(id));
    }
  }
  return {};
}

// The maps may lack a handoff to a planned shard, but the log of its source does not, unless a
// forced recovery has lost it.
Status check_formed_shards_own_all_slots(ClusterClient& cluster) {
  SlotSet other_slots{{kAllSlots}};
  for (const ShardId id : list_formed_shards(cluster.get_map())) {
    SLOTKV_ASSIGN_OR_RETURN(const NodeState primary, cluster.fetch_primary_state(id));
    if (!primary.is_serving() || primary.awaits_plan) {
      return make_error("{} is not serving: {}", format_address(primary.address), primary.reason);
    }
    if (primary.migrating_slot_count > 0) {
      return make_error("slots of shard {} are migrating", abbreviate_id(id));
    }
    other_slots.erase_set(primary.owned_slots);
  }
  return other_slots.is_empty()
             ? Status()
             : make_error("no other shard owns slots {}", format_slot_set(other_slots));
}

Status check_shard_not_awaited(ClusterClient& cluster, ShardId id) {
  for (const ShardId other_id : list_formed_shards(cluster.get_map())) {
    if (const Result<NodeState> primary = cluster.fetch_primary_state(other_id);
        primary && primary->awaits_plan) {
      return make_error(
          "shard {} may have formed and taken slots that the forced recovery of shard {} has no "
          "record of; start its nodes, or accept the loss of its data with 'slotkv shard recover "
          "--node {} --skip-other-shards' and repeat this command",
          abbreviate_id(id), abbreviate_id(other_id), format_address(primary->address));
    }
  }
  return {};
}

Status check_planned_shard_stopped(ClusterClient& cluster, ShardId id, bool is_fenced) {
  if (cluster.get_map().is_shard_removed(id)) {
    return {};
  }
  if (!is_only_planned(cluster.get_map(), id)) {
    return make_error("shard {} has formed meanwhile; repeat the command", abbreviate_id(id));
  }
  SLOTKV_ASSIGN_OR_RETURN(const ShardRecord shard, copy_shard_record(cluster.get_map(), id));
  const MemberStates members = query_members(cluster, shard);
  SLOTKV_RETURN_IF_ERROR(members.status);
  if (!members.running_members.empty()) {
    return make_error(
        "shard {} has not formed, but its member {} is running; stop its members, or repeat "
        "'slotkv cluster add-shard'",
        abbreviate_id(id), format_address(members.running_members.front().address));
  }
  SLOTKV_RETURN_IF_ERROR(check_shard_not_awaited(cluster, id));
  if (const Status status = check_fenced(members.missing_members, is_fenced); !status) {
    return make_error(
        "no node knows that shard {} has formed, so its removal copies no data, and {}",
        abbreviate_id(id), status.get_error().message);
  }
  return {};
}

Status cancel_planned_shard(ClusterClient& cluster, ShardId id, bool is_fenced) {
  SLOTKV_ASSIGN_OR_RETURN(const ShardRecord shard, copy_shard_record(cluster.get_map(), id));
  // A concurrent `add-shard` could found the shard on empty nodes at its addresses.
  std::vector<Endpoint> endpoints;
  for (const NodeRecord& node : shard.nodes) {
    if (cluster.fetch_node_state(node.address.get_client_endpoint())) {
      endpoints.push_back(node.address.get_client_endpoint());
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(
      const NodeLock lock,
      NodeLock::acquire_nodes(cluster.get_connections(), endpoints, cluster.get_timeout()));
  Status precondition;
  const auto attempt = [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
    precondition = check_planned_shard_stopped(cluster, id, is_fenced);
    SLOTKV_RETURN_IF_ERROR(precondition);
    if (!cluster.get_map().is_shard_removed(id)) {
      SLOTKV_RETURN_IF_ERROR(check_formed_shards_own_all_slots(cluster));
    }
    for (const ShardId other_id : list_formed_shards(cluster.get_map())) {
      SLOTKV_RETURN_IF_ERROR(
          cluster.run_on_primary(other_id, {"CLUSTER", "CANCELSHARD", format_identifier(id)}));
    }
    // A primary logs the tombstone after its reply, so only the next reply follows that commit.
    return cluster.get_map().is_shard_removed(id)
               ? Status()
               : make_error("the map still has shard {}", abbreviate_id(id));
  };
  return retry_until_success(cluster.get_timeout(), attempt, [&] { return precondition; });
}

// Returns false if the shard owns slots again.
Result<bool> retire_drained_shard(ClusterClient& cluster, ShardId id) {
  bool has_slots = false;
  // The primary refuses while it owns a slot or holds a decision that a target has not confirmed.
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
    if (!cluster.get_map().is_shard_removed(id)) {
      const Result<NodeState> primary = cluster.fetch_primary_state(id);
      has_slots = primary && !primary->owned_slots.is_empty();
      if (has_slots) {
        return {};
      }
      SLOTKV_RETURN_IF_ERROR(cluster.run_on_primary(id, {"CLUSTER", "RETIRESHARD"}));
    }
    return check_tombstone_spread(cluster, id);
  }));
  return !has_slots;
}

Status set_retiring(ClusterClient& cluster, ShardId id, bool is_retiring) {
  return retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
    if (!cluster.get_map().is_shard_removed(id)) {
      SLOTKV_RETURN_IF_ERROR(
          cluster.run_on_primary(id, {"CLUSTER", "RETIRESHARD", is_retiring ? "BEGIN" : "CANCEL"}));
    }
    return {};
  });
}

// Returns the shards that are retiring or removed.
std::set<ShardId> list_leaving_shards(ClusterClient& cluster) {
  std::ignore = cluster.refresh_map();
  std::set<ShardId> ids = fetch_retiring_shards(cluster);
  ids.merge(std::set(cluster.get_map().get_removed_shard_ids()));
  return ids;
}

Status drain_and_retire_shard(ClusterClient& cluster, ShardId id, const RebalanceOptions& options) {
  for (int drain_count = 0; drain_count < kMaxDrainCount; ++drain_count) {
    const std::set<ShardId> leaving_ids = list_leaving_shards(cluster);
    if (!cluster.get_map().is_shard_removed(id)) {
      if (const Status status = run_rebalance(cluster, options, id); !status) {
        // A concurrent removal of a target invalidates the plan.
        if (std::ranges::includes(leaving_ids, list_leaving_shards(cluster))) {
          return status;
        }
        continue;
      }
    }
    SLOTKV_ASSIGN_OR_RETURN(const bool is_retired, retire_drained_shard(cluster, id));
    if (is_retired) {
      return {};
    }
  }
  return make_error(
      "shard {} still has slots after {} drains; end the imports and other removals, and repeat "
      "the "
      "command",
      abbreviate_id(id), kMaxDrainCount);
}

// A retiring shard refuses slots, so concurrent removals cannot drain into each other.
Status remove_formed_shard(ClusterClient& cluster, ShardId id, RebalanceOptions options) {
  // No slot moves between the remaining shards for the sake of balance.
  options.tolerance_percent = std::numeric_limits<double>::max();
  if (options.is_dry_run) {
    return cluster.get_map().is_shard_removed(id) ? Status() : run_rebalance(cluster, options, id);
  }
  SLOTKV_RETURN_IF_ERROR(set_retiring(cluster, id, /*is_retiring=*/true));
  Status status = drain_and_retire_shard(cluster, id, options);
  if (!status) {
    // If this fails too, `cluster check` warns of the retiring shard.
    std::ignore = cluster.run_on_primary(id, {"CLUSTER", "RETIRESHARD", "CANCEL"});
  }
  return status;
}

}  // namespace

Status run_remove_shard(ClusterClient& cluster, std::string_view selector,
                        const RebalanceOptions& options, bool is_fenced) {
  SLOTKV_ASSIGN_OR_RETURN(const ShardId id, select_shard(cluster, selector));
  SLOTKV_RETURN_IF_ERROR(check_feature_enabled(cluster, kTopologyChangesFeature));
  if (is_only_planned(cluster.get_map(), id)) {
    cluster.fetch_all_maps();
  }
  // A primary delays its first record while a member is missing.
  if (!is_only_planned(cluster.get_map(), id) || cluster.fetch_primary_state(id)) {
    SLOTKV_RETURN_IF_ERROR(remove_formed_shard(cluster, id, options));
  } else if (options.is_dry_run) {
    SLOTKV_RETURN_IF_ERROR(check_shard_not_awaited(cluster, id));
    SLOTKV_RETURN_IF_ERROR(check_formed_shards_own_all_slots(cluster));
    print_line("Shard {} has never formed, so no slot would move.", abbreviate_id(id));
  } else {
    SLOTKV_RETURN_IF_ERROR(cancel_planned_shard(cluster, id, is_fenced));
  }
  if (!options.is_dry_run) {
    print_line("Shard {} is removed. Its nodes can be stopped.", abbreviate_id(id));
  }
  return {};
}

Status run_cancel_removal(ClusterClient& cluster, std::string_view selector) {
  SLOTKV_ASSIGN_OR_RETURN(const ShardId id, select_shard(cluster, selector));
  SLOTKV_RETURN_IF_ERROR(set_retiring(cluster, id, /*is_retiring=*/false));
  if (cluster.get_map().is_shard_removed(id)) {
    return make_error("shard {} is already removed", abbreviate_id(id));
  }
  print_line("Shard {} accepts slots again.", abbreviate_id(id));
  return {};
}

}  // namespace slotkv::cli
