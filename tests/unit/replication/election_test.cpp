#include <gtest/gtest-spi.h>

#include "unit/replication/shard_fixture.h"

namespace slotkv {
namespace {

using ElectionTest = ShardFixture;

// All durations in these tests are simulated.
void check_failover(void (TestNode::*stop_primary)(), Duration max_duration) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    TestShard shard({.random_seed = seed});
    shard.bootstrap_shard();
    TestNode& primary = shard.get_node(0);
    const Term term = primary.get_log().get_term();
    shard.run_for(shard.draw_duration(100ms));
    shard.cut_link(primary, shard.get_node(seed % 3));  // Makes the replicas' logs differ, or not.
    primary.propose_write();
    shard.heal_links();
    const MonotonicTime start_time = shard.get_time();
    (primary.*stop_primary)();
    EXPECT_EQ(shard.wait_for_primary().get_log().get_term(), term + 1) << "seed=" << seed;
    EXPECT_LT(shard.get_time() - start_time, max_duration) << "seed=" << seed;
  }
}

TEST(FailoverTest, ResetLinkElectsInOneTermWithoutATimeout) {
  check_failover(&TestNode::kill_process, 10ms);
}

TEST(FailoverTest, SilenceElectsInOneTermAfterOneTimeout) {
  check_failover(&TestNode::lose_power, 360ms);
}

TEST_F(ElectionTest, ReplicaWithTheNewestLogRetriesIfItSeesTheResetFirst) {
  shard.cut_link(primary, other_replica);
  shard.commit_writes(1);
  primary.kill_process();
  other_replica.enqueue_message(shard.get_time() + 3ms, primary, {});
  EXPECT_TRUE(shard.run_until([&] { return replica.has_role(ServingRole::kPrimary); }, 15ms));
}

TEST_F(ElectionTest, CandidateWithAStalledDiskAndALongTimeoutLetsOthersCampaign) {
  replica.run_iteration([](ReplicatedLog& log) { log.set_timeout_extension(2s); });
  replica.stall_disk(10s);
  ASSERT_EQ(send_request(primary, &ReplicatedLog::transfer_leadership, replica.get_id()), "OK");
  ASSERT_TRUE(shard.run_until([&] { return primary.get_log().get_term() > initial_term; }));
  EXPECT_TRUE(shard.run_until([&] { return shard.find_primary() != nullptr; }, 1700ms));
}

TEST_F(ElectionTest, ResetOfOneLinkToALivePrimaryChangesNoTerm) {
  shard.transmit_message(primary, replica, {});
  shard.run_for(1ms);
  ASSERT_NE(replica.get_log().find_primary(), nullptr);
  shard.run_for(2s);
  EXPECT_EQ(replica.get_log().get_term(), initial_term);
}

TEST_F(ElectionTest, IsolatedReplicaChangesNoTerm) {
  shard.cut_link(primary, replica);
  shard.run_for(5s);
  shard.heal_links();
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(replica.get_log().get_term(), initial_term);
}

TEST_F(ElectionTest, PauseOfEveryNodeIsNotTakenForSilence) {
  primary.pause_process(3100ms);
  replica.pause_process(3s);
  other_replica.pause_process(3s);
  shard.run_for(5s);
  EXPECT_TRUE(shard.has_converged());
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
}

TEST_F(ElectionTest, RecentStallOfThePrimaryRaisesTheTimeout) {
  for (const Duration pause : {120ms, 180ms, 300ms, 390ms}) {
    primary.pause_process(pause);
    shard.run_for(2s);
  }
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
}

void extend_timeouts(TestNode& node, Duration extension) {
  node.run_iteration([&](ReplicatedLog& log) { log.set_timeout_extension(extension); });
}

