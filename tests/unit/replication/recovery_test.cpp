#include "unit/replication/shard_fixture.h"

namespace slotkv {
namespace {

using testing::HasSubstr;

class RecoveryTest : public ShardFixture {
 protected:
  explicit RecoveryTest(size_t node_count = 4) : ShardFixture(make_small_config(), node_count) {}

  // Returns the resulting state.
  Registers commit_without_other_replica(int write_count) {
    shard.isolate_node(other_replica);
    shard.commit_writes(write_count);
    shard.heal_links();
    return primary.get_state().get_registers();
  }

  bool elects_primary() {
    return shard.run_until([&] {
      return shard.find_primary() && shard.find_primary()->get_log().get_term() > initial_term;
    });
  }
};

TEST_F(RecoveryTest, ProcessRestartBesideADeadPeerKeepsTheShardAvailable) {
  const Registers committed = commit_without_other_replica(3);
  primary.kill_process();
  replica.kill_process();
  replica.start_process();
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(other_replica.get_state().get_registers(), committed);
}

TEST_F(RecoveryTest, NodeWithAnOldDiskWaitsForEveryOtherVoter) {
  const MemoryFileSystem old_disk = replica.get_disk();
  const Registers committed = commit_without_other_replica(3);
  primary.kill_process();
  replica.lose_power();
  replica.restore_disk(old_disk);
  replica.start_process();
  EXPECT_FALSE(elects_primary());
  EXPECT_THAT(replica.get_log().describe_unavailability(), HasSubstr("an answer from node:0"));

  replica.kill_process();  // A further restart must not make the disk look verified.
  replica.start_process();
  EXPECT_FALSE(elects_primary());

  primary.start_process();
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(replica.get_state().get_registers(), committed);
}

TEST_F(RecoveryTest, NodeBelowItsFloorDoesNotVote) {
  const MemoryFileSystem old_disk = replica.get_disk();
  commit_without_other_replica(3);
  shard.set_message_filter([&](const auto& sender, const auto&, const auto& message, auto) {
    return &sender != &primary || has_message_body<ProbeReply>(message) ||
           has_message_body<AddressNotice>(message);
  });
  replica.lose_power();
  replica.restore_disk(old_disk);
  replica.start_process();
  EXPECT_FALSE(elects_primary());
  EXPECT_THAT(replica.get_log().describe_unavailability(), HasSubstr("copying the log through"));
}

TEST_F(RecoveryTest, NodeWithAnEmptyDiskAdoptsItsIdentityWithoutAnElection) {
  const NodeId id = replica.get_id();
  shard.commit_writes(5);
  restart_with_empty_disk(replica);
  EXPECT_NE(replica.get_id(), id);
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(replica.get_id(), id);
  EXPECT_EQ(replica.get_log().get_term(), initial_term);
}

TEST_F(RecoveryTest, MemberThatCannotCampaignStillAddressesAnEmptyNode) {
  other_replica.kill_process();
  replica.get_disk().get_faults().error_probability = 1;
  primary.propose_write();
  shard.run_for(10ms);
  restart_with_empty_disk(primary);
  shard.run_for(1s);
  EXPECT_THAT(primary.get_log().describe_unavailability(), HasSubstr("an answer from node:2"));
}

TEST_F(RecoveryTest, RebootedPrimaryReportsTheLostDiskOfAnotherMember) {
  std::string heartbeat;
  shard.set_message_filter(
      [&](const auto&, const auto& recipient, const auto& message, auto bytes) {
        if (&recipient == &other_replica && has_message_body<AppendRequest>(message)) {
          heartbeat = bytes;
        }
        return true;
      });
  shard.run_for(1s);
  shard.set_message_filter({});
  reboot_node(primary);
  shard.run_for(30ms);
  restart_with_empty_disk(replica);
  for (int duplicate_count = 0; duplicate_count < 15; ++duplicate_count) {
    shard.transmit_message(primary, other_replica, heartbeat);
    shard.run_for(100ms);
  }
  shard.run_for(30s);
  const std::string reason = primary.get_log().describe_unavailability();
  EXPECT_THAT(reason, HasSubstr("lost data"));
}

// `other_replica` has entries that do not fit on its disk, and is needed for each recovery.
class FullDiskRecoveryTest : public ShardFixture {
 protected:
  FullDiskRecoveryTest() {
    // The first epoch of a member extends the state files. A real disk has room for that in their
    // block, but the simulated one allocates single bytes.
    for (TestNode* node : {&primary, &replica}) {
      reboot_node(*node);
      EXPECT_TRUE(wait_until_converged());
    }
    other_replica.get_disk().get_faults().is_full = true;
    while (other_replica.get_log().is_disk_healthy()) {
      shard.find_primary()->propose_write(/*padding_bytes=*/64 * 1024);
      shard.run_for(50ms);
    }
  }

