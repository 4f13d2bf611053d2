#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

using ProxyRoutingTest = ProxyTest;

TEST_F(ProxyRoutingTest, RepliesKeepTheirOrderWhenOneShardIsLate) {
  primary.pause_process(10ms);
  application.send_command({"INCRBY", key, "1"});
  application.send_command({"PING"});
  application.send_command({"INCRBY", foreign_key, "2"});
  application.send_command({"NOSUCH"});
  application.send_command({"CLIENT", "GETNAME"});
  application.get_socket().end_output();
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_EQ(application.receive_text(), "PONG");
  EXPECT_EQ(application.receive_text(), "2");
  EXPECT_THAT(application.receive_text(), StartsWith("-ERR unknown command"));
  EXPECT_EQ(application.receive_text(), "nil");
  EXPECT_TRUE(world.run_until([&] { return !application.get_socket().is_open(); }, 1s));
}

TEST_F(ProxyRoutingTest, ResolvesANameAgainThatHasLedToAnotherNode) {
  for (const Machine* target : {&replica, &foreign_primary}) {
    proxy.resolve_name(primary, *target);
    proxy.reset_link(primary);
    world.run_for(2s);
    proxy.resolve_name(primary, primary);
    EXPECT_EQ(application.run_command({"SET", key, "1"}), "OK");
  }
}

TEST_F(ProxyRoutingTest, PipelinedWritesApplyOnceAndInOrderWhileTheirSlotMoves) {
  int sent_count = 0;
  for (int round = 0; round < 4; ++round) {
    start_migration(1);
    for (int index = 0; index < 1500; ++index, ++sent_count) {
      application.send_command({"INCR", key});
      world.run_for(100us);
    }
  }
  for (int expected = 1; expected <= sent_count; ++expected) {
    ASSERT_EQ(application.receive_text(), std::to_string(expected));
  }
  EXPECT_GT(get_statistics().retried_request_count, 0);
}

TEST_F(ProxyRoutingTest, RequestForAnotherShardWaitsForAnEarlierWatch) {
  foreign_primary.pause_process(20ms);
  application.send_command({"WATCH", foreign_key});
  application.send_command({"EXISTS", key});
  world.run_for(10ms);
  EXPECT_EQ(count_calls(primary, "exists"), 0);
  EXPECT_EQ(application.receive_text(), "OK");
  EXPECT_EQ(application.receive_text(), "0");
}

TEST_F(ProxyRoutingTest, ScriptWithoutDeclaredKeysKeepsItsOrderInAPipeline) {
  for (const std::string& name : {key, foreign_key}) {
    application.send_command({"INCR", name});
    application.send_command({"EVAL", "return redis.call('INCR', ARGV[1])", "0", name});
    application.send_command({"INCR", name});
    for (const char* expected : {"1", "2", "3"}) {
      EXPECT_EQ(application.receive_text(), expected);
    }
  }
}

TEST_F(ProxyRoutingTest, TransactionWithAnUndeclaredKeyOfAnotherShardGetsCrossSlot) {
  application.run_command({"MULTI"});
  application.run_command({"INCR", key});
  application.run_command({"EVAL", "return redis.call('INCR', ARGV[1])", "0", foreign_key});
  EXPECT_THAT(application.run_command({"EXEC"}),
              StartsWith("-CROSSSLOT The script uses undeclared"));
  EXPECT_EQ(application.run_command({"DBSIZE"}), "0");
}

TEST_F(ProxyRoutingTest, ScriptThatSamplesItsShardIsNotTiedToAGainedSlot) {
  ASSERT_EQ(application.run_command({"SET", foreign_key, "1"}), "OK");
  hold_seed_links();
  migrate_slot(1);
  proxy.set_link_reading(foreign_primary, false);
  application.send_command({"EVAL", "return redis.call('RANDOMKEY')", "1", foreign_key});
  world.run_for(10ms);
  migrate_slot(1);
  proxy.set_link_reading(foreign_primary, true);
  EXPECT_EQ(application.receive_text(), foreign_key);
  EXPECT_GT(get_statistics().retried_request_count, 0);
}

