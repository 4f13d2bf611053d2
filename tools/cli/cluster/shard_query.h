#pragma once

#include <functional>
#include <map>

#include "cli/cluster/member_query.h"
#include "placement/recovery_planner.h"

namespace slotkv::cli {

// What the members of one shard say about it.
struct ShardState {
  ShardRecord record;
  MemberStates members;
  NodeState primary;  // Valid with `report`.
  // Succeeds only if a quorum has confirmed the primary.
  Result<SlotReport> report = Error{"the shard was not queried"};
};

using ShardStates = std::map<ShardId, ShardState>;

// Fails unless a quorum confirms `primary`. Thread-safe.
Result<SlotReport> fetch_report(ClusterClient& cluster, const NodeState& primary);

// Adds the shards of the client's map that `shards` lacks, and removes those that the map lacks.
// Queries the added ones concurrently, and changes nothing in the cluster.
void query_new_shards(ClusterClient& cluster, ShardStates& shards);

// Updates `shard.members`, `shard.primary` and `shard.report`. Asks only the members that have
// answered before, because a connection to a dead host can take seconds to fail. Thread-safe.
void refresh_shard(ClusterClient& cluster, ShardState& shard);

// Calls `visitor` concurrently for all `shards`, and returns the first error.
Status visit_shards(ShardStates& shards, const std::function<Status(ShardState&)>& visitor);

}  // namespace slotkv::cli
