#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

class ProxyOperationTest : public ProxyTest {
 protected:
  // Only the other shard receives the deletions.
  void start_partial_flush() {
    application.send_command({"FLUSHALL"});
    // The first part is the probe, and the second adds the fence.
    while (count_calls(primary, "txn") < 2 || count_calls(foreign_primary, "txn") < 2) {
      world.run_for(10us);
    }
    proxy.pause_process(20ms);
    world.run_for(10ms);
    hold_seed_links();
    world.run_for(30ms);
  }
};

TEST_F(ProxyOperationTest, PartialFlushAnswersUnknown) {
  ASSERT_EQ(application.run_command({"SET", foreign_key, "1"}), "OK");
  start_partial_flush();
  for (Machine* machine : shard.machines) {
    machine->kill_process();
  }
  EXPECT_THAT(application.receive_text(), StartsWith("-UNKNOWN"));
  EXPECT_EQ(application.run_command({"GET", foreign_key}), "nil");
}

TEST_F(ProxyOperationTest, FlushBesideADeadShardDeletesNothing) {
  ASSERT_EQ(application.run_command({"SET", foreign_key, "1"}), "OK");
  for (Machine* machine : shard.machines) {
    machine->kill_process();
  }
  world.run_for(10ms);
  EXPECT_THAT(application.run_command({"FLUSHALL", "NOW"}), StartsWith("-ERR syntax"));
  EXPECT_THAT(application.run_command({"FLUSHALL"}), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(application.run_command({"GET", foreign_key}), "1");
}

TEST_F(ProxyOperationTest, ConfigSetWaitsForPausedAndUnlinkedMembers) {
  const auto expect_setting = [&](const std::string& value) {
    for (Machine* machine : {&primary, &replica, &other_replica, &foreign_primary}) {
      EXPECT_EQ(
          cluster.connect_to(*machine).run_command({"CONFIG", "GET", "notify-keyspace-events"}),
          "[notify-keyspace-events, " + value + "]");
    }
  };
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    machine->pause_process(800ms);
  }
  EXPECT_EQ(application.run_command({"CONFIG", "SET", "notify-keyspace-events", "Ex"}), "OK");
  expect_setting("xE");

  ProxyMachine new_proxy(cluster);
  EXPECT_EQ(new_proxy.connect().run_command({"CONFIG", "SET", "notify-keyspace-events", "Kx"}),
            "OK");
  expect_setting("xK");
}

TEST_F(ProxyOperationTest, ConfigSetReachesAStoppedMemberAndSurvivesItsRestart) {
  replica.kill_process();
  ASSERT_EQ(application.run_command({"CONFIG", "SET", "notify-keyspace-events", "Ex"}), "OK");
  replica.start_process();
  world.run_for(3s);
  EXPECT_EQ(cluster.connect_to(replica).run_command({"CONFIG", "GET", "notify-keyspace-events"}),
            "[notify-keyspace-events, xE]");
}

TEST_F(ProxyOperationTest, BroadcastOmitsOnlyMembersThatAPrimaryReportsAsDown) {
  const std::vector<Command> commands = {{"CONFIG", "SET", "notify-keyspace-events", "Ex"},
                                         {"SCRIPT", "FLUSH"}};
  replica.kill_process();
  for (const Command& command : commands) {
    EXPECT_EQ(application.run_command(command), "OK");
  }
  primary.kill_process();
  for (const Command& command : commands) {
    EXPECT_THAT(application.run_command(command), StartsWith("-UNKNOWN"));
  }
}

TEST_F(ProxyOperationTest, ScriptFlushThatReachesNoNodeIsRefused) {
  replica.kill_process();
  ProxyMachine new_proxy(cluster, {.seeds = {{replica.get_name(), 7000}}});
  EXPECT_THAT(new_proxy.connect().run_command({"SCRIPT", "FLUSH"}), StartsWith("-CLUSTERDOWN"));
}

TEST_F(ProxyOperationTest, ScriptFlushReachesReplicas) {
  const std::string digest = application.run_command({"SCRIPT", "LOAD", "return 1"});
  world.run_for(10ms);
  ASSERT_EQ(replica_client.run_command({"SCRIPT", "EXISTS", digest}), "[1]");
  ASSERT_EQ(application.run_command({"SCRIPT", "FLUSH"}), "OK");
  EXPECT_EQ(replica_client.run_command({"SCRIPT", "EXISTS", digest}), "[0]");
}

TEST_F(ProxyOperationTest, BroadcastAcceptsNoReplyOfAnotherNodeForAMember) {
  proxy.resolve_name(replica, primary);
  proxy.reset_link(replica);
  world.run_for(100ms);
  EXPECT_THAT(application.run_command({"CONFIG", "SET", "notify-keyspace-events", "Ex"}),
              StartsWith("-UNKNOWN"));
}

