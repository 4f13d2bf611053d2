#include "cli/cluster/leadership.h"
#include "cli/cluster/selector.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

// Succeeds once the shard has a suitable primary, and otherwise requests the transfer.
Status advance_failover(ClusterClient& cluster, const SelectedNode& node,
                        FailoverDirection direction) {
  SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
  SLOTKV_ASSIGN_OR_RETURN(const NodeState primary, cluster.fetch_primary_state(node.shard_id));
  const bool should_lead = direction == FailoverDirection::kToNode;
  if ((primary.id == node.record.id) == should_lead) {
    print_line("{} is the primary of shard {}.", format_address(primary.address),
               abbreviate_id(node.shard_id));
    return {};
  }
  SLOTKV_ASSIGN_OR_RETURN(const Endpoint successor, should_lead
                                                        ? node.record.address.get_client_endpoint()
                                                        : choose_successor(primary));
  SLOTKV_RETURN_IF_ERROR(request_failover(cluster, successor));
  return make_error("{} is still the primary", format_address(primary.address));
}

}  // namespace

Status run_failover(ClusterClient& cluster, std::string_view selector,
                    FailoverDirection direction) {
  SLOTKV_ASSIGN_OR_RETURN(const SelectedNode node, select_node(cluster, selector));
  if (direction == FailoverDirection::kToNode) {
    SLOTKV_RETURN_IF_ERROR(cluster.fetch_node_state(node.record.address.get_client_endpoint()));
  }
  return retry_until_success(cluster.get_timeout(),
                             [&] { return advance_failover(cluster, node, direction); });
}

}  // namespace slotkv::cli
