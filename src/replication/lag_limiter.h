#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "util/clock.h"

namespace slotkv {

// Keeps a member that is slower than the writers within about a second of the log's end, because
// after another member's failure every commit waits for it. While it is further behind, writers get
// half of its rate. A member that has stalled limits nothing. Offsets are those of the log's bytes.
// See journal/bugs/lagging-survivor.md.
class LagLimiter {
 public:
  // Writers get `min_bytes_per_second` however slow the member is.
  LagLimiter(MonotonicTime now, uint64_t min_bytes_per_second)
      : min_bytes_per_second_(std::max<uint64_t>(min_bytes_per_second, 1)), progress_time_(now) {}

  // The member has stored `byte_count` more bytes, and still lacks `lag_bytes` of committed ones.
  void record_progress(MonotonicTime now, uint64_t byte_count, uint64_t lag_bytes,
                       uint64_t end_offset);
  void update_limit(MonotonicTime now, uint64_t end_offset) {
    if (limit_) [[unlikely]] {
      advance_limit(now, end_offset);
    }
  }
  bool has_limit() const { return limit_.has_value(); }
  // For a member that has failed. A new limit needs another grace period of progress.
  void clear_limit() {
    limit_.reset();
    late_time_.reset();
  }

  // Whether heavy writers and transfers must wait.
  bool is_exceeded(uint64_t end_offset) const { return limit_ && end_offset >= limit_->offset; }
  // What all other writers may add.
  uint64_t get_capacity(uint64_t end_offset) const;

 private:
  struct Limit {
    uint64_t offset = 0;
    MonotonicTime update_time;
  };

  // What writers get in `duration` without any progress.
  uint64_t count_min_bytes(Duration duration) const;
  uint64_t get_max_lag_bytes() const;
  uint64_t get_slack_bytes() const { return get_max_lag_bytes() / 4; }
  void advance_limit(MonotonicTime now, uint64_t end_offset);

  uint64_t min_bytes_per_second_;
  double bytes_per_second_ = 0;  // A moving average of the member's progress.
  MonotonicTime progress_time_;
  std::optional<MonotonicTime> late_time_;  // Since when the lag has exceeded its bound.
  std::optional<Limit> limit_;
};

}  // namespace slotkv
