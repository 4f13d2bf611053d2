#include "node/commit_pacer.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

// How long clients wait after a batch: at most until its commit, and then after that commit.
using Delays = std::pair<Duration, Duration>;

constexpr Delays kNoDelays{};

class CommitPacerTest : public testing::Test {
 protected:
  Duration get_delay() const { return std::max(pacer.get_next_batch_time(), now) - now; }

  void start_batch(uint64_t entry_count) {
    batch.start_time = now;
    progress.last_index = progress.last_index + entry_count;
    progress.request_count += batch.request_count;
    pacer.record_progress(progress, now);
    pacer.record_batch(batch, interval);
  }

  void finish_write() {
    now += write_duration;
    ++progress.write_count;
    progress.write_duration += write_duration;
    pacer.record_progress(progress, now);
  }

  // Returns the delays of the last batch, rounded to 50 us.
  Delays commit_batches(int batch_count = 100) {
    const auto get_rounded_delay = [this] { return (get_delay() + 25us) / 50us * 50us; };
    Delays delays;
    for (int index = 0; index < batch_count; ++index) {
      start_batch(/*entry_count=*/1);
      delays.first = get_rounded_delay();
      finish_write();
      progress.commit_index = progress.last_index;
      pacer.record_progress(progress, now);
      delays.second = get_rounded_delay();
      now += get_delay();
    }
    return delays;
  }

  CommitPacer pacer;
  MonotonicTime now{1h};
  CommitProgress progress;
  BatchSummary batch{.request_count = 40, .input_count = 4, .input_bytes = 4 * kKiB};
  Duration write_duration = 400us;
  Duration interval = 1ms;
};

TEST_F(CommitPacerTest, WaitsUpToThreeWritesForTheCommitAndThenAQuarterOfOne) {
  EXPECT_EQ(commit_batches(), Delays(1200us, 100us));
}

TEST_F(CommitPacerTest, WaitEndsWithoutACommit) {
  commit_batches();
  start_batch(/*entry_count=*/1);
  finish_write();
  EXPECT_GT(get_delay(), write_duration);
  now += 2 * write_duration;
  pacer.record_progress(progress, now);
  EXPECT_EQ(get_delay(), 0us);
}

TEST_F(CommitPacerTest, WaitEndsWhenThePrimaryIsDeposed) {
  commit_batches();
  start_batch(/*entry_count=*/1);
  pacer.record_progress(std::nullopt, now);
  EXPECT_EQ(get_delay(), 0us);
  pacer.record_batch(batch, interval);
  EXPECT_EQ(get_delay(), 0us);
}

TEST_F(CommitPacerTest, DoesNotDelayAfterReadsOfCommittedState) {
  commit_batches();
  start_batch(/*entry_count=*/0);
  EXPECT_EQ(get_delay(), 0us);
}

TEST_F(CommitPacerTest, StopsDelayingWhenOneConnectionRemains) {
  commit_batches();
  batch.input_count = 1;
  EXPECT_NE(commit_batches(1), kNoDelays);
  EXPECT_EQ(commit_batches(7), kNoDelays);
}

TEST_F(CommitPacerTest, DoesNotDelayVeryFewOrVeryManyRequestsPerWrite) {
  for (const uint64_t request_count : {8, 64}) {
    batch.request_count = request_count;
    EXPECT_EQ(commit_batches(), kNoDelays) << request_count;
  }
}

TEST_F(CommitPacerTest, DoesNotDelayAfterAFullBatch) {
  commit_batches();
  batch.input_bytes = kMiB;
  EXPECT_EQ(commit_batches(1), kNoDelays);
}

TEST_F(CommitPacerTest, DoesNotDelayForUnsyncedWrites) {
  write_duration = 30us;
  EXPECT_EQ(commit_batches(), kNoDelays);
}

TEST_F(CommitPacerTest, OneStalledWriteHardlyLengthensTheDelays) {
  commit_batches();
  write_duration = 1s;
  commit_batches(1);
  EXPECT_LT(commit_batches(1).first, 1500us);
}

TEST_F(CommitPacerTest, BatchIntervalBoundsTheDelaysOfASlowDisk) {
  write_duration = 50ms;
  EXPECT_EQ(commit_batches(), Delays(6ms, 500us));
  interval = 0us;
  EXPECT_EQ(commit_batches(1), kNoDelays);
}

}  // namespace
}  // namespace slotkv
