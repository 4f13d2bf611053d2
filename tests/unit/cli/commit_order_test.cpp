#include "cli/backup/commit_order.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cli/backup/clock_mapping.h"
#include "util/random.h"
#include "util/serialization.h"

namespace slotkv::cli {
namespace {

constexpr ShardId kFirstShardId{1};
constexpr ShardId kSecondShardId{2};

MonotonicTime make_instant(int64_t time_us) { return MonotonicTime(Duration(time_us)); }

// One client writes to shards with wrong clocks, each time after the reply to its previous write.
// Some writes are transactions that only read a second shard. All times are true ones.
class SequentialHistory {
 public:
  static constexpr int64_t kDurationUs = 3'000'000;

  explicit SequentialHistory(uint64_t seed) : random_(seed) {
    for (Shard& shard : shards_) {
      shard.wall_offset_us = draw_number(1'000'000);
      shard.monotonic_offset_us = draw_number(1'000'000'000);
      shard.monotonic_rate = 1 + (random_.draw_fraction() - 0.5) * (seed % 2 == 0 ? 1e-4 : 1);
      for (int64_t time_us = 0; time_us <= 2 * kDurationUs; time_us += 100'000) {
        shard.mapping.add_sample(shard.read_monotonic_time(time_us),
                                 make_instant(time_us - draw_number(kMinWriteGapUs / 2)),
                                 make_instant(time_us + draw_number(kMinWriteGapUs / 2)));
      }
    }
    while (time_us_ < kDurationUs) {
      const size_t index = random_.draw_below(shards_.size());
      random_.draw_boolean(0.5) ? add_write(index, "")
                                : add_transaction(index, (index + 1) % shards_.size());
    }
  }

  // Returns the timelines and bounds of a restore to `end_time`.
  void load_timelines(UnixTime end_time, bool has_commit_times,
                      std::map<ShardId, ShardTimeline>& timelines,
                      std::map<ShardId, CommitBounds>& bounds) const {
    for (size_t index = 0; index < shards_.size(); ++index) {
      ShardTimeline& timeline = timelines[ShardId{index + 1}];
      CommitBounds& shard_bounds = bounds[ShardId{index + 1}];
      for (StreamBatch batch : shards_.at(index).batches) {
        batch.commit_time = has_commit_times ? batch.commit_time : std::nullopt;
        if (batch.time > end_time) {
          shard_bounds.next_time = batch.commit_time;
          break;
        }
        timeline.batches.push_back(std::move(batch));
      }
    }
  }

  // The end offset of a batch is its number in the whole history, from one.
  std::vector<ShardId> shard_ids;                           // Of each batch.
  std::vector<std::pair<uint64_t, uint64_t>> transactions;  // Prepares and decisions.

 private:
  static constexpr int64_t kMinWriteGapUs = 400;

  struct Shard {
    int64_t wall_offset_us = 0;
    int64_t monotonic_offset_us = 0;
    double monotonic_rate = 1;
    ClockMapping mapping;
    std::vector<StreamBatch> batches;
    OutcomeSequence sequence;

    MonotonicTime read_monotonic_time(int64_t time_us) const {
      return make_instant(monotonic_offset_us +
                          static_cast<int64_t>(static_cast<double>(time_us) * monotonic_rate));
    }
  };

  int64_t draw_number(int64_t bound) { return static_cast<int64_t>(random_.draw_below(bound)); }

  void add_write(size_t index, std::string effects) {
    time_us_ += kMinWriteGapUs + draw_number(4000);
    Shard& shard = shards_.at(index);
    shard_ids.push_back(ShardId{index + 1});
    shard.batches.push_back({std::move(effects), shard_ids.size(),
                             make_unix_time((time_us_ + shard.wall_offset_us) / 1000),
                             shard.mapping.convert_time(shard.read_monotonic_time(time_us_))});
  }

  static std::string encode_change(const TransactionChange& change) {
    ByteBuffer effects;
    encode_effect({.kind = EffectKind::kChangeTransactions, .value = encode_value(change)},
                  effects);
    return std::string(effects.get_view());
  }

  void add_transaction(size_t decider_index, size_t participant_index) {
    const ShardId decider_id{decider_index + 1};
    const TransactionId id{shard_ids.size() + 1};
    const OutcomeSequence sequence = shards_.at(decider_index).sequence + 1;
    shards_.at(decider_index).sequence = sequence;
    const bool is_released = random_.draw_boolean(0.2);
    add_write(participant_index,
              encode_change({PrepareRecord{.id = id, .decider_id = decider_id}}));
    const uint64_t prepare_number = shard_ids.size();
    const std::string removal = encode_change({PrepareRemoval{id}});
    add_write(participant_index, is_released ? removal : "");
    add_write(decider_index,
              encode_change({OutboxAppend{ShardId{participant_index + 1}, {sequence, id}}}));
    transactions.emplace_back(prepare_number, shard_ids.size());
    add_write(participant_index,
              (is_released ? "" : removal) + encode_change({InboxAdvance{decider_id, sequence}}));
  }

  Random random_;
  std::array<Shard, 3> shards_;
  int64_t time_us_ = 0;
};

std::map<ShardId, ShardTimeline> compute_cut(const SequentialHistory& history, UnixTime end_time,
                                             bool has_commit_times) {
  std::map<ShardId, ShardTimeline> timelines;
  std::map<ShardId, CommitBounds> bounds;
  history.load_timelines(end_time, has_commit_times, timelines, bounds);
  ControlStates states;
  for (const auto& [shard_id, timeline] : timelines) {
    states[shard_id] = std::make_unique<Keyspace>(/*hash_seed=*/0);
  }
  EXPECT_TRUE(truncate_to_common_instant(timelines, bounds, end_time));
  EXPECT_TRUE(advance_to_causal_cut(timelines, states, /*removed_shard_ids=*/{}));
  return timelines;
}

TEST(CommitOrderTest, CutIsTheLongestPrefixOfASequentialHistoryUnderWrongClocks) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    const SequentialHistory history(seed);
    const UnixTime end_time = make_unix_time(static_cast<int64_t>(1200 + 50 * seed));
    std::map<ShardId, ShardTimeline> uncut_timelines;
    std::map<ShardId, CommitBounds> bounds;
    history.load_timelines(end_time, /*has_commit_times=*/true, uncut_timelines, bounds);

