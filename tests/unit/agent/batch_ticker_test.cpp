#include "agent/batch_ticker.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

// Requests per millisecond.
struct ClientLoad {
  int undelayed_rate;
  int ticked_rate;
  size_t node_count = 4;
  Duration commit_duration = 1ms;  // With base ticks.
  std::optional<int> long_tick_rate;
};

constexpr ClientLoad kOpenLoop{.undelayed_rate = 50, .ticked_rate = 50};
constexpr ClientLoad kClosedLoop{.undelayed_rate = 150, .ticked_rate = 50};

class BatchTickerTest : public testing::Test {
 protected:
  // Returns the share of `duration` in which clients waited for ticks.
  double run_load(const ClientLoad& load, Duration duration) {
    Duration ticked_duration{};
    tick_count_ = 0;
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      const Duration step = std::max(ticker_.get_next_time(), now_) - now_;
      const bool is_ticking = ticker_.get_mode() == BatchTicker::Mode::kTicking;
      ticked_duration += is_ticking ? step : Duration{};
      now_ += step;
      const bool is_long = is_ticking && step > 2ms;
      const int rate = is_long      ? load.long_tick_rate.value_or(load.ticked_rate)
                       : is_ticking ? load.ticked_rate
                                    : load.undelayed_rate;
      ticker_.advance(now_, now_.time_since_epoch() + wall_clock_offset_, rate * step / 1ms,
                      load.node_count, {1, load.commit_duration + (is_long ? step : Duration{})});
      ++tick_count_;
    }
    return 1.0 * ticked_duration / duration;
  }

  double measure_mean_tick_ms(Duration commit_duration, Duration duration,
                              int long_tick_rate = 50) {
    run_load({50, 50, 4, commit_duration, long_tick_rate}, duration);
    return 1.0 * duration / 1ms / tick_count_;
  }

  BatchTicker ticker_{2ms};
  int tick_count_ = 0;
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

TEST_F(BatchTickerTest, TickFollowsTheCommitDurationOfBaseTicksInBothDirections) {
  for (const auto& [commit_duration, expected_ms] :
       {std::pair(2ms, 2), {3ms, 4}, {6ms, 8}, {100ms, 8}, {5ms, 4}, {6ms, 8}, {2ms, 2}}) {
    measure_mean_tick_ms(commit_duration, 4s);
    EXPECT_NEAR(measure_mean_tick_ms(commit_duration, 10s), expected_ms, 0.15 * expected_ms);
    EXPECT_EQ(ticker_.get_next_time().time_since_epoch() % ticker_.get_tick_duration(), Duration{});
  }
}

TEST_F(BatchTickerTest, SlowCommitsForTwoSecondsLengthenNoTick) {
  measure_mean_tick_ms(1ms, 5s);
  EXPECT_NEAR(measure_mean_tick_ms(50ms, 2s), 2, 0.01);
  EXPECT_NEAR(measure_mean_tick_ms(1ms, 5s), 2, 0.01);
}

TEST_F(BatchTickerTest, RarelyUsesLongTicksThatLowerTheRequestRate) {
  measure_mean_tick_ms(6ms, 1s);
  EXPECT_NEAR(measure_mean_tick_ms(6ms, 60s, /*long_tick_rate=*/30), 2, 0.2);
}

TEST_F(BatchTickerTest, NeverTicksWithAnIntervalOfZero) {
  BatchTicker ticker(Duration{});
  ticker.advance(now_, wall_clock_offset_, 1'000'000, 4);
  EXPECT_EQ(ticker.get_mode(), BatchTicker::Mode::kOff);
  EXPECT_EQ(ticker.get_next_time(), MonotonicTime::max());
}

}  // namespace
}  // namespace slotkv
