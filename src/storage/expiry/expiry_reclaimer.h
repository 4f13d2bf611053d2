#pragma once

#include <optional>

#include "storage/keyspace.h"

namespace slotkv {

// Schedules a primary's deletion of expired keys. They are already invisible, so it collects them
// into few log entries, and removes a backlog only at a rate that replicas apply without a queue.
class ExpiryReclaimer {
 public:
  explicit ExpiryReclaimer(Keyspace& keyspace) : keyspace_(keyspace) {}

  // Deletes a bounded number of keys if a step is due. Returns their number. With
  // `is_throttled`, a backlog is deleted at a rate that slow subscribers can follow.
  uint64_t reclaim_keys(MonotonicTime now, UnixTime shard_time, bool is_throttled = false);
  // Replaces reclaim_keys while the node cannot write.
  void suspend_steps() {
    backlog_expiring_count_.reset();
    next_wakeup_ = MonotonicTime::max();
  }
  // Without a backlog or `expired` events, steps wait for a wake-up that has another cause.
  MonotonicTime get_next_wakeup() const { return next_wakeup_; }

 private:
  Keyspace& keyspace_;
  MonotonicTime next_step_time_;
  MonotonicTime next_throttled_step_time_;
  MonotonicTime next_wakeup_ = MonotonicTime::max();
  // The number of keys with a deadline after the last step, if that left expired keys.
  std::optional<uint64_t> backlog_expiring_count_;
};

}  // namespace slotkv
