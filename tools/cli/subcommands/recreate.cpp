// Gives the slots of a shard that has lost all its copies to a new, empty shard. One BOOTSTRAP
// carries the tombstone, the new shard and the assignments, so they commit and spread together.
// Every other shard fences the lost one first, so its nodes find no witness after that. They also
// record each attempt's new shard before it exists, so that the next attempt can discard it.

#include <algorithm>
#include <set>

#include "cli/cluster/bootstrap.h"
#include "cli/cluster/health.h"
#include "cli/cluster/member_query.h"
#include "cli/cluster/placement.h"
#include "cli/cluster/recreation_marker.h"
#include "cli/cluster/selector.h"
#include "cli/cluster/shard_fence.h"
#include "cli/cluster/slot_plan.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"
#include "util/features.h"
#include "util/recovery_epoch.h"

namespace slotkv::cli {
namespace {

// The shards that an attempt needs, and those that it does without.
struct ShardPartition {
  std::vector<ShardId> witness_ids;
  std::set<ShardId> other_lost_ids;
};

// Concurrent attempts would fence each other's substitutes. Those with different `endpoints` share
// the lock on the first shard that serves slots. Safety does not depend on the lock.
Result<NodeLock> lock_attempt(ClusterClient& cluster, ShardId lost_id,
                              const std::vector<Endpoint>& endpoints) {
  std::set<Endpoint> locked_endpoints;
  for (const auto& [id, slots] : cluster.get_map().group_slots_by_owner()) {
    const ShardRecord* shard = cluster.get_map().find_shard(id);
    if (id == lost_id || shard == nullptr || !locked_endpoints.empty()) {
      continue;
    }
    for (const NodeRecord& node : shard->nodes) {
      if (cluster.fetch_node_state(node.address.get_client_endpoint())) {
        locked_endpoints.insert(node.address.get_client_endpoint());
      }
    }
  }
  locked_endpoints.insert(endpoints.begin(), endpoints.end());
  return prepare_new_nodes(cluster, {locked_endpoints.begin(), locked_endpoints.end()});
}

// Returns the members that do not answer.
Result<std::vector<std::string>> check_no_surviving_member(ClusterClient& cluster,
                                                           const ShardRecord& shard,
                                                           std::string_view advice) {
  MemberStates members = query_members(cluster, shard);
  SLOTKV_RETURN_IF_ERROR(members.status);
  if (!members.running_members.empty()) {
    return make_error("{} is still a member of shard {}; {}",
                      format_address(members.running_members.front().address),
                      abbreviate_id(shard.id), advice);
  }
  return std::move(members.missing_members);
}

Result<std::vector<std::string>> check_shard_lost(ClusterClient& cluster, ShardId lost_id) {
  const ShardRecord* shard = cluster.get_map().find_shard(lost_id);
  if (shard == nullptr) {
    return make_error("shard {} has been removed meanwhile", abbreviate_id(lost_id));
  }
  return check_no_surviving_member(cluster, *shard, "use 'slotkv shard recover'");
}

// Shards that share their hosts are lost together, and none of them could go first if each needed
// all others. Appends the members of the other lost shards to `missing_members`.
ShardPartition partition_shards(ClusterClient& cluster, ShardId lost_id,
                                std::vector<std::string>& missing_members) {
  ShardPartition partition;
  const ClusterSnapshot snapshot = fetch_snapshot(cluster);
  for (const auto& [id, shard] : snapshot.map.get_shards()) {
    if (id == lost_id) {
      continue;
    }
    const MemberStates members = query_members(snapshot, shard);
    if (members.status && members.running_members.empty()) {
      partition.other_lost_ids.insert(id);
      std::ranges::copy(members.missing_members, std::back_inserter(missing_members));
    } else {
      partition.witness_ids.push_back(id);
    }
  }
  return partition;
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

Result<client::Reply> run_on_witness(ClusterClient& cluster, ShardId witness_id,
                                     const client::Command& command) {
  client::Reply reply;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
    SLOTKV_ASSIGN_OR_RETURN(reply, cluster.run_on_primary(witness_id, command));
    return {};
  }));
  return reply;
}

