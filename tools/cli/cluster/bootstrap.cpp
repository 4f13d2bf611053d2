#include "cli/cluster/bootstrap.h"

#include <algorithm>
#include <random>

#include "cli/cluster/maintenance.h"
#include "cli/cluster/placement.h"
#include "cli/console.h"
#include "cli/retry.h"

namespace slotkv::cli {
namespace {

bool is_unconfigured(const NodeState& node) { return node.role == NodeRole::kUnconfigured; }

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

// Returns the nodes that an interrupted founding has left: their shard has never started.
// Fetches their maps, because they may have gossiped the plan to other nodes than the seed. A
// second plan for their addresses would leave the first one pending forever.
Result<std::vector<NodeRecord>> find_abandoned_members(ClusterClient& cluster,
                                                       std::span<const Endpoint> endpoints) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeState> nodes, cluster.wait_for_nodes(endpoints));
  std::vector<NodeRecord> members;
  for (const NodeState& node : nodes) {
    if (!node.is_awaiting_founder) {
      continue;
    }
    ClusterMap map;
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                            cluster.get_connections().run_command(
                                node.address.get_client_endpoint(), {"CLUSTER", "GETMAP"}));
    SLOTKV_RETURN_IF_ERROR(map.merge_encoded(reply.text));
    const auto has_not_started = [&](const NodeRecord& member) {
      const auto state = std::ranges::find(nodes, member.address, &NodeState::address);
      return state != nodes.end() && (state->is_awaiting_founder || is_unconfigured(*state));
    };
    // A node whose first entries are not durable yet has no map.
    if (const ShardRecord* shard = map.find_shard(node.shard_id);
        !map.get_cluster_id() || (shard != nullptr && shard->term == 0 &&
                                  std::ranges::all_of(shard->nodes, has_not_started))) {
      members.push_back({.id = node.id, .address = node.address});
      if (map.get_cluster_id() && map.get_cluster_id() == cluster.get_map().get_cluster_id()) {
        SLOTKV_RETURN_IF_ERROR(cluster.fetch_map(node.address.get_client_endpoint()));
      }
    }
  }
  return members;
}

// Returns once all `endpoints` have the first entries of their shards on disk.
Status store_first_entries(ClusterClient& cluster, std::span<const Endpoint> endpoints,
                           const client::Command& command) {
  for (const auto& reply : cluster.get_connections().broadcast_command(endpoints, command)) {
    SLOTKV_RETURN_IF_ERROR(reply);
  }
  return retry_until_success(cluster.get_timeout(), [&]() -> Status {
    for (const Result<NodeState>& node : cluster.fetch_node_states(endpoints)) {
      SLOTKV_RETURN_IF_ERROR(node);
      if (node->commit_index == 0) {
        return make_error("{} has not stored its new shard", format_address(node->address));
      }
    }
    return {};
  });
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
    SLOTKV_ASSIGN_OR_RETURN(const auto members, find_abandoned_members(cluster, endpoints));
    if (members.empty()) {
      return lock;
    }
    print_line("Emptying {} nodes of shards that have never started.", members.size());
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
    if (!kTopologyChangesFeature.is_enabled(node.format_version)) {
      return make_error("{} has format_version={}; the nodes of a new shard must run this release",
                        format_address(node.address), node.format_version);
    }
    // Each member writes the shard's first entry in its own format.
    if (node.format_version != nodes.front().format_version) {
      return make_error(
          "{} has format_version={} and {} has {}; new nodes must run the same release",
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
  std::vector<Endpoint> replicas;
  std::vector<Endpoint> primaries;
  for (const auto& [id, planned] : map.get_shards()) {
    if (const auto shard = update_node_ids(planned, unconfigured_ids); shard && shard->term == 0) {
      pending.shards.push_back(*shard);
      for (const NodeRecord& node : shard->nodes) {
        (node.id == shard->primary_id ? primaries : replicas)
            .push_back(node.address.get_client_endpoint());
      }
    }
  }
  map.merge_delta(pending);

  client::Command command{"CLUSTER", "BOOTSTRAP", map.encode_map()};
  if (!reserved_slots.is_empty()) {
    command.insert(command.end(), {"RESERVE", format_slot_set(reserved_slots)});
  }
  SLOTKV_RETURN_IF_ERROR(store_first_entries(cluster, replicas, command));
  return store_first_entries(cluster, primaries, command);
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
