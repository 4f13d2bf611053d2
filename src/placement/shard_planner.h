#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string>
#include <vector>

namespace slotkv {

inline constexpr size_t kNodesPerShard = 3;

struct NodeLocation {
  std::string zone;
  std::string host;

  friend auto operator<=>(const NodeLocation&, const NodeLocation&) = default;
};

// Both fields index the argument of plan_shard_members.
struct PlannedShard {
  std::array<size_t, kNodesPerShard> node_indexes{};
  size_t primary_index = 0;
};

// Groups nodes into shards. The size of `locations` is a multiple of kNodesPerShard.
// - No shard gets two nodes of one zone, unless that zone has more nodes than there are shards.
// - No shard gets two nodes of one host, unless that host has more nodes than there are shards.
// - Whole groups of shards get the same three hosts, so that their messages share packets.
// - A third of each host's nodes, rounded up or down, become primaries.
// - On a single host, the nodes are assigned round-robin, the primaries first.
std::vector<PlannedShard> plan_shard_members(std::span<const NodeLocation> locations);

// Returns the ascending indexes of the fewest nodes without which every shard can have three zones.
// They fill as few hosts as possible. With fewer than three zones, these are all nodes.
std::vector<size_t> select_surplus_nodes(std::span<const NodeLocation> locations);

}  // namespace slotkv