TEST_F(ProxyOperationTest, RequestWaitsForThePipelinedSubscriptionBeforeIt) {
  const auto output = std::make_shared<std::string>();
  Socket& socket = application.get_socket();
  socket.set_byte_handler([output](std::string_view bytes) { *output += bytes; });
  for (int index = 0; index < 10; ++index) {
    socket.send_bytes(format_text("HELLO 3\nSUBSCRIBE c{0}\nPUBLISH c{0} payload{0}\n", index), 0,
                      {});
    world.run_for(100ms);
    EXPECT_THAT(*output, HasSubstr(format_text("payload{}", index)));
  }
}

TEST_F(ProxyOperationTest, FlushEmptiesEachSlotOnceWhileOneMoves) {
  ASSERT_EQ(application.run_command({"MSET", key, "old", other_key, "old"}), "OK");
  ASSERT_EQ(application.run_command({"SET", foreign_key, "old"}), "OK");
  start_partial_flush();
  ASSERT_EQ(other_application.run_command({"SET", foreign_key, "new", "NX"}), "OK");
  migrate_slot(1);
  proxy.release_links();
  EXPECT_EQ(application.receive_text(), "OK");
  EXPECT_EQ(application.run_command({"KEYS", "*"}), "[" + foreign_key + "]");
}

// The requests for a shard's fence are routed by its first slot.
TEST_F(ProxyOperationTest, FlushSucceedsWheneverTheFirstSlotOfAShardMoves) {
  std::array clients{cluster.connect_to(primary), cluster.connect_to(foreign_primary)};
  const std::array target_ids{format_node_id(foreign_primary), format_node_id(primary)};
  for (size_t flush_index = 0; flush_index < 160; ++flush_index) {
    application.send_command({"FLUSHALL"});
    for (size_t step = 0; step < 40; ++step) {
      const std::string slot = std::to_string((flush_index + step / 2) % 4);
      // The shard that does not own the slot refuses it.
      clients[step % 2].run_command(
          {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE", target_ids[step % 2]});
    }
    EXPECT_EQ(application.receive_text(), "OK") << "flush_index=" << flush_index;
  }
}

// The moved slot is flushed after the other slots of its new owner.
TEST_F(ProxyOperationTest, FlushLeavesNoPartOfATransactionOnASlotThatMoves) {
  ProxyMachine other_proxy(cluster);
  BlockingClient writer = other_proxy.connect();
  start_partial_flush();
  migrate_slot(1);
  writer.send_command({"MSET", key, "1", foreign_key, "1"});
  world.run_for(50ms);
  proxy.release_links();
  EXPECT_EQ(application.receive_text(), "OK");
  EXPECT_EQ(writer.receive_text(), "OK");
  EXPECT_EQ(writer.run_command({"MGET", key, foreign_key}), "[1, 1]");
}

TEST_F(ProxyOperationTest, FlushOfASlotThatMovesAfterTheLeaseAnswersUnknown) {
  start_partial_flush();
  migrate_slot(1);
  world.run_for(600ms);
  ASSERT_EQ(cluster.connect_to(foreign_primary).run_command({"MSET", key, "1", foreign_key, "1"}),
            "OK");
  proxy.release_links();
  EXPECT_THAT(application.receive_text(), StartsWith("-UNKNOWN"));
}

TEST_F(ProxyOperationTest, RandomKeyFindsTheKeyOfASlotThatMovesBetweenTwoReplies) {
  ASSERT_EQ(application.run_command({"SET", key, "1"}), "OK");
  hold_seed_links();
  application.send_command({"RANDOMKEY"});
  migrate_slot(1);
  proxy.release_links();
  EXPECT_EQ(application.receive_text(), key);
}

TEST_F(ProxyOperationTest, RandomKeySamplesNoArbitraryShard) {
  EXPECT_THAT(application.run_transaction({{"RANDOMKEY"}}), StartsWith("-CROSSSLOT"));
  EXPECT_THAT(application.run_command({"EVAL", "return redis.call('RANDOMKEY')", "0"}),
              StartsWith("-CROSSSLOT"));
  EXPECT_EQ(application.run_transaction({{"INCR", key}, {"RANDOMKEY"}}), "[1, " + key + "]");
}

TEST_F(ProxyOperationTest, OnlyItsOwnerCountsASlot) {
  ASSERT_EQ(application.run_command({"SET", key, "1"}), "OK");
  const Command count_keys = {"CLUSTER", "COUNTKEYSINSLOT", "1"};
  EXPECT_EQ(application.run_transaction({{"GET", foreign_key}, count_keys}), "[nil, 1]");
  EXPECT_EQ(application.run_transaction({count_keys}), "[1]");
  hold_seed_links();
  application.send_command(count_keys);
  application.send_command({"CLUSTER", "GETKEYSINSLOT", "1", "10"});
  migrate_slot(1);
  proxy.release_links();
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_EQ(application.receive_text(), "[" + key + "]");
}

TEST_F(ProxyOperationTest, ScanReplacesAnIsolatedSourceOfTheMap) {
  ProxyMachine sweeper_proxy(cluster, {.seeds = {replica.get_address().get_client_endpoint()}});
  BlockingClient sweeper = sweeper_proxy.connect();
  const std::string first_key = make_key(0);
  ASSERT_EQ(sweeper.run_command({"SET", first_key, "1"}), "OK");
  network.isolate_machine(replica);
  sweeper_proxy.hold_link(primary);
  sweeper_proxy.hold_link(other_replica);
  migrate_slot(0);
  sweeper_proxy.reset_link(primary);
  EXPECT_THAT(sweeper.run_command({"SCAN", "0"}), HasSubstr(first_key));
}

// A restarted node withholds the migrated slots from its map until its membership is confirmed.
TEST_F(ProxyOperationTest, WaitsUntilTheMapHasAnOwnerForEverySlot) {
  ASSERT_EQ(application.run_command({"SET", key, "1"}), "OK");
  ASSERT_EQ(client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "0", "8191", "NODE",
                                format_node_id(foreign_primary)}),
            "OK");
  world.run_for(2s);
  ASSERT_EQ(cluster.connect_to(foreign_primary)
                .run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "8192", "16383", "NODE",
                              format_node_id(primary)}),
            "OK");
  const auto run_during_restart = [&](const Command& command) {
    world.run_for(10s);  // The primaries store the map.
    proxy.kill_process();
    for (const Shard& restarted_shard : cluster.get_shards()) {
      for (Machine* machine : restarted_shard.machines) {
        machine->kill_process();
      }
    }
    primary.start_process();
    world.run_for(500ms);
    proxy.start_process();
    world.run_for(100ms);
    BlockingClient sweeper = proxy.connect();
    sweeper.send_command(command);
    world.run_for(500ms);
    for (const Shard& restarted_shard : cluster.get_shards()) {
      for (Machine* machine : restarted_shard.machines) {
        machine->start_process();
      }
    }
    return sweeper.receive_text();
  };
  EXPECT_EQ(run_during_restart({"DBSIZE"}), "1");
  EXPECT_EQ(run_during_restart({"KEYS", "*"}), "[" + key + "]");
  EXPECT_EQ(run_during_restart({"RANDOMKEY"}), key);
  EXPECT_EQ(run_during_restart({"FLUSHALL"}), "OK");
  EXPECT_EQ(run_during_restart({"EXISTS", key}), "0");
}

