#include "replication/lag_limiter.h"

#include <gtest/gtest.h>

#include "util/byte_size.h"

namespace slotkv {
namespace {

// The parameter is the voter's rate, which acknowledges one MiB at a time. Writers offer 10 MB/s.
class LagLimiterTest : public testing::TestWithParam<uint64_t> {};

TEST_P(LagLimiterTest, VoterAboveTheMinimumRateStaysWithinTwoSeconds) {
  const uint64_t bytes_per_second = GetParam();
  MonotonicTime now;
  LagLimiter limiter(now, 2 * kMiB);
  uint64_t end_offset = 0;
  uint64_t stored_offset = 0;
  for (uint64_t step = 1; step <= 60'000; ++step) {
    now += 1ms;
    end_offset += limiter.get_capacity(end_offset) > 0 ? 10'000 : 0;
    if (step * bytes_per_second / 1000 >= stored_offset + kMiB) {
      stored_offset += kMiB;
      ASSERT_LE(stored_offset, end_offset) << "the voter is idle";
      limiter.record_progress(now, kMiB, end_offset - stored_offset, end_offset);
    }
    limiter.update_limit(now, end_offset);
  }
  EXPECT_LE(end_offset - stored_offset, 2 * bytes_per_second);
}

INSTANTIATE_TEST_SUITE_P(Rates, LagLimiterTest,
                         testing::Values(2'500'000, 3'000'000, 5'000'000, 8'000'000));

}  // namespace
}  // namespace slotkv
