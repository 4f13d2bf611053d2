#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {

Status run_recover(ClusterClient& cluster, const Endpoint& endpoint) {
  const Result<NodeState> initial_state = cluster.fetch_node_state(endpoint);
  SLOTKV_RETURN_IF_ERROR(initial_state);
  if (initial_state->role == NodeRole::kPrimary) {
    print_line("{} is the primary of shard {}, which needs no recovery.", format_endpoint(endpoint),
               abbreviate_id(initial_state->shard_id));
    return {};
  }
  SLOTKV_RETURN_IF_ERROR(cluster.get_connections().run_command(endpoint, {"CLUSTER", "RECOVER"}));
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    const Result<NodeState> state = cluster.fetch_node_state(endpoint);
    SLOTKV_RETURN_IF_ERROR(state);
    if (!state->is_serving() || state->term <= initial_state->term) {
      return make_error("{} has not recovered: {}", format_endpoint(endpoint), state->reason);
    }
    return {};
  }));
  print_line("Shard {} is serving from the log of {}. Writes that this log lacked are lost.",
             abbreviate_id(initial_state->shard_id), format_endpoint(endpoint));
  return {};
}

}  // namespace slotkv::cli
