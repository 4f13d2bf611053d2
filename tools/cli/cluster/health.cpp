#include "cli/cluster/health.h"

#include <algorithm>
#include <set>

#include "cli/retry.h"
#include "util/byte_size.h"
#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

using Problems = std::vector<std::string>;

void check_slot_coverage(const ClusterMap& map, Problems& problems) {
  const SlotSet unowned_slots = filter_all_slots(
      [&](Slot slot) { return map.find_shard(map.get_assignment(slot).owner) == nullptr; });
  if (!unowned_slots.is_empty()) {
    problems.push_back(format_text("slots {} have no owner", format_slot_set(unowned_slots)));
  }
}

Status check_node(const ShardRecord& shard, const NodeRecord& node,
                  const Result<NodeState>& state) {
  SLOTKV_RETURN_IF_ERROR(state);
  const std::string address = format_address(node.address);
  if (!state->is_serving()) {
    return make_error("{} is {}: {}", address, get_role_name(state->role), state->reason);
  }
  if (state->id != node.id) {
    return make_error("{} is node {}, expected {}", address, abbreviate_id(state->id),
                      abbreviate_id(node.id));
  }
  if ((state->role == NodeRole::kPrimary) != (node.id == shard.primary_id)) {
    return make_error("{} is a {}, but the map names {} as the primary", address,
                      get_role_name(state->role), format_address(shard.get_primary().address));
  }
  if (!node.is_up()) {
    return make_error("{} is not in sync with its primary", address);
  }
  return {};
}

void check_members(const ClusterSnapshot& snapshot, const ShardRecord& shard, Problems& problems) {
  for (const NodeRecord& node : shard.nodes) {
    if (const Status status = check_node(shard, node, snapshot.states.at(node.id)); !status) {
      problems.push_back(
          format_text("shard {}: {}", abbreviate_id(shard.id), status.get_error().message));
    }
  }
  const size_t voter_count = std::ranges::count_if(shard.nodes, &NodeRecord::is_voter);
  if (voter_count != kNodesPerShard || shard.nodes.size() != kNodesPerShard) {
    problems.push_back(format_text(
        "shard {}: voter_count={} learner_count={}, expected {} and 0; run replace-node again",
        abbreviate_id(shard.id), voter_count, shard.nodes.size() - voter_count, kNodesPerShard));
  }
}

// An agent ends this within a second, by a move that closes the connections of one member.
void check_distinct_servers(const ClusterSnapshot& snapshot, const ShardRecord& shard,
                            Problems& problems) {
  std::set<std::string_view> server_ids;
  for (const NodeRecord& node : shard.nodes) {
    const NodeState* state = snapshot.find_state(node.id);
    if (state != nullptr && !state->server_id.empty() &&
        !server_ids.insert(state->server_id).second) {
      problems.push_back(format_text(
          "shard {}: {} shares its server with another member, until its agent moves one of them",
          abbreviate_id(shard.id), format_address(node.address)));
    }
  }
}

bool has_map_changed(const NodeState& node, const ClusterSnapshot* earlier) {
  const NodeState* earlier_node = earlier != nullptr && earlier->states.contains(node.id)
                                      ? earlier->find_state(node.id)
                                      : nullptr;
  return earlier_node != nullptr && earlier_node->map_digest != node.map_digest;
}

void check_slot_ownership(const ClusterSnapshot& snapshot, const ClusterSnapshot* earlier,
                          Problems& problems) {
  std::map<ShardId, SlotSet> slots_by_owner = snapshot.map.group_slots_by_owner();
  for (const auto& [id, shard] : snapshot.map.get_shards()) {
    const NodeState* primary = snapshot.find_state(shard.primary_id);
    if (primary != nullptr && primary->is_serving() && primary->owned_slots != slots_by_owner[id] &&
        !has_map_changed(*primary, earlier)) {
      problems.push_back(format_text("shard {}: its log has slots [{}], but the map has [{}]",
                                     abbreviate_id(id), format_slot_set(primary->owned_slots),
                                     format_slot_set(slots_by_owner[id])));
    }
  }
}

