#include "health/contention_monitor.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

// Returns the timeout extension after the last sample.
Duration record_delays(ContentionMonitor& monitor, int sample_count, Duration delay) {
  Duration extension{};
  for (int index = 0; index < sample_count; ++index) {
    extension = monitor.record_wakeup_delay(delay);
  }
  return extension;
}

TEST(ContentionMonitorTest, OrdinaryDelaysAndAFewPausesExtendNoTimeout) {
  ContentionMonitor monitor;
  EXPECT_EQ(record_delays(monitor, 100, 8ms), 0ms);
  EXPECT_EQ(record_delays(monitor, 3, 5s), 0ms);
}

TEST(ContentionMonitorTest, RepeatedDelaysExtendTimeoutsUntilTheyLeaveTheWindow) {
  ContentionMonitor monitor;
  EXPECT_EQ(record_delays(monitor, 4, 20ms), 600ms);
  EXPECT_EQ(record_delays(monitor, 60, 9ms), 600ms);
  EXPECT_EQ(record_delays(monitor, 1, 9ms), 50ms);
}

TEST(ContentionMonitorTest, TwentyOrdinaryDelaysEndTheExtension) {
  ContentionMonitor monitor;
  record_delays(monitor, 3, 50ms);
  EXPECT_EQ(record_delays(monitor, 1, 1h), 2s);
  EXPECT_EQ(record_delays(monitor, 19, 0ms), 2s);
  EXPECT_EQ(record_delays(monitor, 1, 0ms), 0ms);
}

TEST(ContentionMonitorTest, ExtensionHasALimit) {
  ContentionMonitor monitor;
  EXPECT_EQ(record_delays(monitor, 64, 1s), 2s);
}

}  // namespace
}  // namespace slotkv
