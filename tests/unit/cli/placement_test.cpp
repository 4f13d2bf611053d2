#include "cli/cluster/placement.h"

#include <gmock/gmock.h>

#include "cli/cluster/health.h"

namespace slotkv::cli {
namespace {

ClusterMap plan_for_hosts(const std::vector<size_t>& node_counts) {
  std::vector<NodeRecord> nodes;
  for (size_t host_index = 0; host_index < node_counts.size(); ++host_index) {
    for (size_t port = 1; port <= node_counts[host_index]; ++port) {
      nodes.push_back(
          {{nodes.size() + 1}, {std::to_string(host_index), static_cast<uint16_t>(port)}});
    }
  }
  Random random(1);
  return plan_cluster(nodes, random);
}

void expect_even_placement(const std::vector<size_t>& node_counts) {
  SCOPED_TRACE(testing::PrintToString(node_counts));
  const ClusterMap map = plan_for_hosts(node_counts);
  EXPECT_EQ(inspect_placement(map).colocated_shard_count, 0);
  std::vector<size_t> primary_counts(node_counts.size());
  for (const auto& [id, shard] : map.get_shards()) {
    ++primary_counts[std::stoul(shard.get_primary().address.host)];
  }
  for (size_t index = 0; index < node_counts.size(); ++index) {
    ASSERT_THAT(primary_counts[index],
                testing::AnyOf(node_counts[index] / 3, (node_counts[index] + 2) / 3));
  }
}

TEST(PlacementTest, SpreadsShardsAndPrimariesOverEqualHosts) {
  for (size_t host_count = 3; host_count <= 20; ++host_count) {
    for (size_t node_count = 1; node_count <= 12; ++node_count) {
      if (host_count * node_count % kNodesPerShard == 0) {
        expect_even_placement(std::vector<size_t>(host_count, node_count));
      }
    }
  }
  expect_even_placement(std::vector<size_t>(1000, 3));
}

TEST(PlacementTest, SpreadsShardsAndPrimariesOverUnequalHosts) {
  expect_even_placement({1, 4, 3, 4});
  expect_even_placement({6, 3, 6, 3});
}

TEST(PlacementTest, ColocatesOnlyTheExcessNodesOfOneHost) {
  EXPECT_EQ(inspect_placement(plan_for_hosts({2, 4, 3})).colocated_shard_count, 1);
}

TEST(PlacementTest, ReportsASharedHostAsAProblemOnlyAmongThreeMachines) {
  EXPECT_THAT(inspect_placement(plan_for_hosts({2, 4, 3})).problems,
              testing::ElementsAre(testing::HasSubstr("it stops if host 1 fails")));
  const PlacementReport report = inspect_placement(plan_for_hosts({6}));
  EXPECT_THAT(report.problems, testing::IsEmpty());
  EXPECT_THAT(report.warnings, testing::ElementsAre(testing::HasSubstr("2 of 2 shards")));
}

TEST(PlacementTest, AssignsEqualRanges) {
  std::vector<std::string> ranges;
  for (const OwnedRange& range : plan_for_hosts({9}).list_owned_ranges()) {
    ranges.push_back(format_slot_set({{range.slots}}));
  }
  EXPECT_THAT(ranges, testing::ElementsAre("0-5460", "5461-10922", "10923-16383"));
}

}  // namespace
}  // namespace slotkv::cli
