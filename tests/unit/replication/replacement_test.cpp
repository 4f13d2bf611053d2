#include "unit/replication/shard_fixture.h"

namespace slotkv {
namespace {

using testing::HasSubstr;

std::string request_replacement(TestNode& primary, NodeId old_id, const TestNode& new_node) {
  return primary.run_request([&](ReplicatedLog& log) {
    return log.replace_member(old_id, new_node.get_id(), new_node.get_address());
  });
}

// The node indexes of the committed members. A learner is followed by "L".
std::string describe_members(const TestNode& node) {
  std::string text;
  for (const Member& member : node.get_log().get_committed_membership().members) {
    text += format_text("{}{}", member.address.peer_port, member.is_voter ? "" : "L");
  }
  return text;
}

bool wait_for_members(TestShard& shard, std::string_view expected) {
  return shard.run_until([&] {
    const TestNode* primary = shard.find_primary();
    if (primary == nullptr) {
      return false;
    }
    EXPECT_EQ(primary->get_log().get_committed_membership().count_voters(), 3);
    return describe_members(*primary) == expected;
  });
}

// Whether some primary commits a write that is proposed after this call.
bool commits_write_within(TestShard& shard, Duration timeout) {
  for (const MonotonicTime deadline = shard.get_time() + timeout; shard.get_time() < deadline;) {
    TestNode* primary = shard.find_primary();
    const LogPosition position = primary != nullptr ? primary->propose_write() : LogPosition{};
    shard.run_for(50ms);
    if (primary != nullptr && primary->get_log().get_term() == position.term &&
        primary->get_log().get_commit_index() >= position.index) {
      return true;
    }
  }
  return false;
}

void inject_fault(TestShard& shard, TestNode& node) {
  switch (shard.get_random().draw_below(4)) {
    case 0:
      return node.kill_process();
    case 1:
      return node.lose_power();
    case 2:
      return shard.isolate_node(node);
    default:
      node.get_disk().get_faults().error_probability = 1;
  }
}

// Each seed draws the replaced node, a member that lags, and the kind, target and time of a fault.
TEST(ReplacementFaultTest, ShardServesAndFinishesWhenAnyOneNodeFailsAtAnyStep) {
  constexpr std::array kExpectedMembers = {"123", "023", "013"};
  for (uint64_t seed = 1; seed <= 1500; ++seed) {
    TestShard shard({.node_count = 4, .random_seed = seed});
    Random& random = shard.get_random();
    shard.bootstrap_shard();
    TestNode& primary = shard.get_node(0);
    const size_t old_index = random.draw_below(3);
    ASSERT_EQ(request_replacement(primary, shard.get_node(old_index).get_id(), shard.get_node(3)),
              "OK");
    const bool waits_for_swap = random.draw_boolean(0.9);
    ASSERT_TRUE(shard.run_until([&] {
      const auto& replacement = primary.get_log().get_committed_membership().replacement;
      return replacement && replacement->is_swapping == waits_for_swap;
    }));
    for (uint64_t step_count = random.draw_below(8); step_count > 0; --step_count) {
      if (random.draw_boolean(0.4)) {
        shard.cut_link(primary, shard.get_node(1 + random.draw_below(3)));
      }
      primary.propose_write();
      shard.run_for(shard.draw_duration(2ms));
    }
    TestNode& faulty = shard.get_node(random.draw_boolean(0.5) ? 0 : random.draw_below(4));
    shard.heal_links();
    inject_fault(shard, faulty);

    ASSERT_TRUE(commits_write_within(shard, 3s)) << shard.describe_nodes();

    shard.heal_links();
    faulty.get_disk().get_faults() = {};
    if (!faulty.is_running()) {
      faulty.start_process();
    }
    ASSERT_TRUE(wait_for_members(shard, kExpectedMembers[old_index])) << shard.describe_nodes();
  }
}

using ReplacementTest = ShardFixture;

TEST_F(ReplacementTest, ReplacesADeadVoterAndIsIdempotent) {
  const NodeId old_id = replica.get_id();
  replica.lose_power();
  for (int step = 0; step < 1000; ++step) {
    ASSERT_EQ(request_replacement(primary, old_id, spare), "OK");
    shard.run_for(500us);
  }
  EXPECT_EQ(describe_members(primary), "023");
  reboot_node(spare);  // Its recovery does not need the dead node.
  EXPECT_TRUE(wait_until_converged());
}

TEST_F(ReplacementTest, ReplacedPrimaryTransfersLeadershipAndLearnsOfItsRemoval) {
  ASSERT_EQ(request_replacement(primary, primary.get_id(), spare), "OK");
  ASSERT_TRUE(wait_for_members(shard, "123"));
  shard.run_for(200ms);
  EXPECT_EQ(spare.get_log().get_term(), initial_term + 1);
  EXPECT_EQ(primary.get_log().describe_unavailability(),
            "this node is not in its shard's membership");
}

TEST_F(ReplacementTest, DeadNewNodeBlocksNoRecoveryAndItsRemovalCancels) {
  shard.isolate_node(spare);
  ASSERT_EQ(request_replacement(primary, replica.get_id(), spare), "OK");
  ASSERT_TRUE(wait_for_members(shard, "0123L"));
  reboot_node(other_replica);
  EXPECT_TRUE(shard.run_until([&] { return other_replica.is_serving(); }));

  ASSERT_EQ(send_request(primary, &ReplicatedLog::remove_member, spare.get_id()), "OK");
  shard.heal_links();
  shard.run_for(2s);
  EXPECT_EQ(describe_members(primary), "012");
}

TEST(ReplacementSupersessionTest, LaterRequestDropsTheFormerLearner) {
  TestShard shard({.node_count = 5});
  shard.bootstrap_shard();
  TestNode& primary = shard.get_node(0);
  shard.isolate_node(shard.get_node(3));
  ASSERT_EQ(request_replacement(primary, shard.get_node(1).get_id(), shard.get_node(3)), "OK");
  ASSERT_TRUE(wait_for_members(shard, "0123L"));
  ASSERT_EQ(request_replacement(primary, shard.get_node(2).get_id(), shard.get_node(4)), "OK");
  EXPECT_TRUE(wait_for_members(shard, "014"));
}

// The primary's old disk names only voters that have been replaced since.
class ReplacedVotersTest : public testing::Test {
 protected:
  void replace_voters(size_t voter_count) {
    shard.bootstrap_shard(voter_count);
    old_disk = primary.get_disk();
    if (voter_count == 3) {
      shard.isolate_node(isolated);
      ASSERT_EQ(request_replacement(primary, isolated.get_id(), shard.get_node(3)), "OK");
      ASSERT_TRUE(wait_for_members(shard, "013"));
    }
    ASSERT_EQ(request_replacement(primary, emptied.get_id(), shard.get_node(4)), "OK");
    shard.run_for(1s);
    ASSERT_EQ(describe_members(primary), voter_count == 3 ? "034" : "04");
    shard.commit_writes(3);
    shard.run_for(1s);
    committed = primary.get_state().get_registers();
    emptied.kill_process();
    emptied.wipe_disk();
    emptied.start_process();
  }

