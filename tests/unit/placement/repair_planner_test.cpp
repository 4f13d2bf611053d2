#include "placement/repair_planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace slotkv {
namespace {

using testing::HasSubstr;

// Shards 1 to 4 are on the hosts a1, b1 and c1, and c1 is down. A host's letter is its zone.
class RepairPlannerTest : public testing::Test {
 protected:
  static constexpr uint64_t kShardCount = 4;

  RepairPlannerTest() {
    for (uint64_t id = 1; id <= kShardCount; ++id) {
      ShardRecord shard{.id = {id}, .nodes = {make_node("a1"), make_node("b1"), make_node("c1")}};
      shard.primary_id = shard.nodes[id % 2].id;
      shard.nodes[2].is_down = true;
      map.merge_shard(shard);
    }
  }

  NodeRecord make_node(const std::string& host) {
    ++last_port;
    return {.id = {last_port},
            .address = {host, last_port, last_port},
            .profile = {.zone = host.substr(0, 1)}};
  }
  void add_spare(const NodeRecord& node, uint64_t serving_bytes = 1000) {
    map.merge_spare({.id = {node.id.value}, .node = node, .serving_bytes = serving_bytes});
  }
  Result<std::vector<const SpareRecord*>> rank_for_shard(uint64_t id) const {
    const ShardRecord& shard = *map.find_shard({id});
    return rank_spares(map, {shard, shard.nodes[2].id, /*data_bytes=*/500, /*serving_bytes=*/1000});
  }
  // Returns the host of the spare that has become the shard's learner.
  std::string start_repair(uint64_t id) {
    SpareRecord spare = *rank_for_shard(id)->front();
    ShardRecord shard = *map.find_shard({id});
    spare.node.is_voter = spare.node.is_serving = false;
    shard.nodes.push_back(spare.node);
    ++shard.sequence;
    map.merge_shard(shard);
    map.merge_spare_removal(spare.id);
    return spare.node.get_host();
  }

  ClusterMap map;
  uint16_t last_port = 0;
};

TEST_F(RepairPlannerTest, SoleSurvivorPrefersAnotherZone) {
  for (uint64_t id = 1; id <= kShardCount; ++id) {
    ShardRecord shard = *map.find_shard({id});
    shard.nodes.resize(1);
    shard.primary_id = shard.nodes[0].id;
    ++shard.sequence;
    map.merge_shard(shard);
  }
  for (const char* host : {"a2", "a3", "a4", "a5", "a6", "b2"}) {
    add_spare(make_node(host));
  }

  const auto spares = rank_spares(
      map, {.shard = *map.find_shard({1}), .expected_domains = {.host_count = 7, .zone_count = 3}});

  EXPECT_EQ(spares->front()->node.get_host(), "b2");
}

TEST_F(RepairPlannerTest, NamesWhyASpareIsNotEligible) {
  EXPECT_THAT(rank_for_shard(1).get_error().message, HasSubstr("no spare"));
  add_spare(make_node("a2"));
  EXPECT_THAT(rank_for_shard(1).get_error().message, HasSubstr("shares zone a"));
  add_spare(make_node("c2"), 499);
  EXPECT_THAT(rank_for_shard(1).get_error().message, HasSubstr("memory for 499 bytes"));
  NodeRecord draining = make_node("c2");
  draining.profile.is_draining = true;
  add_spare(draining);
  EXPECT_THAT(rank_for_shard(1).get_error().message, HasSubstr("is draining"));
}

TEST_F(RepairPlannerTest, ShardsOfADeadHostMoveToOneHostThatHoldsThemAll) {
  for (int number = 1; number < 20; ++number) {
    for (uint64_t count = number <= 3 ? kShardCount : 1; count > 0; --count) {
      add_spare(make_node(format_text("c{}", number)));
    }
  }
  const std::string host = rank_for_shard(1)->front()->node.get_host();
  EXPECT_THAT(host, testing::AnyOf("c2", "c3"));
  for (uint64_t id = 1; id <= kShardCount; ++id) {
    EXPECT_EQ(rank_for_shard(kShardCount)->front()->node.get_host(), host);
    EXPECT_EQ(start_repair(id), host);
    EXPECT_EQ(count_competing_copies(map, *map.find_shard({1})), id);
  }
}

TEST_F(RepairPlannerTest, OneDownHostNeverPausesRepairs) {
  const HostCounts hosts = count_down_hosts(map, {"a1", "b1", "c1"});
  EXPECT_EQ(hosts.host_count, 3);
  EXPECT_EQ(hosts.down_count, 1);
  EXPECT_FALSE(hosts.exceeds_limit(0));
  EXPECT_FALSE((HostCounts{.host_count = 40, .down_count = 10}).exceeds_limit(25));
  EXPECT_TRUE((HostCounts{.host_count = 40, .down_count = 11}).exceeds_limit(25));
}

}  // namespace
}  // namespace slotkv
