#pragma once

#include <algorithm>

#include "util/clock.h"

namespace slotkv {

// Exponential backoff: each consecutive failure doubles the delay before the next attempt.
class RetryBackoff {
 public:
  constexpr RetryBackoff(Duration min_delay, Duration max_delay)
      : min_delay_(min_delay), max_delay_(max_delay) {}

  bool has_failed() const { return delay_ != Duration{}; }
  Duration get_delay() const { return delay_; }
  // The earliest time of the next attempt.
  MonotonicTime get_retry_time() const { return retry_time_; }

  void record_failure(MonotonicTime now) {
    set_delay(now, std::clamp(2 * delay_, min_delay_, max_delay_));
  }
  // Schedules the next attempt after `delay`, from which the doubling continues.
  void set_delay(MonotonicTime now, Duration delay) {
    delay_ = delay;
    retry_time_ = now + delay;
  }
  void clear_failures() { *this = {min_delay_, max_delay_}; }

 private:
  Duration min_delay_;
  Duration max_delay_;
  Duration delay_{};
  MonotonicTime retry_time_ = MonotonicTime::min();
};

}  // namespace slotkv