  void restore_old_disk() {
    primary.lose_power();
    primary.restore_disk(old_disk);
    primary.start_process();
  }

  void isolate_new_voters() {
    shard.heal_links();
    shard.isolate_node(shard.get_node(3));
    shard.isolate_node(shard.get_node(4));
  }

  bool elects_primary() {
    return shard.run_until([&] { return shard.find_primary() != nullptr; }, 30s);
  }

  void expect_recovery_from_new_voters() {
    shard.heal_links();
    shard.run_for(5s);
    ASSERT_TRUE(shard.has_converged()) << shard.describe_nodes();
    EXPECT_EQ(primary.get_state().get_registers(), committed);
    EXPECT_FALSE(emptied.is_serving());
  }

  TestShard shard{{.node_count = 5}};
  TestNode& primary = shard.get_node(0);
  TestNode& emptied = shard.get_node(1);
  TestNode& isolated = shard.get_node(2);  // Its log lacks every change.
  MemoryFileSystem old_disk{/*random_seed=*/1};
  Registers committed{};
};

TEST_F(ReplacedVotersTest, OldDiskAndEmptyNodeDoNotRecoverAShardOfTwoVoters) {
  replace_voters(2);
  isolate_new_voters();
  restore_old_disk();
  EXPECT_FALSE(elects_primary());
  EXPECT_THAT(primary.get_log().describe_unavailability(), HasSubstr("only one voter has a log"));
  expect_recovery_from_new_voters();
}

TEST_F(ReplacedVotersTest, FormerVoterRemembersAMissedChangeAcrossAReboot) {
  replace_voters(3);
  shard.heal_links();
  shard.run_for(1s);  // The primary refuses its pre-vote.
  isolate_new_voters();
  restore_old_disk();
  isolated.lose_power();
  isolated.start_process();
  EXPECT_FALSE(elects_primary());
  EXPECT_THAT(primary.get_log().describe_unavailability(), HasSubstr("the membership change at"));
  expect_recovery_from_new_voters();
}

TEST_F(ReplacedVotersTest, OldDiskWaitsForNewVotersIfNoFormerVoterKnowsOfAChange) {
  replace_voters(3);
  restore_old_disk();
  expect_recovery_from_new_voters();
}

TEST_F(ReplacedVotersTest, WaitForNewVotersStartsWithTheLastReport) {
  replace_voters(3);
  primary.lose_power();
  isolate_new_voters();
  shard.run_for(5s);  // The empty node adopts its former identity from a pre-vote.
  restore_old_disk();
  shard.run_for(600ms);
  expect_recovery_from_new_voters();
}

TEST_F(ReplacedVotersTest, ThreeFormerVotersDoNotRecoverAnOutdatedShard) {
  replace_voters(3);
  isolate_new_voters();
  restore_old_disk();
  EXPECT_FALSE(elects_primary());
  EXPECT_THAT(emptied.get_log().describe_unavailability(), HasSubstr("may be former members"));

  expect_recovery_from_new_voters();
  shard.run_for(5s);
  EXPECT_EQ(emptied.get_log().get_last_position().index, LogIndex{});
}

TEST_F(ReplacementTest, NewNodeAtTheSameAddressTakesOverTheIdentity) {
  const NodeId old_id = replica.get_id();
  shard.commit_writes(3);
  restart_with_empty_disk(replica);
  ASSERT_EQ(request_replacement(primary, old_id, replica), "OK");
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(describe_members(primary), "012");
  EXPECT_EQ(replica.get_id(), old_id);
}

TEST_F(ReplacementTest, RefusesInvalidRequests) {
  EXPECT_THAT(request_replacement(replica, primary.get_id(), spare), HasSubstr("not the primary"));
  EXPECT_THAT(request_replacement(primary, NodeId{5}, spare), HasSubstr("is not a voter"));
  EXPECT_THAT(request_replacement(primary, replica.get_id(), other_replica),
              HasSubstr("is already a voter"));
  EXPECT_THAT(send_request(primary, &ReplicatedLog::replace_member, replica.get_id(),
                           spare.get_id(), other_replica.get_address()),
              HasSubstr("peer address node:2 already belongs"));
}

}  // namespace
}  // namespace slotkv
