#include <algorithm>

#include "cli/cluster/maintenance.h"
#include "cli/console.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

Status check_distinct_shards(const ClusterMap& map, std::span<const NodeRecord> nodes) {
  std::set<const ShardRecord*> shards;
  for (const NodeRecord& node : nodes) {
    if (const ShardRecord* shard = map.find_shard_of_node(node.id);
        shard != nullptr && !shards.insert(shard).second) {
      return make_error("shard {} has several members on it, and would stop with it",
                        abbreviate_id(shard->id));
    }
  }
  return {};
}

Status drain_host(ClusterClient& cluster, std::vector<NodeRecord> nodes, Duration client_timeout) {
  SLOTKV_RETURN_IF_ERROR(check_distinct_shards(cluster.get_map(), nodes));
  SLOTKV_RETURN_IF_ERROR(wait_for_precondition(cluster, [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(fetch_process_states(cluster, nodes));
    return check_nodes_can_stop(cluster, nodes);
  }));
  Status status = drain_nodes(cluster, nodes, DrainReason::kOperator, client_timeout);
  if (!status) {
    std::erase_if(nodes, [](const NodeRecord& node) { return node.profile.is_draining; });
    std::ignore = undrain_nodes(cluster, nodes, DrainReason::kOperator);
  }
  return status;
}

}  // namespace

Status run_drain(ClusterClient& cluster, const MaintenanceOptions& options) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeRecord> nodes,
                          select_host_nodes(cluster, options.host));
  if (const Status status = drain_host(cluster, nodes, options.get_client_timeout()); !status) {
    return make_error("cannot drain host {}: {}", options.host, status.get_error().message);
  }
  if (const Status status = wait_until_drains_synced(cluster, nodes); !status) {
    return make_error("host {} is drained, but {}", options.host, status.get_error().message);
  }
  print_line("The {} nodes of host {} serve no clients, and can be stopped.", nodes.size(),
             options.host);
  return {};
}

Status run_undrain(ClusterClient& cluster, const MaintenanceOptions& options) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeRecord> nodes,
                          select_host_nodes(cluster, options.host));
  SLOTKV_RETURN_IF_ERROR(wait_for_precondition(
      cluster, [&] { return undrain_nodes(cluster, nodes, DrainReason::kOperator); }));
  if (const Status status = wait_until_drains_synced(cluster, nodes); !status) {
    return make_error("the drain of host {} has ended, but {}", options.host,
                      status.get_error().message);
  }
  SLOTKV_RETURN_IF_ERROR(wait_until_balanced(cluster, nodes));
  print_line("The {} nodes of host {} serve clients again.", nodes.size(), options.host);
  return {};
}

}  // namespace slotkv::cli
