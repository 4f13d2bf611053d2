#pragma once

#include "cli/cluster/cluster_client.h"

namespace slotkv::cli {

// Asks the replica at `successor` to take over. Does not wait for the result.
Status request_failover(ClusterClient& cluster, const Endpoint& successor);

// Returns the serving voter, other than `primary`, whose log is longest.
Result<Endpoint> choose_successor(const NodeState& primary);

}  // namespace slotkv::cli
