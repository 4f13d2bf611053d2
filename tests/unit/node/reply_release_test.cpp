#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

using ReplyReleaseTest = ShardTest;

TEST_F(ReplyReleaseTest, WriteAndItsReadersWaitForASecondDisk) {
  replica.stall_disk(200ms);
  other_replica.stall_disk(300ms);
  client.send_command({"SET", key, "a"});
  world.run_for(10ms);
  BlockingClient reader = cluster.connect_to(primary);
  EXPECT_EQ(reader.run_command({"PING"}), "PONG");
  reader.send_command({"GET", key});
  reader.send_command({"PING"});
  world.run_for(150ms);
  EXPECT_FALSE(client.has_reply());
  EXPECT_FALSE(reader.has_reply());
  EXPECT_EQ(client.receive_text(), "OK");
  EXPECT_EQ(reader.receive_text(), "a");
  EXPECT_EQ(reader.receive_text(), "PONG");
}

TEST_F(ReplyReleaseTest, ReportedExpiryIsInTheCommittedLog) {
  const ReplicatedLog& log = primary.get_services().log;
  for (int count = 0; count < 10; ++count) {
    const UnixTime deadline = log.get_shard_time() + 40ms;
    ASSERT_EQ(
        client.run_command({"SET", key, "hold", "PXAT", std::to_string(to_unix_ms(deadline))}),
        "OK");
    ASSERT_TRUE(world.run_until([&] { return client.run_command({"GET", key}) == "nil"; }, 1s));
    EXPECT_GE(log.get_state_time(), deadline);
  }
}

TEST_F(ReplyReleaseTest, ReadOfCommittedStateWaitsForAQuorumRound) {
  ASSERT_EQ(client.run_command({"SET", key, "a"}), "OK");
  world.run_for(50ms);
  network.isolate_machine(primary);
  EXPECT_THAT(client.run_command({"GET", key}), StartsWith("-CLUSTERDOWN "));
}

TEST_F(ReplyReleaseTest, IsolatedPrimaryAnswersNeitherReadsNorWrites) {
  network.isolate_machine(primary);
  client.send_command({"GET", key});
  client.send_command({"SET", key, "a"});
  client.send_command({"PING"});
  EXPECT_THAT(client.receive_text(), StartsWith("-CLUSTERDOWN "));
  EXPECT_THAT(client.receive_text(), StartsWith("-UNKNOWN "));
  EXPECT_EQ(client.receive_text(), "PONG");
}

TEST_F(ReplyReleaseTest, DeposedPrimaryRedirectsAWriteThatCanNeverCommit) {
  network.isolate_machine(primary);
  client.send_command({"SET", key, "a"});
  Machine& new_primary = wait_for_new_primary();
  network.restore_all_links();
  EXPECT_EQ(client.receive_text(), format_moved(1, new_primary));
  EXPECT_EQ(cluster.connect_to(new_primary).run_command({"GET", key}), "nil");
  ASSERT_EQ(client.run_command({"READONLY"}), "OK");
  EXPECT_EQ(client.run_command({"GET", key}), "nil");
}

TEST_F(ReplyReleaseTest, DeposedPrimaryAcknowledgesAWriteThatItsSuccessorCommits) {
  network.cut_link(replica, primary);
  network.cut_link(other_replica, primary);
  client.send_command({"INCR", key});
  world.run_for(50ms);
  network.isolate_machine(primary);
  Machine& new_primary = wait_for_new_primary();
  network.restore_all_links();
  EXPECT_EQ(client.receive_text(), "1");
  EXPECT_EQ(cluster.connect_to(new_primary).run_command({"GET", key}), "1");
}

TEST_F(ReplyReleaseTest, StoppingPrimaryAnswersItsWritesAndTransfersLeadership) {
  replica.stall_disk(20ms);
  other_replica.stall_disk(20ms);
  client.send_command({"INCR", key});
  world.run_for(5ms);
  primary.stop_process();
  EXPECT_EQ(client.receive_text(), "1");
  EXPECT_TRUE(world.run_until(
      [&] { return !primary.is_running() && Cluster::find_primary(shard) != nullptr; }, 100ms));
}

TEST_F(ReplyReleaseTest, PrimaryDoesNotWaitForReplicasThatStopToo) {
  primary.stop_process();
  world.run_for(100us);
  replica.stop_process();
  other_replica.stop_process();
  EXPECT_TRUE(world.run_until([&] { return !primary.is_running(); }, 300ms));
}

// The parameter selects the replica that fails. One of the two is the primary's first choice.
class FailedSuccessorTest : public ShardTest, public testing::WithParamInterface<bool> {};