TEST_F(ElectionTest, TimeoutExtensionOfAnyOneMemberToleratesALongerSilence) {
  for (TestNode* node : {&primary, &replica, &other_replica}) {
    extend_timeouts(*node, 1s);
    shard.run_for(200ms);
    primary.pause_process(520ms);
    shard.run_for(2s);
    ASSERT_EQ(primary.get_log().get_term(), initial_term) << "node_index=" << node->get_index();
    extend_timeouts(*node, 0s);
  }
  shard.run_for(5s);
  primary.pause_process(1000ms);
  shard.run_for(360ms);
  EXPECT_THAT(shard.find_primary(), testing::AnyOf(&replica, &other_replica));
}

TEST_F(ElectionTest, TimeoutExtensionKeepsAPrimaryWhoseReplicasRunLate) {
  extend_timeouts(primary, 1s);
  replica.pause_process(2s);
  other_replica.pause_process(2s);
  shard.run_for(4s);
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
}

TEST_F(ElectionTest, TimeoutExtensionDoesNotDelayTheFailoverAfterALinkReset) {
  for (TestNode* node : {&primary, &replica, &other_replica}) {
    extend_timeouts(*node, 2s);
  }
  shard.run_for(200ms);
  primary.kill_process();
  shard.run_for(10ms);
  EXPECT_THAT(shard.find_primary(), testing::AnyOf(&replica, &other_replica));
}

TEST_F(ElectionTest, LongestTimeoutExtensionReplacesASilentPrimaryWithinASecond) {
  for (TestNode* node : {&primary, &replica, &other_replica}) {
    extend_timeouts(*node, 2s);
  }
  shard.run_for(200ms);
  primary.lose_power();
  shard.run_for(800ms);
  EXPECT_THAT(shard.find_primary(), testing::AnyOf(&replica, &other_replica));
}

TEST_F(ElectionTest, ContactWithOneReplicaPreventsAnElection) {
  primary.pause_process(2s);
  for (int count = 0; count < 20; ++count) {
    replica.deliver_partial_message(primary);
    shard.run_for(100ms);
  }
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(replica.get_log().get_term(), initial_term);
}

TEST_F(ElectionTest, IsolatedPrimaryStepsDownAndRollsBack) {
  const Registers committed = primary.get_state().get_registers();
  shard.isolate_node(primary);
  primary.propose_write();
  shard.run_for(1100ms);
  EXPECT_TRUE(primary.has_role(ServingRole::kUnavailable));
  EXPECT_EQ(primary.get_state().get_registers(), committed);
  shard.heal_links();
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(primary.get_state().get_registers(), committed);
}

TEST_F(ElectionTest, PrimaryThatCanOnlySendIsReplaced) {
  shard.cut_link(replica, primary);
  shard.cut_link(other_replica, primary);
  EXPECT_NE(&shard.wait_for_primary(initial_term), &primary);
}

// The replicas first yield to the former primary's pre-vote. With this network delay, their own
// pre-votes often overlap.
TEST(FailoverTest, CandidateThatCannotReceiveCausesNoSplitVote) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    TestShard shard({.random_seed = seed, .network_delay = 3ms});
    shard.bootstrap_shard();
    TestNode& primary = shard.get_node(0);
    const Term term = primary.get_log().get_term();
    shard.cut_link(shard.get_node(1), primary);
    shard.cut_link(shard.get_node(2), primary);
    EXPECT_EQ(shard.wait_for_primary(term).get_log().get_term(), term + 1) << "seed=" << seed;
  }
}

TEST_F(ElectionTest, VoteIsSentOnlyOnceItIsDurable) {
  shard.cut_link(primary, other_replica);
  shard.commit_writes(1);
  shard.heal_links();
  other_replica.stall_disk(200ms);
  primary.kill_process();
  shard.run_for(199ms);
  EXPECT_EQ(other_replica.get_log().get_term(), initial_term + 1);
  EXPECT_EQ(replica.get_log().find_primary(), nullptr);
  shard.run_for(10ms);
  EXPECT_TRUE(replica.has_role(ServingRole::kPrimary));
}

TEST_F(ElectionTest, SlowDisksAndLinksStillElect) {
  shard.get_options().disk_latency = 500ms;
  shard.get_options().network_delay = 200ms;
  primary.kill_process();
  TestNode& successor = shard.wait_for_primary();
  const Term term = successor.get_log().get_term();
  shard.commit_writes(10);
  EXPECT_EQ(successor.get_log().get_term(), term);
}

