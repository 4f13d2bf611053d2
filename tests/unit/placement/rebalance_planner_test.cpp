#include "placement/rebalance_planner.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <span>

#include "util/random.h"

namespace slotkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Shards 1 to `owner_count` own equal ranges, and shards 1 to `shard_count` are to own slots.
RebalanceInput make_input(size_t owner_count, size_t shard_count, uint64_t slot_weight = 1) {
  RebalanceInput input;
  for (size_t index = 0; index < kSlotCount; ++index) {
    input.slots[index] = {.owner = {1 + index * owner_count / kSlotCount}, .weight = slot_weight};
  }
  for (uint64_t id = 1; id <= shard_count; ++id) {
    input.shard_ids.push_back({id});
  }
  return input;
}

std::vector<std::string> describe_plan(const RebalanceInput& input) {
  std::vector<std::string> lines;
  for (const MigrationJob& job : plan_rebalance(input)) {
    lines.push_back(format_text("{}->{} {}", job.source_id.value, job.target_id.value,
                                format_slot_set(job.slots)));
  }
  return lines;
}

// Returns the number of slots that moved.
size_t apply_jobs(std::span<const MigrationJob> jobs, RebalanceInput& input) {
  SlotSet moved_slots;
  for (const MigrationJob& job : jobs) {
    EXPECT_FALSE(moved_slots.overlaps(job.slots));
    for (const Slot slot : job.slots.list_slots()) {
      EXPECT_EQ(std::exchange(input.slots[slot.value].owner, job.target_id), job.source_id);
      moved_slots.insert_slot(slot);
    }
  }
  return moved_slots.count_slots();
}

std::pair<uint64_t, uint64_t> find_weight_bounds(const RebalanceInput& input) {
  std::pair<uint64_t, uint64_t> bounds{UINT64_MAX, 0};
  for (const auto& [id, weight] : compute_shard_weights(input, {})) {
    bounds = {std::min(bounds.first, weight), std::max(bounds.second, weight)};
  }
  return bounds;
}

TEST(PlannerTest, MovesOnlyTheSmallerHotSlotsByLoad) {
  for (const size_t shard_count : {3, 6, 120}) {
    RebalanceInput input = make_input(shard_count, shard_count, /*slot_weight=*/10);
    input.tolerance = 0.05;
    for (size_t index = 0; index < 3; ++index) {
      input.slots[index].weight = 10 * kSlotCount * 4 / 3;
      input.slots[index].memory_bytes = index == 1 ? 2000 : 1000;
    }
    RebalanceInput even_input = input;
    EXPECT_EQ(apply_jobs(plan_rebalance(even_input), even_input) > 100, shard_count > 3);

    input.isolates_hot_slots = true;
    EXPECT_EQ(apply_jobs(plan_rebalance(input), input), 2) << "shard_count=" << shard_count;
    EXPECT_EQ(input.slots[1].owner, ShardId{1});
    EXPECT_NE(input.slots[0].owner, input.slots[2].owner);
    EXPECT_THAT(plan_rebalance(input), IsEmpty());
  }
}

TEST(PlannerTest, GivesNewShardsContiguousRanges) {
  EXPECT_THAT(describe_plan(make_input(2, 4)), ElementsAre("1->3 0-4095", "2->4 8192-12287"));
}

TEST(PlannerTest, EvensOutSlotCountsWithFewMoves) {
  const std::vector<std::pair<size_t, size_t>> sizes{{1, 3}, {3, 4},     {4, 3},     {7, 2},
                                                     {3, 3}, {120, 121}, {121, 120}, {500, 1000}};
  for (const auto& [before, after] : sizes) {
    SCOPED_TRACE(format_text("before={} after={}", before, after));
    RebalanceInput input = make_input(before, after);
    const size_t moved_count = apply_jobs(plan_rebalance(input), input);
    EXPECT_EQ(find_weight_bounds(input),
              std::pair(kSlotCount / after, (kSlotCount + after - 1) / after));
    const size_t changed_count = std::max(before, after) - std::min(before, after);
    EXPECT_LE(moved_count, changed_count * (kSlotCount / std::max(before, after) + 1));
    EXPECT_THAT(describe_plan(input), IsEmpty());
  }
}

TEST(PlannerTest, FinishesAnInterruptedPlan) {
  RebalanceInput input = make_input(3, 4);
  input.max_job_slot_count = 128;
  const std::vector<MigrationJob> jobs = plan_rebalance(input);
  size_t moved_count = apply_jobs(std::span(jobs).first(jobs.size() / 2), input);
  moved_count += apply_jobs(plan_rebalance(input), input);
  EXPECT_EQ(moved_count, 4096);
  EXPECT_EQ(find_weight_bounds(input).second, 4096);
}

