// Gives the slots of a shard that has lost all its copies to a new, empty shard. One BOOTSTRAP
// carries the tombstone, the new shard and the assignments, so they commit and spread together.
// Every other shard fences the lost one first, so its nodes find no witness after that.

#include <algorithm>

#include "cli/cluster/bootstrap.h"
#include "cli/cluster/health.h"
#include "cli/cluster/placement.h"
#include "cli/cluster/selector.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

Status check_no_surviving_member(const ClusterSnapshot& snapshot, const ShardRecord& lost_shard,
                                 bool is_fenced) {
  for (const NodeRecord& node : lost_shard.nodes) {
    if (const NodeState* state = snapshot.find_state(node.id);
        state != nullptr && state->shard_id == lost_shard.id) {
      return make_error("{} is still a member of shard {}; use 'slotkv shard recover'",
                        format_address(node.address), abbreviate_id(lost_shard.id));
    }
  }
  return check_silent_members_stopped(snapshot, lost_shard, is_fenced ? SIZE_MAX : 0);
}

Status check_majority_applied(ClusterClient& cluster, const NodeState& primary) {
  size_t voter_count = 0;
  size_t applied_count = 0;
  for (const MemberState& member : primary.members) {
    voter_count += member.is_voter ? 1 : 0;
    if (member.is_voter && member.is_serving) {
      const Result<NodeState> state = cluster.fetch_node_state(member.endpoint);
      applied_count += state && state->commit_index >= primary.commit_index ? 1 : 0;
    }
  }
  if (2 * applied_count <= voter_count) {
    return make_error("{} of {} voters of shard {} have applied index={}", applied_count,
                      voter_count, abbreviate_id(primary.shard_id), primary.commit_index);
  }
  return {};
}

// A shard of version 1 cannot store a fence, and relies on the tombstone alone.
Status fence_lost_shard(ClusterClient& cluster, ShardId witness_id, ShardId lost_id) {
  NodeState primary;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
    SLOTKV_ASSIGN_OR_RETURN(primary, cluster.fetch_primary_state(witness_id));
    if (primary.shard_format_version >= kFormatVersion2) {
      SLOTKV_RETURN_IF_ERROR(cluster.run_on_primary(
          witness_id, {"CLUSTER", "FENCESHARD", format_identifier(lost_id)}));
      SLOTKV_ASSIGN_OR_RETURN(primary, cluster.fetch_primary_state(witness_id));
    }
    return {};
  }));
  return retry_until_success(cluster.get_timeout(),
                             [&] { return check_majority_applied(cluster, primary); });
}

// A handoff from the lost shard is known at least to its target, so every primary must answer.
Status fetch_maps_of_other_shards(ClusterClient& cluster, const ClusterMap& map, ShardId lost_id) {
  for (const auto& [id, shard] : map.get_shards()) {
    if (id != lost_id) {
      SLOTKV_ASSIGN_OR_RETURN(const NodeState primary, cluster.fetch_primary_state(id));
      SLOTKV_RETURN_IF_ERROR(cluster.fetch_map(primary.address.get_client_endpoint()));
    }
  }
  return {};
}

ClusterMap substitute_shard(ClusterMap map, ShardId lost_id, const ShardRecord& new_shard) {
  map.merge_shard_removal(lost_id);
  map.merge_shard(new_shard);
  for (const Slot slot : map.group_slots_by_owner()[lost_id].list_slots()) {
    map.merge_assignment({slot, slot}, {map.get_assignment(slot).epoch + 1, new_shard.id});
  }
  return map;
}

Result<ShardId> create_substitute(ClusterClient& cluster, ShardId lost_id,
                                  const std::vector<NodeState>& nodes,
                                  const SlotSet& reserved_slots, bool is_fenced) {
  const ClusterSnapshot snapshot = fetch_snapshot(cluster);
  const ShardRecord& lost_shard = *snapshot.map.find_shard(lost_id);
  SLOTKV_RETURN_IF_ERROR(check_no_surviving_member(snapshot, lost_shard, is_fenced));
  SLOTKV_RETURN_IF_ERROR(fetch_maps_of_other_shards(cluster, snapshot.map, lost_id));
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeRecord> records, make_node_records(nodes));
  for (const auto& [id, shard] : snapshot.map.get_shards()) {
    if (id != lost_id) {
      SLOTKV_RETURN_IF_ERROR(fence_lost_shard(cluster, id, lost_id));
    }
  }
  // A member that has started meanwhile may have been confirmed before the last fence.
  SLOTKV_RETURN_IF_ERROR(check_no_surviving_member(fetch_snapshot(cluster), lost_shard, is_fenced));
  Random random = make_id_generator();
  const ShardRecord new_shard = plan_shards(records, random).front();
  SLOTKV_RETURN_IF_ERROR(bootstrap_shards(
      cluster, substitute_shard(cluster.get_map(), lost_id, new_shard), nodes, reserved_slots));
  return new_shard.id;
}

// Only the tombstone tells a node of the lost shard that it is discarded.
Status check_tombstone_committed(ClusterClient& cluster, ShardId shard_id, ShardId lost_id) {
  SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
  SLOTKV_RETURN_IF_ERROR(cluster.fetch_primary_state(shard_id));
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                          cluster.run_on_primary(shard_id, {"CLUSTER", "GETMAP"}));
  ClusterMap map;
  SLOTKV_RETURN_IF_ERROR(map.merge_encoded(reply.text));
  if (!map.is_shard_removed(lost_id)) {
    return make_error("shard {} has not heard of the removal", abbreviate_id(shard_id));
  }
  // A primary logs a tombstone at once, and answers a read only after all before it has committed.
  SLOTKV_RETURN_IF_ERROR(cluster.run_on_primary(shard_id, {"DBSIZE"}));
  return {};
}

}  // namespace

Status run_recreate(ClusterClient& cluster, std::string_view shard_selector,
                    const std::vector<Endpoint>& endpoints, const SlotSet& reserved_slots,
                    bool is_fenced) {
  if (endpoints.size() != kNodesPerShard) {
    return make_error("new_node_count={}, expected {}", endpoints.size(), kNodesPerShard);
  }
  SLOTKV_ASSIGN_OR_RETURN(const ShardId lost_id, select_shard(cluster, shard_selector));
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeState> nodes,
                          fetch_distinct_nodes(cluster, endpoints));
  ShardId new_id = nodes.front().shard_id;
  if (!cluster.get_map().is_shard_removed(lost_id)) {
    SLOTKV_ASSIGN_OR_RETURN(new_id,
                            create_substitute(cluster, lost_id, nodes, reserved_slots, is_fenced));
  } else if (!new_id) {
    return make_error("shard {} is already removed", abbreviate_id(lost_id));
  }
  SLOTKV_RETURN_IF_ERROR(wait_until_shard_healthy(cluster, new_id));
  const ClusterMap map = cluster.get_map();
  for (const auto& entry : map.get_shards()) {
    SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&] {
      return check_tombstone_committed(cluster, entry.first, lost_id);
    }));
  }
  print_line("Shard {} has replaced shard {}, whose data directories must never be started again.",
             abbreviate_id(new_id), abbreviate_id(lost_id));
  print_line("If the lost shard had slot groups, repeat their 'slotkv cluster group add'.");
  return {};
}

}  // namespace slotkv::cli
