#pragma once

#include <optional>
#include <span>
#include <vector>

#include "proxy/cross_shard/hot_key_sketch.h"
#include "proxy/routing_table.h"

namespace slotkv {

// The deciders of the transactions on hot counters. Only those with the same decider share a lock.
//
// Each transaction prefers the shard of its hottest key. If a counter's transactions prefer several
// shards and often conflict, it gets a *common decider*, which spreads to all counters that share a
// transaction with it. Further conflicts only lower the ID of that shard, so the proxies converge.
class CounterDeciders {
 public:
  struct Counter {
    uint64_t hash = 0;
    Slot slot;
  };

  explicit CounterDeciders(const RoutingTable& routes) : routes_(routes) {}

  // Records a transaction on the distinct hot `counters`, and returns a slot of its decider.
  Slot select_decider(std::span<const Counter> counters, Slot preferred_slot, MonotonicTime now);
  // Returns a slot of the common decider of `counters`, if they have one.
  std::optional<Slot> record_conflict(std::span<const Counter> counters, MonotonicTime now);
  bool has_common_decider(MonotonicTime now) const { return now < common_end_time_; }
  // Returns a slot of the decider if a transaction on the counter is probably running.
  std::optional<Slot> find_running_decider(uint64_t hash, MonotonicTime now) const;

 private:
  struct CommonDecider {
    Slot slot;
    MonotonicTime end_time;
  };
  struct Entry {
    uint64_t hash = 0;
    MonotonicTime write_time;
    MonotonicTime halving_time;  // Of the counts.
    uint32_t use_count = 0;
    uint32_t switch_count = 0;  // Of `preferred_index`.
    uint32_t conflict_count = 0;
    uint16_t preferred_index = 0;
    Slot decider_slot;
    CommonDecider common;
  };

  Entry& get_entry(uint64_t hash, MonotonicTime now);
  void merge_decider(CommonDecider& merged, const CommonDecider& other, MonotonicTime now) const;

  const RoutingTable& routes_;
  std::vector<Entry> entries_{HotKeySketch::kCounterCount};  // Indexed like those of the sketch.
  MonotonicTime common_end_time_;                            // The latest of any entry.
};

}  // namespace slotkv
