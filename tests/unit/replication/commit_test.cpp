#include "unit/replication/shard_fixture.h"

namespace slotkv {
namespace {

using CommitTest = ShardFixture;

TEST_F(CommitTest, WaitsForOneReplicaDisk) {
  replica.stall_disk(300ms);
  other_replica.stall_disk(600ms);
  const LogIndex index = primary.propose_write().index;
  shard.run_for(299ms);
  EXPECT_EQ(primary.get_log().get_commit_index(), index - 1);
  shard.run_for(5ms);
  EXPECT_EQ(primary.get_log().get_commit_index(), index);
}

TEST_F(CommitTest, WaitsForThePrimaryDisk) {
  primary.stall_disk(300ms);
  const LogIndex index = primary.propose_write().index;
  shard.run_for(299ms);
  EXPECT_EQ(shard.get_checker().get_commit_index(), index - 1);
  shard.run_for(5ms);
  // Heartbeats during the stall have added entries that measure the disks.
  EXPECT_EQ(primary.get_log().get_commit_index(), index + 5);
  EXPECT_EQ(primary.get_log().get_commit_index(), primary.get_log().get_last_position().index);
}

TEST_F(CommitTest, GroupsTheEntriesThatArriveDuringAWrite) {
  const uint64_t write_count = primary.get_log_write_count();
  for (int count = 0; count < 50; ++count) {
    primary.propose_write();
  }
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(primary.get_log_write_count() - write_count, 2);
}

TEST_F(CommitTest, ReplicaWritesAndAcknowledgesBeforeItRunsRequests) {
  shard.run_for(10ms);
  replica.pause_process(20ms);
  primary.propose_write();
  shard.run_for(5ms);
  replica.run_iteration();  // The first iteration after a pause has no input.
  const uint64_t write_count = replica.get_log_write_count();
  replica.run_iteration(
      [&](ReplicatedLog&) { EXPECT_EQ(replica.get_log_write_count(), write_count + 1); });

  replica.pause_process(20ms);
  shard.run_for(5ms);
  replica.run_iteration();
  const uint64_t message_count = shard.get_message_count();
  replica.run_iteration(
      [&](ReplicatedLog&) { EXPECT_EQ(shard.get_message_count(), message_count + 1); });
}

TEST_F(CommitTest, ReplicaAppliesALoneWriteWithoutWaitingForAHeartbeat) {
  shard.commit_writes(1);
  shard.run_for(3ms);
  EXPECT_TRUE(shard.has_converged());
}

TEST_F(CommitTest, ConsecutiveWritesCostAtMostTwoMessagesPerReplica) {
  const uint64_t message_count = shard.get_message_count();
  shard.commit_writes(20);
  EXPECT_LE(shard.get_message_count() - message_count, 20 * 4);
}

TEST_F(CommitTest, FrequentRoundsAreCoalescedForTheReplicaOutsideTheQuorum) {
  const uint64_t message_count = shard.get_message_count();
  for (int count = 0; count < 100; ++count) {
    const QuorumRound round = primary.request_read();
    shard.run_for(200us);
    ASSERT_EQ(primary.get_log().get_confirmed_round(), round);
  }
  EXPECT_LE(shard.get_message_count() - message_count, 2 * (100 + 6));
}

TEST_F(CommitTest, PauseOfEitherReplicaDelaysARoundByAtMostTheCoalescingInterval) {
  for (TestNode* node : {&replica, &other_replica, &replica}) {
    primary.request_read();
    node->pause_process(5ms);
    const QuorumRound delayed_round = primary.request_read();
    shard.run_for(1200us);
    EXPECT_EQ(primary.get_log().get_confirmed_round(), delayed_round);
    const QuorumRound next_round = primary.request_read();
    shard.run_for(200us);
    EXPECT_EQ(primary.get_log().get_confirmed_round(), next_round);
    shard.run_for(10ms);
  }
}

TEST_F(CommitTest, IdleShardExchangesOnlyHeartbeats) {
  shard.run_for(50ms);
  const uint64_t message_count = shard.get_message_count();
  const uint64_t iteration_count = replica.get_iteration_count();
  const uint64_t write_count = primary.get_log_write_count();
  shard.run_for(10s);
  EXPECT_EQ(shard.get_message_count() - message_count, 200 * 4);
  EXPECT_EQ(replica.get_iteration_count() - iteration_count, 200);
  EXPECT_EQ(primary.get_log_write_count(), write_count);
}

TEST_F(CommitTest, HeartbeatRecoversALostEntry) {
  shard.isolate_node(primary);
  primary.propose_write();
  shard.heal_links();
  EXPECT_TRUE(shard.wait_until_converged(110ms));
}

TEST_F(CommitTest, QuorumRoundNeedsAReplyToALaterMessage) {
  const QuorumRound first_round = primary.request_read();
  shard.cut_link(primary, replica);
  shard.cut_link(primary, other_replica);
  const QuorumRound second_round = primary.request_read();
  shard.run_for(100ms);
  EXPECT_EQ(primary.get_log().get_confirmed_round(), first_round);
  shard.heal_links();
  shard.run_for(51ms);
  EXPECT_EQ(primary.get_log().get_confirmed_round(), second_round);
}

TEST_F(CommitTest, LowDiskSpaceMattersOnlyIfEveryQuorumHasIt) {
  const auto set_low = [&](TestNode& node) {
    node.run_iteration([](ReplicatedLog& log) { log.record_free_disk_bytes(kGiB, 2 * kGiB); });
    shard.run_for(100ms);
  };
  set_low(replica);
  EXPECT_FALSE(primary.get_log().needs_low_disk());
  other_replica.kill_process();
  shard.run_for(100ms);
  EXPECT_TRUE(primary.get_log().needs_low_disk());
  other_replica.start_process();
  shard.run_for(200ms);
  EXPECT_FALSE(primary.get_log().needs_low_disk());
  set_low(primary);
  EXPECT_TRUE(primary.get_log().needs_low_disk());
}

TEST_F(CommitTest, BarrierAppendsOneEntryAndSurvivesLossAndFailover) {
  const LogIndex index = primary.get_log().get_commit_index();
  const BarrierId first_barrier = replica.request_barrier(BarrierKind::kLogEntry);
  shard.run_for(3ms);
  EXPECT_EQ(replica.get_log().get_completed_barrier(BarrierKind::kLogEntry), first_barrier);
  EXPECT_EQ(replica.get_log().get_commit_index(), index + 1);

  shard.run_for(10ms);  // The other replica gets the entry, so that it can be elected.
  shard.isolate_node(primary);
  const BarrierId barrier = replica.request_barrier(BarrierKind::kLogEntry);
  replica.stall_disk(1500ms);
  shard.set_message_filter([&](const auto& sender, const auto&, const auto& message, auto) {
    return &sender != &replica || !has_message_body<VoteRequest>(message);  // It stays a replica.
  });
  shard.run_for(1s);
  EXPECT_EQ(replica.get_log().get_completed_barrier(BarrierKind::kLogEntry), first_barrier);
  EXPECT_TRUE(shard.run_until(
      [&] { return replica.get_log().get_completed_barrier(BarrierKind::kLogEntry) == barrier; }));
}

// Returns whether a kReadIndex barrier of `node` completes within `timeout`.
bool pass_read_index_barrier(TestShard& shard, TestNode& node, Duration timeout) {
  const BarrierId barrier = node.request_barrier(BarrierKind::kReadIndex);
  EXPECT_NE(barrier, BarrierId{});
  shard.run_for(timeout);
  return node.get_log().get_completed_barrier(BarrierKind::kReadIndex) >= barrier;
}

TEST_F(CommitTest, ReadIndexBarrierNeedsNoLogWrite) {
  ASSERT_TRUE(pass_read_index_barrier(shard, replica, 10ms));
  const LogPosition last = primary.get_log().get_last_position();
  primary.stall_disk(500ms);
  EXPECT_TRUE(pass_read_index_barrier(shard, replica, 1ms));
  EXPECT_EQ(primary.get_log().get_last_position(), last);
}

TEST_F(CommitTest, ReadIndexBarrierSurvivesTheLossOfItsRequest) {
  ASSERT_TRUE(pass_read_index_barrier(shard, replica, 10ms));
  shard.isolate_node(replica);
  const BarrierId barrier = replica.request_barrier(BarrierKind::kReadIndex);
  shard.run_for(10ms);
  EXPECT_LT(replica.get_log().get_completed_barrier(BarrierKind::kReadIndex), barrier);
  shard.heal_links();
  shard.run_for(210ms);
  EXPECT_EQ(replica.get_log().get_completed_barrier(BarrierKind::kReadIndex), barrier);
}

TEST_F(CommitTest, DeposedPrimaryGivesALearnerNoReadIndex) {
  const Member learner = shard.list_first_nodes(4).back();
  ASSERT_EQ(send_request(primary, &ReplicatedLog::add_learner, learner.id, learner.address), "OK");
  ASSERT_TRUE(wait_until_converged());
  ASSERT_TRUE(pass_read_index_barrier(shard, spare, 10ms));
  shard.set_message_filter([&](const TestNode& sender, const TestNode& recipient, auto&&...) {
    const auto is_in_minority = [&](const TestNode& node) {
      return &node == &primary || &node == &spare;
    };
    return is_in_minority(sender) == is_in_minority(recipient);
  });
  // Later, the primary's unconfirmed clock would also withhold the read index.
  EXPECT_FALSE(pass_read_index_barrier(shard, spare, 10ms));
  shard.wait_for_primary(initial_term);
  ASSERT_TRUE(primary.has_role(ServingRole::kPrimary));
  EXPECT_FALSE(pass_read_index_barrier(shard, spare, 50ms));
}

TEST_F(CommitTest, ReplicaStopsServingAfterTheReadTimeout) {
  shard.isolate_node(replica);
  shard.run_for(4800ms);
  EXPECT_TRUE(replica.has_role(ServingRole::kReplica));
  shard.run_for(400ms);
  EXPECT_TRUE(replica.has_role(ServingRole::kUnavailable));
}

TEST_F(CommitTest, PausedReplicaDoesNotServeItsOldStateOnResuming) {
  replica.pause_process(6s);
  EXPECT_TRUE(shard.run_until([&] { return replica.has_role(ServingRole::kUnavailable); }, 6s));
  EXPECT_TRUE(wait_until_converged());
}

TEST_F(CommitTest, PrimaryReportsTheSmallestMemoryLimits) {
  replica.run_iteration([](ReplicatedLog& log) { log.set_memory_limits({900, 400}); });
  other_replica.run_iteration([](ReplicatedLog& log) { log.set_memory_limits({800, 100}); });
  shard.run_for(101ms);
  EXPECT_EQ(primary.get_log().get_shard_memory_limits(), (MemoryLimits{600, 100}));
}

TEST_F(CommitTest, MemoryLimitsOfAMemberBindOnlyWhileItAnswers) {
  const MemoryLimits small_limits{800, 100};
  replica.run_iteration([&](ReplicatedLog& log) { log.set_memory_limits(small_limits); });
  shard.run_for(200ms);
  shard.isolate_node(replica);
  shard.run_for(1s);
  EXPECT_EQ(primary.get_log().get_shard_memory_limits(), small_limits);
  shard.run_for(1100ms);
  EXPECT_EQ(primary.get_log().get_shard_memory_limits(), MemoryLimits{});
  shard.heal_links();
  shard.run_for(200ms);
  EXPECT_EQ(primary.get_log().get_shard_memory_limits(), small_limits);
}

class FlowControlTest : public ShardFixture {
 protected:
  FlowControlTest() : ShardFixture({.max_inflight_bytes = 2500, .max_uncommitted_bytes = 9500}) {}
};

TEST_F(FlowControlTest, RefusesProposalsAtTheUncommittedLimit) {
  primary.stall_disk(100ms);
  int proposal_count = 0;
  while (primary.propose_write(1000) != LogPosition{}) {
    ++proposal_count;
  }
  EXPECT_EQ(proposal_count, 10);
  ASSERT_TRUE(wait_until_converged());
  EXPECT_TRUE(primary.get_log().has_proposal_capacity());
}

// The window separates the earlier term's entry from the first entry of the new term.
TEST_F(FlowControlTest, QuorumAloneDoesNotCommitAnEntryOfAnEarlierTerm) {
  other_replica.kill_process();
  shard.isolate_node(primary);
  const LogPosition position = primary.propose_write(3000);
  shard.run_for(2s);
  shard.set_message_filter([&](const auto&, const auto&, const auto& message, auto) {
    return message.entries.empty() || message.entries.back().get_position() <= position;
  });
  shard.heal_links();
  shard.run_for(500ms);
  ASSERT_EQ(primary.get_log().list_member_progress().at(1).match_index, position.index);
  EXPECT_EQ(primary.get_log().get_commit_index(), position.index - 1);
}

TEST_F(FlowControlTest, SendsOneWindowToAReplicaWithAStalledDisk) {
  const LogIndex index = replica.get_log().get_last_position().index;
  replica.stall_disk(500ms);
  for (int count = 0; count < 9; ++count) {
    primary.propose_write(1000);
  }
  shard.run_for(400ms);
  EXPECT_EQ(primary.get_log().get_commit_index(), index + 9);
  EXPECT_EQ(replica.get_log().get_last_position().index, index + 3);
  EXPECT_TRUE(wait_until_converged());
}

}  // namespace
}  // namespace slotkv
