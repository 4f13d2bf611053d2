#pragma once

#include <optional>
#include <span>

#include "topology/cluster_map.h"

namespace slotkv {

// A replacement, after which `old_member` is free for the next one.
struct PlacementMove {
  ShardId shard_id;
  NodeRecord old_member;
  NodeRecord new_member;
};

// Returns a move that lowers the number of members that share a zone or a host within a shard, or
// else one that frees a node for such a move. No move makes its shard less safe. Among equal moves
// it prefers the hosts that other shards have in common.
std::optional<PlacementMove> plan_placement_move(const ClusterMap& map,
                                                 std::span<const NodeRecord> free_nodes);

// Changes `map` and `free_nodes` as the move does.
void apply_placement_move(const PlacementMove& move, ClusterMap& map,
                          std::vector<NodeRecord>& free_nodes);

}  // namespace slotkv