    const auto timelines = compute_cut(history, end_time, /*has_commit_times=*/true);

    bool is_prefix = true;
    for (uint64_t number = 1; number <= history.shard_ids.size(); ++number) {
      const ShardId shard_id = history.shard_ids[number - 1];
      is_prefix &= number <= uncut_timelines.at(shard_id).batches.back().end_offset;
      ASSERT_EQ(number <= timelines.at(shard_id).offset, is_prefix) << "seed=" << seed;
    }
  }
}

TEST(CommitOrderTest, DecisionFollowsItsPrepareUnderWrongClocksWithoutCommitTimes) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    const SequentialHistory history(seed);
    const auto timelines = compute_cut(history, make_unix_time(2000), /*has_commit_times=*/false);
    const auto is_restored = [&](uint64_t number) {
      return number <= timelines.at(history.shard_ids[number - 1]).offset;
    };
    EXPECT_TRUE(is_restored(history.transactions.at(50).second));
    for (const auto& [prepare_number, decision_number] : history.transactions) {
      ASSERT_LE(is_restored(decision_number), is_restored(prepare_number)) << "seed=" << seed;
    }
  }
}

TEST(CommitOrderTest, ShardWithoutAPartEndsWithTheEvent) {
  std::map<ShardId, ShardTimeline> timelines;
  timelines[kFirstShardId].batches = {{.commit_time = make_instant(5)}};
  timelines[kSecondShardId].batches = {{.time = make_unix_time(50), .commit_time = make_instant(9)},
                                       {.commit_time = make_instant(11)}};

  ASSERT_TRUE(truncate_to_common_instant(
      timelines,
      {{kFirstShardId, {.next_time = make_instant(10), .ends_at_event = true}},
       {kSecondShardId, {}}},
      make_unix_time(1)));

  EXPECT_EQ(timelines[kFirstShardId].batches.size(), 1);
  EXPECT_EQ(timelines[kSecondShardId].batches.size(), 1);
}