TEST_F(ProxyRoutingTest, PipelinedWritesSurviveALeadershipTransfer) {
  replica_client.send_command({"CLUSTER", "FAILOVER"});
  for (int index = 0; index < 1000; ++index) {
    application.send_command({"INCR", key});
    world.run_for(100us);
  }
  for (int expected = 1; expected <= 1000; ++expected) {
    ASSERT_EQ(application.receive_text(), std::to_string(expected));
  }
  EXPECT_EQ(Cluster::find_primary(shard), &replica);
}

TEST_F(ProxyRoutingTest, LearnsOfAMigrationWithoutARefusal) {
  migrate_slot(1);
  EXPECT_EQ(application.run_command({"SET", key, "1"}), "OK");
  EXPECT_EQ(get_statistics().retried_request_count, 0);
  const uint64_t update_count = get_statistics().map_update_count;
  world.run_for(3s);
  EXPECT_EQ(get_statistics().map_update_count, update_count);
}

TEST_F(ProxyRoutingTest, HoldsRequestsUntilASilentPrimaryIsReplaced) {
  primary.pause_process(30s);
  application.send_command({"INCR", key});
  world.run_for(100ms);
  application.send_command({"INCR", other_key});
  EXPECT_EQ(other_application.run_command({"INCR", foreign_key}), "1");
  EXPECT_FALSE(application.has_reply());

  wait_for_new_primary();
  const Duration election_time = world.get_elapsed();
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_LT(world.get_elapsed() - election_time, 10ms);
}

TEST_F(ProxyRoutingTest, AbandonsADeposedPrimaryThatOnlyTheProxyReaches) {
  // The repeated read awaits a commit, and the bound below is for the proxy's share.
  std::ranges::for_each(shard.machines, &Machine::disable_disk_outliers);
  network.isolate_machine(primary);
  application.send_command({"INCR", key});
  other_application.send_command({"EXISTS", key});

  wait_for_new_primary();
  const Duration election_time = world.get_elapsed();
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_EQ(other_application.receive_text(), "0");
  EXPECT_LT(world.get_elapsed() - election_time, 10ms);
  EXPECT_EQ(application.run_command({"INCR", key}), "2");
}

TEST_F(ProxyRoutingTest, ResendsNoWriteAfterALinkFailsAndNoReadBeforeOne) {
  for (const char* name : {"GET", "INCR", "GET"}) {
    application.send_command({name, key});
  }
  replica.pause_process(15ms);
  other_replica.pause_process(15ms);
  ASSERT_TRUE(world.run_until([&] { return count_calls(primary, "get") == 2; }, 10ms));
  proxy.reset_link(primary);
  EXPECT_THAT(application.receive_text(), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_EQ(application.receive_text(), "1");
}

TEST_F(ProxyRoutingTest, OnlyTheFirstRequestWaitsForAShardThatIsDown) {
  for (Machine* machine : shard.machines) {
    machine->kill_process();
  }
  world.run_for(10ms);
  EXPECT_THAT(application.run_command({"INCR", key}), StartsWith("-CLUSTERDOWN"));
  const Duration start_time = world.get_elapsed();
  EXPECT_THAT(application.run_command({"INCR", key}), StartsWith("-CLUSTERDOWN"));
  EXPECT_LT(world.get_elapsed() - start_time, 5ms);
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    machine->start_process();
  }
  world.run_for(3s);
  EXPECT_EQ(application.run_command({"INCR", key}), "1");
}

TEST_F(ProxyRoutingTest, GivesUpASilentShardWithoutASuccessor) {
  for (Machine* machine : shard.machines) {
    machine->pause_process(1min);
  }
  application.send_command({"INCR", key});
  application.send_command({"INCR", foreign_key});
  world.run_for(5s);
  EXPECT_THAT(application.receive_text(), StartsWith("-UNKNOWN"));
  EXPECT_EQ(application.receive_text(), "1");
}