Status fence_shard(ClusterClient& cluster, std::span<const ShardId> witness_ids, ShardId id) {
  for (const ShardId witness_id : witness_ids) {
    SLOTKV_RETURN_IF_ERROR(
        run_on_witness(cluster, witness_id, {"CLUSTER", "FENCESHARD", format_identifier(id)}));
    std::optional<NodeState> primary;
    SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
      if (!primary) {
        SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
        SLOTKV_ASSIGN_OR_RETURN(primary, cluster.fetch_primary_state(witness_id));
      }
      return check_majority_applied(cluster, *primary);
    }));
  }
  return {};
}

// Returns a map of the substitutes that the witnesses knew before, from any attempt.
Result<ClusterMap> register_substitute(ClusterClient& cluster, std::span<const ShardId> witness_ids,
                                       ShardId lost_id, const ShardRecord* new_shard) {
  ClusterMap planned;
  planned.set_cluster_id(cluster.get_map().get_cluster_id());
  if (new_shard != nullptr) {
    planned.merge_shard(*new_shard);
  }
  const client::Command command{"CLUSTER", "ADDSUBSTITUTE", format_identifier(lost_id),
                                planned.encode_map()};
  ClusterMap substitutes;
  for (const ShardId witness_id : witness_ids) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                            run_on_witness(cluster, witness_id, command));
    SLOTKV_RETURN_IF_ERROR(substitutes.merge_encoded(reply.text));
  }
  return substitutes;
}

Status check_substitutes_stopped(ClusterClient& cluster, const ClusterMap& substitutes) {
  for (const auto& [id, shard] : substitutes.get_shards()) {
    SLOTKV_RETURN_IF_ERROR(check_no_surviving_member(
        cluster, shard,
        "an earlier 'slotkv shard recreate' has created it. Let its nodes reach the cluster and "
        "repeat the command with them, or stop them"));
  }
  return {};
}

// Fences the lost shard and the substitutes of all earlier attempts, and returns the latter. Of two
// concurrent attempts, one either fails or is among the other's earlier ones.
Result<ClusterMap> fence_former_owners(ClusterClient& cluster, std::span<const ShardId> witness_ids,
                                       ShardId lost_id, const ShardRecord& new_shard) {
  SLOTKV_ASSIGN_OR_RETURN(ClusterMap substitutes,
                          register_substitute(cluster, witness_ids, lost_id, nullptr));
  SLOTKV_RETURN_IF_ERROR(check_substitutes_stopped(cluster, substitutes));
  SLOTKV_RETURN_IF_ERROR(fence_shard(cluster, witness_ids, lost_id));
  for (const auto& [id, shard] : substitutes.get_shards()) {
    SLOTKV_RETURN_IF_ERROR(fence_shard(cluster, witness_ids, id));
  }
  SLOTKV_ASSIGN_OR_RETURN(const ClusterMap latest_substitutes,
                          register_substitute(cluster, witness_ids, lost_id, &new_shard));
  for (const auto& [id, shard] : latest_substitutes.get_shards()) {
    if (id != new_shard.id && substitutes.find_shard(id) == nullptr) {
      return make_error("another 'slotkv shard recreate' of shard {} is running",
                        abbreviate_id(lost_id));
    }
  }
  return substitutes;
}

// A handoff from the lost shard is known at least to its target, so every primary must answer.
// Returns the slots that their logs own.
Result<SlotSet> fetch_maps_of_witnesses(ClusterClient& cluster,
                                        std::span<const ShardId> witness_ids) {
  SlotSet owned_slots;
  for (const ShardId id : witness_ids) {
    SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
      SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
      SLOTKV_ASSIGN_OR_RETURN(const NodeState primary, cluster.fetch_primary_state(id));
      if (!primary.is_serving()) {
        return make_error("{} is not serving: {}", format_address(primary.address), primary.reason);
      }
      owned_slots.insert_set(primary.owned_slots);
      return cluster.fetch_map(primary.address.get_client_endpoint());
    }));
  }
  return owned_slots;
}

