#pragma once

#include <vector>

#include "topology/cluster_map.h"
#include "util/random.h"

namespace slotkv::cli {

enum class PlacementPolicy : uint8_t {
  kSafe,         // With three or more zones, leaves out the nodes that would share one in a shard.
  kAllowUnsafe,  // Uses every node.
  kRoundRobin,   // Also ignores zones and hosts. For `local start`, which assigns those itself.
};

inline constexpr std::string_view kAllowUnsafeFlag = "--allow-unsafe-placement";

// Returns those of the new `nodes` that are to form shards in the cluster `map`, and warns of the
// others. Fails if that leaves none.
Result<std::vector<NodeRecord>> select_members(std::vector<NodeRecord> nodes, const ClusterMap& map,
                                               PlacementPolicy policy);

// Groups `nodes` into new shards with plan_shard_members.
std::vector<ShardRecord> plan_shards(std::vector<NodeRecord> nodes, Random& random,
                                     PlacementPolicy policy = PlacementPolicy::kSafe);

// Returns the map of a new cluster, in which each planned shard owns one equal range of slots.
ClusterMap plan_cluster(std::vector<NodeRecord> nodes, Random& random,
                        PlacementPolicy policy = PlacementPolicy::kSafe);

struct PlacementReport {
  // The shards that have several voters in one host or zone, and so lose their quorum with it.
  size_t colocated_shard_count = 0;
  size_t zone_unsafe_shard_count = 0;
  std::vector<std::string> problems;
  // For a cluster on fewer than three machines, and for missing zones.
  std::vector<std::string> warnings;
};

PlacementReport inspect_placement(const ClusterMap& map);

}  // namespace slotkv::cli
