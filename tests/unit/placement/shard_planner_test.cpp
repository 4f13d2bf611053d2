#include "placement/shard_planner.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "util/random.h"

namespace slotkv {
namespace {

using HostGroup = std::set<std::string>;

// Checks the guarantees of the plan, and returns the number of shards on each set of hosts.
std::map<HostGroup, size_t> plan_and_check(const std::vector<size_t>& node_counts) {
  SCOPED_TRACE(testing::PrintToString(node_counts));
  std::vector<std::string> hosts;
  for (size_t index = 0; index < node_counts.size(); ++index) {
    hosts.insert(hosts.end(), node_counts[index], std::to_string(index));
  }
  const bool is_separable = std::ranges::max(node_counts) * kNodesPerShard <= hosts.size();
  std::map<HostGroup, size_t> shard_counts;
  std::map<std::string, size_t> primary_counts;
  std::set<size_t> assigned_nodes;
  std::vector<NodeLocation> locations(hosts.size());
  std::ranges::transform(hosts, locations.begin(),
                         [](const std::string& host) { return NodeLocation{.host = host}; });
  for (const PlannedShard& shard : plan_shard_members(locations)) {
    HostGroup group;
    for (const size_t index : shard.node_indexes) {
      assigned_nodes.insert(index);
      group.insert(hosts.at(index));
    }
    EXPECT_TRUE(!is_separable || group.size() == kNodesPerShard);
    EXPECT_THAT(shard.node_indexes, testing::Contains(shard.primary_index));
    ++shard_counts[group];
    ++primary_counts[hosts[shard.primary_index]];
  }
  EXPECT_EQ(assigned_nodes.size(), hosts.size());
  for (size_t index = 0; index < node_counts.size(); ++index) {
    EXPECT_THAT(primary_counts[std::to_string(index)],
                testing::AnyOf(node_counts[index] / 3, (node_counts[index] + 2) / 3));
  }
  return shard_counts;
}

TEST(ShardPlannerTest, DividesEqualHostsIntoDisjointGroupsOfThree) {
  for (const size_t host_count : {3, 6, 30, 999}) {
    const auto shard_counts = plan_and_check(std::vector<size_t>(host_count, 12));
    EXPECT_THAT(shard_counts, testing::Each(testing::Pair(testing::SizeIs(3), 12)));
  }
}

TEST(ShardPlannerTest, OverlapsOnlyTheLastGroupsIfHostsAreLeftOver) {
  EXPECT_EQ(plan_and_check(std::vector<size_t>(31, 12)).size(), 9 + 4);
  EXPECT_LE(plan_and_check(std::vector<size_t>(32, 12)).size(), 9 + 5);
}

TEST(ShardPlannerTest, KeepsItsGuaranteesForUnequalHosts) {
  Random random(1);
  for (int iteration = 0; iteration < 3000; ++iteration) {
    std::vector<size_t> node_counts(1 + random.draw_below(12));
    std::ranges::generate(node_counts, [&] { return 1 + random.draw_below(20); });
    node_counts.back() += 2 * std::reduce(node_counts.begin(), node_counts.end()) % kNodesPerShard;
    EXPECT_LE(plan_and_check(node_counts).size(), node_counts.size());
  }
}

// Host i is in zone i modulo `zone_count`.
std::vector<NodeLocation> make_locations(const std::vector<size_t>& node_counts,
                                         size_t zone_count) {
  std::vector<NodeLocation> locations;
  for (size_t index = 0; index < node_counts.size(); ++index) {
    locations.insert(locations.end(), node_counts[index],
                     {std::to_string(index % zone_count), std::to_string(index)});
  }
  return locations;
}

std::vector<NodeLocation> remove_surplus(std::vector<NodeLocation> locations) {
  const std::vector<size_t> indexes = select_surplus_nodes(locations);
  std::for_each(indexes.rbegin(), indexes.rend(), [&](size_t index) {
    locations.erase(locations.begin() + static_cast<ptrdiff_t>(index));
  });
  return locations;
}

struct PlanSummary {
  std::map<size_t, size_t> shard_counts_by_zone_count;
  std::set<HostGroup> host_groups;
};

PlanSummary summarize_plan(const std::vector<NodeLocation>& locations) {
  PlanSummary summary;
  for (const PlannedShard& shard : plan_shard_members(locations)) {
    std::set<std::string> zones;
    HostGroup hosts;
    for (const size_t index : shard.node_indexes) {
      zones.insert(locations[index].zone);
      hosts.insert(locations[index].host);
    }
    ++summary.shard_counts_by_zone_count[zones.size()];
    summary.host_groups.insert(hosts);
  }
  return summary;
}

TEST(ShardPlannerTest, LeavesOutOneOfFortyHostsInThreeZones) {
  const PlanSummary summary =
      summarize_plan(remove_surplus(make_locations(std::vector<size_t>(40, 9), 3)));
  EXPECT_THAT(summary.shard_counts_by_zone_count, testing::ElementsAre(testing::Pair(3, 117)));
  EXPECT_EQ(summary.host_groups.size(), 13);
}

TEST(ShardPlannerTest, UsesAllOfFortyHostsInFourZones) {
  const PlanSummary summary =
      summarize_plan(remove_surplus(make_locations(std::vector<size_t>(40, 9), 4)));
  EXPECT_THAT(summary.shard_counts_by_zone_count, testing::ElementsAre(testing::Pair(3, 120)));
  EXPECT_LE(summary.host_groups.size(), 40);
}

TEST(ShardPlannerTest, SeparatesHostsAndMostShardsDespiteAnOversizedZone) {
  PlanSummary summary = summarize_plan(make_locations(std::vector<size_t>(40, 9), 3));
  EXPECT_THAT(summary.shard_counts_by_zone_count,
              testing::ElementsAre(testing::Pair(2, 6), testing::Pair(3, 114)));
  EXPECT_THAT(summary.host_groups, testing::Each(testing::SizeIs(3)));

  summary = summarize_plan(make_locations(std::vector<size_t>(4, 9), 2));
  EXPECT_THAT(summary.shard_counts_by_zone_count, testing::ElementsAre(testing::Pair(2, 12)));
  EXPECT_THAT(summary.host_groups, testing::Each(testing::SizeIs(3)));
}

TEST(ShardPlannerTest, GivesEveryShardThreeZonesWithoutTheSurplus) {
  Random random(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    std::vector<size_t> node_counts(3 + random.draw_below(15));
    std::ranges::generate(node_counts, [&] { return 1 + random.draw_below(12); });
    const auto locations = remove_surplus(make_locations(node_counts, 3 + random.draw_below(3)));
    EXPECT_THAT(summarize_plan(locations).shard_counts_by_zone_count,
                testing::ElementsAre(testing::Pair(3, locations.size() / kNodesPerShard)));
  }
}

}  // namespace
}  // namespace slotkv