// Returns the slots of which a witness holds a whole copy, from a migration to or from `lost_id`.
Result<SlotSet> fetch_copied_slots(ClusterClient& cluster, std::span<const ShardId> witness_ids,
                                   ShardId lost_id) {
  SlotSet slots;
  for (const ShardId id : witness_ids) {
    SLOTKV_ASSIGN_OR_RETURN(const NodeState primary, cluster.fetch_primary_state(id));
    if (kRetainedSlotsFeature.is_enabled(primary.shard_format_version)) {
      SLOTKV_ASSIGN_OR_RETURN(const SlotReport report, fetch_report(cluster, primary));
      for (const SlotCopy& copy : report.copies) {
        slots.insert_set(copy.peer_id == lost_id ? copy.slots : SlotSet{});
      }
    }
  }
  return slots;
}

ClusterMap substitute_shard(ClusterMap map, ShardId lost_id, const ShardRecord& new_shard,
                            const ClusterMap& earlier_substitutes, const SlotSet& served_slots) {
  SlotSet slots = map.group_slots_by_owner()[lost_id];
  // A recovered shard may have kept a slot whose handoff to the lost one it has lost.
  slots.erase_set(served_slots);
  map.merge_shard_removal(lost_id);
  for (const auto& [id, shard] : earlier_substitutes.get_shards()) {
    map.merge_shard_removal(id);
  }
  map.merge_shard(new_shard);
  SlotEpoch epoch;
  for (const Slot slot : SlotSet{{kAllSlots}}.list_slots()) {
    epoch = std::max(epoch, map.get_assignment(slot).epoch);
  }
  epoch = epoch + (1 + earlier_substitutes.get_shards().size()) * kSubstituteEpochStep;
  for (const SlotRange range : slots.ranges) {
    map.merge_assignment(range, {epoch, new_shard.id});
  }
  return map;
}

// The new shard needs an answer from every shard of its first map.
ClusterMap omit_shards(const ClusterMap& map, const std::set<ShardId>& ids) {
  MapDelta records = map.export_buckets(MapBucketSet().set());
  std::erase_if(records.shards, [&](const ShardRecord& shard) { return ids.contains(shard.id); });
  ClusterMap remaining_map;
  remaining_map.set_cluster_id(map.get_cluster_id());
  remaining_map.merge_delta(records);
  return remaining_map;
}

// A shard that is only stopped may own slots that the map assigns to the lost one. So it counts as
// lost only once an operator has tried to recreate it too.
Status check_other_losses_accepted(ClusterClient& cluster, const ShardPartition& partition,
                                   ShardId lost_id, const ShardRecord& new_shard) {
  for (const ShardId id : partition.other_lost_ids) {
    SLOTKV_ASSIGN_OR_RETURN(const ClusterMap substitutes,
                            register_substitute(cluster, partition.witness_ids, id, nullptr));
    if (substitutes.get_shards().empty()) {
      SLOTKV_RETURN_IF_ERROR(
          register_substitute(cluster, partition.witness_ids, lost_id, &new_shard));
      return make_error(
          "no member of shard {} answers either. Start it, or if it is lost too, empty the data "
          "directories of both shards and run 'slotkv shard recreate' for it. Then repeat this "
          "command",
          abbreviate_id(id));
    }
  }
  return {};
}

// An unconfirmed substitute can be in the map without slots. It is discarded, and not recreated.
Status exclude_stopped_substitutes(ClusterClient& cluster, ShardId lost_id,
                                   ShardPartition& partition) {
  if (partition.other_lost_ids.empty()) {
    return {};
  }
  SLOTKV_ASSIGN_OR_RETURN(const ClusterMap substitutes,
                          register_substitute(cluster, partition.witness_ids, lost_id, nullptr));
  std::map<ShardId, SlotSet> slots_by_owner = cluster.get_map().group_slots_by_owner();
  std::erase_if(partition.other_lost_ids, [&](ShardId id) {
    return substitutes.find_shard(id) != nullptr && slots_by_owner[id].is_empty();
  });
  return {};
}

