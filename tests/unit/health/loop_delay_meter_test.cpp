#include "health/loop_delay_meter.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

// Runs one iteration that starts `lateness` after its deadline.
LoopDelays measure_iteration(Duration lateness, Duration duration, Duration cpu_time) {
  LoopDelayMeter meter;
  const MonotonicTime deadline(1s);
  meter.begin_wait(MonotonicTime{}, deadline);
  meter.begin_iteration(deadline + lateness);
  const MonotonicTime end_time = deadline + lateness + duration;
  meter.begin_wait(end_time, end_time);
  return meter.take_sample(end_time, cpu_time);
}

TEST(LoopDelayMeterTest, SlowCommandIsNoSchedulingDelay) {
  const LoopDelays delays = measure_iteration(0ms, 200ms, 200ms);
  EXPECT_EQ(delays.longest_iteration, 200ms);
  EXPECT_EQ(delays.scheduling_delay, 0ms);
}

TEST(LoopDelayMeterTest, SchedulingDelayOfABusyLoopDependsOnlyOnItsShareOfACore) {
  for (const Duration duration : {100ms, 500ms}) {
    EXPECT_EQ(measure_iteration(0ms, duration, duration / 2).scheduling_delay, 8ms);
    EXPECT_EQ(measure_iteration(0ms, duration, duration / 10).scheduling_delay, 72ms);
  }
}

TEST(LoopDelayMeterTest, SchedulingDelayOfAnIdleLoopIsItsLateness) {
  EXPECT_EQ(measure_iteration(90ms, 10us, 10us).scheduling_delay, 90ms);
  EXPECT_EQ(measure_iteration(-500ms, 10us, 10us).scheduling_delay, 0ms);
}

}  // namespace
}  // namespace slotkv
