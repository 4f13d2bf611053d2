#include "clients/write_meter.h"

#include <gtest/gtest.h>

#include "util/byte_size.h"

namespace slotkv {
namespace {

// Returns whether one turn in each millisecond makes a connection heavy.
bool becomes_heavy(size_t effect_bytes, size_t request_count, Duration duration) {
  WriteMeter meter;
  MonotonicTime now{1h};
  for (int count = 0; count < 100; ++count) {
    meter.record_turn(effect_bytes, request_count, duration, now += 1ms);
  }
  EXPECT_FALSE(meter.is_heavy(now + 10s));
  return meter.is_heavy(now);
}

TEST(WriteMeterTest, PipelinedCheckoutsAreLight) { EXPECT_FALSE(becomes_heavy(6000, 96, 300us)); }

TEST(WriteMeterTest, LargeEffectsAreHeavy) { EXPECT_TRUE(becomes_heavy(16 * kKiB, 1, 10us)); }

TEST(WriteMeterTest, SlowWritesAreHeavy) { EXPECT_TRUE(becomes_heavy(30, 1, 300us)); }

}  // namespace
}  // namespace slotkv
