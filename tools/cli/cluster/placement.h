#pragma once

#include <vector>

#include "topology/cluster_map.h"
#include "util/random.h"

namespace slotkv::cli {

// Groups `nodes`, whose count is a positive multiple of kNodesPerShard, into new shards. No shard
// gets two nodes of one host unless that host has more nodes than there are shards. About a third
// of each host's nodes become primaries.
std::vector<ShardRecord> plan_shards(std::vector<NodeRecord> nodes, Random& random);

// Returns the map of a new cluster, in which each planned shard owns one equal range of slots.
ClusterMap plan_cluster(std::vector<NodeRecord> nodes, Random& random);

}  // namespace slotkv::cli
