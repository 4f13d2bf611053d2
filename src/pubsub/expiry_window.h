#pragma once

#include <deque>

#include "pubsub/event_settings.h"

namespace slotkv {

// Paces a mass expiry of keys, or of fields, to the fastest subscriber of its events. It also
// bounds the events that are on their way there, which a stalled commit or a paused replica would
// otherwise deliver all at once.
class ExpiryWindow {
 public:
  // The primary has deleted `total_count` expired items so far, in entries through `last_index`.
  void record_deletions(uint64_t total_count, LogIndex last_index, MonotonicTime now) {
    const uint64_t count = subtract_saturating(total_count, total_count_);
    total_count_ = total_count;
    if (count >= kMinStepCount) [[unlikely]] {
      steps_.push_back({last_index, count});
      pending_count_ += count;
      backlog_end_time_ = now + kMaxStepInterval;
      while (pending_count_ - steps_.front().count >= kMaxPendingCount) {
        pop_step();
      }
    }
  }
  // Returns whether the deletion must slow down.
  bool record_progress(const ExpiryProgress& fastest, LogIndex commit_index, MonotonicTime now) {
    const LogIndex consumed_index = fastest.consumption == ExpiryConsumption::kCurrent
                                        ? std::min(fastest.index, commit_index)
                                        : commit_index;
    while (!steps_.empty() && steps_.front().index <= consumed_index) {
      pop_step();
    }
    return pending_count_ >= kMaxPendingCount ||
           (fastest.consumption == ExpiryConsumption::kBehind && now < backlog_end_time_);
  }

 private:
  static constexpr uint64_t kMinStepCount = 128;
  static constexpr uint64_t kMaxPendingCount = 24'576;
  static constexpr Duration kMaxStepInterval = 100ms;

  struct Step {
    LogIndex index;
    uint64_t count = 0;
  };

  void pop_step() {
    pending_count_ -= steps_.front().count;
    steps_.pop_front();
  }

  std::deque<Step> steps_;
  uint64_t total_count_ = 0;
  uint64_t pending_count_ = 0;
  MonotonicTime backlog_end_time_;
};

}  // namespace slotkv
