#include "node/write_gatherer.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

class WriteGathererTest : public testing::Test {
 protected:
  static constexpr Duration kInterval = 2ms;

  WriteGathererTest() { run_ticks(500, 1200us); }

  void begin_tick() {
    tick_time += kInterval;
    gatherer.finish_tick();
    ticks.record_tick(tick_time, tick_time.time_since_epoch(), kInterval);
  }
  // Each tick has an append and a write at `phase`. A new tick follows.
  void run_ticks(int tick_count, Duration phase) {
    for (int index = 0; index < tick_count; ++index) {
      gatherer.record_write(tick_time + phase, /*is_append_expected=*/false);
      gatherer.record_append(tick_time + phase);
      begin_tick();
    }
  }
  Duration get_write_phase(Duration phase, bool is_append_expected) const {
    return gatherer.get_write_time(tick_time + phase, is_append_expected) - tick_time;
  }

  MonotonicTime tick_time{1h};
  TickGrid ticks;
  WriteGatherer gatherer{ticks};
};

TEST_F(WriteGathererTest, ExpectsOnlyNodesThatLastAppendedInThePreviousTick) {
  EXPECT_TRUE(gatherer.is_append_expected(tick_time - 1800us));
  EXPECT_TRUE(gatherer.is_append_expected(tick_time - 500us));
  EXPECT_FALSE(gatherer.is_append_expected(tick_time - 4ms));
  EXPECT_FALSE(gatherer.is_append_expected(tick_time - 100us));
  EXPECT_FALSE(gatherer.is_append_expected(tick_time + 50us));
}

TEST_F(WriteGathererTest, DeadlineFollowsThePhaseOfTheAppends) {
  EXPECT_NEAR(get_write_phase(100us, true) / 1us, 1230, 40);
  run_ticks(500, 300us);
  EXPECT_NEAR(get_write_phase(100us, true) / 1us, 330, 40);
  run_ticks(30, 1740us);
  EXPECT_NEAR(get_write_phase(100us, true) / 1us, 1740, 10);
}

TEST_F(WriteGathererTest, WritesOnceNoAppendIsExpected) {
  EXPECT_EQ(get_write_phase(100us, false), 100us);
}

TEST_F(WriteGathererTest, WriteThatFoundTheDiskBusyDoesNotWaitForTheNextTick) {
  EXPECT_EQ(get_write_phase(1900us, false), 1900us);
  begin_tick();
  EXPECT_EQ(get_write_phase(100us, true), 100us);
  gatherer.record_write(tick_time + 100us, /*is_append_expected=*/true);
  EXPECT_GT(get_write_phase(200us, true), 1ms);
}

TEST_F(WriteGathererTest, EntriesJustBeforeATickShareItsWrite) {
  gatherer.record_write(tick_time + 500us, /*is_append_expected=*/false);
  EXPECT_EQ(get_write_phase(1ms, false), 1ms);
  EXPECT_EQ(get_write_phase(1900us, false), kInterval);
}

}  // namespace
}  // namespace slotkv