TEST_F(ProxyRoutingTest, BurstOfStreamsLocksOutNoClientAndIsReleased) {
  const auto count_clients = [&] {
    return primary.get_services().control.get_client_totals().client_count;
  };
  const size_t client_count = count_clients();
  ASSERT_EQ(client.run_command({"CONFIG", "SET", "maxclients", "10"}), "OK");
  std::vector<BlockingClient> applications;
  for (int index = 0; index < 40; ++index) {
    applications.emplace_back(proxy.connect()).send_command({"SET", key, "1"});
  }
  for (BlockingClient& connection : applications) {
    ASSERT_EQ(connection.receive_text(), "OK");
  }
  EXPECT_EQ(cluster.connect_to(primary).run_command({"QUIT"}), "OK");
  world.run_for(11s);
  EXPECT_EQ(count_clients(), client_count);
}

TEST_F(ProxyRoutingTest, EndlessWaitDoesNotOutliveItsClient) {
  application.send_command({"WAIT", "3", "0"});
  application.get_socket().end_output();
  world.run_for(11s);
  EXPECT_FALSE(application.get_socket().is_open());
  EXPECT_EQ(primary.get_services().control.get_client_totals().waiting_client_count, 0);
}

TEST_F(ProxyRoutingTest, CountsEachKeyOnceWhileItsSlotMoves) {
  for (const std::string& name : {key, other_key, foreign_key}) {
    ASSERT_EQ(application.run_command({"SET", name, "1"}), "OK");
  }
  for (int round = 0; round < 4; ++round) {
    start_migration(1);
    for (int index = 0; index < 40; ++index) {
      other_application.send_command({"KEYS", "*"});
      ASSERT_EQ(application.run_command({"DBSIZE"}), "3");
      ASSERT_EQ(other_application.receive_reply().elements.size(), 3);
    }
    world.run_for(300ms);
  }
}

TEST_F(ProxyRoutingTest, ClientThatReadsNothingIsBoundedAndDelaysNoOther) {
  const std::string value(300 * kKiB, 'x');
  ASSERT_EQ(application.run_command({"SET", key, value}), "OK");
  ASSERT_EQ(application.run_command({"SET", foreign_key, value}), "OK");
  application.get_socket().set_client_reading(false);
  for (int index = 0; index < 100; ++index) {
    application.send_command({"GET", index % 3 == 0 ? key : foreign_key});
  }
  world.run_for(200ms);
  EXPECT_LT(proxy.get_services().clients.get_totals().buffer_bytes, 5 * kMiB);
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(other_application.run_command({"STRLEN", key}), std::to_string(value.size()));
  EXPECT_LT(world.get_elapsed() - start_time, 5ms);

  application.get_socket().set_client_reading(true);
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(application.receive_text() == value) << index;
  }
  world.run_for(10ms);
  EXPECT_EQ(proxy.get_services().clients.get_totals().buffer_bytes, 0);
}

TEST_F(ProxyRoutingTest, RequestThatWaitsAtTheNodeDelaysNoOtherClient) {
  ASSERT_EQ(application.run_command({"SET", key, "1"}), "OK");
  application.send_command({"WAIT", "3", "500"});
  world.run_for(10ms);
  EXPECT_EQ(other_application.run_command({"INCR", key}), "2");
  EXPECT_FALSE(application.has_reply());
  EXPECT_EQ(application.receive_text(), "2");
}

TEST_F(ProxyRoutingTest, ShardWithoutAQuorumDelaysOnlyTheFirstRequest) {
  replica.kill_process();
  other_replica.kill_process();
  world.run_for(3s);
  ASSERT_THAT(application.run_command({"GET", key}), StartsWith("-CLUSTERDOWN"));
  const Duration start_time = world.get_elapsed();
  for (int index = 0; index < 30; ++index) {
    application.send_command({index % 2 == 0 ? "GET" : "INCR", key});
  }
  for (int index = 0; index < 30; ++index) {
    ASSERT_THAT(application.receive_text(), StartsWith("-CLUSTERDOWN"));
  }
  EXPECT_LT(world.get_elapsed() - start_time, 50ms);
  replica.start_process();
  world.run_for(3s);
  EXPECT_EQ(application.run_command({"INCR", key}), "1");
}

}  // namespace
}  // namespace slotkv::simulation
