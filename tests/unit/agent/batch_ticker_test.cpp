#include "agent/batch_ticker.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

// Requests per millisecond.
struct ClientLoad {
  int undelayed_rate;
  int ticked_rate;
  size_t node_count = 4;
};

constexpr ClientLoad kOpenLoop{.undelayed_rate = 50, .ticked_rate = 50};
constexpr ClientLoad kClosedLoop{.undelayed_rate = 150, .ticked_rate = 50};

class BatchTickerTest : public testing::Test {
 protected:
  // Returns the share of `duration` in which clients waited for ticks.
  double run_load(const ClientLoad& load, Duration duration) {
    Duration ticked_duration{};
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      const Duration step = std::max(ticker_.get_next_time(), now_) - now_;
      const bool is_ticking = ticker_.get_mode() == BatchTicker::Mode::kTicking;
      ticked_duration += is_ticking ? step : Duration{};
      now_ += step;
      const int rate = is_ticking ? load.ticked_rate : load.undelayed_rate;
      ticker_.advance(now_, now_.time_since_epoch() + wall_clock_offset_, rate * step / 1ms,
                      load.node_count);
    }
    return 1.0 * ticked_duration / duration;
  }

  BatchTicker ticker_{2ms};
  MonotonicTime now_{1s};
  Duration wall_clock_offset_ = 7200s;
};

TEST_F(BatchTickerTest, TicksForClientsThatDoNotWaitForReplies) {
  EXPECT_GT(run_load(kOpenLoop, 20s), 0.95);
}

TEST_F(BatchTickerTest, RarelyDelaysClientsThatWaitForReplies) {
  EXPECT_LT(run_load(kClosedLoop, 20s), 0.01);
}

TEST_F(BatchTickerTest, ProbesFindAClosedLoopThatStartsDuringTicks) {
  ASSERT_GT(run_load(kOpenLoop, 10s), 0.9);
  run_load(kClosedLoop, 1100ms);
  EXPECT_LT(run_load(kClosedLoop, 60s), 0.03);
}

TEST_F(BatchTickerTest, DoesNotTickForFewRequestsOrForOneNode) {
  EXPECT_EQ(run_load({.undelayed_rate = 3, .ticked_rate = 3}, 5s), 0);
  EXPECT_EQ(run_load({.undelayed_rate = 50, .ticked_rate = 50, .node_count = 1}, 5s), 0);
}

TEST_F(BatchTickerTest, StopsWhenTheLoadEnds) {
  ASSERT_GT(run_load(kOpenLoop, 10s), 0.9);
  EXPECT_LT(run_load({.undelayed_rate = 0, .ticked_rate = 0}, 10s), 0.03);
}

TEST_F(BatchTickerTest, TicksOnMultiplesOfTheWallClockAlsoAfterItJumps) {
  for (const Duration offset : {Duration(7200s + 300us), Duration(3600s + 1700us)}) {
    wall_clock_offset_ = offset;
    EXPECT_GT(run_load(kOpenLoop, 10s), 0.9);
    EXPECT_EQ((ticker_.get_next_time().time_since_epoch() + offset) % 2ms, Duration{});
  }
}

TEST_F(BatchTickerTest, NeverTicksWithAnIntervalOfZero) {
  BatchTicker ticker(Duration{});
  ticker.advance(now_, wall_clock_offset_, 1'000'000, 4);
  EXPECT_EQ(ticker.get_mode(), BatchTicker::Mode::kOff);
  EXPECT_EQ(ticker.get_next_time(), MonotonicTime::max());
}

}  // namespace
}  // namespace slotkv
