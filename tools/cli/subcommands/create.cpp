#include <algorithm>

#include "cli/cluster/bootstrap.h"
#include "cli/cluster/health.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

// Distinguishes an interrupted creation of this cluster from nodes of another one.
Status check_same_nodes(const ClusterMap& map, const std::vector<NodeState>& nodes) {
  const bool has_same_nodes =
      list_endpoints(map).size() + list_surplus_endpoints(map, nodes).size() == nodes.size();
  for (const NodeState& node : nodes) {
    if (node.shard_id && (!has_same_nodes || map.find_shard(node.shard_id) == nullptr)) {
      return make_error(
          "{} already belongs to a cluster with other nodes; to extend that cluster, use 'slotkv "
          "cluster add-shard'",
          format_address(node.address));
    }
  }
  return {};
}

// Polls only one node while the map is incomplete, so that the others can use their time to form.
Status wait_until_formed(ClusterClient& cluster) {
  const Status status = retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
    const std::vector<NodeRecord> members = cluster.get_map().list_members();
    const auto missing_member = std::ranges::find_if_not(members, &NodeRecord::is_up);
    return missing_member == members.end()
               ? check_health(cluster)
               : make_error("{} has not joined its shard", format_address(missing_member->address));
  });
  if (const Status health = status ? status : check_health(cluster); !health) {
    return make_error("timed out after {} s: {}", cluster.get_timeout() / 1s,
                      health.get_error().message);
  }
  return {};
}

}  // namespace

Status run_create(ClusterClient& cluster, const std::vector<Endpoint>& endpoints,
                  const SlotSet& reserved_slots, PlacementPolicy policy) {
  SLOTKV_ASSIGN_OR_RETURN(const NodeLock lock, prepare_new_nodes(cluster, endpoints));
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeState> nodes,
                          fetch_distinct_nodes(cluster, endpoints));
  SLOTKV_ASSIGN_OR_RETURN(const ClusterMap map,
                          fetch_or_plan_map(cluster, endpoints, nodes, policy));
  SLOTKV_RETURN_IF_ERROR(check_same_nodes(map, nodes));
  SLOTKV_RETURN_IF_ERROR(bootstrap_shards(cluster, map, nodes, reserved_slots));
  SLOTKV_RETURN_IF_ERROR(wait_for_map(cluster, endpoints));
  SLOTKV_RETURN_IF_ERROR(wait_until_formed(cluster));
  if (const std::vector<Endpoint> surplus = list_surplus_endpoints(map, nodes); !surplus.empty()) {
    SLOTKV_RETURN_IF_ERROR(run_add_spare(cluster, surplus));
  }
  return run_status(cluster, /*is_json=*/false, /*is_verbose=*/false);
}

}  // namespace slotkv::cli