Result<ShardId> create_substitute(ClusterClient& cluster, ShardId lost_id,
                                  const ShardPartition& partition,
                                  const std::vector<NodeState>& nodes,
                                  const SlotSet& reserved_slots) {
  if (const ShardId id = nodes.front().shard_id) {
    std::vector<ShardId> other_ids = partition.witness_ids;
    std::erase(other_ids, id);
    SLOTKV_ASSIGN_OR_RETURN(const ClusterMap substitutes,
                            register_substitute(cluster, other_ids, lost_id, nullptr));
    if (substitutes.find_shard(id) != nullptr) {
      return make_error(
          "an earlier attempt has created shard {} on these nodes, but the other shards have not "
          "confirmed it. If they can reach it, stop its nodes, empty their data directories, and "
          "repeat this command",
          abbreviate_id(id));
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeRecord> records, make_node_records(nodes));
  Random random = make_id_generator();
  const ShardRecord new_shard = plan_shards(records, random).front();
  SLOTKV_RETURN_IF_ERROR(check_other_losses_accepted(cluster, partition, lost_id, new_shard));
  const std::span<const ShardId> witness_ids = partition.witness_ids;
  // No fence is left behind if a shard has no primary from the start.
  SLOTKV_ASSIGN_OR_RETURN(const SlotSet surviving_slots,
                          fetch_maps_of_witnesses(cluster, witness_ids));
  // A shard that has always owned every slot restarts without a witness, so no fence would stop it.
  if (surviving_slots.is_empty()) {
    return make_error(
        "no surviving shard owns a slot; empty all data directories, and run 'slotkv cluster "
        "create'");
  }
  SLOTKV_ASSIGN_OR_RETURN(const ClusterMap earlier_substitutes,
                          fence_former_owners(cluster, witness_ids, lost_id, new_shard));
  // The slot plan at the end of the command serves these copies, which are better than empty slots.
  SLOTKV_ASSIGN_OR_RETURN(SlotSet served_slots, fetch_copied_slots(cluster, witness_ids, lost_id));
  served_slots.erase_set(reserved_slots);
  SLOTKV_ASSIGN_OR_RETURN(const SlotSet owned_slots, fetch_maps_of_witnesses(cluster, witness_ids));
  served_slots.insert_set(owned_slots);
  // A member that has started meanwhile may have been confirmed before the last fence.
  SLOTKV_RETURN_IF_ERROR(check_shard_lost(cluster, lost_id));
  SLOTKV_RETURN_IF_ERROR(check_substitutes_stopped(cluster, earlier_substitutes));
  SLOTKV_RETURN_IF_ERROR(
      bootstrap_shards(cluster,
                       substitute_shard(omit_shards(cluster.get_map(), partition.other_lost_ids),
                                        lost_id, new_shard, earlier_substitutes, served_slots),
                       nodes, reserved_slots));
  return new_shard.id;
}

// A concurrent attempt fences this one's new shard, and a failed one may have fenced a shard that
// has returned. Either would find no witness after its next restart.
void lift_fences_of_serving_shards(ClusterClient& cluster, const std::set<ShardId>& ids) {
  const ClusterSnapshot snapshot = fetch_snapshot(cluster);
  std::vector<NodeState> primaries;
  std::set<ShardId> serving_ids;
  for (const auto& [id, state] : snapshot.states) {
    if (state && state->role == NodeRole::kPrimary && state->is_serving()) {
      primaries.push_back(*state);
      if (ids.contains(state->shard_id)) {
        serving_ids.insert(state->shard_id);
      }
    }
  }
  for (const NodeState& primary : primaries) {
    std::ignore = lift_shard_fences(cluster, primary, serving_ids);
  }
}

// Only the tombstone tells a node of the lost shard that it is discarded.
Status check_tombstone_committed(ClusterClient& cluster, ShardId shard_id, ShardId lost_id) {
  SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
  // The new shard's record can arrive before the tombstones.
  if (cluster.get_map().is_shard_removed(shard_id)) {
    return {};
  }
  SLOTKV_ASSIGN_OR_RETURN(const NodeState primary, cluster.fetch_primary_state(shard_id));
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                          cluster.run_on_primary(shard_id, {"CLUSTER", "GETMAP"}));
  ClusterMap map;
  SLOTKV_RETURN_IF_ERROR(map.merge_encoded(reply.text));
  if (!map.is_shard_removed(lost_id)) {
    return make_error("shard {} has not heard of the removal", abbreviate_id(shard_id));
  }
  // A primary logs a tombstone at once, and answers only after all earlier entries have committed.
  // A recovered one may refuse reads, so it repeats the fence instead.
  const client::Command barrier =
      get_recovery_epoch(primary.term) != RecoveryEpoch{}
          ? client::Command{"CLUSTER", "FENCESHARD", format_identifier(lost_id)}
          : client::Command{"DBSIZE"};
  SLOTKV_RETURN_IF_ERROR(cluster.run_on_primary(shard_id, barrier));
  return {};
}

}  // namespace

