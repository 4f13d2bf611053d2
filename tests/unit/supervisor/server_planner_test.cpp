#include "supervisor/server_planner.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

using ServersByPort = std::map<uint16_t, ServerIndex>;

class MovePlannerTest : public testing::Test {
 protected:
  NodeReport& add_node(uint16_t port, ServerIndex server, uint64_t shard_number) {
    assignment.servers_by_port[port] = server;
    return reports[server][port] = {
               NodePhase::kServing, {shard_number}, /*can_stop=*/true, /*is_primary=*/true};
  }

  ServersByPort plan_targets(size_t idle_core_count = 0) {
    ServersByPort targets;
    for (const NodeMove& move : plan_moves(assignment, reports, idle_core_count)) {
      targets[move.port] = move.target;
      EXPECT_EQ(assignment.servers_by_port.at(move.port), move.target);
    }
    return targets;
  }

  Assignment assignment;
  std::map<ServerIndex, ServerReport> reports;
};

TEST(ServerCountTest, FollowsTheNodesWithinTheCores) {
  EXPECT_EQ(choose_server_count(1, 0), 1);
  EXPECT_EQ(choose_server_count(12, 3), 2);
  EXPECT_EQ(choose_server_count(12, 8), 2);
  EXPECT_EQ(choose_server_count(12, 32), 2);
  EXPECT_EQ(choose_server_count(36, 8), 6);
  EXPECT_EQ(choose_server_count(120, 6), 6);
}

TEST(ServerCountTest, UsesHalfOfTheCoresForFewNodes) {
  EXPECT_EQ(choose_server_count(6, 2), 1);
  EXPECT_EQ(choose_server_count(6, 6), 3);
  EXPECT_EQ(choose_server_count(8, 32), 4);
  EXPECT_EQ(choose_server_count(3, 32), 3);
}

TEST(PortDivisionTest, KeepsConsecutivePortsTogether) {
  const std::vector<uint16_t> ports{7, 3, 5, 9};
  EXPECT_EQ(divide_ports(ports, 2), (ServersByPort{{7, 1}, {3, 1}, {5, 2}, {9, 2}}));
  EXPECT_EQ(divide_ports(ports, 4), (ServersByPort{{7, 0}, {3, 0}, {5, 0}, {9, 0}}));
}

TEST_F(MovePlannerTest, KeepsDistinctShardsAndUnconfiguredNodes) {
  for (const uint16_t port : {1, 2, 3, 4}) {
    add_node(port, 1, port < 3 ? 0 : port);
  }
  EXPECT_EQ(plan_targets(/*idle_core_count=*/8), ServersByPort());
}

TEST_F(MovePlannerTest, MovesOneMemberOfEachShardAtATime) {
  for (const uint16_t port : {1, 2, 3, 4, 5, 6}) {
    add_node(port, 1, 1 + port % 2);
  }
  EXPECT_EQ(plan_targets(), (ServersByPort{{1, 2}, {2, 2}}));
  EXPECT_EQ(plan_targets(), ServersByPort());

  reports[1].erase(1);
  reports[1].erase(2);
  add_node(1, 2, 2);
  add_node(2, 2, 1).phase = NodePhase::kLoading;
  EXPECT_EQ(plan_targets(), ServersByPort());

  add_node(2, 2, 1);
  EXPECT_EQ(plan_targets(), (ServersByPort{{3, 3}, {4, 3}}));
}

TEST_F(MovePlannerTest, MovesOnlyAMemberThatItsShardDoesNotNeed) {
  add_node(1, 1, 1).can_stop = false;
  add_node(2, 1, 1).can_stop = false;
  add_node(3, 2, 2);
  EXPECT_EQ(plan_targets(), ServersByPort());

  reports[1][2].can_stop = true;
  EXPECT_EQ(plan_targets(), (ServersByPort{{2, 2}}));
}

TEST_F(MovePlannerTest, GivesAnIncompatibleNodeADedicatedServer) {
  add_node(1, 1, 1);
  add_node(2, 1, 0).phase = NodePhase::kIncompatible;
  EXPECT_EQ(plan_targets(), (ServersByPort{{2, kDedicatedServer}}));
}

TEST_F(MovePlannerTest, GivesAHotNodeItsOwnServerOnlyWithAnIdleCore) {
  add_node(1, 1, 1).load_percent = 20;
  add_node(2, 1, 2).load_percent = 70;
  add_node(3, 1, 3).load_percent = 10;
  EXPECT_EQ(plan_targets(), ServersByPort());
  EXPECT_EQ(plan_targets(/*idle_core_count=*/1), (ServersByPort{{2, 2}}));

  reports[1] = {};
  add_node(1, 1, 1);
  add_node(3, 1, 3);
  add_node(2, 2, 2).load_percent = 99;
  EXPECT_EQ(plan_targets(/*idle_core_count=*/1), ServersByPort());
}

TEST_F(MovePlannerTest, MovesThePrimariesAwayFromAHotReplica) {
  add_node(1, 1, 1).load_percent = 90;
  add_node(2, 1, 2).load_percent = 10;
  reports[1][1].is_primary = false;
  EXPECT_EQ(plan_targets(/*idle_core_count=*/1), (ServersByPort{{2, 2}}));
}

TEST_F(MovePlannerTest, GivesEachLeaseHolderAServerWithinTheIdleCores) {
  for (const uint16_t port : {1, 2, 3, 4}) {
    NodeReport& node = add_node(port, 1, port);
    node.is_primary = port == 3;
    node.has_move_lease = port < 4;
  }
  EXPECT_EQ(plan_targets(), ServersByPort());
  EXPECT_EQ(plan_targets(/*idle_core_count=*/2), (ServersByPort{{3, 2}, {1, 3}}));
}

TEST_F(MovePlannerTest, KeepsAPrimaryWhoseReplicaMayBeMoving) {
  add_node(1, 1, 1).load_percent = 90;
  add_node(2, 1, 2);
  reports[1][1].must_stay = true;
  EXPECT_EQ(plan_targets(/*idle_core_count=*/1), ServersByPort());
}

TEST_F(MovePlannerTest, RestoresThePrimariesThatLeaveASaturatedServer) {
  add_node(1, 1, 1).load_percent = 60;
  add_node(2, 1, 2).load_percent = 40;
  const std::vector<NodeMove> moves = plan_moves(assignment, reports, /*idle_core_count=*/1);
  ASSERT_EQ(moves.size(), 1);
  EXPECT_TRUE(moves.front().restores_primary);
}

TEST_F(MovePlannerTest, HalvesAnEvenlySaturatedServer) {
  for (const uint16_t port : {1, 2, 3, 4}) {
    add_node(port, 1, port).load_percent = 25;
  }
  reports[1][1].can_stop = false;
  EXPECT_EQ(plan_targets(/*idle_core_count=*/4), (ServersByPort{{2, 2}, {3, 2}}));
}

}  // namespace
}  // namespace slotkv