TEST_F(ElectionTest, ElectionsFinishHoweverSlowEachSyncIs) {
  for (const Duration latency : {900ms, 900ms, 900ms, 1500ms, 2500ms}) {
    TestNode& old_primary = shard.wait_for_primary();
    shard.get_options().disk_latency = latency;
    old_primary.kill_process();
    EXPECT_TRUE(shard.run_until([&] { return shard.find_primary() != nullptr; }, 8 * latency))
        << "latency_ms=" << latency / 1ms;
    shard.get_options().disk_latency = 1ms;
    old_primary.start_process();
    ASSERT_TRUE(wait_until_converged());
  }
}

TEST_F(ElectionTest, LeadershipTransferCommitsEveryProposalFirst) {
  const LogIndex index = primary.propose_write().index;
  ASSERT_EQ(send_request(primary, &ReplicatedLog::transfer_leadership, replica.get_id()), "OK");
  EXPECT_EQ(primary.get_log().describe_unavailability(), "transferring leadership");
  EXPECT_EQ(send_request(primary, &ReplicatedLog::transfer_leadership, replica.get_id()), "OK");
  ASSERT_TRUE(shard.run_until([&] { return primary.get_log().get_term() > initial_term; }, 10ms));
  EXPECT_EQ(primary.get_log().get_commit_index(), index);
  EXPECT_EQ(&shard.wait_for_primary(), &replica);
}

TEST_F(ElectionTest, ReplicaCanAskForLeadership) {
  ASSERT_EQ(send_request(replica, &ReplicatedLog::transfer_leadership, replica.get_id()), "OK");
  EXPECT_TRUE(shard.run_until([&] { return replica.has_role(ServingRole::kPrimary); }, 10ms));
}

TEST_F(ElectionTest, PrimaryResumesIfTheSuccessorIsSilent) {
  shard.isolate_node(replica);
  ASSERT_EQ(send_request(primary, &ReplicatedLog::transfer_leadership, replica.get_id()), "OK");
  EXPECT_EQ(&shard.wait_for_primary(), &primary);
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
  EXPECT_THAT(send_request(primary, &ReplicatedLog::transfer_leadership, replica.get_id()),
              testing::EndsWith("is not a healthy voter of this shard"));
}

TEST_F(ElectionTest, PrimaryWithAStalledDiskTransfersLeadership) {
  primary.stall_disk(5s);
  const LogIndex index = primary.propose_write().index;
  shard.run_for(700ms);
  ASSERT_THAT(shard.find_primary(), testing::AnyOf(&replica, &other_replica));
  EXPECT_GT(shard.find_primary()->get_log().get_commit_index(), index);
}

TEST_F(ElectionTest, PrimaryWithAFailingDiskTransfersLeadershipAndLaterRejoins) {
  primary.get_disk().get_faults().error_probability = 1;
  primary.propose_write();
  TestNode& successor = shard.wait_for_primary(initial_term);
  shard.commit_writes(3);
  primary.get_disk().get_faults() = {};
  (&successor == &replica ? other_replica : replica).kill_process();
  shard.commit_writes(1);
}

TEST_F(ElectionTest, CandidateThatCannotStoreItsVoteWithdraws) {
  replica.get_disk().get_faults().error_probability = 1;
  ASSERT_EQ(send_request(primary, &ReplicatedLog::transfer_leadership, replica.get_id()), "OK");
  shard.run_for(600ms);
  EXPECT_THAT(shard.find_primary(), testing::AnyOf(&primary, &other_replica));
}

TEST_F(ElectionTest, PrimaryStepsDownIfNoQuorumCanWrite) {
  replica.stall_disk(6s);
  other_replica.stall_disk(6s);
  primary.propose_write();
  shard.run_for(3200ms);
  EXPECT_EQ(shard.find_primary(), nullptr);
  EXPECT_TRUE(wait_until_converged());
}