TEST_P(FailedSuccessorTest, StoppingPrimaryTriesAnotherSuccessor) {
  Machine& failed_replica = GetParam() ? replica : other_replica;
  Machine& survivor = GetParam() ? other_replica : replica;
  world.run_for(200ms);
  const uint64_t old_term = survivor.get_services().log.get_last_position().term.value;

  failed_replica.lose_power();
  primary.stop_process();

  ASSERT_TRUE(world.run_until([&] { return !primary.is_running(); }, 1s));
  // Only the winner of an election appends in a new term, and it needed the primary's vote.
  EXPECT_EQ(survivor.get_services().log.get_last_position().term.value, old_term + 1);
}

INSTANTIATE_TEST_SUITE_P(EitherReplica, FailedSuccessorTest, testing::Bool());

using AdvanceBarrierTest = ShardTest;

TEST_F(AdvanceBarrierTest, CoversOnlyTheRequestsThatPrecedeIt) {
  constexpr int kRoundCount = 50;
  const std::string padding(40 * kKiB, 'x');
  for (int round = 0; round < kRoundCount; ++round) {
    ASSERT_EQ(client.run_command({"SET", make_key(round), "v"}), "OK");
    replica_client.send_command({"DBSIZE"});
    world.run_for(round * 10us);
    replica_client.send_command({"ECHO", padding});
  }
  for (int round = 0; round < kRoundCount; ++round) {
    EXPECT_GT(std::stoi(replica_client.receive_text()), round);
    EXPECT_TRUE(replica_client.receive_text() == padding);
  }
}

class ReplicaListingTest : public ShardTest {
 protected:
  void SetUp() override { ASSERT_EQ(replica_client.run_command({"DBSIZE"}), "0"); }
};

TEST_F(ReplicaListingTest, IncludesAcknowledgedWritesWithoutALogEntry) {
  ASSERT_EQ(client.run_command({"SET", key, "hold", "EX", "60"}), "OK");
  const LogPosition last = primary.get_services().log.get_last_position();
  EXPECT_EQ(replica_client.run_command({"DBSIZE"}), "1");
  EXPECT_EQ(replica_client.run_command({"RANDOMKEY"}), key);
  EXPECT_EQ(primary.get_services().log.get_last_position(), last);
}

TEST_F(ReplicaListingTest, OmitsAKeyThatExpiredAfterTheLastLogEntry) {
  const std::vector<std::vector<std::string>> commands = {{"DBSIZE"},
                                                          {"RANDOMKEY"},
                                                          {"RANDOMKEY", "MATCH", "*key"},
                                                          {"KEYS", "*"},
                                                          {"SCAN", "0"},
                                                          {"CLUSTER", "COUNTKEYSINSLOT", "1"},
                                                          {"CLUSTER", "GETKEYSINSLOT", "1", "10"}};
  for (const std::vector<std::string>& command : commands) {
    const std::string expected_reply = replica_client.run_command(command);
    // The lifetimes vary, so that most keys expire between two reclaim passes of the primary.
    for (int lifetime_ms = 20; lifetime_ms < 30; ++lifetime_ms) {
      ASSERT_EQ(client.run_command({"SET", key, "hold", "PX", std::to_string(lifetime_ms)}), "OK");
      world.run_for(lifetime_ms * 1ms);
      ASSERT_EQ(replica_client.run_command(command), expected_reply) << command[0];
    }
  }
}

class ReplicaBarrierTest : public ShardTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(client.run_command({"SET", key, "hold", "PX", "200"}), "OK");
    ASSERT_EQ(client.run_command({"SET", other_key, "persistent"}), "OK");
    ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
    ASSERT_EQ(replica_client.run_command({"DBSIZE"}), "2");
    network.isolate_machine(replica);
  }
};

TEST_F(ReplicaBarrierTest, RenewedKeyIsNeverHidden) {
  ASSERT_EQ(client.run_command({"PEXPIRE", key, "60000"}), "1");
  world.run_for(210ms);
  replica_client.send_command({"GET", key});
  world.run_for(20ms);
  EXPECT_FALSE(replica_client.has_reply());
  network.restore_all_links();
  EXPECT_EQ(replica_client.receive_text(), "hold");
}

TEST_F(ReplicaBarrierTest, CutOffReplicaReturnsNoKeyThatMayHaveExpired) {
  world.run_for(210ms);
  const auto is_refusal = testing::AnyOf(StartsWith("-MOVED "), StartsWith("-CLUSTERDOWN "));
  EXPECT_EQ(replica_client.run_command({"GET", other_key}), "persistent");
  EXPECT_THAT(replica_client.run_command({"GET", key}), is_refusal);
  EXPECT_THAT(replica_client.run_command({"KEYS", "*"}), is_refusal);
  world.run_for(5s);
  EXPECT_THAT(replica_client.run_command({"GET", other_key}), is_refusal);
}

}  // namespace
}  // namespace slotkv::simulation
