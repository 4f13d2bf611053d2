#pragma once

#include <deque>
#include <optional>

#include "replication/replication_types.h"

namespace slotkv {

// Bounds how old a replica's state is. A message can wait on a link or in a socket for any time, so
// its receipt proves nothing. Lag counts from a reading of the local clocks that is known to
// precede the leader's message: one that the message echoes, or the request of a barrier.
class LagTracker {
 public:
  // A leader's commit index at some time after the local `reading`.
  struct CommitTarget {
    LogIndex index;
    ClockReading reading;
    // Whether no later leader can have existed at `reading`.
    bool is_proof = false;
  };

  void add_target(const CommitTarget& target, Duration max_lag);
  // A forced recovery may replace the entries that a former leader committed.
  void discard_targets() { targets_.clear(); }
  void record_applied_index(LogIndex index);
  void record_barrier_request(BarrierId barrier, ClockReading now);
  void record_completed_barrier(BarrierId barrier);

  // Whether the state reached a target of the last `max_lag`, by the monotonic clock.
  bool is_current(ClockReading now, Duration max_lag) const {
    return now.monotonic - max_lag < current_time_;
  }
  // Whether the state includes all that was committed `max_lag` ago, by both clocks. Only the wall
  // clock counts a suspension of the machine.
  bool is_lag_proven(ClockReading now, Duration max_lag) const {
    return proof_reading_ && now.monotonic - proof_reading_->monotonic < max_lag &&
           now.wall - proof_reading_->wall < max_lag;
  }

 private:
  struct BarrierRequest {
    BarrierId barrier;
    ClockReading reading;
  };

  void record_proof(ClockReading reading);

  std::deque<CommitTarget> targets_;  // Not yet applied, in the order of their readings.
  std::optional<BarrierRequest> barrier_request_;  // One that is incomplete.
  MonotonicTime current_time_ = MonotonicTime::min();
  std::optional<ClockReading> proof_reading_;
};

}  // namespace slotkv
