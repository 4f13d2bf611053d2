#include "replication/lag_tracker.h"

#include <algorithm>

namespace slotkv {

void LagTracker::add_target(const CommitTarget& target, Duration max_lag) {
  const MonotonicTime time = target.reading.monotonic;
  if (!targets_.empty() && time <= targets_.back().reading.monotonic) {
    return;
  }
  while (!targets_.empty() && time - targets_.front().reading.monotonic >= max_lag) {
    targets_.pop_front();
  }
  targets_.push_back(target);
}

void LagTracker::record_applied_index(LogIndex index) {
  for (; !targets_.empty() && targets_.front().index <= index; targets_.pop_front()) {
    const CommitTarget& target = targets_.front();
    current_time_ = std::max(current_time_, target.reading.monotonic);
    if (target.is_proof) {
      record_proof(target.reading);
    }
  }
}

void LagTracker::record_barrier_request(BarrierId barrier, ClockReading now) {
  if (!barrier_request_) {
    barrier_request_ = {barrier, now};
  }
}

void LagTracker::record_completed_barrier(BarrierId barrier) {
  if (barrier_request_ && barrier_request_->barrier <= barrier) {
    record_proof(barrier_request_->reading);
    barrier_request_.reset();
  }
}

void LagTracker::record_proof(ClockReading reading) {
  if (!proof_reading_ || proof_reading_->monotonic <= reading.monotonic) {
    proof_reading_ = reading;
  }
}

}  // namespace slotkv
