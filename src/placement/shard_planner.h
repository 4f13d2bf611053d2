#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string>
#include <vector>

namespace slotkv {

inline constexpr size_t kNodesPerShard = 3;

// Both fields index the argument of plan_shard_members.
struct PlannedShard {
  std::array<size_t, kNodesPerShard> node_indexes{};
  size_t primary_index = 0;
};

// Groups nodes into shards. `node_hosts` names the host of each node, and its size is a multiple of
// kNodesPerShard.
// - No shard gets two nodes of one host, unless that host has more nodes than there are shards.
// - Whole groups of shards get the same three hosts, so that their messages share packets.
// - A third of each host's nodes, rounded up or down, become primaries.
// - On a single host, the nodes are assigned round-robin, the primaries first.
std::vector<PlannedShard> plan_shard_members(std::span<const std::string> node_hosts);

}  // namespace slotkv
