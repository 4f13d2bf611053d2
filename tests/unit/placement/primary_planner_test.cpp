#include "placement/primary_planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "util/random.h"

namespace slotkv {
namespace {

using testing::ElementsAre;
using Shards = std::vector<PrimaryOptions>;

TEST(PrimaryPlannerTest, DifferenceOfOneMovesNothing) {
  EXPECT_THAT(plan_primaries(Shards{{1, {0, 1}}, {1, {0, 1}}, {0, {0, 1}}}, 2),
              ElementsAre(1, 1, 0));
}

TEST(PrimaryPlannerTest, ShiftsPrimariesThroughAnIntermediateHost) {
  EXPECT_THAT(plan_primaries(Shards{{0, {0, 1}}, {0, {0, 1}}, {1, {1, 2}}}, 3),
              ElementsAre(1, 0, 2));
}

TEST(PrimaryPlannerTest, ImmovablePrimaryCountsAndStays) {
  EXPECT_THAT(plan_primaries(Shards{{0, {}}, {0, {0, 1}}}, 2), ElementsAre(0, 1));
}

TEST(PrimaryPlannerTest, PrimariesOfAnIneligibleHostSpreadEvenly) {
  EXPECT_THAT(plan_primaries(Shards{{0, {1, 2}}, {0, {1, 2}}}, 3), ElementsAre(1, 2));
}

// Makes one random move of the present plan. Returns false if it has none.
bool make_planned_move(Shards& shards, size_t host_count, Random& random) {
  const std::vector<size_t> plan = plan_primaries(shards, host_count);
  const size_t offset = random.draw_below(shards.size());
  for (size_t count = 0; count < shards.size(); ++count) {
    const size_t index = (offset + count) % shards.size();
    if (std::exchange(shards[index].present_host, plan[index]) != plan[index]) {
      return true;
    }
  }
  return false;
}

TEST(PrimaryPlannerTest, MovesInAnyOrderConvergeToEvenCounts) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Random random(seed);
    const size_t host_count = 3 + random.draw_below(38);
    Shards shards;
    for (size_t index = 0; index < 3 * host_count; ++index) {
      const std::vector<size_t> hosts{index % host_count, random.draw_below(host_count),
                                      random.draw_below(host_count)};
      shards.push_back({std::ranges::min(hosts), hosts});
    }
    for (size_t move_count = 0; make_planned_move(shards, host_count, random); ++move_count) {
      ASSERT_LT(move_count, shards.size()) << "seed=" << seed;
    }
    for (size_t host = 0; host < host_count; ++host) {
      ASSERT_EQ(std::ranges::count(shards, host, &PrimaryOptions::present_host), 3)
          << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace slotkv