  bool resumes_service() {
    return shard.run_until([&] { return primary.is_serving() && replica.is_serving(); });
  }
};

TEST_F(FullDiskRecoveryTest, MemberWithFailedEntriesAnswersTheRebootedMembers) {
  const Registers committed = primary.get_state().get_registers();
  reboot_node(primary);
  reboot_node(replica);
  ASSERT_TRUE(resumes_service()) << shard.describe_nodes();
  EXPECT_EQ(replica.get_state().get_registers(), committed);
  shard.commit_writes(3);
  EXPECT_FALSE(other_replica.get_log().is_disk_healthy());

  other_replica.get_disk().get_faults().is_full = false;
  EXPECT_TRUE(wait_until_converged());
}

TEST_F(FullDiskRecoveryTest, MemberThatCannotStoreTheEpochDoesNotAnswer) {
  other_replica.get_disk().get_faults().error_probability = 1;
  reboot_node(replica);
  EXPECT_FALSE(resumes_service());
  EXPECT_THAT(replica.get_log().describe_unavailability(), HasSubstr("an answer from node:2"));
}

TEST_F(FullDiskRecoveryTest, CopyFromBeforeTheStoredEpochIsDamaged) {
  const MemoryFileSystem old_disk = other_replica.get_disk();
  reboot_node(replica);
  ASSERT_TRUE(resumes_service());
  other_replica.kill_process();
  other_replica.restore_disk(old_disk);
  shard.isolate_node(other_replica);
  other_replica.start_process();
  shard.run_for(1s);
  EXPECT_THAT(other_replica.get_log().describe_unavailability(), HasSubstr("recovering"));
}

// `spare` is a learner that has caught up.
class LearnerRecoveryTest : public ShardFixture {
 protected:
  explicit LearnerRecoveryTest(const ReplicationConfig& config = {})
      : ShardFixture(config, /*node_count=*/5) {
    add_learner(spare);
    old_disk = spare.get_disk();
  }

  void add_learner(TestNode& node) {
    ASSERT_EQ(send_request(primary, &ReplicatedLog::add_learner, node.get_id(), node.get_address()),
              "OK");
    ASSERT_TRUE(shard.run_until([&] { return node.is_serving(); }));
    ASSERT_TRUE(wait_until_converged());
  }

  // Only `spare` receives entries after `last_index`, or a commit index above `commit_index`.
  void limit_replication(LogIndex last_index, LogIndex commit_index) {
    shard.set_message_filter([=, this](const auto&, const auto& recipient, auto& message, auto) {
      const auto* request = std::get_if<AppendRequest>(&message.body);
      return request == nullptr || &recipient == &spare ||
             (request->previous.index + message.entries.size() <= last_index &&
              request->commit_index <= commit_index);
    });
  }

  // `spare` alone acknowledges its promotion and a write, and reboots with an old disk unnoticed by
  // the primary. Once the promotion commits, the lost acknowledgement counts for the write.
  void expect_wait_after_lost_promotion() {
    ASSERT_EQ(send_request(primary, &ReplicatedLog::promote_learner, spare.get_id()), "OK");
    const LogPosition write = primary.propose_write();
    shard.run_for(10ms);
    ASSERT_EQ(spare.get_log().get_last_position(), write);
    shard.cut_link(primary, spare);
    shard.cut_link(spare, primary);
    spare.lose_power();
    spare.restore_disk(old_disk);
    spare.start_process();
    shard.run_for(60ms);
    EXPECT_THAT(spare.get_log().describe_unavailability(), HasSubstr("an answer from node:0"));
  }

