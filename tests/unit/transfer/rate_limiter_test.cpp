#include "transfer/rate_limiter.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(RateLimiterTest, RateDoesNotDependOnTheTickDuration) {
  constexpr int kBytesPerSecond = 1'000'000;
  constexpr int kUnitBytes = 100;
  for (const Duration tick_duration : {2ms, 4ms, 8ms}) {
    RateLimiter limiter;
    int byte_count = 0;
    for (MonotonicTime now(1s); now < MonotonicTime(2s); now += tick_duration) {
      for (; limiter.get_ready_time() <= now; byte_count += kUnitBytes) {
        limiter.charge_bytes(now, kUnitBytes, kBytesPerSecond, tick_duration);
      }
    }
    EXPECT_NEAR(byte_count, kBytesPerSecond, kUnitBytes);
  }
}

}  // namespace
}  // namespace slotkv