TEST_F(ElectionTest, PartsOfALargeMessageCountAsContact) {
  shard.cut_link(primary, replica);
  shard.cut_link(primary, other_replica);
  for (int count = 0; count < 40; ++count) {
    replica.deliver_partial_message(primary);
    other_replica.deliver_partial_message(primary);
    shard.run_for(50ms);
  }
  EXPECT_TRUE(shard.has_converged());
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
}

TEST_F(ElectionTest, ShortStallOfEveryDiskChangesNoTerm) {
  for (TestNode& node : shard.get_nodes()) {
    node.stall_disk(2s);
  }
  shard.commit_writes(1);
  shard.run_for(1s);
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
}

class SlowDiskTest : public ShardFixture {
 protected:
  void propose_writes(Duration duration, Duration interval = 5ms) {
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      primary.propose_write();
      shard.run_for(interval);
    }
  }

  void stall_every_disk(Duration duration) {
    for (TestNode& node : shard.get_nodes()) {
      node.stall_disk(duration);
    }
  }
};

TEST_F(SlowDiskTest, PrimaryTransfersLeadershipAlthoughNoWriteReachesTheTimeout) {
  primary.set_disk_latency(200ms);
  propose_writes(600ms);
  EXPECT_THAT(shard.find_primary(), testing::AnyOf(&replica, &other_replica));
}

TEST_F(SlowDiskTest, EquallySlowDisksChangeNoTerm) {
  for (const Duration latency : {60ms, 400ms, 900ms}) {
    shard.get_options().disk_latency = latency;
    propose_writes(30s, 20ms);
    propose_writes(120s, 2s);
  }
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
}

TEST_F(SlowDiskTest, OccasionalSlowWritesChangeNoTerm) {
  for (const Duration interval : {5ms, 1000ms, 5ms, 1000ms}) {
    primary.stall_disk(300ms);
    propose_writes(1s, interval);
  }
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
}

TEST_F(SlowDiskTest, SharedStallThatReachesThePrimaryFirstChangesNoTerm) {
  primary.stall_disk(2s);
  propose_writes(10ms);
  replica.stall_disk(2s);
  other_replica.stall_disk(2s);
  shard.run_for(4s);
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
}

TEST_F(SlowDiskTest, StallsThatReachEachMemberOfACongestedDiskInTurnChangeNoTerm) {
  shard.get_options().disk_latency = 40ms;
  for (TestNode* node : {&replica, &primary, &other_replica, &primary}) {
    node->stall_disk(node == &primary ? 1200ms : 400ms);
    propose_writes(2s);
  }
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
}

TEST_F(SlowDiskTest, EarlierStallOfAReplicaDoesNotDelayTheLeadershipTransfer) {
  replica.stall_disk(2s);
  propose_writes(2100ms);
  primary.stall_disk(10s);
  propose_writes(600ms);
  EXPECT_THAT(shard.find_primary(), testing::AnyOf(&replica, &other_replica));
}

TEST_F(SlowDiskTest, EarlierCongestionOfEveryDiskDoesNotDelayTheLeadershipTransfer) {
  shard.get_options().disk_latency = 400ms;
  propose_writes(5s);
  shard.get_options().disk_latency = 1ms;
  propose_writes(1s);
  primary.set_disk_latency(400ms);
  propose_writes(600ms);
  EXPECT_THAT(shard.find_primary(), testing::AnyOf(&replica, &other_replica));
}

TEST_F(SlowDiskTest, SlowRecentCommitsRaiseTheCommitStallTimeoutUpToItsLimit) {
  stall_every_disk(1s);
  propose_writes(2s);
  stall_every_disk(20s);
  propose_writes(14900ms, 100ms);
  EXPECT_EQ(shard.find_primary(), &primary);
  propose_writes(300ms);
  EXPECT_EQ(shard.find_primary(), nullptr);
}

TEST_F(SlowDiskTest, CommitStallTimeoutReturnsToItsMinimumOnAnIdleShard) {
  stall_every_disk(1s);
  propose_writes(2s);
  shard.run_for(10s);
  stall_every_disk(20s);
  propose_writes(3200ms);
  EXPECT_EQ(shard.find_primary(), nullptr);
}

