#pragma once

#include <vector>

#include "cli/cluster/cluster_client.h"
#include "placement/rebalance_planner.h"

namespace slotkv::cli {

// The number of concurrent jobs in which one shard takes part, as source or as target.
inline constexpr size_t kMaxJobsPerShard = 4;

// Appends "SLOTSRANGE first last [first last ...]".
void append_slot_ranges(client::Command& command, const SlotSet& slots);

// Fails if a shard is migrating one of `slots`, as after an interrupted rebalance.
Status check_not_migrating(ClusterClient& cluster, const SlotSet& slots);

// Runs `jobs` concurrently until their targets serve the slots, and prints the progress. Restarts a
// job that a failover has rolled back. Fails if a job is cancelled or keeps failing, or if none
// finishes within the client's timeout. Started jobs then still finish or roll back by themselves.
Status run_migrations(ClusterClient& cluster, const std::vector<MigrationJob>& jobs);

}  // namespace slotkv::cli
