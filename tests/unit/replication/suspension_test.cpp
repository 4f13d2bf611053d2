// Restarts beside silent voters: suspensions among three voters, and shards of five.

#include <gtest/gtest-spi.h>

#include "unit/replication/shard_fixture.h"
#include "unit/replication/test_witness.h"

namespace slotkv {
namespace {

using testing::HasSubstr;

constexpr Duration kMaxResumeDelay = 2s;

// `other_replica` has lost power and is suspended.
class SuspensionTest : public ShardFixture {
 protected:
  explicit SuspensionTest(size_t witness_count = 1) : witness(witness_count) {
    other_replica.lose_power();
    EXPECT_TRUE(run_until([&] { return is_suspension_committed(replica); }, 1s));
    old_disk = replica.get_disk();
    shard.commit_writes(3);
    committed = primary.get_state().get_registers();
  }

  static bool is_suspension_committed(const TestNode& node) {
    return node.get_log().get_committed_membership().suspension.has_value();
  }

  // The nodes reach the witness only within this function.
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    for (const MonotonicTime end = shard.get_time() + timeout; shard.get_time() < end;) {
      if (shard.run_until(condition, 40ms)) {
        return true;
      }
      for (TestNode& node : shard.get_nodes()) {
        for (const size_t witness_index : get_reachable_witnesses(node)) {
          witness.serve_node(node, witness_index);
        }
      }
    }
    return false;
  }

  testing::AssertionResult resumes_service(TestNode& first, TestNode& second) {
    const auto is_serving = [&] {
      return first.is_serving() && second.is_serving() && shard.find_primary() != nullptr;
    };
    if (!run_until(is_serving, kMaxResumeDelay)) {
      return testing::AssertionFailure() << shard.describe_nodes();
    }
    shard.run_for(100ms);
    EXPECT_EQ(first.get_state().get_registers(), committed);
    EXPECT_EQ(second.get_state().get_registers(), committed);
    shard.commit_writes(1);
    committed = shard.find_primary()->get_state().get_registers();
    return testing::AssertionSuccess();
  }

