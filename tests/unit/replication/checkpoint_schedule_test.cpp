#include "replication/checkpoint_schedule.h"

#include <gtest/gtest.h>

#include <array>
#include <utility>
#include <vector>

#include "util/byte_size.h"

namespace slotkv {
namespace {

constexpr uint64_t kMaxLogBytes = 256 * kMiB;

struct CheckpointStart {
  Milliseconds time;
  uint64_t log_bytes = 0;
};

// Returns the checkpoints of three members with about 100 MiB of state, in the order of time.
std::vector<CheckpointStart> simulate_shard(uint64_t log_bytes_per_ms, Milliseconds duration) {
  std::array<CheckpointSchedule, 3> schedules;
  std::array<uint64_t, 3> log_bytes{};
  std::vector<CheckpointStart> starts;
  for (Milliseconds time = 0ms; time < duration; ++time) {
    for (size_t index = 0; index < schedules.size(); ++index) {
      log_bytes[index] += log_bytes_per_ms;
      if (schedules[index].poll_start({.shard_time = make_unix_time(1'800'000'000'000) + time,
                                       .member_index = index,
                                       .member_count = schedules.size(),
                                       .state_bytes = (100 + index) * kMiB,
                                       .log_bytes = log_bytes[index],
                                       .max_log_bytes = kMaxLogBytes})) {
        starts.push_back({time, std::exchange(log_bytes[index], 0)});
      }
    }
  }
  return starts;
}

TEST(CheckpointScheduleTest, MembersStartAtLeastOneSliceApart) {
  for (const uint64_t log_bytes_per_ms : {2 * kKiB, 17 * kKiB, 50 * kKiB}) {
    const std::vector<CheckpointStart> starts = simulate_shard(log_bytes_per_ms, 300s);
    ASSERT_GE(starts.size(), 6);
    for (size_t index = 1; index < starts.size(); ++index) {
      ASSERT_GE(starts[index].time - starts[index - 1].time, 512ms) << log_bytes_per_ms;
    }
  }
}

TEST(CheckpointScheduleTest, SlowlyGrowingLogNearlyReachesItsLimit) {
  const std::vector<CheckpointStart> starts = simulate_shard(kKiB, 300s);
  ASSERT_EQ(starts.size(), 3);
  EXPECT_GT(starts.front().log_bytes, kMaxLogBytes * 98 / 100);
}

TEST(CheckpointScheduleTest, LogSizeIsBoundedBothWaysUnderAHighWriteRate) {
  const std::vector<CheckpointStart> starts = simulate_shard(kMiB, 20s);
  ASSERT_FALSE(starts.empty());
  for (const CheckpointStart& start : starts) {
    EXPECT_GT(start.log_bytes, kMaxLogBytes * 2 / 3);
    EXPECT_LE(start.log_bytes, kMaxLogBytes + kMiB);
  }
}

}  // namespace
}  // namespace slotkv
