#include "node/tick_grid.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

constexpr MonotonicTime kTickTime{1h + 123us};  // The wall clock shows kWallTime then.
constexpr Duration kWallTime = 1000h;

TickGrid record_tick_at(Duration delay) {
  TickGrid grid;
  grid.record_tick(kTickTime + delay, kWallTime + delay, 2ms);
  return grid;
}

TEST(TickGridTest, LateTickDoesNotShiftTheNextOne) {
  for (const Duration delay : {0us, 60us, 1400us}) {
    EXPECT_EQ(record_tick_at(delay).get_next_time(), kTickTime + 2ms) << delay.count();
  }
}

TEST(TickGridTest, TickJustBeforeItsTimeIsNotRepeated) {
  EXPECT_EQ(record_tick_at(-100us).get_next_time(), kTickTime + 2ms);
}

TEST(TickIntervalTest, GrowsWithTheNodeCountUnlessTicksAreDisabled) {
  EXPECT_EQ(scale_tick_interval(1ms, 1), 1ms);
  EXPECT_EQ(scale_tick_interval(1ms, 2), 2ms);
  EXPECT_EQ(scale_tick_interval(1ms, 15), 2ms);
  EXPECT_EQ(scale_tick_interval(1ms, 16), 3ms);
  EXPECT_EQ(scale_tick_interval(1ms, 260), 3ms);
  EXPECT_EQ(scale_tick_interval(0ms, 260), 0ms);
}

}  // namespace
}  // namespace slotkv