  TestWitness witness;
  std::function<std::vector<size_t>(const TestNode&)> get_reachable_witnesses =
      [](const TestNode&) { return std::vector<size_t>{0}; };
  MemoryFileSystem old_disk{0};
  Registers committed;
};

// The primary and `replica` have stored a suspension of `other_replica`, which has not committed.
class PendingSuspensionTest : public SuspensionTest {
 protected:
  void SetUp() override {
    other_replica.start_process();
    ASSERT_TRUE(wait_until_converged());
    ASSERT_FALSE(is_suspension_committed(primary));
    old_disk = replica.get_disk();
    other_replica.lose_power();
    shard.run_for(600ms);
    shard.set_message_filter([](const auto&, const auto&, const auto& message, auto) {
      return !has_message_body<AppendReply>(message);
    });
    witness.serve_node(primary);
    shard.run_for(50ms);
    ASSERT_GT(replica.get_log().get_last_position().index, primary.get_log().get_commit_index());
    replica.lose_power();
    shard.set_message_filter({});
  }
};

TEST_F(PendingSuspensionTest, DiskThatHasItSuffices) {
  replica.start_process();
  EXPECT_TRUE(resumes_service(primary, replica));
}

TEST_F(PendingSuspensionTest, EarlierDiskWaitsForTheSuspendedVoter) {
  replica.restore_disk(old_disk);
  replica.start_process();
  EXPECT_FALSE(run_until([&] { return replica.is_serving(); }, 5s));
  EXPECT_THAT(replica.get_log().describe_unavailability(), HasSubstr("an answer from node:2"));
}

TEST_F(SuspensionTest, EachRemainingVoterCanResetRepeatedly) {
  for (TestNode* node : {&replica, &primary, &primary, &replica}) {
    node->lose_power();
    run_until([] { return false; }, 3s);
    node->start_process();
    ASSERT_TRUE(resumes_service(primary, replica));
    run_until([] { return false; }, 1s);
  }
}

TEST_F(SuspensionTest, OldOrEmptyDiskCatchesUp) {
  replica.lose_power();
  replica.restore_disk(old_disk);
  replica.start_process();
  ASSERT_TRUE(resumes_service(primary, replica));

  run_until([] { return false; }, 1s);
  restart_with_empty_disk(replica);
  EXPECT_TRUE(resumes_service(primary, replica));
}

TEST_F(SuspensionTest, SuspendedVoterReturnsAfterTheLossOfThePrimary) {
  primary.lose_power();
  run_until([] { return false; }, 3s);
  other_replica.start_process();
  EXPECT_TRUE(resumes_service(replica, other_replica));
}

TEST_F(SuspensionTest, SuspendedVoterReturnsRightAfterTheLossOfTheReplica) {
  replica.lose_power();
  other_replica.start_process();
  EXPECT_TRUE(resumes_service(primary, other_replica));
}

TEST_F(SuspensionTest, ReturnOfTheVoterLiftsTheSuspension) {
  other_replica.start_process();
  ASSERT_TRUE(wait_until_converged());
  EXPECT_FALSE(is_suspension_committed(replica));
  primary.kill_process();
  shard.wait_for_primary(initial_term);
}

TEST_F(SuspensionTest, ResetNodeWaitsForTheWitness) {
  reboot_node(replica);
  shard.run_for(5s);
  EXPECT_THAT(replica.get_log().describe_unavailability(), HasSubstr("an answer from node:2"));
  EXPECT_TRUE(resumes_service(primary, replica));
}

// `primary` still takes the suspension for current, and has none of the later writes.
// An expected failure: see README.md#known-issues.
TEST_F(SuspensionTest, OldDiskLosesNoWriteBesideTheOriginalOfACopy) {
  const MemoryFileSystem old_primary_disk = primary.get_disk();
  const LogIndex old_index = primary.get_log().get_commit_index();
  shard.isolate_node(replica);
  get_reachable_witnesses = [&](const TestNode& node) {
    return &node == &replica ? std::vector<size_t>{} : std::vector<size_t>{0};
  };
  spare.share_address(replica);
  spare.lose_power();
  spare.restore_disk(replica.get_disk());
  spare.start_process();
  ASSERT_TRUE(resumes_service(primary, spare));

  spare.kill_process();
  primary.lose_power();
  primary.restore_disk(old_primary_disk);
  shard.get_checker().abandon_history_after(old_index);  // The last line reports the loss instead.
  shard.heal_links();
  primary.start_process();
  other_replica.start_process();

  const bool has_lost_write = run_until([&] { return shard.find_primary() != nullptr; }, 5s) &&
                              shard.find_primary()->get_state().get_registers() != committed;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_lost_write), "has_lost_write");
}

TEST_F(SuspensionTest, VoterThatWasLeftBehindVouchesForNobody) {
  shard.isolate_node(primary);
  other_replica.start_process();
  primary.pause_process(3s);
  ASSERT_TRUE(run_until([&] { return other_replica.is_serving(); }, kMaxResumeDelay));
  shard.commit_writes(3);
  other_replica.lose_power();
  replica.lose_power();
  replica.restore_disk(old_disk);
  replica.start_process();
  shard.heal_links();

  EXPECT_FALSE(run_until([&] { return replica.is_serving(); }, 10s));
  EXPECT_THAT(replica.get_log().describe_unavailability(), HasSubstr("an answer from node:2"));
  other_replica.start_process();
  EXPECT_TRUE(wait_until_converged());
}

TEST_F(SuspensionTest, SuspendedVoterAcceptsTheMoveOfARequiredOneWithoutTheWitness) {
  other_replica.start_process();
  ASSERT_TRUE(wait_until_converged());
  other_replica.kill_process();
  ASSERT_TRUE(run_until([&] { return is_suspension_committed(replica); }, 1s));
  replica.kill_process();
  shard.run_for(2s);
  other_replica.start_process();
  spare.lose_power();
  spare.restore_disk(replica.get_disk());
  spare.start_process();
  EXPECT_TRUE(shard.run_until([&] { return spare.is_serving(); })) << shard.describe_nodes();
}

TEST_F(SuspensionTest, ReplacementOfTheSuspendedVoterEndsTheSuspension) {
  ASSERT_EQ(send_request(primary, &ReplicatedLog::replace_member,
                         NodeId{primary.get_log().find_suspension()->voter_id}, spare.get_id(),
                         spare.get_address()),
            "OK");
  ASSERT_TRUE(run_until(
      [&] { return replica.get_log().get_committed_membership().has_voter(spare.get_id()); }, 2s));
  EXPECT_FALSE(is_suspension_committed(replica));
}

class CommittedSwapTest : public ShardFixture {
 protected:
  static const Membership& get_membership(const TestNode& node) {
    return node.get_log().get_committed_membership();
  }
};

