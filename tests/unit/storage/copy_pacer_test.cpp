#include "storage/effects/copy_pacer.h"

#include <gtest/gtest.h>

#include "util/byte_size.h"

namespace slotkv {
namespace {

class CopyPacerTest : public testing::Test {
 protected:
  CopyPacerTest() { run_batch(0ms); }

  // Returns whether the copier is backlogged after a batch that ends `elapsed` after the last.
  bool run_batch(Duration elapsed, Duration duration = {},
                 MonotonicTime oldest_held_time = MonotonicTime::max()) {
    now += elapsed;
    pacer.record_batch({now, duration, oldest_held_time});
    return pacer.is_backlogged();
  }

  Duration measure_backlogged_time() {
    const MonotonicTime start_time = now;
    while (run_batch(10ms) && now < start_time + 1min) {
    }
    return now - start_time;
  }

  CopyPacer pacer;
  MonotonicTime now;
};

TEST_F(CopyPacerTest, ReservesTimeOnlyAfterLongBatch) {
  EXPECT_FALSE(run_batch(1ms, 1ms));
  EXPECT_TRUE(run_batch(10ms, 10ms));
  EXPECT_TRUE(run_batch(19ms));
  EXPECT_FALSE(run_batch(1ms));

  pacer.record_effects(kMiB);
  EXPECT_TRUE(run_batch(10ms, 10ms));
  EXPECT_TRUE(run_batch(79ms));
  EXPECT_FALSE(run_batch(1ms));
}

TEST_F(CopyPacerTest, WritersGetTurnsBetweenSlowReads) {
  int free_batch_count = 0;
  for (int count = 0; count < 30; ++count) {
    pacer.record_read(kKiB, /*is_caught_up=*/false);
    free_batch_count += run_batch(50ms, 50ms) ? 0 : 1;
  }
  EXPECT_EQ(free_batch_count, 10);
}

TEST_F(CopyPacerTest, StalledReaderDelaysNoWriterUntilItReadsAgain) {
  pacer.record_write(10 * kMiB);
  EXPECT_EQ(measure_backlogged_time(), 500ms);
  pacer.record_read(kMiB, /*is_caught_up=*/false);
  EXPECT_TRUE(run_batch(0ms));
  EXPECT_EQ(measure_backlogged_time(), 1s);
}

TEST_F(CopyPacerTest, ReceiverGetsTimeToApplySlowBulkWrite) {
  pacer.record_effects(kMiB);
  pacer.record_read(kMiB, /*is_caught_up=*/false);
  EXPECT_TRUE(run_batch(1s, 1s));
  EXPECT_EQ(measure_backlogged_time(), 2s);
}

TEST_F(CopyPacerTest, ReaderThatWaitsForItsNodeIsNotStalled) {
  const MonotonicTime read_time = now;
  pacer.record_write(100 * kMiB);
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(run_batch(50ms, 0ms, /*oldest_held_time=*/read_time));
  }
  EXPECT_TRUE(run_batch(5s, 5s));
  EXPECT_EQ(measure_backlogged_time(), 400ms);
}

}  // namespace
}  // namespace slotkv
