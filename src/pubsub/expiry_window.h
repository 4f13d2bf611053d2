#pragma once

#include <deque>

#include "wal/log_entry.h"

namespace slotkv {

// Counts the keys of a mass expiry whose events are on their way to the fastest subscriber. Without
// this bound, a stalled commit or a paused replica would deliver all of them at once.
class ExpiryWindow {
 public:
  // The primary has deleted `total_key_count` expired keys so far, in entries through `last_index`.
  void record_deletions(uint64_t total_key_count, LogIndex last_index) {
    const uint64_t key_count = subtract_saturating(total_key_count, total_key_count_);
    total_key_count_ = total_key_count;
    if (key_count >= kMinStepKeyCount) [[unlikely]] {
      steps_.push_back({last_index, key_count});
      pending_key_count_ += key_count;
      while (pending_key_count_ - steps_.front().key_count >= kMaxPendingKeyCount) {
        pop_step();
      }
    }
  }
  void record_consumption(LogIndex consumed_index) {
    while (!steps_.empty() && steps_.front().index <= consumed_index) {
      pop_step();
    }
  }
  bool is_full() const { return pending_key_count_ >= kMaxPendingKeyCount; }

 private:
  static constexpr uint64_t kMinStepKeyCount = 256;
  static constexpr uint64_t kMaxPendingKeyCount = 24'576;

  struct Step {
    LogIndex index;
    uint64_t key_count = 0;
  };

  void pop_step() {
    pending_key_count_ -= steps_.front().key_count;
    steps_.pop_front();
  }

  std::deque<Step> steps_;
  uint64_t total_key_count_ = 0;
  uint64_t pending_key_count_ = 0;
};

}  // namespace slotkv
