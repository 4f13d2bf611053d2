#include "placement/hot_slot_planner.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "util/random.h"

namespace slotkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

HotUnit make_unit(size_t slot_number, uint64_t load, uint64_t memory_bytes) {
  return {{{{make_slot(slot_number), make_slot(slot_number)}}}, load, memory_bytes};
}

SpreadTarget make_target(uint64_t number, uint64_t load = 0) {
  return {.id = {number}, .server_id = number, .load = load, .staging_limit_bytes = 1000};
}

class HotSlotPlannerTest : public testing::Test {
 protected:
  std::vector<uint16_t> plan_moved_slots() const {
    std::vector<uint16_t> slot_numbers;
    for (const MigrationJob& job : plan_hot_slot_moves(ShardId{1}, units, targets)) {
      slot_numbers.push_back(job.slots.ranges.front().first.value);
    }
    return slot_numbers;
  }

  std::vector<HotUnit> units{make_unit(0, 100, 20), make_unit(1, 100, 30), make_unit(2, 100, 10)};
  std::vector<SpreadTarget> targets{make_target(2), make_target(3), make_target(4)};
};

TEST_F(HotSlotPlannerTest, KeepsTheUnitWithTheMostBytes) {
  EXPECT_THAT(plan_moved_slots(), ElementsAre(2, 0));
}

TEST_F(HotSlotPlannerTest, KeepsAPinnedUnitInstead) {
  units[2].is_pinned = true;
  EXPECT_THAT(plan_moved_slots(), ElementsAre(0, 1));
}

TEST_F(HotSlotPlannerTest, NeverMovesASingleUnit) {
  units.resize(1);
  EXPECT_THAT(plan_moved_slots(), IsEmpty());
}

TEST_F(HotSlotPlannerTest, NeedsAColdTargetWithEnoughBudget) {
  targets = {make_target(2, /*load=*/50), make_target(3)};
  targets[1].staging_limit_bytes = 9;
  EXPECT_THAT(plan_moved_slots(), IsEmpty());
  targets[0].load = 49;
  EXPECT_THAT(plan_moved_slots(), ElementsAre(2));
}

TEST_F(HotSlotPlannerTest, PrefersIdleAndDistinctServers) {
  targets.push_back(make_target(5));
  targets[1].server_id = targets[0].server_id;
  targets[2].cpu_percent = 50;
  targets[3].cpu_percent = 95;
  const std::vector<MigrationJob> jobs = plan_hot_slot_moves(ShardId{1}, units, targets);
  ASSERT_EQ(jobs.size(), 2);
  EXPECT_LE(jobs[0].target_id.value, 3);
  EXPECT_EQ(jobs[1].target_id.value, 4);
}

// All sources plan at once from the same reports, so their moves can collide.
TEST(HotSlotConvergenceTest, SimultaneousPlansSeparateAllUnitsAndStop) {
  constexpr size_t kShardCount = 12;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    std::map<ShardId, std::vector<HotUnit>> units_by_shard;
    for (size_t index = 0; index < 8; ++index) {
      units_by_shard[{1 + random.draw_below(3)}].push_back(
          make_unit(index, 100 + random.draw_below(90), random.draw_below(1000)));
    }
    for (size_t round = 0, job_count = 1; job_count > 0; ++round) {
      ASSERT_LT(round, 5) << "seed=" << seed;
      std::vector<SpreadTarget> targets;
      for (uint64_t number = 1; number <= kShardCount; ++number) {
        targets.push_back(make_target(number, /*load=*/10));
        for (const HotUnit& unit : units_by_shard[{number}]) {
          targets.back().load += unit.load;
        }
      }
      job_count = 0;
      for (const auto& [id, units] : std::map(units_by_shard)) {
        for (const MigrationJob& job : plan_hot_slot_moves(id, units, targets)) {
          const auto unit = std::ranges::find(units_by_shard[id], job.slots, &HotUnit::slots);
          units_by_shard[job.target_id].push_back(*unit);
          units_by_shard[id].erase(unit);
          ++job_count;
        }
      }
    }
    for (const auto& [id, units] : units_by_shard) {
      EXPECT_LE(units.size(), 1) << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace slotkv
