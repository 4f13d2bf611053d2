#pragma once

#include <cstdint>

#include "util/clock.h"

namespace slotkv {

// Above this request rate, transfers limit the latency that they add to clients.
inline constexpr uint64_t kBusyRequestsPerSecond = 1000;

// Reacts to a higher request rate as soon as one interval's requests have arrived, and to a lower
// one at the end of an interval.
class RateThreshold {
 public:
  explicit RateThreshold(uint64_t requests_per_second)
      : requests_per_interval_(requests_per_second / (1s / kInterval)) {}

  // `request_count` is a running total.
  void measure_rate(MonotonicTime now, uint64_t request_count) {
    const bool has_interval_ended = now >= interval_end_;
    if (has_interval_ended || request_count - interval_start_count_ >= requests_per_interval_) {
      is_exceeded_ = !has_interval_ended;
      interval_start_count_ = request_count;
      interval_end_ = now + kInterval;
    }
  }
  bool is_exceeded() const { return is_exceeded_; }

 private:
  static constexpr Duration kInterval = 100ms;

  uint64_t requests_per_interval_;
  MonotonicTime interval_end_;
  uint64_t interval_start_count_ = 0;
  bool is_exceeded_ = false;
};

}  // namespace slotkv
