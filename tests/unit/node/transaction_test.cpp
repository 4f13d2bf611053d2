#include "topology/cluster_map.h"
#include "unit/node/paused_handoff.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

using TransactionTest = ShardTest;

TEST_F(TransactionTest, SpansSlotsAndSeesItsOwnWrites) {
  EXPECT_EQ(client.run_transaction(
                {{"SET", key, "a"}, {"INCR", other_key}, {"DBSIZE"}, {"MGET", key, other_key}}),
            "[OK, 1, 2, [a, 1]]");
}

TEST_F(TransactionTest, RollsBackWhenACommandFails) {
  ASSERT_EQ(client.run_command({"SET", key, "text"}), "OK");
  EXPECT_EQ(client.run_transaction({{"SET", other_key, "1"}, {"APPEND", key, "!"}, {"INCR", key}}),
            "-EXECABORT Transaction rolled back: command 3 (INCR): ERR value is not an integer or "
            "out of range");
  EXPECT_EQ(client.run_command({"MGET", key, other_key}), "[text, nil]");
}

TEST_F(TransactionTest, RedirectsOnceForTheFirstForeignKey) {
  EXPECT_EQ(client.run_transaction({{"SET", key, "a"},
                                    {"GET", make_key(kForeignSlot)},
                                    {"GET", make_key(kForeignSlot + 1)}}),
            format_moved(kForeignSlot, foreign_primary));
  EXPECT_EQ(client.run_command({"GET", key}), "nil");
}

TEST_F(TransactionTest, IsDiscardedAfterAnInvalidCommand) {
  for (const Command& invalid :
       {Command{"NOSUCHCOMMAND"}, Command{"GET"}, Command{"CONFIG", "SET", "maxmemory", "8gb"}}) {
    EXPECT_THAT(client.run_transaction({{"SET", key, "a"}, invalid}), StartsWith("-ERR "));
    EXPECT_EQ(client.run_command({"EXEC"}),
              "-EXECABORT Transaction discarded because of previous errors.");
    EXPECT_EQ(client.run_command({"GET", key}), "nil");
  }
}

TEST_F(TransactionTest, MalformedExecEndsTheTransaction) {
  ASSERT_EQ(client.run_command({"MULTI"}), "OK");
  EXPECT_EQ(
      client.run_command({"EXEC", "now"}),
      "-EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command");
  EXPECT_EQ(client.run_command({"PING"}), "PONG");
}

TEST_F(TransactionTest, WatchFailsOnlyAfterAChange) {
  ASSERT_EQ(client.run_command({"WATCH", key}), "OK");
  EXPECT_EQ(client.run_transaction({{"INCR", other_key}}), "[1]");

  ASSERT_EQ(client.run_command({"WATCH", key}), "OK");
  ASSERT_EQ(cluster.connect_to(primary).run_command({"SET", key, "a", "PX", "50"}), "OK");
  EXPECT_EQ(client.run_transaction({{"INCR", other_key}}), "nil");

  ASSERT_EQ(client.run_command({"WATCH", key}), "OK");
  world.run_for(51ms);
  EXPECT_EQ(client.run_transaction({{"INCR", other_key}}), "nil");
  EXPECT_EQ(client.run_transaction({{"INCR", other_key}}), "[2]");
}

TEST_F(TransactionTest, ReplicaRunsReadsRefusesWritesAndKeepsTheConnection) {
  ASSERT_EQ(client.run_command({"SET", key, "a"}), "OK");
  EXPECT_EQ(replica_client.run_command({"GET", key}), format_moved(1, primary));
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  EXPECT_EQ(replica_client.run_transaction({{"GET", key}, {"DEL", key}}), format_moved(1, primary));
  EXPECT_THAT(replica_client.run_transaction({{"FLUSHALL"}}), StartsWith("-READONLY "));
  EXPECT_EQ(replica_client.run_transaction({{"DBSIZE"}, {"GET", key}, {"GET", other_key}}),
            "[1, a, nil]");
}

TEST_F(TransactionTest, ReplacedShardNoLongerServesItsSlots) {
  ClusterMap& map = primary.get_services().cluster_map;
  map.merge_shard_removal(shard.id);
  map.merge_assignment(cluster.get_initial_slots(0), {SlotEpoch{2}, cluster.get_shards()[1].id});
  EXPECT_EQ(client.run_command({"SET", key, "a"}), format_moved(1, foreign_primary));
  EXPECT_THAT(client.run_command({"KEYS", "*"}), StartsWith("-CLUSTERDOWN "));
}

TEST_F(TransactionTest, RedirectedSecondWatchFailsTheTransaction) {
  ASSERT_EQ(client.run_command({"WATCH", key}), "OK");
  ASSERT_THAT(client.run_command({"WATCH", make_key(kForeignSlot)}), StartsWith("-MOVED "));
  EXPECT_EQ(client.run_transaction({{"SET", key, "sold"}}), "nil");
  EXPECT_EQ(client.run_transaction({{"SET", key, "sold"}}), "[OK]");
}