TEST(PlannerTest, MovesOnlyHotSlots) {
  RebalanceInput input = make_input(3, 3, /*slot_weight=*/0);
  for (const size_t index : {10, 20, 30}) {
    input.slots[index].weight = 1000;
  }
  EXPECT_THAT(describe_plan(input), ElementsAre("1->2 10", "1->3 20"));
}

TEST(PlannerTest, IsolatesSlotThatExceedsTheMean) {
  RebalanceInput input = make_input(2, 2, /*slot_weight=*/0);
  input.slots[1].weight = 1000;
  input.slots[2].weight = input.slots[3].weight = 10;
  EXPECT_THAT(describe_plan(input), ElementsAre("1->2 2-3"));
}

TEST(PlannerTest, MovesNothingWithinTolerance) {
  RebalanceInput input = make_input(2, 2);
  input.slots[0].weight = 801;  // 8992 and 8192: 4.7% from the mean.
  input.tolerance = 0.05;
  EXPECT_THAT(describe_plan(input), IsEmpty());
  input.tolerance = 0.04;
  EXPECT_THAT(describe_plan(input), ElementsAre("1->2 1-400"));
}

TEST(PlannerTest, MovesGroupInOneJobAndJoinsSplitGroup) {
  RebalanceInput input = make_input(2, 2, /*slot_weight=*/0);
  input.slots[0].weight = input.slots[100].weight = 5;
  input.groups = {*parse_slot_set("0-9,50"), *parse_slot_set("8190-8199")};
  input.max_job_slot_count = 4;
  EXPECT_THAT(describe_plan(input), ElementsAre("1->2 0-9,50", "1->2 8190-8191"));
}

TEST(PlannerTest, LeavesPinnedSlots) {
  RebalanceInput input = make_input(1, 2);
  input.slots[5].is_pinned = true;
  EXPECT_THAT(describe_plan(input), ElementsAre("1->2 0-4,6-8192"));
}

TEST(PlannerTest, SplitsJobsAtTheByteLimit) {
  RebalanceInput input = make_input(2, 1);
  input.max_job_bytes = 100;
  input.slots[9000].memory_bytes = input.slots[10000].memory_bytes = 60;
  EXPECT_THAT(describe_plan(input), ElementsAre("2->1 8192-9999", "2->1 10000-16383"));
}

TEST(PlannerTest, BalancesSkewedWeightsNearTheLowerBound) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(format_text("seed={}", seed));
    Random random(seed);
    RebalanceInput input = make_input(2 + random.draw_below(120), 2 + random.draw_below(120));
    input.tolerance = 0.05;
    uint64_t total_weight = 0;
    uint64_t max_slot_weight = 0;
    for (SlotUsage& usage : input.slots) {
      usage.weight = 1'000'000 / (1 + random.draw_below(kSlotCount));
      total_weight += usage.weight;
      max_slot_weight = std::max(max_slot_weight, usage.weight);
    }
    apply_jobs(plan_rebalance(input), input);
    const uint64_t lower_bound = std::max(max_slot_weight, total_weight / input.shard_ids.size());
    EXPECT_LE(find_weight_bounds(input).second, lower_bound * 105 / 100 + 1);
    EXPECT_EQ(compute_shard_weights(input, {}).size(), input.shard_ids.size());
    EXPECT_THAT(describe_plan(input), IsEmpty());
  }
}

TEST(PlannerTest, SetsThatShareSlotsMoveInOneJob) {
  RebalanceInput input = make_input(1, 4);
  input.shard_ids.erase(input.shard_ids.begin());
  input.max_job_slot_count = 1;
  input.groups = {*parse_slot_set("0,9000"), *parse_slot_set("5,16000"),
                  *parse_slot_set("9000,16000")};

  EXPECT_THAT(plan_rebalance(input), testing::Contains(testing::Field(
                                         &MigrationJob::slots, *parse_slot_set("0,5,9000,16000"))));
}

TEST(PlannerTest, GathersOnShardWithPinnedSlotOrElseWithMostBytes) {
  RebalanceInput input = make_input(2, 2);
  input.max_job_slot_count = 2;
  const SlotSet slots = *parse_slot_set("0-3,9000");
  input.slots[9000].memory_bytes = 1000;
  EXPECT_EQ(plan_gathering(input, slots)->owner, ShardId{2});
  EXPECT_EQ(plan_gathering(input, slots)->jobs.size(), 2);

  input.slots[1].is_pinned = true;
  EXPECT_EQ(plan_gathering(input, slots)->owner, ShardId{1});

  input.slots[9000].is_pinned = true;
  EXPECT_THAT(plan_gathering(input, slots).get_error().message,
              testing::StartsWith("slots 1 and 9000 are reserved"));
}

}  // namespace
}  // namespace slotkv
