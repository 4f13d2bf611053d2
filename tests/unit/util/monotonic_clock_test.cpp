#include "util/monotonic_clock.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

class MonotonicClockTest : public testing::Test {
 protected:
  // Returns the clock's advance since the start of the test.
  int64_t advance_and_read_ms(Duration true_duration, Duration raw_duration) {
    true_time_ += true_duration;
    raw_time_ += raw_duration;
    return (read_time() - start_time_) / 1ms;
  }

  int tick_read_count = 0;

 private:
  MonotonicTime read_time() {
    return clock_.read_time([&] { return raw_time_; },
                            [&] {
                              ++tick_read_count;
                              return true_time_ - true_time_ % MonotonicClock::kTickInterval;
                            });
  }

  MonotonicClock clock_;
  Duration true_time_ = 100h;
  Duration raw_time_ = 5h;
  MonotonicTime start_time_ = read_time();
};

TEST_F(MonotonicClockTest, FollowsAWorkingClockAndRarelyReadsTicks) {
  for (int count = 1; count <= 1000; ++count) {
    ASSERT_EQ(advance_and_read_ms(100us, 100us), count / 10);
  }
  EXPECT_EQ(tick_read_count, 11);
}

TEST_F(MonotonicClockTest, EqualReadingsOfAWorkingClockAddNothing) {
  for (int count = 1; count <= 100; ++count) {
    advance_and_read_ms(7ms, 7ms);
    ASSERT_EQ(advance_and_read_ms({}, {}), 7 * count);
  }
}

TEST_F(MonotonicClockTest, ContinuesWhileTheRawClockIsFrozen) {
  advance_and_read_ms(100ms, 30ms);  // It freezes during a sleep.
  for (int count = 1; count <= 100; ++count) {
    ASSERT_NEAR(advance_and_read_ms(7ms, {}), 100 + 7 * count, 20);
  }
  EXPECT_NEAR(advance_and_read_ms(200ms, 200ms), 1000, 20);
}

TEST_F(MonotonicClockTest, AbsorbsABackwardStep) {
  EXPECT_NEAR(advance_and_read_ms(100ms, -1h), 100, 20);
  EXPECT_NEAR(advance_and_read_ms(100ms, 100ms), 200, 20);
}

}  // namespace
}  // namespace slotkv