TEST(CommitOrderTest, CopyAfterAnOmittedWriteIsRefused) {
  std::map<ShardId, ShardTimeline> timelines{{kFirstShardId, {}}, {kSecondShardId, {}}};
  EXPECT_FALSE(truncate_to_common_instant(
      timelines,
      {{kFirstShardId, {.next_time = make_instant(10)}},
       {kSecondShardId, {.initial_time = make_instant(20), .has_recent_copy = true}}},
      make_unix_time(1)));
}

// An expected failure: no round trip shows how its delay is divided. See README.md#known-issues.
TEST(ClockMappingTest, OneWayDelayToAShardKeepsTheOrderOfWrites) {
  ClockMapping distant_shard;
  ClockMapping near_shard;
  distant_shard.add_sample(make_instant(0), make_instant(0), make_instant(10'000));
  near_shard.add_sample(make_instant(0), make_instant(0), make_instant(0));
  const bool is_ordered =
      distant_shard.convert_time(make_instant(0)) < near_shard.convert_time(make_instant(1000));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_ordered), "is_ordered");
}

TEST(ClockMappingTest, DelayedSampleKeepsThePrecisionOfAnEarlierOne) {
  ClockMapping mapping;
  mapping.add_sample(make_instant(0), make_instant(990), make_instant(1010));
  mapping.add_sample(make_instant(100'000), make_instant(100'990), make_instant(150'000));
  EXPECT_LE(std::chrono::abs(mapping.convert_time(make_instant(90'000)) - make_instant(91'000)),
            20us);
}

// The local and the shard clock show the true time, and round trips take no time.
class ClockGapTest : public testing::Test {
 protected:
  void sample_clocks(int64_t time_ms, int64_t node_error_ms, int64_t local_error_ms = 0) {
    const MonotonicTime local_time = make_instant((time_ms + local_error_ms) * 1000);
    mapping_.add_sample(make_instant((time_ms + node_error_ms) * 1000), local_time, local_time);
    if (mapping_.needs_shard_sample()) {
      mapping_.add_shard_sample(Milliseconds(time_ms), local_time, local_time);
    }
  }

  std::optional<Duration> measure_error(int64_t time_ms, int64_t node_error_ms,
                                        int64_t shard_error_ms = 0) {
    const auto time = mapping_.convert_commit_time(make_instant((time_ms + node_error_ms) * 1000),
                                                   make_unix_time(time_ms + shard_error_ms));
    return time ? std::optional(std::chrono::abs(*time - make_instant(time_ms * 1000)))
                : std::nullopt;
  }

  ClockMapping mapping_;
};

TEST_F(ClockGapTest, ShardClockBoundsTheErrorOfANodeClock) {
  sample_clocks(5000, 1000);
  EXPECT_EQ(measure_error(1000, 0), 1ms);
  sample_clocks(10'000, -1000);
  EXPECT_EQ(measure_error(7000, 1000), 1ms);
  sample_clocks(15'000, -1000);
  EXPECT_EQ(measure_error(12'000, 0), 1ms);
}

TEST_F(ClockGapTest, CorrectNodeClockOverrulesAnEarlierOffsetOfTheShardClock) {
  mapping_.record_catch_up(make_unix_time(100), make_instant(0));
  sample_clocks(5000, 0);
  EXPECT_EQ(measure_error(1000, 0, /*shard_error_ms=*/100), 0ms);
  EXPECT_EQ(measure_error(4000, 0), 0ms);
}

TEST_F(ClockGapTest, EntriesHaveNoCommitTimeWhileTheLocalClockStandsStill) {
  sample_clocks(0, 0);
  mapping_.record_catch_up(make_unix_time(0), make_instant(0));
  sample_clocks(5000, 0, /*local_error_ms=*/-4900);
  sample_clocks(5100, 0, /*local_error_ms=*/-4900);
  EXPECT_EQ(measure_error(4990, 0), std::nullopt);
  EXPECT_EQ(measure_error(5050, 0), 4900ms);
}

}  // namespace
}  // namespace slotkv::cli
