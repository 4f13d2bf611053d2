#include "replication/checkpoint_pacer.h"

#include <gtest/gtest.h>

#include "util/byte_size.h"

namespace slotkv {
namespace {

constexpr CheckpointPacer::Options kOptions = {
    .chunk_bytes = 256 * kKiB, .state_bytes = 64 * kMiB, .max_log_bytes = 256 * kMiB};

struct CopyResult {
  Duration duration{};
  size_t max_chunk_bytes = 0;
  CheckpointPacer::Progress progress;
};

// Each chunk is written within one step of 1 ms.
CopyResult run_copy(uint64_t own_bytes_per_step, uint64_t other_bytes_per_step,
                    bool is_requested = false) {
  const MonotonicTime start_time(1s);
  CopyResult result;
  CheckpointPacer pacer(kOptions, result.progress, start_time);
  if (is_requested) {
    pacer.stop_yielding();
  }
  for (; result.progress.copied_bytes < kOptions.state_bytes; result.duration += 1ms) {
    const MonotonicTime now = start_time + result.duration;
    result.progress.own_log_bytes += own_bytes_per_step;
    result.progress.other_log_bytes += other_bytes_per_step;
    pacer.finish_chunks(now);
    if (now >= pacer.get_next_chunk_time(result.progress)) {
      const size_t chunk_bytes = pacer.begin_chunk(result.progress, now);
      result.progress.copied_bytes += chunk_bytes;
      result.max_chunk_bytes = std::max(result.max_chunk_bytes, chunk_bytes);
    }
  }
  return result;
}

TEST(CheckpointPacerTest, UsesTheDiskHalfOfTheTimeWithoutOtherWriters) {
  EXPECT_EQ(run_copy(kKiB, 0).duration, 511ms);
}

TEST(CheckpointPacerTest, RequestedCheckpointDoesNotYield) {
  EXPECT_EQ(run_copy(kKiB, 20 * kKiB, /*is_requested=*/true).duration, 511ms);
}

TEST(CheckpointPacerTest, SpreadsSmallChunksOverHalfOfTheLogLimitBesideOtherWriters) {
  const CopyResult result = run_copy(kKiB, 20 * kKiB);
  EXPECT_EQ(result.max_chunk_bytes, 64 * kKiB);
  EXPECT_LE(result.progress.other_log_bytes, kOptions.max_log_bytes / 2);
  EXPECT_GT(result.progress.other_log_bytes, kOptions.max_log_bytes * 49 / 100);
}

TEST(CheckpointPacerTest, KeepsAMinimumRateBesideSlowWriters) {
  EXPECT_LT(run_copy(0, 1).duration, 22s);
}

TEST(CheckpointPacerTest, UsesWholeChunksToKeepAheadOfItsOwnLog) {
  const CopyResult result = run_copy(50 * kKiB, kKiB);
  EXPECT_EQ(result.max_chunk_bytes, kOptions.chunk_bytes);
  EXPECT_LT(result.progress.own_log_bytes, kOptions.state_bytes / 4 + kOptions.chunk_bytes);
}

}  // namespace
}  // namespace slotkv