class SmallWindowTest : public ShardFixture {
 protected:
  SmallWindowTest() : ShardFixture({.max_inflight_bytes = kKiB}) {}
};

TEST_F(SmallWindowTest, LaggingVoterCountsAsBackloggedUntilItCatchesUp) {
  replica.stall_disk(500ms);
  for (int count = 0; count < 4; ++count) {
    primary.propose_write(kKiB);
    shard.run_for(10ms);
  }
  EXPECT_TRUE(primary.get_log().has_backlogged_member());
  shard.run_for(600ms);
  EXPECT_FALSE(primary.get_log().has_backlogged_member());
}

TEST_F(SmallWindowTest, PrimaryStaysWhileTheOnlyReplicaCatchesUp) {
  other_replica.set_disk_latency(50ms);
  for (int count = 0; count < 120; ++count) {
    primary.propose_write(kKiB);
    shard.run_for(3ms);
  }
  replica.kill_process();
  const LogIndex index = primary.propose_write().index;
  shard.run_for(4s);
  ASSERT_LT(primary.get_log().get_commit_index(), index);
  ASSERT_TRUE(shard.run_until([&] { return primary.get_log().get_commit_index() >= index; }));
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
}

// With this window, a replica whose writes take 100 ms accepts about 80 KB/s.
class CatchUpTest : public ShardFixture {
 protected:
  static constexpr size_t kWriteBytes = 512;
  static constexpr Duration kWriteInterval = 2ms;

  explicit CatchUpTest(size_t window_bytes = 8 * kKiB)
      : ShardFixture({.max_inflight_bytes = window_bytes}) {}

  // Offers 256 KB/s by default, and returns the number of writes that the primary has accepted.
  int64_t offer_writes(Duration duration, Duration interval = kWriteInterval) {
    int64_t accepted_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      accepted_count += primary.propose_write(kWriteBytes) != LogPosition{} ? 1 : 0;
      shard.run_for(interval);
    }
    return accepted_count;
  }

  bool commit_write_without_replica(Duration timeout) {
    replica.kill_process();
    shard.run_for(100ms);
    const LogIndex index = primary.propose_write().index;
    return index != LogIndex{} &&
           shard.run_until([&] { return primary.get_log().get_commit_index() >= index; }, timeout);
  }
};

// The voter stores 40 KB/s, so the other 216 KB/s of 5 s would take it 27 s.
TEST_F(CatchUpTest, WritesThatOutranAVoterResumeWithinTwoSeconds) {
  other_replica.set_disk_latency(100ms);
  offer_writes(5s);
  EXPECT_TRUE(commit_write_without_replica(2s));
}

// Expected to fail: see README.md#known-issues.
TEST_F(CatchUpTest, WritesBesideARestartedSlowVoterResumeWithinTwoSeconds) {
  other_replica.kill_process();
  offer_writes(2s);
  other_replica.set_disk_latency(100ms);
  other_replica.start_process();
  offer_writes(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(commit_write_without_replica(2s)), "commit_write");
}

class SmallWindowCatchUpTest : public CatchUpTest {
 protected:
  SmallWindowCatchUpTest() : CatchUpTest(/*window_bytes=*/kKiB) {}
};

// Expected to fail: see README.md#known-issues.
TEST_F(SmallWindowCatchUpTest, WritesResumeWithinTwoSecondsBesideAVoterWhoseWritesHaveFailed) {
  other_replica.set_disk_latency(10ms);
  other_replica.get_disk().get_faults().error_probability = 1;
  offer_writes(2s);
  other_replica.get_disk().get_faults().error_probability = 0;
  shard.run_for(100ms);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(commit_write_without_replica(2s)), "commit_write");
  EXPECT_TRUE(commit_write_without_replica(20s));  // The voter does catch up.
}