void check_map_agreement(const ClusterSnapshot& snapshot, const ClusterSnapshot* earlier,
                         Problems& problems) {
  // During an upgrade, the newer nodes may hold records with or without their newer fields.
  FormatVersion version = kLatestFormatVersion;
  for (const auto& [id, state] : snapshot.states) {
    version = state ? std::min(version, state->format_version) : version;
  }
  ClusterMap expected_map;
  SLOTKV_CHECK(expected_map.merge_encoded(snapshot.map.encode_map(version)));
  const std::string expected_digest = expected_map.get_digest().format_root();
  std::vector<const NodeState*> differing_nodes;
  for (const auto& [id, state] : snapshot.states) {
    if (state && state->is_serving() && state->format_version == version &&
        state->map_digest != expected_digest && !has_map_changed(*state, earlier)) {
      differing_nodes.push_back(&*state);
    }
  }
  if (!differing_nodes.empty()) {
    problems.push_back(format_text("the cluster map differs on {} of {} nodes, including {}",
                                   differing_nodes.size(), snapshot.states.size(),
                                   format_address(differing_nodes.front()->address)));
  }
}

Problems find_topology_problems(const ClusterSnapshot& snapshot, const ClusterSnapshot* earlier) {
  Problems problems;
  check_slot_coverage(snapshot.map, problems);
  for (const auto& [id, shard] : snapshot.map.get_shards()) {
    check_members(snapshot, shard, problems);
    check_distinct_servers(snapshot, shard, problems);
  }
  check_slot_ownership(snapshot, earlier, problems);
  check_map_agreement(snapshot, earlier, problems);
  return problems;
}

void collect_reported_problems(const ClusterSnapshot& snapshot, const ShardRecord& shard,
                               Problems& problems) {
  for (const NodeRecord& node : shard.nodes) {
    if (const NodeState* state = snapshot.find_state(node.id)) {
      std::vector<std::string> reported_problems = state->problems;
      if (state->awaits_plan) {
        reported_problems.push_back(state->reason);
      }
      for (const std::string& problem : reported_problems) {
        problems.push_back(format_text("shard {}: {}: {}", abbreviate_id(shard.id),
                                       format_address(node.address), sanitize_text(problem, kKiB)));
      }
    }
  }
}

// The member with the least memory limits the whole shard. Limits differ while they are being
// changed, so that is a problem only once the data approaches the smallest.
void check_memory_limits(const ClusterSnapshot& snapshot, const ShardRecord& shard,
                         Problems& problems, Problems& warnings) {
  constexpr double kCriticalShare = 0.8;
  std::vector<const NodeState*> states;
  for (const NodeRecord& node : shard.nodes) {
    if (const NodeState* state = snapshot.find_state(node.id);
        state != nullptr && state->max_memory_bytes > 0) {
      states.push_back(state);
    }
  }
  if (states.empty()) {
    return;
  }
  const auto [smallest, largest] = std::ranges::minmax(states, {}, &NodeState::max_served_bytes);
  if (smallest->max_served_bytes < largest->max_served_bytes) {
    const bool is_critical = static_cast<double>(largest->served_bytes) >=
                             kCriticalShare * static_cast<double>(smallest->max_served_bytes);
    (is_critical ? problems : warnings)
        .push_back(format_text("shard {}: {} has maxmemory={}, which limits the shard's data to {} "
                               "instead of {}; it holds {}",
                               abbreviate_id(shard.id), format_address(smallest->address),
                               format_byte_size(smallest->max_memory_bytes),
                               format_byte_size(smallest->max_served_bytes),
                               format_byte_size(largest->max_served_bytes),
                               format_byte_size(largest->served_bytes)));
  }
}

Status to_status(const Problems& problems) {
  return problems.empty() ? Status() : Error{problems.front()};
}

}  // namespace

const NodeState* ClusterSnapshot::find_state(NodeId id) const {
  const Result<NodeState>& state = states.at(id);
  return state ? &*state : nullptr;
}

