#pragma once

#include <set>

#include "cli/cluster/health.h"

namespace slotkv::cli {

// Makes each serving primary of `snapshot` lift its fence of the shard, and abandon the substitutes
// that `recreate` has planned for it. Returns the other shards, which it could not tell.
std::set<ShardId> lift_shard_fence(ClusterClient& cluster, const ClusterSnapshot& snapshot,
                                   ShardId shard_id);

}  // namespace slotkv::cli