// `other_replica` has the vote of `spare` when it learns that the swap is committed. During a
// suspension, `spare` could have lost that vote in a restart that only a former voter has seen.
TEST_F(CommittedSwapTest, CandidateRequestsTheVotesAgain) {
  shard.set_message_filter(
      [&](const auto& sender, const auto& recipient, const auto& message, auto) {
        if (const auto* request = std::get_if<VoteRequest>(&message.body)) {
          return &sender == &other_replica && &recipient != &primary &&
                 (request->is_pre_vote || &recipient == &spare);
        }
        return &sender != &primary || !get_membership(primary).has_voter(spare.get_id());
      });
  ASSERT_EQ(send_request(primary, &ReplicatedLog::replace_member, primary.get_id(), spare.get_id(),
                         spare.get_address()),
            "OK");
  ASSERT_TRUE(shard.run_until([&] { return spare.get_log().get_term() > initial_term; }));
  shard.run_for(20ms);
  ASSERT_FALSE(get_membership(other_replica).has_voter(spare.get_id()));
  const NodeId new_id = spare.get_id();
  spare.lose_power();

  bool has_led = false;
  shard.set_message_filter([&](const auto& sender, const auto& recipient, const auto& message,
                               auto) {
    has_led = has_led || (&sender == &other_replica && has_message_body<AppendRequest>(message));
    return &recipient != &replica &&
           (has_message_body<VoteRequest>(message) || has_message_body<VoteReply>(message));
  });
  shard.run_for(200ms);

  ASSERT_TRUE(get_membership(other_replica).has_voter(new_id));
  EXPECT_FALSE(has_led);
}

// The nodes reach only the first witness, unless a test changes that.
class TwoWitnessesTest : public SuspensionTest {
 protected:
  TwoWitnessesTest() : SuspensionTest(/*witness_count=*/2) {}

  void reach_both_witnesses() {
    get_reachable_witnesses = [](const TestNode&) { return std::vector<size_t>{0, 1}; };
  }
};

TEST_F(TwoWitnessesTest, ResetNodeNeedsBothWitnesses) {
  reboot_node(replica);
  EXPECT_FALSE(run_until([&] { return replica.is_serving(); }, 5s));
  reach_both_witnesses();
  EXPECT_TRUE(resumes_service(primary, replica));
}

// Each witness names another survivor, and `primary` has none of the later writes.
TEST_F(TwoWitnessesTest, SurvivorOfOneWitnessVouchesForNobody) {
  other_replica.start_process();
  ASSERT_TRUE(wait_until_converged());
  other_replica.kill_process();
  ASSERT_TRUE(run_until([&] { return is_suspension_committed(replica); }, 1s));
  old_disk = replica.get_disk();
  shard.isolate_node(primary);
  other_replica.start_process();
  primary.pause_process(3s);
  ASSERT_TRUE(resumes_service(replica, other_replica));
  other_replica.lose_power();
  replica.lose_power();
  replica.restore_disk(old_disk);
  replica.start_process();
  shard.heal_links();

  get_reachable_witnesses = [](const TestNode&) { return std::vector<size_t>{1}; };
  EXPECT_FALSE(run_until([&] { return replica.is_serving(); }, 5s));
  reach_both_witnesses();
  EXPECT_FALSE(run_until([&] { return replica.is_serving(); }, 5s));
  other_replica.start_process();
  EXPECT_TRUE(resumes_service(replica, other_replica));
}

class UnwitnessedSuspensionTest : public SuspensionTest {
 protected:
  UnwitnessedSuspensionTest() : SuspensionTest(/*witness_count=*/0) {}
};

TEST_F(UnwitnessedSuspensionTest, EachRemainingVoterCanReset) {
  replica.lose_power();
  replica.restore_disk(old_disk);
  replica.start_process();
  ASSERT_TRUE(resumes_service(primary, replica));
  primary.lose_power();
  shard.run_for(1s);
  primary.start_process();
  EXPECT_TRUE(resumes_service(primary, replica));
}

