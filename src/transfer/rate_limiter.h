#pragma once

#include <algorithm>

#include "util/clock.h"

namespace slotkv {

// A token bucket that may be overdrawn, so that a unit of any size passes.
class RateLimiter {
 public:
  // The bucket holds the bytes of this duration, or of the agent's tick if that is longer.
  static constexpr Duration kBurstDuration = 2ms;
  // Far below the timeouts of transfers, which one large value must not trigger.
  static constexpr Duration kMaxDelay = 200ms;

  static uint64_t compute_burst_bytes(uint64_t bytes_per_second, Duration tick_duration) {
    return bytes_per_second / (1s / get_burst_duration(tick_duration)) + 1;
  }

  // Adds no delay if `bytes_per_second` is kUnlimitedRate.
  void charge_bytes(MonotonicTime now, uint64_t byte_count, uint64_t bytes_per_second,
                    Duration tick_duration) {
    const Duration duration(Duration(1s).count() * byte_count / bytes_per_second);
    ready_time_ = std::min(
        std::max(ready_time_, now - get_burst_duration(tick_duration)) + duration, now + kMaxDelay);
  }
  // The earliest time for the next unit.
  MonotonicTime get_ready_time() const { return ready_time_; }

 private:
  static Duration get_burst_duration(Duration tick_duration) {
    return std::clamp(tick_duration, kBurstDuration, kMaxDelay);
  }

  MonotonicTime ready_time_ = MonotonicTime::min();
};

inline constexpr uint64_t kUnlimitedRate = UINT64_MAX;

}  // namespace slotkv