TEST_F(ProxyOperationTest, WaitCountsTheReplicasOfAWrittenSlotsNewOwner) {
  ASSERT_EQ(application.run_command({"SET", key, "1"}), "OK");
  cluster.get_shards()[1].machines[1]->kill_process();
  migrate_slot(1);
  EXPECT_EQ(application.run_command({"WAIT", "2", "100"}), "1");
}

TEST_F(ProxyOperationTest, TimeOnANodeDoesNotUseUpTheRetryTimeout) {
  ASSERT_EQ(application.run_command({"SET", key, "1"}), "OK");
  primary.pause_process(100ms);
  other_application.send_command({"GET", key});
  world.run_for(80ms);
  application.send_command({"WAIT", "3", "0"});
  world.run_for(6s);
  ASSERT_EQ(other_application.receive_text(), "1");
  primary.kill_process();
  world.run_for(1ms);
  EXPECT_EQ(other_application.run_command({"INCR", key}), "2");
  EXPECT_FALSE(application.has_reply());
}

TEST_F(ProxyOperationTest, WaitInATransactionCoversAllWritesOrIsRefused) {
  cluster.get_shards()[1].machines[1]->kill_process();
  ASSERT_EQ(application.run_command({"SET", foreign_key, "1"}), "OK");
  world.run_for(100ms);
  EXPECT_EQ(application.run_transaction({{"WAIT", "2", "0"}}), "[1]");
  EXPECT_THAT(application.run_transaction({{"GET", key}, {"WAIT", "2", "0"}}),
              StartsWith("-CROSSSLOT"));
}

TEST_F(ProxyOperationTest, WaitContinuesOnTheNextPrimary) {
  ASSERT_EQ(application.run_command({"SET", key, "1"}), "OK");
  application.send_command({"WAIT", "3", "300"});
  world.run_for(10ms);
  transfer_leadership(replica);
  EXPECT_EQ(application.receive_text(), "2");
}

}  // namespace
}  // namespace slotkv::simulation