TEST_F(UnwitnessedSuspensionTest, SuspendedVoterFormsAQuorumOnlyAfterAFencedRecovery) {
  primary.lose_power();
  other_replica.start_process();
  EXPECT_FALSE(run_until([&] { return shard.find_primary() != nullptr; }, 5s));
  EXPECT_THAT(replica.get_log().describe_unavailability(), HasSubstr("node:2 is suspended"));

  ASSERT_EQ(
      send_request(replica, &ReplicatedLog::force_recovery, ForcedRecovery{.is_fenced = false}),
      "OK");
  shard.run_for(2s);
  EXPECT_THAT(replica.get_log().describe_unavailability(), HasSubstr("with --fenced"));
  ASSERT_EQ(send_request(replica, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  shard.run_for(1s);
  EXPECT_TRUE(resumes_service(replica, other_replica));
}

class FiveVotersTest : public testing::Test {
 protected:
  FiveVotersTest() { shard.bootstrap_shard(5); }

  void cut_links(const TestNode& node, std::initializer_list<size_t> peer_indexes) {
    for (const size_t index : peer_indexes) {
      shard.cut_link(node, shard.get_node(index));
      shard.cut_link(shard.get_node(index), node);
    }
  }

  TestShard shard{{.node_count = 5}};
  TestNode& primary = shard.get_node(0);
};

TEST_F(FiveVotersTest, FourRunningVotersRecoverAfterAllHaveRebooted) {
  shard.commit_writes(3);
  for (TestNode& node : shard.get_nodes()) {
    node.lose_power();
  }
  for (size_t index = 1; index < 5; ++index) {
    shard.get_node(index).start_process();
  }
  EXPECT_TRUE(shard.wait_until_converged(kMaxResumeDelay)) << shard.describe_nodes();
}

TEST_F(FiveVotersTest, EmptyAndRebootedVotersRecoverFromAServingMajority) {
  shard.commit_writes(3);
  shard.get_node(3).lose_power();
  shard.get_node(4).lose_power();
  shard.get_node(4).wipe_disk();
  shard.get_node(3).start_process();
  shard.get_node(4).start_process();
  EXPECT_TRUE(shard.wait_until_converged(kMaxResumeDelay)) << shard.describe_nodes();
}

TEST_F(FiveVotersTest, EmptyVoterWaitsWithoutAMajorityOfVerifiedDisks) {
  shard.commit_writes(3);
  for (size_t index = 2; index < 5; ++index) {
    shard.get_node(index).lose_power();
  }
  shard.get_node(4).wipe_disk();
  shard.get_node(4).start_process();
  shard.run_for(1s);
  shard.get_node(2).start_process();
  shard.get_node(3).start_process();
  shard.run_for(5s);
  EXPECT_THAT(shard.get_node(4).get_log().describe_unavailability(),
              HasSubstr("may be former members"));
}

TEST_F(FiveVotersTest, RebootedVoterWaitsBesideTwoSilentOnes) {
  for (size_t index = 2; index < 5; ++index) {
    shard.get_node(index).lose_power();
  }
  shard.get_node(2).start_process();
  shard.run_for(5s);
  EXPECT_THAT(shard.get_node(2).get_log().describe_unavailability(),
              HasSubstr("an answer from node:3, node:4"));
}

// Node 1 alone acknowledges a write, and recovers with an old disk while the others do not hear the
// primary. Node 2 then stores the write, whose only other copy is the primary's.
TEST_F(FiveVotersTest, LostAcknowledgementDoesNotCommit) {
  TestNode& rebooted = shard.get_node(1);
  const MemoryFileSystem old_disk = rebooted.get_disk();
  cut_links(primary, {2, 3, 4});
  const LogPosition write = primary.propose_write();
  shard.run_for(10ms);
  ASSERT_EQ(rebooted.get_log().get_last_position(), write);
  primary.pause_process(500ms);
  shard.set_message_filter([&](const auto& sender, const auto&, const auto& message, auto) {
    return !has_message_body<VoteRequest>(message) &&
           (&sender == &primary || !has_message_body<HealthReport>(message));
  });
  cut_links(primary, {1});
  rebooted.lose_power();
  rebooted.restore_disk(old_disk);
  rebooted.start_process();
  shard.run_for(490ms);
  ASSERT_THAT(rebooted.get_log().describe_unavailability(), HasSubstr("no primary is known"));

  shard.heal_links();
  cut_links(primary, {1, 3, 4});
  ASSERT_TRUE(shard.run_until(
      [&] { return shard.get_node(2).get_log().get_last_position() >= write; }, 300ms));
  shard.run_for(100ms);
  EXPECT_LT(primary.get_log().get_commit_index(), write.index);
}

}  // namespace
}  // namespace slotkv
