#pragma once

#include "cli/cluster/cluster_client.h"
#include "cli/rebalance/planner.h"

namespace slotkv::cli {

enum class BalanceMetric : uint8_t {
  kSlots,
  kMemory,
  kLoad,  // Key accesses per second on all nodes of a shard, so a write counts once for each node.
};

// Measures every slot, and sets the shards and the job limits. kLoad takes `sample_duration`. Fails
// unless every primary answers and agrees with the map.
Result<RebalanceInput> measure_slot_usage(ClusterClient& cluster, BalanceMetric metric,
                                          Duration sample_duration);

}  // namespace slotkv::cli
