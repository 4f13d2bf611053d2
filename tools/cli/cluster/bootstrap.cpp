#include "cli/cluster/bootstrap.h"

#include <algorithm>
#include <random>
#include <thread>

#include "cli/cluster/maintenance.h"
#include "cli/cluster/placement.h"
#include "cli/console.h"
#include "cli/retry.h"

namespace slotkv::cli {
namespace {

// For a running founder to get from its vote request to its first append.
constexpr Duration kFirstAppendDelay = 2s;

bool is_unconfigured(const NodeState& node) { return node.role == NodeRole::kUnconfigured; }

bool is_recovering(const NodeState& node) {
  return !node.has_primary && node.reason.starts_with("recovering");
}

// A planned member that restarts before the founder has reached it joins as if it had lost its
// disk, and cannot vote.
bool has_only_empty_replicas(const ShardRecord& shard, std::span<const NodeState> nodes) {
  const size_t empty_count = std::ranges::count_if(nodes, [&](const NodeState& node) {
    return is_unconfigured(node) && is_recovering(node) &&
           std::ranges::count(shard.nodes, node.address, &NodeRecord::address) > 0;
  });
  return shard.term == 0 && empty_count + 1 == shard.nodes.size();
}

// An unconfigured node draws a new ID when it restarts, so a record from an interrupted run may be
// out of date. Returns nullopt unless all members are in `unconfigured_ids`.
std::optional<ShardRecord> update_node_ids(const ShardRecord& planned,
                                           const std::map<NodeAddress, NodeId>& unconfigured_ids) {
  ShardRecord updated = planned;
  for (NodeRecord& node : updated.nodes) {
    if (!unconfigured_ids.contains(node.address)) {
      return std::nullopt;
    }
    node.id = unconfigured_ids.at(node.address);
  }
  updated.primary_id = unconfigured_ids.at(planned.get_primary().address);
  if (updated != planned) {
    ++updated.sequence;
  }
  return updated;
}

Result<NodeLock> wait_for_node_lock(ClusterClient& cluster,
                                    const std::vector<Endpoint>& endpoints) {
  SLOTKV_RETURN_IF_ERROR(cluster.wait_for_nodes(endpoints));
  return NodeLock::acquire_nodes(cluster.get_connections(), endpoints, cluster.get_timeout());
}

bool has_shard_log(const NodeState& node, ShardId shard_id) {
  return node.shard_id == shard_id && (node.cluster_id || node.commit_index > 0);
}

// Whether the shard has never published a record, and none of its known members can have a log.
bool has_lost_founder(const ClusterMap& map, ShardId shard_id, std::span<const NodeState> nodes) {
  const auto has_log = [&](const NodeState& node) { return has_shard_log(node, shard_id); };
  const auto is_named = [&](const NodeRecord& member) {
    return std::ranges::count(nodes, member.address, &NodeState::address) > 0;
  };
  const ShardRecord* shard = map.find_shard(shard_id);
  return std::ranges::none_of(nodes, has_log) &&
         (shard == nullptr || (shard->term == 0 && std::ranges::all_of(shard->nodes, is_named)));
}

// Nodes join a shard at the founder's vote request, before they get its first entry.
Result<std::vector<NodeRecord>> find_members_without_founder(ClusterClient& cluster,
                                                             std::span<const Endpoint> endpoints) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeState> nodes, cluster.wait_for_nodes(endpoints));
  const auto lacks_founder = [&](const NodeState& node) {
    return node.role == NodeRole::kUnavailable &&
           has_lost_founder(cluster.get_map(), node.shard_id, nodes);
  };
  if (std::ranges::any_of(nodes, lacks_founder)) {
    const auto source =
        std::ranges::find_if(nodes, [](const NodeState& node) { return bool{node.cluster_id}; });
    if (source != nodes.end()) {
      SLOTKV_RETURN_IF_ERROR(cluster.fetch_map(source->address.get_client_endpoint()));
    }
    cluster.fetch_all_maps();
  }
  std::vector<NodeRecord> members;
  for (const NodeState& node : nodes) {
    if (lacks_founder(node)) {
      members.push_back({.id = node.id, .address = node.address});
    }
  }
  return members;
}

