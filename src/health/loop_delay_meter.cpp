#include "health/loop_delay_meter.h"

#include <utility>

namespace slotkv {
namespace {

// The scheduling delay is the wait per this much CPU time. So it depends on the share of a core
// that the loop gets, and not on its load.
constexpr Duration kReferenceCpuTime = 8ms;

}  // namespace

LoopDelays LoopDelayMeter::take_sample(MonotonicTime now, Duration cpu_time) {
  sample_time_ = now + kHealthSampleInterval;
  const Duration used_time = cpu_time - std::exchange(cpu_time_, cpu_time);
  const Duration wait_time = std::max(std::exchange(runnable_time_, {}) - used_time, Duration{});
  // An iteration also delays the round trips and writes that end in the next interval.
  const Duration longest_iteration = std::max(longest_iteration_, previous_longest_iteration_);
  previous_longest_iteration_ = std::exchange(longest_iteration_, {});
  return {.longest_iteration = longest_iteration,
          .scheduling_delay = used_time <= kReferenceCpuTime
                                  ? wait_time
                                  : wait_time * kReferenceCpuTime.count() / used_time.count()};
}

}  // namespace slotkv
