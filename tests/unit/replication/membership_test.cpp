#include "unit/replication/shard_fixture.h"

namespace slotkv {
namespace {

using testing::HasSubstr;

class MembershipTest : public ShardFixture {
 protected:
  void add_spare_as_learner() {
    ASSERT_EQ(
        send_request(primary, &ReplicatedLog::add_learner, spare.get_id(), spare.get_address()),
        "OK");
    shard.run_for(200ms);
    ASSERT_TRUE(spare.has_role(ServingRole::kReplica));
  }

  void remove_member(NodeId id) {
    ASSERT_EQ(send_request(primary, &ReplicatedLog::remove_member, id), "OK");
    shard.run_for(200ms);
  }
};

TEST(BootstrapTest, FounderServesAfterAFewDiskWrites) {
  for (const size_t member_count : {1, 2, 3, 5}) {
    TestShard shard({.node_count = member_count});
    const MonotonicTime start_time = shard.get_time();
    shard.bootstrap_shard(member_count);
    EXPECT_EQ(shard.find_primary(), &shard.get_node(0));
    EXPECT_LT(shard.get_time() - start_time, 15ms);  // Simulated.
    Registers expected{};
    apply_register_effects(encode_register_write(1), expected);
    EXPECT_EQ(shard.get_nodes().back().get_state().get_registers(), expected);
  }
}

void store_first_entries(TestShard& shard, size_t node_index) {
  TestNode& node = shard.get_node(node_index);
  ASSERT_EQ(node.run_request([&](ReplicatedLog& log) {
    return log.prepare_shard(shard.get_node(0).get_id(), kTestShardId, shard.list_first_nodes(3),
                             encode_register_write(1));
  }),
            "OK");
  ASSERT_TRUE(shard.run_until([&] { return node.get_log().get_commit_index() != LogIndex{}; }));
}

TEST(BootstrapTest, PreparedMembersElectNoPrimaryWithoutTheFounder) {
  TestShard shard({.node_count = 3});
  store_first_entries(shard, 1);
  store_first_entries(shard, 2);
  shard.get_node(1).lose_power();
  shard.get_node(1).start_process();

  shard.run_for(10s);

  EXPECT_TRUE(shard.get_node(0).has_role(ServingRole::kUnconfigured));
  for (const size_t index : {1, 2}) {
    EXPECT_TRUE(shard.get_node(index).get_log().is_awaiting_founder());
    EXPECT_EQ(shard.get_node(index).get_log().get_term(), Term{1});
  }
}

TEST(BootstrapTest, StartedShardSurvivesPowerLossesAtAnyMoment) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    TestShard shard({.node_count = 3, .random_seed = seed});
    for (const size_t index : {2, 1, 0}) {
      store_first_entries(shard, index);
    }
    for (int count = 0; count < 2; ++count) {
      shard.run_for(shard.draw_duration(10ms));
      std::ranges::for_each(shard.get_nodes(), &TestNode::lose_power);
      std::ranges::for_each(shard.get_nodes(), &TestNode::start_process);
    }
    ASSERT_TRUE(shard.wait_until_converged()) << "seed=" << seed << shard.describe_nodes();
  }
}

TEST(BootstrapTest, PowerLossLeavesTheFounderUnconfiguredOrComplete) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    TestShard shard({.random_seed = seed});
    TestNode& founder = shard.get_node(0);
    founder.run_request([&](ReplicatedLog& log) {
      return log.bootstrap_shard(kTestShardId, shard.list_first_nodes(3), encode_register_write(1));
    });
    shard.run_for(shard.draw_duration(3ms));
    founder.lose_power();
    founder.start_process();
    shard.bootstrap_shard();
    EXPECT_NE(founder.get_state().get_registers(), Registers{}) << "seed=" << seed;
  }
}

TEST_F(MembershipTest, BootstrapRejectsInvalidRequests) {
  const auto bootstrap_shard = [](TestNode& node, const std::vector<Member>& members) {
    return send_request(node, &ReplicatedLog::bootstrap_shard, ShardId{5}, members, "");
  };
  const Member own{spare.get_id(), spare.get_address()};
  EXPECT_THAT(bootstrap_shard(replica, {own}), HasSubstr("already belongs to shard"));
  EXPECT_EQ(bootstrap_shard(spare, {}), "ERR a shard needs at least one voter");
  EXPECT_THAT(bootstrap_shard(spare, {own, own}), HasSubstr("is already a member"));
  EXPECT_THAT(bootstrap_shard(spare, shard.list_first_nodes(3)),
              HasSubstr("do not include this node"));
}

TEST_F(MembershipTest, ReplacesADeadVoter) {
  const NodeId dead_id = other_replica.get_id();
  other_replica.lose_power();
  add_spare_as_learner();
  remove_member(dead_id);
  ASSERT_EQ(send_request(primary, &ReplicatedLog::promote_learner, spare.get_id()), "OK");
  shard.commit_writes(2);
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(send_request(primary, &ReplicatedLog::promote_learner, spare.get_id()), "OK");
  EXPECT_EQ(send_request(primary, &ReplicatedLog::remove_member, dead_id), "OK");

  reboot_node(spare);  // Its recovery no longer needs the dead node.
  ASSERT_TRUE(wait_until_converged());
  primary.kill_process();
  shard.commit_writes(1);
}

