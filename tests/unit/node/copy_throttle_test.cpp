#include "node/copy_throttle.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

// Returns the mean share of a copy that delays commits whenever it exceeds `max_share`.
double measure_mean_share(double max_share) {
  constexpr int kSampleCount = 500;
  CopyThrottle throttle;
  throttle.record_sample(2ms, /*is_copying=*/false);
  double sum = 0;
  for (int count = 0; count < kSampleCount; ++count) {
    throttle.record_sample(throttle.get_share() > max_share ? 20ms : 2ms, /*is_copying=*/true);
    sum += throttle.get_share();
  }
  return sum / kSampleCount;
}

TEST(CopyThrottleTest, UsesTheWholeRateWhileCommitsAreFast) {
  EXPECT_GT(measure_mean_share(1), 0.95);
}

TEST(CopyThrottleTest, StaysJustBelowTheRateThatDelaysCommits) {
  EXPECT_NEAR(measure_mean_share(0.5), 0.45, 0.05);
}

TEST(CopyThrottleTest, KeepsAMinimumRate) {
  EXPECT_NEAR(measure_mean_share(0), CopyThrottle::kMinShare, 0.001);
}

}  // namespace
}  // namespace slotkv
