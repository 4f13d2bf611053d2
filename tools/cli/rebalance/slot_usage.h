#pragma once

#include "cli/cluster/cluster_client.h"
#include "placement/rebalance_planner.h"

namespace slotkv::cli {

struct SlotCounters {
  uint64_t memory_bytes = 0;
  uint64_t access_count = 0;
  uint64_t key_count = 0;
};

using NodeCounters = std::map<Slot, SlotCounters>;

client::Command make_slot_counters_command();
Result<NodeCounters> parse_slot_counters(const Result<client::Reply>& reply);

enum class BalanceMetric : uint8_t {
  kSlots,
  kMemory,
  kLoad,  // Key accesses per second on all nodes of a shard, so a write counts once for each node.
};

// Measures every slot, and sets the shards and the job limits. kLoad takes `sample_duration`. Waits
// until every primary answers and agrees with the map on the owners of `required_slots`, none of
// which may be migrating.
Result<RebalanceInput> measure_slot_usage(ClusterClient& cluster, BalanceMetric metric,
                                          Duration sample_duration, const SlotSet& required_slots);

}  // namespace slotkv::cli