  TestNode& other_spare = shard.get_node(4);
  MemoryFileSystem old_disk{0};
};

TEST_F(LearnerRecoveryTest, LearnerWaitsForEachOfFourVoters) {
  add_learner(other_spare);
  ASSERT_EQ(send_request(primary, &ReplicatedLog::promote_learner, other_spare.get_id()), "OK");
  ASSERT_TRUE(wait_until_converged());
  const LogIndex index = primary.get_log().get_commit_index();
  limit_replication(index, index);
  expect_wait_after_lost_promotion();
}

TEST_F(LearnerRecoveryTest, LearnerWaitsForEveryVoterDuringAMembershipChange) {
  const LogIndex index = primary.get_log().get_commit_index();
  limit_replication(index + 1, index);
  ASSERT_EQ(send_request(primary, &ReplicatedLog::remove_member, other_replica.get_id()), "OK");
  shard.run_for(10ms);
  expect_wait_after_lost_promotion();
}

TEST_F(LearnerRecoveryTest, VoterThatMissedTheRecoveryOfACopyDoesNotPromoteTheOriginal) {
  TestNode& copy = other_spare;
  primary.kill_process();
  shard.isolate_node(spare);
  copy.lose_power();
  copy.share_address(spare);
  copy.restore_disk(spare.get_disk());
  copy.start_process();
  ASSERT_TRUE(shard.run_until([&] { return copy.is_serving(); }));

  copy.kill_process();
  shard.heal_links();
  shard.set_message_filter([](const auto&, const auto&, const auto& message, auto) {
    return !has_message_body<AddressNotice>(message);
  });
  primary.start_process();
  ASSERT_TRUE(shard.run_until([&] { return primary.is_serving(); }));
  ASSERT_EQ(send_request(primary, &ReplicatedLog::transfer_leadership, primary.get_id()), "OK");
  ASSERT_TRUE(shard.run_until([&] { return shard.find_primary() == &primary; }));
  shard.run_for(2s);

  EXPECT_NE(send_request(primary, &ReplicatedLog::promote_learner, spare.get_id()), "OK");
}

TEST_F(LearnerRecoveryTest, RebootedLearnerNeedsOnlyAMajority) {
  other_replica.kill_process();
  shard.cut_link(replica, spare);
  reboot_node(spare);
  EXPECT_FALSE(shard.run_until([&] { return spare.is_serving(); }));

  shard.heal_links();
  EXPECT_TRUE(shard.run_until([&] { return spare.is_serving(); }));
}

TEST_F(RecoveryTest, AddressNoticeOfARestartedLeaderCausesNoRequest) {
  ReplicationHeader header;
  int notice_count = 0;
  shard.set_message_filter(
      [&](const auto& sender, const auto& recipient, const auto& message, const auto&) {
        header = &sender == &primary && &recipient == &replica ? message.header : header;
        notice_count += has_message_body<AddressNotice>(message) ? 1 : 0;
        return true;
      });
  shard.run_for(200ms);
  ++header.sender_incarnation.value;
  ByteBuffer notice;
  encode_replication_message(
      header,
      AddressNotice{AddressNoticeKind::kReply,
                    {{other_replica.get_id(), spare.get_address(), AddressEpoch{1}}}},
      kLatestFormatVersion, notice);
  replica.enqueue_message(shard.get_time(), primary, std::string(notice.get_view()));
  shard.run_for(200ms);
  EXPECT_EQ(notice_count, 0);
}

class CopiedDiskTest : public RecoveryTest {
 protected:
  CopiedDiskTest() : RecoveryTest(/*node_count=*/5) {}

