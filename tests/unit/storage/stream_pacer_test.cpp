#include "storage/effects/stream_pacer.h"

#include <gtest/gtest.h>

#include "util/byte_size.h"

namespace slotkv {
namespace {

class StreamPacerTest : public testing::Test {
 protected:
  StreamPacerTest() { run_batch(0ms); }

  // Returns whether the stream is backlogged after a batch that ends `elapsed` after the last.
  bool run_batch(Duration elapsed, Duration duration = {}, size_t uncommitted_bytes = 0) {
    now += elapsed;
    pacer.record_batch({now, duration, uncommitted_bytes}, /*is_caught_up=*/false);
    return pacer.is_backlogged();
  }

  StreamPacer pacer;
  MonotonicTime now;
};

TEST_F(StreamPacerTest, ReservesTimeOnlyAfterLongBatch) {
  EXPECT_FALSE(run_batch(1ms, 1ms));
  EXPECT_TRUE(run_batch(10ms, 10ms));
  EXPECT_TRUE(run_batch(29ms));
  EXPECT_FALSE(run_batch(1ms));
}

TEST_F(StreamPacerTest, StalledReaderDelaysNoWriterUntilItReadsAgain) {
  pacer.record_write(10 * kMiB);
  EXPECT_TRUE(run_batch(499ms));
  EXPECT_FALSE(run_batch(1ms));
  EXPECT_FALSE(run_batch(1s, 1s, 100 * kMiB));
  pacer.record_read(kMiB, /*is_caught_up=*/false);
  EXPECT_TRUE(run_batch(1ms));
}

TEST_F(StreamPacerTest, ReaderThatWaitsForHugeWriteIsNotStalled) {
  pacer.record_write(100 * kMiB);
  EXPECT_TRUE(run_batch(1s, 1s, 100 * kMiB));
  EXPECT_TRUE(run_batch(5s, 0ms, 100 * kMiB));
  EXPECT_TRUE(run_batch(100ms));
}

}  // namespace
}  // namespace slotkv
