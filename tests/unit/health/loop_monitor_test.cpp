#include "health/loop_monitor.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

constexpr Duration kInterval = 100ms;

class BusyLoopDetectorTest : public testing::Test {
 protected:
  // Keeps the loop overdue for another `duration`, in which it uses `cpu_time` per interval.
  int count_signals(Duration duration, Duration cpu_time) {
    int signal_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += kInterval) {
      overdue_time += kInterval;
      signal_count += detector.record_sample(overdue_time, cpu_time) ? 1 : 0;
    }
    return signal_count;
  }

  BusyLoopDetector detector{kInterval, /*busy_timeout=*/60s};
  Duration overdue_time{};
};

TEST_F(BusyLoopDetectorTest, SendsNoSignalForALoopThatRunsOnTime) {
  EXPECT_FALSE(detector.record_sample(0ms, 0ms));
  EXPECT_FALSE(detector.record_sample(50ms, kInterval));
}

TEST_F(BusyLoopDetectorTest, SignalsForAComputingLoopUntilTheBusyTimeout) {
  EXPECT_EQ(count_signals(59900ms, kInterval), 599);
  EXPECT_EQ(count_signals(10s, kInterval), 0);
}

TEST_F(BusyLoopDetectorTest, SignalsForALoopWithoutCpuTimeUntilItCountsAsBlocked) {
  EXPECT_EQ(count_signals(2s, 0ms), 20);
  EXPECT_EQ(count_signals(10s, 1ms), 0);
}

TEST_F(BusyLoopDetectorTest, CpuTimeRestartsTheBlockedTime) {
  EXPECT_EQ(count_signals(1900ms, 0ms), 19);
  EXPECT_EQ(count_signals(100ms, 2ms), 1);
  EXPECT_EQ(count_signals(10s, 0ms), 20);
}

TEST_F(BusyLoopDetectorTest, IdleTimeDoesNotCountAsBlockedTime) {
  for (int count = 0; count < 100; ++count) {
    detector.record_sample(0ms, 0ms);
  }
  EXPECT_EQ(count_signals(10s, 0ms), 20);
}

constexpr MonotonicTime kStartTime{1h};

TEST(LoopMonitorTest, WaitingLoopIsOverdueFromItsWakeupTime) {
  LoopMonitor monitor(kInterval, 60s);
  monitor.begin_iteration(kStartTime);
  monitor.begin_wait(kStartTime + 100ms);
  EXPECT_EQ(monitor.get_overdue_time(kStartTime + 99ms), 0ms);
  EXPECT_EQ(monitor.get_overdue_time(kStartTime + 300ms), 200ms);
  monitor.begin_iteration(kStartTime + 300ms);
  EXPECT_EQ(monitor.get_overdue_time(kStartTime + 340ms), 240ms);
}

TEST(LoopMonitorTest, IterationBeforeTheWakeupTimeIsOverdueFromItsStart) {
  LoopMonitor monitor(kInterval, 60s);
  monitor.begin_iteration(kStartTime);
  monitor.begin_wait(kStartTime + 100ms);
  monitor.begin_iteration(kStartTime + 10ms);
  EXPECT_EQ(monitor.get_overdue_time(kStartTime + 70ms), 60ms);
}

TEST(LoopMonitorTest, LoopThatAlwaysHasWorkAccumulatesNoOverdueTime) {
  LoopMonitor monitor(kInterval, 60s);
  for (Duration elapsed{}; elapsed < 1s; elapsed += 1ms) {
    monitor.begin_iteration(kStartTime + elapsed);
    monitor.begin_wait(MonotonicTime::min());
  }
  EXPECT_EQ(monitor.get_overdue_time(kStartTime + 1s), 1ms);
}

}  // namespace
}  // namespace slotkv