// The stored map of a founder can lack the record that it has published, but its term is durable.
bool may_have_served(const ShardRecord& shard, const NodeState& founder) {
  return shard.term != 0 || founder.term > 1;
}

// A founder without slots may have missed a migration, which only a second member's log would show.
// That log proves nothing if the founder has detected that it is an old copy.
bool may_lack_writes(const ShardRecord& shard, const NodeState& founder,
                     std::span<const NodeState> nodes) {
  const auto has_second_log = [&](const NodeState& node) {
    return node.id != founder.id && has_shard_log(node, shard.id);
  };
  return may_have_served(shard, founder) &&
         (!founder.owned_slots.is_empty() || std::ranges::none_of(nodes, has_second_log) ||
          founder.reason.starts_with("recovering: acknowledged writes may be missing"));
}

}  // namespace

Result<std::vector<NodeState>> fetch_distinct_nodes(ClusterClient& cluster,
                                                    std::span<const Endpoint> endpoints) {
  SLOTKV_ASSIGN_OR_RETURN(std::vector<NodeState> nodes, cluster.wait_for_nodes(endpoints));
  std::map<NodeAddress, Endpoint> endpoints_by_address;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const NodeAddress& address = nodes[index].address;
    if (const auto [entry, is_new] = endpoints_by_address.emplace(address, endpoints[index]);
        !is_new) {
      return make_error("{} and {} announce the same address, {}", format_endpoint(entry->second),
                        format_endpoint(endpoints[index]), format_address(address));
    }
  }
  return nodes;
}

Result<NodeLock> prepare_new_nodes(ClusterClient& cluster, const std::vector<Endpoint>& endpoints) {
  {
    SLOTKV_ASSIGN_OR_RETURN(NodeLock lock, wait_for_node_lock(cluster, endpoints));
    SLOTKV_ASSIGN_OR_RETURN(auto members, find_members_without_founder(cluster, endpoints));
    if (!members.empty()) {
      std::this_thread::sleep_for(kFirstAppendDelay);
      SLOTKV_ASSIGN_OR_RETURN(members, find_members_without_founder(cluster, endpoints));
    }
    if (members.empty()) {
      return lock;
    }
    print_line("Restarting {} nodes that have joined a shard but received no data.",
               members.size());
    SLOTKV_ASSIGN_OR_RETURN(const auto processes, fetch_process_states(cluster, members));
    SLOTKV_RETURN_IF_ERROR(restart_processes(cluster, processes, /*should_erase_data=*/true));
  }
  return wait_for_node_lock(cluster, endpoints);  // A restart ends a node's lock.
}

Result<std::vector<NodeRecord>> make_node_records(std::span<const NodeState> nodes) {
  std::vector<NodeRecord> records;
  for (const NodeState& node : nodes) {
    if (!is_unconfigured(node)) {
      return make_error("{} already belongs to shard {}; a new node needs an empty data directory",
                        format_address(node.address), abbreviate_id(node.shard_id));
    }
    if (node.cluster_id) {
      return make_error("{} is a spare; run 'slotkv cluster remove-spare' first",
                        format_address(node.address));
    }
    if (node.format_version != nodes.front().format_version) {
      return make_error(
          "{} has format version {} and {} has {}; new nodes must run the same release",
          format_address(node.address), node.format_version, format_address(nodes.front().address),
          nodes.front().format_version);
    }
    records.push_back(
        {.id = node.id, .address = node.address, .is_serving = false, .profile = node.profile});
  }
  if (nodes.empty() || nodes.size() % kNodesPerShard != 0) {
    return make_error(
        "new_node_count={} is not a multiple of {}: a shard has a primary and {} replicas",
        nodes.size(), kNodesPerShard, kNodesPerShard - 1);
  }
  return records;
}

std::vector<Endpoint> list_surplus_endpoints(const ClusterMap& map,
                                             std::span<const NodeState> nodes) {
  std::set<Endpoint> endpoints;
  for (const NodeState& node : nodes) {
    endpoints.insert(node.address.get_client_endpoint());
  }
  for (const Endpoint& member : list_endpoints(map)) {
    endpoints.erase(member);
  }
  return {endpoints.begin(), endpoints.end()};
}

