#include <algorithm>

#include "cli/cluster/bootstrap.h"
#include "cli/cluster/health.h"
#include "cli/cluster/placement.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

bool has_member(const ShardRecord& shard, const NodeState& node) {
  return std::ranges::count(shard.nodes, node.address, &NodeRecord::address) > 0;
}

// The seed may not have heard of a shard that an interrupted run has just created.
Status fetch_maps_of_members(ClusterClient& cluster, const std::vector<NodeState>& nodes) {
  std::map<ShardId, std::vector<Endpoint>> endpoints_by_shard;
  for (const NodeState& node : nodes) {
    const bool is_foreign =
        node.cluster_id && node.cluster_id != cluster.get_map().get_cluster_id();
    if (node.shard_id && !is_foreign) {
      endpoints_by_shard[node.shard_id].push_back(node.address.get_client_endpoint());
    }
  }
  for (const auto& [id, endpoints] : endpoints_by_shard) {
    SLOTKV_RETURN_IF_ERROR(wait_for_map(cluster, endpoints));
  }
  return {};
}

// Returns `map` with new shards for the nodes that it does not list.
Result<ClusterMap> extend_map(ClusterMap map, std::vector<NodeState> nodes,
                              PlacementPolicy policy) {
  size_t member_count = 0;
  for (const auto& entry : map.get_shards()) {
    member_count +=
        std::erase_if(nodes, [&](const NodeState& node) { return has_member(entry.second, node); });
  }
  std::erase_if(nodes, [&](const NodeState& node) {
    return member_count > 0 && map.find_spare_at(node.address) != nullptr;
  });
  if (nodes.empty()) {
    return map;
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeRecord> records, make_node_records(nodes));
  const Result<std::vector<NodeRecord>> members = select_members(records, map, policy);
  if (!members && member_count > 0) {
    return map;  // An earlier run has left these nodes out.
  }
  SLOTKV_RETURN_IF_ERROR(members);
  Random random = derive_id_generator(*members, map, policy);
  map.merge_delta({.shards = plan_shards(*members, random)});
  return map;
}

// Returns the shards that consist of `nodes`. Fails if a shard also has other members.
Result<std::vector<ShardId>> find_added_shards(const ClusterMap& map,
                                               const std::vector<NodeState>& nodes) {
  std::vector<ShardId> shard_ids;
  for (const auto& entry : map.get_shards()) {
    const ShardRecord& shard = entry.second;
    const auto is_member = [&](const NodeState& node) { return has_member(shard, node); };
    const size_t member_count = std::ranges::count_if(nodes, is_member);
    if (member_count == shard.nodes.size()) {
      shard_ids.push_back(shard.id);
    } else if (member_count > 0) {
      return make_error("{} already belongs to shard {}",
                        format_address(std::ranges::find_if(nodes, is_member)->address),
                        abbreviate_id(shard.id));
    }
  }
  return shard_ids;
}

}  // namespace

Status run_add_shard(ClusterClient& cluster, const std::vector<Endpoint>& endpoints,
                     PlacementPolicy policy) {
  SLOTKV_ASSIGN_OR_RETURN(const NodeLock lock, prepare_new_nodes(cluster, endpoints));
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeState> nodes,
                          fetch_distinct_nodes(cluster, endpoints));
  SLOTKV_RETURN_IF_ERROR(fetch_maps_of_members(cluster, nodes));
  SLOTKV_RETURN_IF_ERROR(find_added_shards(cluster.get_map(), nodes));
  SLOTKV_ASSIGN_OR_RETURN(const ClusterMap map, extend_map(cluster.get_map(), nodes, policy));
  if (map.get_shards().size() > cluster.get_map().get_shards().size()) {
    SLOTKV_RETURN_IF_ERROR(check_feature_enabled(cluster, kTopologyChangesFeature, endpoints));
  }
  SLOTKV_RETURN_IF_ERROR(bootstrap_shards(cluster, map, nodes, /*reserved_slots=*/{}));
  const std::vector<ShardId> shard_ids = *find_added_shards(map, nodes);
  for (const ShardId id : shard_ids) {
    SLOTKV_RETURN_IF_ERROR(wait_until_shard_healthy(cluster, id));
    print_line("Shard {} is part of the cluster.", abbreviate_id(id));
  }
  if (const std::vector<Endpoint> surplus = list_surplus_endpoints(map, nodes); !surplus.empty()) {
    SLOTKV_RETURN_IF_ERROR(run_add_spare(cluster, surplus));
  }
  print_line("Run 'slotkv cluster rebalance' to move slots to new shards.");
  return {};
}

}  // namespace slotkv::cli
