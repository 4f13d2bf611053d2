#pragma once

#include "cli/cluster/shard_query.h"

namespace slotkv::cli {

// Fails unless `node` is a present member of its shard in `map`.
Status check_present_member(const ClusterMap& map, const NodeState& node);

// Returns the running member on which to force the quorum of `shard`, or null if there is none.
const NodeState* choose_survivor(const ClusterMap& map, const ShardState& shard);

// Whether the members that do not answer are so many that a recovery discards them.
bool discards_members(const ShardState& shard);

// Forces the quorum of `shard` on its member `survivor_id`, unless it has or elects a primary
// first. Waits until `shard.report` succeeds. Thread-safe.
Status force_quorum(ClusterClient& cluster, ShardState& shard, NodeId survivor_id, bool is_fenced);

}  // namespace slotkv::cli
