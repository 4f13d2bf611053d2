#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <mutex>
#include <optional>

#include "util/clock.h"

namespace slotkv {

// Turns a clock that may freeze or step backward into one that does neither. While the raw clock
// does not advance, it continues on a coarse tick counter, so that timers still fire. Forward steps
// and wrong rates pass through: only other nodes can tell them from elapsed time. Thread-safe.
class MonotonicClock {
 public:
  using Nanoseconds = std::chrono::nanoseconds;

  static constexpr Nanoseconds kTickInterval = 10ms;

  // Both functions return the time since an arbitrary origin. With a working raw clock,
  // `read_ticks` is called at most once per kTickInterval.
  template <typename ReadRaw, typename ReadTicks>
  MonotonicTime read_time(ReadRaw read_raw, ReadTicks read_ticks) {
    Nanoseconds last = last_time_.load();
    Nanoseconds time = offset_.load();
    time += read_raw();
    if (time <= last || time >= next_sample_time_.load()) [[unlikely]] {
      const std::scoped_lock lock(mutex_);
      last = last_time_.load();
      time = compare_with_ticks(last, read_raw(), read_ticks());
    }
    while (last < time && !last_time_.compare_exchange_weak(last, time)) {
    }
    return MonotonicTime(std::chrono::floor<Duration>(std::max(last, time)));
  }

 private:
  Nanoseconds compare_with_ticks(Nanoseconds last, Nanoseconds raw, Nanoseconds ticks) {
    Nanoseconds time = raw + offset_.load();
    if (time <= last) {
      // The latest sample may have been taken after the raw clock froze.
      time = std::max(last, ticks + previous_tick_offset_ - kTickInterval);
      offset_ = time - raw;
    } else if (time >= next_sample_time_.load()) {
      previous_tick_offset_ = tick_offset_.value_or(time - ticks);
      tick_offset_ = time - ticks;
      next_sample_time_ = time + kTickInterval;
    }
    return time;
  }

  std::atomic<Nanoseconds> last_time_{Nanoseconds::min()};
  std::atomic<Nanoseconds> offset_{Nanoseconds::zero()};  // This clock minus the raw clock.
  std::atomic<Nanoseconds> next_sample_time_{Nanoseconds::min()};
  std::mutex mutex_;
  // The last two samples of this clock minus the tick counter.
  std::optional<Nanoseconds> tick_offset_;
  Nanoseconds previous_tick_offset_{};
};

}  // namespace slotkv
