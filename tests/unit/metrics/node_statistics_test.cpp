#include "metrics/node_statistics.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(DurationHistogramTest, BoundsAreInclusive) {
  DurationHistogram histogram;
  for (const Duration duration : {0us, 1us, 2us, 4us, 5us, Duration(1h)}) {
    histogram.add_sample(duration);
  }
  EXPECT_EQ(histogram.count_through_bound(0), 2);
  EXPECT_EQ(histogram.count_through_bound(2), 4);
  EXPECT_EQ(histogram.count_through_bound(DurationHistogram::kBoundCount - 1), 5);
  EXPECT_EQ(histogram.count_events(), 6);
  EXPECT_EQ(histogram.get_sum(), 1h + 12us);
}

// Makes calls of which every fourth takes 9 us and the others 1 us. Returns how many were timed.
size_t simulate_calls(CommandStatistics& statistics, int64_t call_count, Duration interval) {
  Random random(/*seed=*/1);
  size_t timed_count = 0;
  for (int64_t index = 0; index < call_count; ++index) {
    if (statistics.skip_count > 0) {
      --statistics.skip_count;
      continue;
    }
    statistics.record_timed_call(index % 4 == 0 ? 9us : 1us, MonotonicTime(index * interval),
                                 random);
    ++timed_count;
  }
  return timed_count;
}

TEST(CommandStatisticsTest, TimesEveryCallAtALowRate) {
  CommandStatistics statistics;
  EXPECT_EQ(simulate_calls(statistics, 1000, 10ms), 1000);
  EXPECT_EQ(statistics.durations.get_sum(), 3000us);
}

TEST(CommandStatisticsTest, EstimatesAPeriodicWorkloadFromFewSamples) {
  CommandStatistics statistics;
  EXPECT_LT(simulate_calls(statistics, 4'000'000, 4us), 40'000);
  EXPECT_NEAR(statistics.durations.count_events(), 4'000'000, 255);
  EXPECT_NEAR(statistics.durations.get_sum() / 1.0s, 12, 0.25);
}

TEST(ErrorStatisticsTest, BoundsTheNumberAndTheTextOfCodes) {
  ErrorStatistics errors;
  errors.record_error("SOLD_OUT\r\n");
  errors.record_error("cart:\"7\" is empty");
  errors.record_error(std::string(33, 'A'));
  EXPECT_EQ(errors.get_counts().at("SOLD_OUT"), 1);
  EXPECT_EQ(errors.get_counts().at("OTHER"), 2);

  for (char first = 'A'; first < 'U'; ++first) {
    for (char second = 'A'; second < 'U'; ++second) {
      errors.record_error(std::string{first, second});
    }
  }
  errors.record_error("OOM command not allowed");
  EXPECT_EQ(errors.get_counts().size(), 128);
  EXPECT_EQ(errors.get_counts().at("OOM"), 1);
  EXPECT_EQ(errors.count_errors(), 404);
}

TEST(NodeStatisticsTest, CallRateCoversOnlyRecentCalls) {
  NodeStatistics statistics;
  statistics.commands.resize(1);
  MonotonicTime now;
  for (const uint64_t calls_per_second : {5000, 300, 0}) {
    for (int step = 0; step < 25; ++step) {
      now += 100ms;
      statistics.commands[0].call_count += calls_per_second / 10;
      statistics.sample_call_count(now);
    }
    EXPECT_EQ(statistics.compute_calls_per_second(now), calls_per_second);
  }
}

}  // namespace
}  // namespace slotkv