Status run_recreate(ClusterClient& cluster, std::string_view shard_selector,
                    const std::vector<Endpoint>& endpoints, const SlotSet& reserved_slots,
                    bool is_fenced) {
  if (endpoints.size() != kNodesPerShard) {
    return make_error("new_node_count={}, expected {}", endpoints.size(), kNodesPerShard);
  }
  // The wait is conditional, because the other shards may serve only after this command.
  if (!select_shard(cluster, shard_selector)) {
    SLOTKV_RETURN_IF_ERROR(wait_for_current_map(cluster));
  }
  SLOTKV_ASSIGN_OR_RETURN(const ShardId lost_id, select_shard(cluster, shard_selector));
  SLOTKV_ASSIGN_OR_RETURN(const NodeLock lock, lock_attempt(cluster, lost_id, endpoints));
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeState> nodes,
                          fetch_distinct_nodes(cluster, endpoints));
  cluster.fetch_all_maps();
  // A member that has lost its disk reports no shard until it has recovered.
  ShardId new_id = std::ranges::max(nodes, {}, &NodeState::shard_id).shard_id;
  const bool is_removed = cluster.get_map().is_shard_removed(lost_id);
  if (is_removed && (!new_id || cluster.get_map().is_shard_removed(new_id))) {
    return make_error("shard {} is already removed", abbreviate_id(lost_id));
  }
  std::vector<std::string> missing_members;
  if (!is_removed) {
    SLOTKV_ASSIGN_OR_RETURN(missing_members, check_shard_lost(cluster, lost_id));
  }
  ShardPartition partition = partition_shards(cluster, lost_id, missing_members);
  if (!is_removed) {
    SLOTKV_RETURN_IF_ERROR(check_fenced(missing_members, is_fenced));
    SLOTKV_RETURN_IF_ERROR(exclude_stopped_substitutes(cluster, lost_id, partition));
    const Result<ShardId> created_id =
        create_substitute(cluster, lost_id, partition, nodes, reserved_slots);
    if (!created_id) {
      // A shard that has appeared meanwhile is the substitute of a concurrent attempt.
      std::ignore = cluster.refresh_map();
      std::set<ShardId> fenced_ids;
      for (const auto& [id, shard] : cluster.get_map().get_shards()) {
        if (std::ranges::count(partition.witness_ids, id) == 0) {
          fenced_ids.insert(id);
        }
      }
      lift_fences_of_serving_shards(cluster, fenced_ids);
      return created_id.get_error();
    }
    new_id = *created_id;
  }
  SLOTKV_RETURN_IF_ERROR(wait_until_shard_healthy(cluster, new_id));
  const ClusterMap map = cluster.get_map();
  for (const auto& entry : map.get_shards()) {
    if (partition.other_lost_ids.contains(entry.first)) {
      print_warning("no member of shard {} answers either", abbreviate_id(entry.first));
      continue;
    }
    SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&] {
      return check_tombstone_committed(cluster, entry.first, lost_id);
    }));
  }
  lift_fences_of_serving_shards(cluster, {new_id});
  // A recovered shard may have waited for the lost one.
  if (ShardStates shards; partition.other_lost_ids.empty()) {
    SLOTKV_RETURN_IF_ERROR(run_slot_plan(cluster, shards, {}));
    SLOTKV_RETURN_IF_ERROR(print_broken_transactions(cluster, shards));
  }
  // The lost shard's own map decides how many witnesses it needs, and may lack newer shards.
  if (!partition.other_lost_ids.empty()) {
    print_warning(
        "the {} shards that do not answer could confirm shard {}: empty its data directories "
        "before any of their nodes starts",
        partition.other_lost_ids.size(), abbreviate_id(lost_id));
  }
  print_line("Shard {} has replaced shard {}, whose data directories must never be started again.",
             abbreviate_id(new_id), abbreviate_id(lost_id));
  print_line("If the lost shard had slot groups, repeat their 'slotkv cluster group add'.");
  return {};
}

}  // namespace slotkv::cli
