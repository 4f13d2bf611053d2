#pragma once

#include <set>

#include "cli/cluster/cluster_client.h"

namespace slotkv::cli {

// Makes `primary` lift its fences of the other shards among `ids`, and abandon the substitutes that
// `recreate` has planned for them. Thread-safe.
Status lift_shard_fences(ClusterClient& cluster, const NodeState& primary, std::set<ShardId> ids);

}  // namespace slotkv::cli
