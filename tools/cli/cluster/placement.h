#pragma once

#include <vector>

#include "topology/cluster_map.h"
#include "util/random.h"

namespace slotkv::cli {

// Groups `nodes` into new shards with plan_shard_members.
std::vector<ShardRecord> plan_shards(std::vector<NodeRecord> nodes, Random& random);

// Returns the map of a new cluster, in which each planned shard owns one equal range of slots.
ClusterMap plan_cluster(std::vector<NodeRecord> nodes, Random& random);

}  // namespace slotkv::cli
