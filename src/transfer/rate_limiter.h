#pragma once

#include <algorithm>

#include "util/clock.h"

namespace slotkv {

// A token bucket that may be overdrawn, so that a unit of any size passes.
class RateLimiter {
 public:
  // The bucket holds the bytes of this duration.
  static constexpr Duration kBurstDuration = 2ms;
  // Far below the timeouts of transfers, which one large value must not trigger.
  static constexpr Duration kMaxDelay = 200ms;

  static uint64_t compute_burst_bytes(uint64_t bytes_per_second) {
    return bytes_per_second / (1s / kBurstDuration) + 1;
  }

  // Adds no delay if `bytes_per_second` is kUnlimitedRate.
  void charge_bytes(MonotonicTime now, uint64_t byte_count, uint64_t bytes_per_second) {
    const Duration duration(Duration(1s).count() * byte_count / bytes_per_second);
    ready_time_ = std::min(std::max(ready_time_, now - kBurstDuration) + duration, now + kMaxDelay);
  }
  // The earliest time for the next unit.
  MonotonicTime get_ready_time() const { return ready_time_; }

 private:
  MonotonicTime ready_time_ = MonotonicTime::min();
};

inline constexpr uint64_t kUnlimitedRate = UINT64_MAX;

}  // namespace slotkv