TEST_F(TransactionTest, GoRedisGetsTheRedirectOfAWatchWithItsNextCommand) {
  ASSERT_THAT(replica_client.run_command({"WATCH", key}), testing::StartsWith("-MOVED "));
  ASSERT_EQ(replica_client.run_command({"CLIENT", "SETINFO", "LIB-NAME", "go-redis(,go1.25)"}),
            "OK");
  EXPECT_EQ(replica_client.run_command({"WATCH", key}), "OK");
  EXPECT_THAT(replica_client.run_command({"GET", key}), testing::StartsWith("-MOVED "));

  // The watch has failed, even if the node serves the key by now.
  ASSERT_EQ(replica_client.run_command({"CLUSTER", "FAILOVER"}), "OK");
  ASSERT_TRUE(world.run_until([&] { return replica.has_role(ServingRole::kPrimary); }, 5s));
  ASSERT_EQ(replica_client.run_command({"MULTI"}), "OK");
  ASSERT_EQ(replica_client.run_command({"SET", key, "sold"}), "QUEUED");
  EXPECT_EQ(replica_client.run_command({"EXEC"}), "nil");
  EXPECT_EQ(replica_client.run_command({"EXISTS", key}), "0");
}

TEST_F(TransactionTest, WatchThatADeposedPrimaryRefusesIsNotRegistered) {
  client.run_command({"READONLY"});
  network.isolate_machine(primary);
  ASSERT_THAT(client.run_command({"WATCH", key}), StartsWith("-CLUSTERDOWN"));
  network.restore_all_links();
  ASSERT_EQ(cluster.connect_to(wait_for_new_primary()).run_command({"SET", key, "sold"}), "OK");
  world.run_for(2s);
  EXPECT_EQ(client.run_transaction({{"GET", key}}), "[sold]");
}

class MigratingSlotTest : public ShardTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(client.run_command({"SET", key, "a"}), "OK");
    pause_at_handoff(cluster, Slot{1}, primary, foreign_primary);
  }

  BlockingClient target_client = cluster.connect_to(foreign_primary);
  const std::string ask_error = "-ASK 1 " + foreign_primary.get_name() + ":7000";
};

TEST_F(MigratingSlotTest, ServesOnlySingleReads) {
  EXPECT_EQ(client.run_command({"GET", key}), "a");
  EXPECT_EQ(client.run_command({"SET", other_key, "b"}), "OK");
  EXPECT_EQ(client.run_transaction({{"GET", other_key}, {"GET", key}}), ask_error);
  EXPECT_EQ(client.run_command({"FLUSHALL"}), "-CLUSTERDOWN Slot 1 is moving");
  EXPECT_EQ(target_client.run_command({"GET", key}), format_moved(1, primary));
}

TEST_F(MigratingSlotTest, PipelinedWritesShareOneTimeout) {
  const Duration start_time = world.get_elapsed();
  for (int count = 0; count < 10; ++count) {
    client.send_command({"SET", key, "b"});
    client.send_command({"INCR", other_key});
  }
  for (int count = 1; count <= 10; ++count) {
    EXPECT_EQ(client.receive_text(), ask_error);
    EXPECT_EQ(client.receive_text(), std::to_string(count));
  }
  EXPECT_GE(world.get_elapsed() - start_time, 1s);
  EXPECT_LT(world.get_elapsed() - start_time, 1100ms);
}

TEST_F(MigratingSlotTest, WaitingWriteFollowsTheHandoff) {
  client.send_command({"SET", key, "b"});
  resume_handoffs(primary);
  EXPECT_EQ(target_client.run_command(
                {"CLUSTER", "SETSLOT", "1", "NODE", format_node_id(foreign_primary)}),
            "OK");
  EXPECT_EQ(client.receive_text(), format_moved(1, foreign_primary));
  EXPECT_EQ(target_client.run_command({"GET", key}), "a");
}

TEST_F(TransactionTest, FormerPrimaryDoesNotCheckAWatchAgainstItsLaggingState) {
  BlockingClient reader = cluster.connect_to(primary);
  ASSERT_EQ(reader.run_command({"READONLY"}), "OK");
  for (BlockingClient* connection : {&client, &reader}) {
    ASSERT_EQ(connection->run_command({"WATCH", key}), "OK");
  }
  BlockingClient rival = cluster.connect_to(replica);
  ASSERT_EQ(rival.run_command({"CLUSTER", "FAILOVER"}), "OK");
  world.run_for(500ms);
  cluster.get_network().cut_link(replica, primary);
  ASSERT_EQ(rival.run_command({"SET", key, "sold"}), "OK");
  for (BlockingClient* connection : {&client, &reader}) {
    EXPECT_THAT(connection->run_transaction({}), StartsWith("-"));
  }
}

TEST_F(TransactionTest, ScriptWithoutDeclaredKeysObeysTheReadPositionOfItsCircuit) {
  BlockingClient reader = cluster.connect_to(replica);
  ASSERT_EQ(reader.run_command({"READONLY"}), "OK");
  const ClientId id{std::stoull(reader.run_command({"CLIENT", "ID"}))};
  network.set_extra_delay(replica, {.input = 20ms});
  ASSERT_EQ(client.run_command({"SET", key, "sold"}), "OK");
  network.set_extra_delay(replica, {});
  const ReplicatedLog& log = primary.get_services().log;
  const_cast<Session*>(replica.get_services().control.find_session(id))->min_read_position =
      make_read_position(log.get_recovery_epoch(), log.get_commit_index().value);
  EXPECT_EQ(reader.run_command({"EVAL_RO", "return redis.call('GET', ARGV[1])", "0", key}), "sold");
}

}  // namespace
}  // namespace slotkv::simulation
