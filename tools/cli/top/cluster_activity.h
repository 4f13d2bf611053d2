#pragma once

#include <optional>

#include "cli/top/cluster_sample.h"

namespace slotkv::cli {

// Rates are per second, and like `client_count` they cover all nodes of the shard.
struct ShardActivity {
  struct Node {
    std::string address;
    std::string role;
    std::string reason;  // Why it is not serving.
    double command_rate = 0;
    double cpu_share = 0;  // 1 is one core.
    uint64_t client_count = 0;
    uint64_t lag_entry_count = 0;
  };

  ShardId id;
  SlotSet slots;
  std::vector<Node> nodes;
  std::string primary_address;  // Empty if no node serves as the primary.
  size_t serving_node_count = 0;
  uint64_t problem_count = 0;  // That its nodes report.
  double command_rate = 0;
  double redirect_rate = 0;
  uint64_t client_count = 0;
  uint64_t lag_entry_count = 0;  // Of the slowest serving replica.

  // These are the primary's.
  double cpu_share = 0;
  std::optional<double> commit_ms;  // The mean. Absent without commits.
  uint64_t key_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t memory_limit_bytes = 0;

  // Shards without slots come last.
  std::pair<size_t, ShardId> get_slot_order() const {
    return {slots.is_empty() ? kSlotCount : slots.ranges.front().first.value, id};
  }
  bool is_healthy() const {
    return !primary_address.empty() && serving_node_count >= kNodesPerShard && problem_count == 0;
  }
};

struct SlotActivity {
  Slot slot;
  ShardId owner_id;
  double read_rate = 0;
  double write_rate = 0;
  double access_share = 0;  // Of the accesses to all slots.
  uint64_t key_count = 0;
  uint64_t memory_bytes = 0;
  double cpu_share = 0;  // Of execution. 1 is one core.
  double byte_rate = 0;  // Of requests and replies.
};

struct KeyActivity {
  std::string name;
  ShardId owner_id;
  double cpu_share = 0;
  double byte_rate = 0;
};

struct ClusterActivity {
  ClusterId cluster_id;
  std::vector<ShardActivity> shards;    // Ordered by first slot.
  std::vector<SlotActivity> hot_slots;  // A bounded number, the busiest first.
  std::vector<KeyActivity> hot_keys;    // Likewise.
  Result<std::vector<TransferActivity>> transfers;
};

// A counter that was reset or not sampled in `previous` has the rate zero.
ClusterActivity compute_activity(const ClusterSample& previous, const ClusterSample& current);

// Returns one line.
std::string format_activity_json(const ClusterActivity& activity);

}  // namespace slotkv::cli
