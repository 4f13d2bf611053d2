#include "bench/workload/traffic.h"

#include <gtest/gtest.h>

#include <set>

#include "bench/key_name.h"
#include "bench/value_codec.h"

namespace slotkv::bench {
namespace {

constexpr uint64_t kSeed = 1;

TEST(ArrivalScheduleTest, KeepsTheMeanRateAndConcentratesBursts) {
  SCOPED_TRACE(testing::Message() << "seed " << kSeed);
  ArrivalSchedule arrivals(120'000, 3, kSeed);
  int total_count = 0;
  int burst_count = 0;
  for (; arrivals.get_next_arrival() < 10s; arrivals.advance_arrival()) {
    ++total_count;
    burst_count += arrivals.get_next_arrival() % 1s >= 900ms ? 1 : 0;
  }
  EXPECT_NEAR(total_count, 1'200'000, 5000);
  EXPECT_NEAR(burst_count, 300'000, 2500);
}

TEST(SectionSamplerTest, FollowsZipfAndMovesTheHotSpot) {
  SCOPED_TRACE(testing::Message() << "seed " << kSeed);
  SectionSampler sampler({.slots = *parse_slot_set("100-199"), .zipf_exponent = 1});
  Random random(kSeed);
  std::set<SectionIndex> busiest_sections;
  for (const Duration elapsed : {0s, 1s, 2s}) {
    sampler.set_elapsed_time(elapsed);
    busiest_sections.insert(sampler.get_ranked_section(0));
    int count = 0;
    for (int draw = 0; draw < 100'000; ++draw) {
      count += sampler.draw_section(random) == sampler.get_ranked_section(0) ? 1 : 0;
    }
    EXPECT_NEAR(count, 100'000 / 5.187, 600);  // 5.187 is the 100th harmonic number.
  }
  EXPECT_EQ(busiest_sections.size(), 2);
}

TEST(SectionSamplerTest, PartitionsTogetherHaveTheUnpartitionedDistribution) {
  SCOPED_TRACE(testing::Message() << "seed " << kSeed);
  const auto count_draws_by_slot = [](uint32_t partition_count, Duration elapsed) {
    Random random(kSeed);
    std::array<int, 20> counts{};
    for (uint32_t index = 0; index < partition_count; ++index) {
      SectionSampler sampler({.slots = *parse_slot_set("0-19"),
                              .process_index = index,
                              .process_count = partition_count,
                              .partition_count = partition_count});
      sampler.set_elapsed_time(elapsed);
      for (ArrivalSchedule arrivals(1e6 / partition_count, 1, random());
           arrivals.get_next_arrival() < 1s; arrivals.advance_arrival(sampler.get_rate_factor())) {
        ++counts.at(sampler.get_slot(sampler.draw_section(random)).value);
      }
    }
    return counts;
  };
  for (const Duration elapsed : {0s, 2s, 4s}) {
    const auto expected_counts = count_draws_by_slot(1, elapsed);
    const auto counts = count_draws_by_slot(3, elapsed);
    for (size_t slot = 0; slot < counts.size(); ++slot) {
      EXPECT_NEAR(counts[slot], expected_counts[slot], 0.05 * expected_counts[slot]);
    }
  }
}

TEST(KeyNameTest, KeyHashesToItsSlot) {
  for (size_t index = 0; index < kSlotCount; ++index) {
    ASSERT_EQ(compute_slot(make_key("hold", make_slot(index), {1, 2}, 3)), make_slot(index));
  }
}

TEST(ValueCodecTest, CoversTheSizeRangeAndRejectsAnotherKeysValue) {
  ValueCodec codec(16, 256);
  std::set<size_t> sizes;
  for (uint32_t version = 1; version < 5000; ++version) {
    const std::string_view value = codec.encode_value(Slot{1}, 7, version);
    sizes.insert(value.size());
    ASSERT_EQ(codec.decode_version(Slot{1}, 7, value), version);
    ASSERT_EQ(codec.decode_version(Slot{2}, 7, value), std::nullopt);
  }
  EXPECT_EQ(*sizes.begin(), 16);
  EXPECT_EQ(*sizes.rbegin(), 256);
}

}  // namespace
}  // namespace slotkv::bench