TEST_F(CatchUpTest, PrimaryStaysWhileItsReplicasReceiveALargeEntry) {
  shard.cut_link(primary, replica);
  shard.cut_link(primary, other_replica);
  const Term term = primary.get_log().get_term();
  primary.propose_write();
  for (Duration elapsed{}; elapsed < 8s; elapsed += 20ms, shard.run_for(20ms)) {
    replica.deliver_partial_message(primary);
    other_replica.deliver_partial_message(primary);
  }
  EXPECT_TRUE(primary.has_role(ServingRole::kPrimary));
  EXPECT_EQ(primary.get_log().get_term(), term);
}

// Expected to fail: see README.md#known-issues.
TEST_F(CatchUpTest, LargeEntryOnSlowLinksStopsWritesForAtMostTwoSeconds) {
  shard.cut_link(primary, replica);
  shard.cut_link(primary, other_replica);
  const LogIndex index = primary.propose_write().index;
  for (Duration elapsed{}; elapsed < 2s; elapsed += 20ms, shard.run_for(20ms)) {
    replica.deliver_partial_message(primary);
    other_replica.deliver_partial_message(primary);
  }
  // The first entry of a successor would have this index.
  const LogIndex commit_index = replica.get_log().get_commit_index();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(commit_index, index), "commit_index");
}

// It stores about 350 writes in 5 s.
TEST_F(CatchUpTest, WritersKeepTheRateOfASlowVoter) {
  other_replica.set_disk_latency(100ms);
  offer_writes(5s);
  const LogIndex start_index = other_replica.get_log().get_commit_index();
  const int64_t accepted_count = offer_writes(10s);
  const auto stored_count =
      static_cast<int64_t>(other_replica.get_log().get_commit_index().value - start_index.value);
  EXPECT_GE(stored_count, 600);
  EXPECT_GE(accepted_count, stored_count * 9 / 10);
}

TEST_F(CatchUpTest, SlowVoterDelaysNoWriteWithinItsRate) {
  other_replica.set_disk_latency(100ms);
  EXPECT_EQ(offer_writes(5s, 20ms), 5s / 20ms);
}

TEST_F(CatchUpTest, VoterThatCatchesUpAfterARestartDelaysNoWriteWithinHalfOfItsRate) {
  other_replica.kill_process();
  offer_writes(2s);
  other_replica.set_disk_latency(100ms);
  other_replica.start_process();
  EXPECT_EQ(offer_writes(6s, 40ms), 6s / 40ms);
  EXPECT_LT(other_replica.get_log().get_commit_index() + 100, primary.get_log().get_commit_index());
}

TEST_F(CatchUpTest, SlowVoterThatStallsLimitsNoWrite) {
  other_replica.set_disk_latency(100ms);
  offer_writes(3s);
  other_replica.stall_disk(5s);
  offer_writes(2100ms);
  EXPECT_EQ(offer_writes(2s), 2s / kWriteInterval);
}

TEST_F(CatchUpTest, SlowVoterThatDiesLimitsNoWrite) {
  other_replica.set_disk_latency(100ms);
  offer_writes(3s);
  other_replica.kill_process();
  offer_writes(600ms);
  EXPECT_EQ(offer_writes(1s), 1s / kWriteInterval);
}

TEST_F(CatchUpTest, SlowVoterWhoseWritesFailLimitsNoWrite) {
  other_replica.set_disk_latency(100ms);
  offer_writes(3s);
  other_replica.get_disk().get_faults().error_probability = 1;
  offer_writes(900ms);
  EXPECT_EQ(offer_writes(1s), 1s / kWriteInterval);
}

TEST_F(CatchUpTest, StalledVoterDelaysNoWrite) {
  offer_writes(1s);
  other_replica.stall_disk(900ms);
  EXPECT_EQ(offer_writes(2s), 2s / kWriteInterval);
}

TEST_F(SlowDiskTest, PrimaryStaysIfEveryQuorumNeedsItsDisk) {
  replica.kill_process();
  primary.set_disk_latency(200ms);
  propose_writes(5s);
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
}

}  // namespace
}  // namespace slotkv