  void start_copy_of(TestNode& original) {
    spare.lose_power();
    spare.restore_disk(original.get_disk());
    spare.start_process();
  }
};

TEST_F(CopiedDiskTest, CopyDoesNotDisplaceARunningMember) {
  for (TestNode* original : {&replica, &primary}) {
    start_copy_of(*original);
    EXPECT_FALSE(shard.run_until([&] { return spare.is_serving() || !original->is_serving(); }));
    EXPECT_THAT(spare.get_log().describe_unavailability(), HasSubstr("is a copy of a member"));
    EXPECT_EQ(primary.get_log().get_term(), initial_term);
  }
}

TEST_F(CopiedDiskTest, RefusedCopyDoesNotDisturbAnElection) {
  start_copy_of(replica);
  shard.run_for(3s);
  shard.cut_link(replica, other_replica);
  primary.kill_process();
  shard.run_for(1s);
  shard.heal_links();
  EXPECT_TRUE(elects_primary());
}

TEST_F(CopiedDiskTest, CopyThatIsRefusedWhileItSendsASnapshotSleeps) {
  std::optional<ReplicationHeader> header;  // For a message to the copy.
  int chunk_count = 0;
  shard.set_message_filter([&](const TestNode& sender, const TestNode& recipient,
                               const ReplicationMessage& message, const auto& /*bytes*/) {
    if (&sender == &spare && &recipient == &other_replica) {
      header = message.header;
      std::swap(header->sender_id, header->recipient_id);
      header->recipient_incarnation = std::exchange(header->sender_incarnation, IncarnationId{1});
    }
    chunk_count += has_message_body<SnapshotChunk>(message) ? 1 : 0;
    return !has_message_body<SnapshotChunk>(message);
  });
  start_copy_of(replica);
  ASSERT_TRUE(shard.run_until([&] { return header.has_value(); }));
  ByteBuffer request;
  encode_replication_message(header.value_or(ReplicationHeader{}), FetchRequest{.has_state = false},
                             kLatestFormatVersion, request);
  spare.enqueue_message(shard.get_time(), other_replica, std::string(request.get_view()));
  shard.run_for(3s);

  ASSERT_GT(chunk_count, 0);
  ASSERT_THAT(spare.get_log().describe_unavailability(), HasSubstr("is a copy of a member"));
  const uint64_t iteration_count = spare.get_iteration_count();
  shard.run_for(1s);
  EXPECT_LT(spare.get_iteration_count() - iteration_count, 100);
}

TEST_F(CopiedDiskTest, DisplacedMemberCannotFormAQuorumWithARestartedVoter) {
  replica.pause_process(3s);
  shard.isolate_node(replica);
  start_copy_of(replica);
  ASSERT_TRUE(shard.run_until([&] { return spare.is_serving(); }, 2s));
  shard.isolate_node(other_replica);
  shard.commit_writes(3);

  primary.kill_process();
  spare.kill_process();
  other_replica.kill_process();
  other_replica.start_process();
  shard.heal_links();

  EXPECT_FALSE(elects_primary());
  EXPECT_THAT(replica.get_log().describe_unavailability(), HasSubstr("an answer from node:0"));
}

TEST_F(CopiedDiskTest, RepeatedClaimDoesNotDisturbAnElection) {
  start_copy_of(replica);
  shard.run_for(3s);
  shard.isolate_node(replica);
  primary.kill_process();
  shard.run_for(15s);
  shard.heal_links();
  EXPECT_TRUE(elects_primary());
}

TEST_F(CopiedDiskTest, CopiesOfTwoRunningMembersNeitherServeNorDisplaceThem) {
  TestNode& other_copy = shard.get_node(4);
  const auto is_original = [&](const TestNode& node) {
    return &node == &primary || &node == &replica;
  };
  shard.set_message_filter([&](const auto& sender, const auto& recipient, const auto&, auto) {
    return is_original(sender) == is_original(recipient);
  });
  start_copy_of(replica);
  other_copy.lose_power();
  other_copy.restore_disk(primary.get_disk());
  other_copy.start_process();
  EXPECT_FALSE(elects_primary());
  shard.commit_writes(3);

  shard.set_message_filter({});
  EXPECT_FALSE(shard.run_until([&] { return !primary.is_serving() || !replica.is_serving(); }));
  EXPECT_TRUE(wait_until_converged());
}

TEST_F(CopiedDiskTest, SeedEndsTheWaitOfTwoCopiesThatWereRefused) {
  TestNode& other_copy = shard.get_node(4);
  start_copy_of(replica);
  other_copy.lose_power();
  other_copy.restore_disk(primary.get_disk());
  other_copy.start_process();
  shard.run_for(3s);
  primary.kill_process();
  replica.kill_process();

  for (TestNode* copy : {&spare, &other_copy}) {
    ASSERT_THAT(copy->get_log().describe_unavailability(), HasSubstr("is a copy of a member"));
    copy->run_iteration([](ReplicatedLog& log) {
      log.set_membership_evidence({.is_confirmed = true, .is_former_address_fenced = true});
    });
  }

  EXPECT_TRUE(shard.run_until([&] { return spare.is_serving() && other_copy.is_serving(); }, 60s));
}

// A copy of `replica` has recovered at the same address, and has acknowledged writes.
class SharedAddressTest : public CopiedDiskTest {
 protected:
  void SetUp() override {
    shard.isolate_node(replica);
    spare.share_address(replica);
    start_copy_of(replica);
    ASSERT_TRUE(shard.run_until([&] { return spare.is_serving(); }));
    shard.isolate_node(other_replica);
    shard.commit_writes(3);
    primary.kill_process();
    spare.kill_process();
    shard.heal_links();
  }