TEST_F(MembershipTest, LearnerNeitherCommitsNorCampaigns) {
  add_spare_as_learner();
  replica.kill_process();
  other_replica.kill_process();
  const LogIndex index = primary.propose_write().index;
  shard.run_for(5s);
  EXPECT_EQ(spare.get_log().get_last_position().index, index);
  EXPECT_EQ(shard.get_checker().get_commit_index(), index - 1);
  EXPECT_EQ(spare.get_log().get_term(), initial_term);
}

TEST_F(MembershipTest, PromotionNeedsAMajorityOfTheFormerVotersToo) {
  add_spare_as_learner();
  remove_member(other_replica.get_id());
  shard.isolate_node(replica);
  ASSERT_EQ(send_request(primary, &ReplicatedLog::promote_learner, spare.get_id()), "OK");
  shard.run_for(300ms);
  EXPECT_EQ(primary.get_log().get_committed_membership().count_voters(), 2);
  shard.heal_links();
  shard.run_for(300ms);
  EXPECT_EQ(primary.get_log().get_committed_membership().count_voters(), 3);
}

TEST_F(MembershipTest, RefusesChangesThatEndangerTheShard) {
  EXPECT_THAT(send_request(primary, &ReplicatedLog::remove_member, primary.get_id()),
              HasSubstr("transfer leadership first"));
  EXPECT_THAT(send_request(replica, &ReplicatedLog::remove_member, primary.get_id()),
              HasSubstr("not the primary"));
  EXPECT_THAT(
      send_request(primary, &ReplicatedLog::add_learner, spare.get_id(), replica.get_address()),
      HasSubstr("peer address node:1 already belongs"));
  shard.isolate_node(spare);
  ASSERT_EQ(send_request(primary, &ReplicatedLog::add_learner, spare.get_id(), spare.get_address()),
            "OK");
  EXPECT_EQ(send_request(primary, &ReplicatedLog::remove_member, replica.get_id()),
            "ERR another membership change is in progress");
  shard.isolate_node(other_replica);
  shard.run_for(1s);
  EXPECT_THAT(send_request(primary, &ReplicatedLog::promote_learner, spare.get_id()),
              HasSubstr("has not caught up"));
  EXPECT_THAT(send_request(primary, &ReplicatedLog::remove_member, replica.get_id()),
              HasSubstr("1 of 2 voters are serving"));
  remove_member(other_replica.get_id());
  EXPECT_THAT(send_request(primary, &ReplicatedLog::remove_member, replica.get_id()),
              HasSubstr("would leave one voter"));
}

TEST_F(MembershipTest, RemovedNodeLearnsOfItsRemoval) {
  remove_member(replica.get_id());
  EXPECT_EQ(replica.get_log().describe_unavailability(),
            "this node is not in its shard's membership");
}

TEST_F(MembershipTest, RemovedNodeThatMissedItsRemovalChangesNoTerm) {
  shard.isolate_node(replica);
  remove_member(replica.get_id());
  shard.run_for(2s);
  shard.heal_links();
  shard.run_for(10s);
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
  EXPECT_TRUE(replica.has_role(ServingRole::kUnavailable));
}

TEST_F(MembershipTest, RebootedRemovedNodeProbesRarely) {
  remove_member(replica.get_id());
  reboot_node(replica);
  shard.run_for(500ms);
  int probe_count = 0;
  shard.set_message_filter([&](const auto&, const auto& recipient, const auto& message, auto) {
    probe_count += &recipient == &primary && has_message_body<ProbeRequest>(message) ? 1 : 0;
    return true;
  });
  shard.run_for(9s);
  EXPECT_EQ(probe_count, 10);
}

TEST_F(MembershipTest, NodeOfAnotherShardChangesNothing) {
  const LogPosition position = replica.get_log().get_last_position();
  ByteBuffer message;
  encode_replication_message({.shard_id = {5},
                              .sender_id = spare.get_id(),
                              .recipient_id = replica.get_id(),
                              .sender_incarnation = {1},
                              .term = {100}},
                             AppendRequest{}, kLatestFormatVersion, message);
  replica.enqueue_message(shard.get_time(), spare, std::string(message.get_view()));
  shard.run_for(1s);
  EXPECT_EQ(replica.get_log().get_term(), initial_term);
  EXPECT_TRUE(shard.has_converged());
  EXPECT_EQ(replica.get_log().get_last_position(), position);
}

TEST_F(MembershipTest, EmptyNodeAtARemovedAddressStaysUnconfigured) {
  add_spare_as_learner();
  ASSERT_EQ(send_request(primary, &ReplicatedLog::promote_learner, spare.get_id()), "OK");
  shard.run_for(200ms);
  shard.isolate_node(replica);  // It keeps addressing `spare` by the removed ID.
  remove_member(replica.get_id());
  remove_member(spare.get_id());
  shard.run_for(1s);
  restart_with_empty_disk(spare);
  const NodeId new_id = spare.get_id();
  shard.heal_links();
  shard.run_for(3s);
  EXPECT_TRUE(spare.has_role(ServingRole::kUnconfigured));
  add_spare_as_learner();
  EXPECT_EQ(spare.get_id(), new_id);
}

}  // namespace
}  // namespace slotkv
