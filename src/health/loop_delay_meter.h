#pragma once

#include <algorithm>

#include "health/health_report.h"

namespace slotkv {

// Separates the time that an event loop waits for a core from the time that it computes. Only the
// former shows a slow host: the computation would follow a primary to any other host.
class LoopDelayMeter {
 public:
  void begin_iteration(MonotonicTime now) { due_time_ = std::min(due_time_, now); }
  // The next iteration counts from `deadline`, unless it starts earlier.
  void begin_wait(MonotonicTime now, MonotonicTime deadline) {
    const Duration duration = now - std::min(now, due_time_);
    runnable_time_ += duration;
    longest_iteration_ = std::max(longest_iteration_, duration);
    due_time_ = deadline;
  }

  bool is_sample_due(MonotonicTime now) const { return now >= sample_time_; }
  // Covers the time since the last call. `cpu_time` is the loop's total.
  LoopDelays take_sample(MonotonicTime now, Duration cpu_time);

 private:
  MonotonicTime due_time_ = MonotonicTime::max();
  MonotonicTime sample_time_ = MonotonicTime::min();
  Duration runnable_time_{};
  Duration longest_iteration_{};
  Duration previous_longest_iteration_{};
  Duration cpu_time_{};
};

}  // namespace slotkv