  void expect_wait_for_primary() {
    EXPECT_FALSE(elects_primary());
    primary.start_process();
    EXPECT_TRUE(wait_until_converged());
  }
};

TEST_F(SharedAddressTest, RunningOriginalDoesNotVote) { expect_wait_for_primary(); }

TEST_F(SharedAddressTest, OriginalThatRestartsWithItsMarkerDoesNotVote) {
  for (TestNode* node : {&replica, &other_replica}) {
    node->kill_process();
    node->start_process();
  }
  expect_wait_for_primary();
}

// `replica` has stopped cleanly and lost power while `other_replica` is dead.
class CleanStopTest : public RecoveryTest {
 protected:
  CleanStopTest() {
    other_replica.kill_process();
    shard.commit_writes(3);
    earlier_disk = replica.get_disk();
    shard.commit_writes(3);
    replica.run_iteration(&ReplicatedLog::request_clean_stop);
    shard.run_for(200ms);
    replica.lose_power();
    stopped_disk = replica.get_disk();
    shard.run_for(3s);
  }

  void reboot_with(const MemoryFileSystem& disk) {
    replica.lose_power();
    replica.restore_disk(disk);
    replica.start_process();
  }

  void expect_wait_for_dead_voter() {
    EXPECT_FALSE(shard.run_until([&] { return replica.is_serving(); }));
    EXPECT_THAT(replica.get_log().describe_unavailability(), HasSubstr("an answer from node:2"));
  }

