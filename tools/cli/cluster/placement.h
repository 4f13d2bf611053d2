#pragma once

#include <map>
#include <string>
#include <vector>

#include "topology/cluster_map.h"
#include "util/random.h"

namespace slotkv::cli {

// Host names by client port, for a local cluster, whose nodes all have one address.
using SimulatedHosts = std::map<uint16_t, std::string>;

// Groups `nodes` into new shards with plan_shard_members.
std::vector<ShardRecord> plan_shards(std::vector<NodeRecord> nodes, Random& random,
                                     const SimulatedHosts& simulated_hosts = {});

// Returns the map of a new cluster, in which each planned shard owns one equal range of slots.
ClusterMap plan_cluster(std::vector<NodeRecord> nodes, Random& random,
                        const SimulatedHosts& simulated_hosts = {});

}  // namespace slotkv::cli