ClusterSnapshot fetch_snapshot(ClusterClient& cluster) {
  ClusterSnapshot snapshot{.map = cluster.get_map()};
  std::vector<Result<NodeState>> states = cluster.fetch_node_states(list_endpoints(snapshot.map));
  size_t index = 0;
  for (const auto& [id, shard] : snapshot.map.get_shards()) {
    for (const NodeRecord& node : shard.nodes) {
      snapshot.states.emplace(node.id, std::move(states[index++]));
    }
  }
  return snapshot;
}

std::vector<NodeRecord> fetch_running_spares(ClusterClient& cluster, FormatVersion min_version) {
  std::vector<Endpoint> endpoints;
  for (const auto& [id, spare] : cluster.get_map().get_spares()) {
    if (!spare.claimant_id) {
      endpoints.push_back(spare.node.address.get_client_endpoint());
    }
  }
  std::vector<NodeRecord> spares;
  for (const Result<NodeState>& state : cluster.fetch_node_states(endpoints)) {
    if (state && !state->shard_id && state->format_version >= min_version &&
        state->cluster_id == cluster.get_map().get_cluster_id()) {
      spares.push_back({.id = state->id, .address = state->address, .profile = state->profile});
    }
  }
  return spares;
}

std::vector<std::string> find_problems(const ClusterSnapshot& snapshot,
                                       const ClusterSnapshot* earlier) {
  Problems problems = find_topology_problems(snapshot, earlier);
  Problems warnings;
  for (const auto& [id, shard] : snapshot.map.get_shards()) {
    collect_reported_problems(snapshot, shard, problems);
    check_memory_limits(snapshot, shard, problems, warnings);
  }
  return problems;
}

std::vector<std::string> find_warnings(const ClusterSnapshot& snapshot) {
  Problems problems;
  Problems warnings;
  for (const auto& [id, shard] : snapshot.map.get_shards()) {
    check_memory_limits(snapshot, shard, problems, warnings);
  }
  for (const auto& [id, state] : snapshot.states) {
    if (state && state->is_agent_missing) {
      warnings.push_back(format_text("{} is not attached to the agent of its agent-dir",
                                     format_address(state->address)));
    }
    if (state && state->is_retiring && state->role == NodeRole::kPrimary) {
      warnings.push_back(format_text(
          "shard {} is being removed; if `remove-shard` has ended, repeat it or add --cancel",
          abbreviate_id(state->shard_id)));
    }
  }
  for (const auto& [id, spare] : snapshot.map.get_spares()) {
    if (!spare.claimant_id && std::ranges::count(snapshot.running_spares, spare.node.address,
                                                 &NodeRecord::address) == 0) {
      warnings.push_back(
          format_text("the spare {} is down or was emptied", format_address(spare.node.address)));
    }
  }
  std::ranges::copy(snapshot.setting_warnings, std::back_inserter(warnings));
  return warnings;
}

bool is_node_discarded(const ClusterMap& map, const NodeState& node) {
  return map.is_member_discarded(node.shard_id, node.id, node.term);
}

Status check_health(ClusterClient& cluster) {
  SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
  return to_status(find_topology_problems(fetch_snapshot(cluster), /*earlier=*/nullptr));
}

Status wait_until_healthy(ClusterClient& cluster) {
  return retry_until_success(cluster.get_timeout(), [&] { return check_health(cluster); });
}

Status wait_until_shard_healthy(ClusterClient& cluster, ShardId shard_id) {
  return retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
    SLOTKV_RETURN_IF_ERROR(cluster.fetch_primary_state(shard_id));
    const ClusterSnapshot snapshot = fetch_snapshot(cluster);
    Problems problems;
    SLOTKV_ASSIGN_OR_RETURN(const ShardRecord shard, copy_shard_record(snapshot.map, shard_id));
    check_members(snapshot, shard, problems);
    return to_status(problems);
  });
}

}  // namespace slotkv::cli