  MemoryFileSystem earlier_disk{0};
  MemoryFileSystem stopped_disk{0};
};

TEST_F(CleanStopTest, RebootNeedsOnlyTheWitness) {
  const Registers committed = primary.get_state().get_registers();
  replica.start_process();
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(replica.get_state().get_registers(), committed);
}

TEST_F(CleanStopTest, EarlierDiskWaitsForEveryVoter) {
  reboot_with(earlier_disk);
  expect_wait_for_dead_voter();
}

TEST_F(CleanStopTest, StopIsConfirmedOnlyOnce) {
  replica.start_process();
  ASSERT_TRUE(wait_until_converged());
  reboot_with(stopped_disk);
  expect_wait_for_dead_voter();
}

TEST_F(CleanStopTest, StopIsNotConfirmedAfterAProcessThatDidNotKnowOfIt) {
  other_replica.start_process();
  reboot_with(earlier_disk);
  ASSERT_TRUE(wait_until_converged());
  other_replica.kill_process();
  reboot_with(stopped_disk);
  expect_wait_for_dead_voter();
}

TEST_F(CleanStopTest, RestartedWitnessConfirmsNothing) {
  primary.kill_process();
  primary.start_process();
  replica.start_process();
  expect_wait_for_dead_voter();
}

TEST_F(RecoveryTest, AcknowledgementOfAFormerIncarnationDoesNotCommit) {
  shard.isolate_node(other_replica);
  std::string delayed_reply;
  shard.set_message_filter([&](const auto&, const auto&, const auto& message, auto bytes) {
    delayed_reply = has_message_body<AppendReply>(message) ? bytes : delayed_reply;
    return !has_message_body<AppendReply>(message);
  });
  const LogIndex index = primary.propose_write().index;
  shard.run_for(5ms);
  const std::string acknowledgement = delayed_reply;
  restart_with_empty_disk(replica);
  shard.run_for(200ms);  // The primary has answered its probe.
  primary.enqueue_message(shard.get_time(), replica, acknowledgement);
  primary.enqueue_message(shard.get_time(), replica, acknowledgement);
  shard.run_for(10ms);
  EXPECT_EQ(primary.get_log().get_commit_index(), index - 1);
}

TEST_F(RecoveryTest, RebootOfTheWholeShardCopiesTheLogWithoutALeader) {
  const Registers committed = commit_without_other_replica(8);
  for (TestNode& node : shard.get_nodes()) {
    reboot_node(node);
  }
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(other_replica.get_state().get_registers(), committed);
  EXPECT_EQ(other_replica.get_state().get_clear_count(), 0);
}

TEST_F(RecoveryTest, UnansweredFetchIsRepeatedWithBackoff) {
  commit_without_other_replica(3);
  int reply_count = 0;
  shard.set_message_filter([&](const auto&, const auto&, const auto& message, auto) {
    reply_count += has_message_body<FetchReply>(message) ? 1 : 0;
    return !has_message_body<FetchReply>(message) && !has_message_body<VoteReply>(message);
  });
  std::ranges::for_each(shard.get_nodes(), reboot_node);
  shard.run_for(5s);
  EXPECT_THAT(reply_count, testing::AllOf(testing::Gt(1), testing::Lt(10)));

  shard.set_message_filter({});
  EXPECT_TRUE(wait_until_converged());
}

TEST_F(RecoveryTest, RebootOfTheWholeShardSendsSnapshotsWithoutALeader) {
  const Registers committed = commit_without_other_replica(100);
  reboot_node(primary);
  reboot_node(other_replica);
  restart_with_empty_disk(replica);
  EXPECT_FALSE(elects_primary());
  ASSERT_EQ(send_request(other_replica, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(other_replica.get_state().get_registers(), committed);
  EXPECT_GE(other_replica.get_state().get_clear_count(), 1);
}

TEST_F(RecoveryTest, TwoDamagedVotersWaitForAnOperator) {
  const Registers committed = commit_without_other_replica(3);
  restart_with_empty_disk(replica);
  restart_with_empty_disk(other_replica);
  EXPECT_FALSE(elects_primary());
  EXPECT_THAT(replica.get_log().describe_unavailability(), HasSubstr("node:1, node:2 lost data"));

  ASSERT_EQ(send_request(primary, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(replica.get_state().get_registers(), committed);
  EXPECT_EQ(replica.get_log().get_committed_membership().count_voters(), 3);
  EXPECT_EQ(send_request(primary, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
}

TEST_F(RecoveryTest, OneOfTwoVotersRestoresAnEmptyDiskOnlyFromAVerifiedOne) {
  ASSERT_EQ(send_request(primary, &ReplicatedLog::remove_member, other_replica.get_id()), "OK");
  const Registers committed = commit_without_other_replica(3);
  other_replica.kill_process();
  primary.kill_process();
  restart_with_empty_disk(replica);
  primary.start_process();
  ASSERT_TRUE(wait_until_converged());

  reboot_node(primary);
  restart_with_empty_disk(replica);
  EXPECT_FALSE(elects_primary());
  ASSERT_EQ(send_request(primary, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(replica.get_state().get_registers(), committed);
}

TEST_F(RecoveryTest, ForcedRecoveryDoesNotExtendToARemovedNode) {
  ASSERT_EQ(send_request(primary, &ReplicatedLog::remove_member, other_replica.get_id()), "OK");
  commit_without_other_replica(3);
  reboot_node(primary);
  reboot_node(other_replica);
  restart_with_empty_disk(replica);
  shard.run_for(2s);
  ASSERT_EQ(send_request(primary, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  ASSERT_TRUE(wait_until_converged());
  EXPECT_FALSE(other_replica.get_log().is_forcing_recovery());
}

TEST_F(RecoveryTest, ForcedRecoveryTakesTheNewestLogThatAnswers) {
  const Registers committed = commit_without_other_replica(3);
  primary.lose_power();
  reboot_node(other_replica);
  EXPECT_FALSE(elects_primary());
  ASSERT_EQ(send_request(other_replica, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(other_replica.get_state().get_registers(), committed);
  EXPECT_EQ(replica.get_log().get_committed_membership().count_voters(), 3);
}

TEST_F(RecoveryTest, ForcedRecoveryWithoutAQuorumRemovesTheSilentMembers) {
  const Registers committed = commit_without_other_replica(3);
  primary.lose_power();
  other_replica.lose_power();
  shard.run_for(1s);
  ASSERT_EQ(send_request(replica, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(replica.get_state().get_registers(), committed);
  EXPECT_EQ(replica.get_log().get_committed_membership().members.size(), 1);

  reboot_node(replica);  // Its disk could be a copy from before other voters were added.
  EXPECT_FALSE(elects_primary());
  ASSERT_EQ(send_request(replica, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  ASSERT_TRUE(wait_until_converged());
  ASSERT_EQ(send_request(replica, &ReplicatedLog::add_learner, spare.get_id(), spare.get_address()),
            "OK");
  shard.run_for(1s);
  EXPECT_EQ(spare.get_state().get_registers(), committed);
}

TEST_F(RecoveryTest, ForcedRecoveryWaitsForARunningMemberThatItCannotReach) {
  const Registers committed = commit_without_other_replica(3);
  shard.isolate_node(other_replica);
  primary.lose_power();
  shard.run_for(1s);
  ASSERT_EQ(send_request(other_replica, &ReplicatedLog::force_recovery,
                         ForcedRecovery{{replica.get_id()}}),
            "OK");
  EXPECT_FALSE(elects_primary());
  EXPECT_THAT(other_replica.get_log().describe_unavailability(),
              HasSubstr("node:1, which is running"));

  shard.heal_links();
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(other_replica.get_state().get_registers(), committed);
  EXPECT_EQ(replica.get_log().get_committed_membership().count_voters(), 3);
  EXPECT_EQ(replica.get_log().get_recovery_epoch(), RecoveryEpoch{1});
}

TEST_F(RecoveryTest, ForcedRecoveryMakesNoOtherNodeSkipTheNamedOne) {
  const Registers committed = commit_without_other_replica(3);
  shard.set_message_filter([&](const auto& sender, const auto&, const auto& message, auto) {
    return &sender != &primary || !has_message_body<ProbeReply>(message);
  });
  reboot_node(primary);
  reboot_node(other_replica);
  restart_with_empty_disk(replica);
  shard.run_for(1s);
  ASSERT_EQ(send_request(primary, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  primary.stall_disk(5s);
  shard.run_for(5s);

  shard.set_message_filter({});
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(replica.get_state().get_registers(), committed);
}

TEST_F(RecoveryTest, ForcedRecoveryDoesNotExtendToALaterProcess) {
  reboot_node(primary);
  restart_with_empty_disk(replica);
  shard.run_for(1s);
  ASSERT_EQ(send_request(primary, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  ASSERT_TRUE(shard.run_until([&] { return replica.get_log().is_forcing_recovery(); }, 500ms));
  primary.stall_disk(5s);
  shard.run_for(500ms);
  ASSERT_TRUE(replica.get_log().is_forcing_recovery());

  reboot_node(replica);
  EXPECT_FALSE(shard.run_until([&] { return replica.get_log().is_forcing_recovery(); }, 2s));
}

// An empty member that had stored that epoch would take the next primary for a discarded member.
TEST_F(RecoveryTest, EmptyMemberRejoinsAfterTheForcingNodeHasLostItsRecoveryEpoch) {
  shard.commit_writes(3);
  other_replica.kill_process();
  restart_with_empty_disk(replica);
  shard.run_for(2s);
  primary.stall_disk(300ms);
  ASSERT_EQ(send_request(primary, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  shard.run_for(200ms);
  ASSERT_TRUE(primary.get_log().is_forcing_recovery());

  replica.kill_process();
  primary.kill_process();
  primary.start_process();
  other_replica.start_process();
  ASSERT_TRUE(elects_primary()) << shard.describe_nodes();
  replica.start_process();
  EXPECT_TRUE(wait_until_converged());
}

TEST_F(RecoveryTest, ForcedRecoveryIncludesAnEmptyMemberAfterASlowWriteOfItsEpoch) {
  shard.commit_writes(3);
  other_replica.kill_process();
  restart_with_empty_disk(replica);
  shard.run_for(2s);
  primary.stall_disk(3s);
  ASSERT_EQ(send_request(primary, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  ASSERT_TRUE(elects_primary());
  EXPECT_TRUE(shard.run_until([&] { return replica.is_serving(); }));
}

// `other_replica` is dead, and the rebooted `replica` waits for it.
class StalledForcedRecoveryTest : public RecoveryTest {
 protected:
  StalledForcedRecoveryTest() {
    other_replica.kill_process();
    reboot_node(replica);
    shard.run_for(3s);
  }

  // `replica` loses contact with `primary` between its floor and its completion.
  void expect_no_discard_after_partition(const ForcedRecovery& request) {
    replica.stall_disk(6s);
    ASSERT_EQ(send_request(replica, &ReplicatedLog::force_recovery, request), "OK");
    shard.run_for(2s);
    ASSERT_THAT(replica.get_log().describe_unavailability(), HasSubstr("copying the log"));
    shard.isolate_node(replica);
    shard.run_for(10s);
    ASSERT_EQ(replica.get_log().get_committed_membership().count_voters(), 3);

    shard.heal_links();
    EXPECT_TRUE(wait_until_converged());
  }
};

TEST_F(StalledForcedRecoveryTest, UnfencedRecoveryDiscardsNobody) {
  expect_no_discard_after_partition({.is_fenced = false});
}

TEST_F(StalledForcedRecoveryTest, NamedMemberIsNotDiscarded) {
  expect_no_discard_after_partition({.running_ids = {primary.get_id()}});
}

TEST_F(StalledForcedRecoveryTest, MemberThatHasAnsweredIsNotDiscarded) {
  expect_no_discard_after_partition({});
}

// The rebooted `replica` has a floor, and its disk delays the completion until five seconds later.
class StalledRecoveryTest : public RecoveryTest {
 protected:
  void SetUp() override {
    reboot_node(replica);
    replica.stall_disk(5s);
    shard.run_for(1s);
    ASSERT_THAT(replica.get_log().describe_unavailability(), HasSubstr("copying the log"));
  }
};

TEST_F(StalledRecoveryTest, EarlierFloorDoesNotShortenTheWaitOfAForcedRecovery) {
  shard.isolate_node(replica);
  shard.run_for(3900ms);
  ASSERT_EQ(send_request(replica, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
  shard.run_for(300ms);

  shard.heal_links();
  shard.run_for(5s);
  EXPECT_EQ(replica.get_log().get_committed_membership().count_voters(), 3);
}

TEST_F(StalledRecoveryTest, RemovedNodeDropsItsFloor) {
  ASSERT_EQ(send_request(primary, &ReplicatedLog::remove_member, replica.get_id()), "OK");
  shard.run_for(10s);
  EXPECT_THAT(replica.get_log().describe_unavailability(), HasSubstr("includes this node"));
}

TEST_F(RecoveryTest, NodeWithAnAbandonedHistoryIsOverwritten) {
  for (const int lost_write_count : {2, 60}) {
    ASSERT_EQ(send_request(primary, &ReplicatedLog::transfer_leadership, primary.get_id()), "OK");
    shard.run_for(1s);
    const LogIndex surviving_index = other_replica.get_log().get_commit_index();
    commit_without_other_replica(lost_write_count);
    shard.isolate_node(primary);
    restart_with_empty_disk(replica);
    shard.run_for(6s);
    shard.get_checker().abandon_history_after(surviving_index);
    ASSERT_EQ(send_request(other_replica, &ReplicatedLog::force_recovery, ForcedRecovery{}), "OK");
    shard.commit_writes(5);

    shard.heal_links();
    ASSERT_TRUE(wait_until_converged());
    reboot_node(primary);
    ASSERT_TRUE(wait_until_converged());
    EXPECT_EQ(primary.get_state().get_registers(), replica.get_state().get_registers());
  }
}

TEST_F(RecoveryTest, ForcedRecoveryIsRefusedWhereItIsNotNeeded) {
  EXPECT_EQ(send_request(replica, &ReplicatedLog::force_recovery, ForcedRecovery{}),
            "ERR the shard has a primary and needs no forced recovery");
  EXPECT_EQ(send_request(spare, &ReplicatedLog::force_recovery, ForcedRecovery{}),
            "ERR this node does not belong to a shard");
}

// Two undetectably old disks are beyond the protocol, so this shows that the checker can fail.
TEST_F(RecoveryTest, CheckerReportsTheLossCausedByTwoOldDisks) {
  const MemoryFileSystem primary_disk = primary.get_disk();
  const MemoryFileSystem replica_disk = replica.get_disk();
  commit_without_other_replica(1);
  primary.lose_power();
  replica.lose_power();
  primary.restore_disk(primary_disk);
  replica.restore_disk(replica_disk);
  primary.start_process();
  replica.start_process();
  shard.wait_for_primary();
  EXPECT_EQ(std::exchange(shard.get_checker(), {}).get_violation(),
            "two entries were committed at one index");
}

}  // namespace
}  // namespace slotkv