Random make_id_generator() {
  std::random_device device;
  return Random(std::uniform_int_distribution<uint64_t>()(device));
}

// The number of tombstones prevents the reuse of the ID of a planned shard that was removed.
Random derive_id_generator(std::span<const NodeRecord> nodes, const ClusterMap& map,
                           PlacementPolicy policy) {
  uint64_t seed = Random(map.get_removed_shard_ids().size())() + static_cast<uint64_t>(policy);
  for (const NodeRecord& node : nodes) {
    seed += Random(node.id.value)();
  }
  return Random(seed);
}

Status bootstrap_shards(ClusterClient& cluster, ClusterMap map, std::span<const NodeState> nodes,
                        const SlotSet& reserved_slots) {
  std::map<NodeAddress, NodeId> unconfigured_ids;
  for (const NodeState& node : nodes) {
    if (is_unconfigured(node)) {
      unconfigured_ids.emplace(node.address, node.id);
    }
  }
  MapDelta pending;
  std::vector<Endpoint> primaries;
  for (const auto& [id, planned] : map.get_shards()) {
    if (const auto shard = update_node_ids(planned, unconfigured_ids); shard && shard->term == 0) {
      pending.shards.push_back(*shard);
      primaries.push_back(shard->get_primary().address.get_client_endpoint());
    }
  }
  map.merge_delta(pending);

  client::Command command{"CLUSTER", "BOOTSTRAP", map.encode_map(nodes.front().format_version)};
  if (!reserved_slots.is_empty()) {
    command.insert(command.end(), {"RESERVE", format_slot_set(reserved_slots)});
  }
  for (const auto& reply : cluster.get_connections().broadcast_command(primaries, command)) {
    SLOTKV_RETURN_IF_ERROR(reply);
  }
  return {};
}

Status resume_foundings(ClusterClient& cluster, std::span<const NodeState> nodes) {
  if (std::ranges::none_of(nodes, is_recovering)) {
    return {};
  }
  cluster.fetch_all_maps();
  std::map<ShardId, SlotSet> slots_by_owner = cluster.get_map().group_slots_by_owner();
  for (const NodeState& node : nodes) {
    const ShardRecord* shard = cluster.get_map().find_shard(node.shard_id);
    // The slots of a substitute stay out of the map until other shards have confirmed it.
    if (!node.cluster_id || node.has_primary || shard == nullptr ||
        (!is_recovering(node) && !has_only_empty_replicas(*shard, nodes)) ||
        may_lack_writes(*shard, node, nodes) || shard->primary_id != node.id ||
        node.owned_slots != slots_by_owner[shard->id]) {
      continue;
    }
    client::Command command{"CLUSTER", "RECOVER"};
    for (const NodeRecord& member : shard->nodes) {
      command.push_back(format_identifier(member.id));
    }
    const Endpoint endpoint = node.address.get_client_endpoint();
    if (const auto reply = cluster.get_connections().run_command(endpoint, command); !reply) {
      // The shard may have elected a primary meanwhile.
      SLOTKV_ASSIGN_OR_RETURN(const NodeState state, cluster.fetch_node_state(endpoint));
      if (!state.has_primary) {
        return reply.get_error();
      }
    }
  }
  return {};
}

Result<ClusterMap> fetch_or_plan_map(ClusterClient& cluster, std::span<const Endpoint> endpoints,
                                     std::span<const NodeState> nodes, PlacementPolicy policy) {
  if (!std::ranges::all_of(nodes, is_unconfigured)) {
    SLOTKV_RETURN_IF_ERROR(wait_for_map(cluster, endpoints));
    return cluster.get_map();
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeRecord> records, make_node_records(nodes));
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeRecord> members,
                          select_members(records, {}, policy));
  Random random = derive_id_generator(members, {}, policy);
  return plan_cluster(members, random, policy);
}

Status wait_for_map(ClusterClient& cluster, std::span<const Endpoint> endpoints) {
  return retry_until_success(cluster.get_timeout(), [&] {
    Status status;
    for (const Endpoint& endpoint : endpoints) {
      status = cluster.fetch_map(endpoint);
      if (status) {
        break;
      }
    }
    return status;
  });
}

}  // namespace slotkv::cli
