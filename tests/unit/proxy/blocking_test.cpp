#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

class BlockingTest : public ProxyTest {
 protected:
  void start_waiting(BlockingClient& waiter, const std::string& timeout = "0") {
    waiter.send_command({"BLPOP", key, timeout});
    world.run_for(20ms);
  }
  void start_consuming(BlockingClient& consumer, const std::string& group) {
    client.run_command({"XGROUP", "CREATE", key, group, "0", "MKSTREAM"});
    consumer.send_command(
        {"XREADGROUP", "GROUP", group, "worker", "COUNT", "1", "BLOCK", "0", "STREAMS", key, ">"});
    world.run_for(20ms);
  }
  std::string format_pop(std::string_view job) const { return format_text("[{}, {}]", key, job); }
};

TEST_F(BlockingTest, DirectWaiterRunsBeforeTheNextRequestAndAnswersAfterTheCommit) {
  BlockingClient waiter = cluster.connect_to(primary);
  start_waiting(waiter);
  network.cut_link(primary, replica);
  network.cut_link(primary, other_replica);

  client.send_command({"RPUSH", key, "a"});
  client.send_command({"LPOP", key});
  world.run_for(20ms);
  EXPECT_FALSE(waiter.has_reply());
  network.restore_link(primary, replica);

  EXPECT_EQ(waiter.receive_text(), format_pop("a"));
  EXPECT_EQ(client.receive_text(), "1");
  EXPECT_EQ(client.receive_text(), "nil");
}

TEST_F(BlockingTest, DirectAndProxiedWaitersShareOneOrder) {
  BlockingClient waiter = cluster.connect_to(primary);
  start_waiting(application);
  start_waiting(waiter);
  start_waiting(other_application);

  for (BlockingClient* next : {&application, &waiter, &other_application}) {
    ASSERT_EQ(client.run_command({"RPUSH", key, "a"}), "1");
    EXPECT_EQ(next->receive_text(), format_pop("a"));
  }
}

TEST_F(BlockingTest, WaiterKeepsItsDeadlineOverAMigrationAndAFailover) {
  const Duration start_time = world.get_elapsed();
  start_waiting(application, "4");
  migrate_slot(1);
  foreign_primary.kill_process();

  EXPECT_EQ(application.receive_text(), "nil");
  EXPECT_NEAR((world.get_elapsed() - start_time) / 1ms, 4000, 10);
}

TEST_F(BlockingTest, WaiterTimesOutDuringAPause) {
  BlockingClient waiter = cluster.connect_to(primary);
  start_waiting(waiter, "0.1");
  start_waiting(application, "0.1");
  ASSERT_EQ(client.run_command({"CLIENT", "PAUSE", "5000"}), "OK");
  world.run_for(200ms);

  for (BlockingClient* next : {&waiter, &application}) {
    EXPECT_TRUE(next->has_reply());
    EXPECT_EQ(next->receive_text(), "nil");
  }
}

TEST_F(BlockingTest, WaiterOutlastsAnOutageAndDelaysNoOtherClient) {
  start_waiting(application);
  EXPECT_EQ(other_application.run_command({"SET", other_key, "1"}), "OK");
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    machine->kill_process();
  }
  world.run_for(3 * proxy.get_services().settings.retry_timeout);
  EXPECT_THAT(other_application.run_command({"GET", key}), StartsWith("-CLUSTERDOWN"));
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    machine->start_process();
  }
  world.run_for(3s);

  ASSERT_FALSE(application.has_reply());
  ASSERT_EQ(other_application.run_command({"RPUSH", key, "a"}), "1");
  EXPECT_EQ(application.receive_text(), format_pop("a"));
}

TEST_F(BlockingTest, WaiterLeavesAnIsolatedPrimaryWithAKnownOutcome) {
  start_waiting(application);
  for (const Machine& machine : cluster.get_machines()) {
    if (&machine != &primary) {
      network.cut_link(primary, machine);
      network.cut_link(machine, primary);
    }
  }
  Machine& successor = wait_for_new_primary();
  world.run_for(3s);

  ASSERT_EQ(cluster.connect_to(successor).run_command({"RPUSH", key, "a"}), "1");
  EXPECT_EQ(application.receive_text(), format_pop("a"));
}

TEST_F(BlockingTest, StalledProxyKeepsAJobOnlyBriefly) {
  std::deque<BlockingClient> stalled_waiters;
  for (int index = 0; index < 20; ++index) {
    start_waiting(stalled_waiters.emplace_back(world, proxy));
  }
  BlockingClient waiter = cluster.connect_to(primary);
  start_waiting(waiter);
  proxy.set_link_reading(primary, false);

  ASSERT_EQ(client.run_command({"RPUSH", key, "a"}), "1");
  world.run_for(150ms);

  ASSERT_TRUE(waiter.has_reply());
  EXPECT_EQ(waiter.receive_text(), format_pop("a"));
}

TEST_F(BlockingTest, NotifiedWaiterThatDisconnectsPassesItsJobOn) {
  start_waiting(application);
  start_waiting(other_application);
  proxy.set_link_reading(primary, false);
  ASSERT_EQ(client.run_command({"RPUSH", key, "a"}), "1");

  application.get_socket().close_socket();
  world.run_for(5ms);
  proxy.set_link_reading(primary, true);
  world.run_for(30ms);

  ASSERT_TRUE(other_application.has_reply());
  EXPECT_EQ(other_application.receive_text(), format_pop("a"));
}

TEST_F(BlockingTest, StreamEntryWakesOneConsumerOfEachGroup) {
  constexpr size_t kConsumerCount = 40;
  std::deque<BlockingClient> consumers;
  for (size_t index = 0; index < kConsumerCount; ++index) {
    start_consuming(consumers.emplace_back(world, proxy), index % 2 == 0 ? "payments" : "audit");
  }
  const uint64_t request_count = primary.get_services().statistics.request_count;
  proxy.set_link_reading(primary, false);

  ASSERT_EQ(client.run_command({"XADD", key, "1-1", "seat", "A1"}), "1-1");
  ASSERT_EQ(client.run_command({"XADD", key, "2-1", "seat", "A2"}), "2-1");
  proxy.set_link_reading(primary, true);
  world.run_for(30ms);

  for (size_t index = 0; index < kConsumerCount; ++index) {
    EXPECT_EQ(consumers[index].has_reply(), index < 4) << index;
  }
  EXPECT_LT(primary.get_services().statistics.request_count - request_count, kConsumerCount / 2);
}

TEST_F(BlockingTest, StalledProxyKeepsAStreamEntryOnlyBrieflyAndOnlyFromItsGroup) {
  start_consuming(application, "payments");
  start_consuming(other_application, "payments");
  BlockingClient consumer = cluster.connect_to(primary);
  BlockingClient auditor = cluster.connect_to(primary);
  start_consuming(consumer, "payments");
  start_consuming(auditor, "audit");
  proxy.set_link_reading(primary, false);

  ASSERT_EQ(client.run_command({"XADD", key, "1-1", "seat", "A1"}), "1-1");
  world.run_for(20ms);
  EXPECT_TRUE(auditor.has_reply());
  EXPECT_FALSE(consumer.has_reply());

  world.run_for(130ms);
  EXPECT_TRUE(consumer.has_reply());
}

TEST_F(BlockingTest, NotifiedConsumerThatDisconnectsPassesItsEntryOn) {
  start_consuming(application, "payments");
  start_consuming(other_application, "payments");
  proxy.set_link_reading(primary, false);
  ASSERT_EQ(client.run_command({"XADD", key, "1-1", "seat", "A1"}), "1-1");

  application.get_socket().close_socket();
  world.run_for(5ms);
  proxy.set_link_reading(primary, true);
  world.run_for(30ms);

  EXPECT_TRUE(other_application.has_reply());
}

TEST_F(BlockingTest, ClientThatDisconnectsDuringAFailoverTakesNothing) {
  ASSERT_EQ(client.run_command({"RPUSH", key, "a"}), "1");
  network.cut_link(replica, other_replica);  // It delays the election.
  primary.kill_process();
  world.run_for(5ms);
  application.send_command({"BLPOP", key, "0"});
  world.run_for(5ms);
  application.get_socket().close_socket();
  world.run_for(5ms);

  network.restore_link(replica, other_replica);
  wait_for_new_primary();
  world.run_for(1s);

  EXPECT_EQ(other_application.run_command({"LLEN", key}), "1");
}

TEST_F(BlockingTest, WaiterWhoseCloseIsNotPolledYetTakesNothing) {
  BlockingClient direct_waiter = cluster.connect_to(primary);
  for (BlockingClient* waiter : {&direct_waiter, &application}) {
    waiter->send_command({"BLPOP", key, "0"});
    world.run_for(20ms);
    waiter->get_socket().add_unreported_hangup();
    client.run_command({"RPUSH", key, "job"});
    world.run_for(100ms);
    EXPECT_EQ(client.run_command({"LPOP", key}), "job");
  }
}

TEST_F(BlockingTest, ClientThatHalfClosesGetsThePopThatIsInFlight) {
  start_waiting(application);
  network.cut_link(primary, replica);
  network.cut_link(primary, other_replica);
  client.send_command({"RPUSH", key, "a"});
  world.run_for(20ms);
  ASSERT_EQ(count_calls(primary, "blpop"), 1);

  application.get_socket().end_output();
  world.run_for(20ms);
  network.restore_link(primary, replica);

  EXPECT_EQ(application.receive_text(), format_pop("a"));
  // The node has recorded the hangup for the circuit, so no other client may get that circuit.
  EXPECT_EQ(other_application.run_command({"BLPOP", key, "0.01"}), "nil");
}

TEST_F(BlockingTest, PopBehindAWaitingRequestTakesNothingAfterAHangup) {
  ASSERT_EQ(client.run_command({"RPUSH", key, "a"}), "1");
  for (const bool is_proxied : {false, true}) {
    for (const Duration delay : {0ms, 20ms, 280ms}) {
      for (const Command& request : {Command{"WAIT", "3", "300"}, Command{"DEL", key + "-other"}}) {
        if (request.front() == "DEL") {
          ASSERT_EQ(client.run_command({"CLIENT", "PAUSE", "300", "WRITE"}), "OK");
        }
        BlockingClient waiter = is_proxied ? proxy.connect() : cluster.connect_to(primary);
        waiter.send_command(request);
        waiter.send_command({"PING"});
        waiter.send_command({"BLPOP", key, "0"});
        world.run_for(delay);
        waiter.get_socket().end_output();
        world.run_for(1s);

        EXPECT_FALSE(waiter.get_socket().is_open());
        ASSERT_EQ(client.run_command({"LLEN", key}), "1") << is_proxied << request.front();
      }
    }
  }
}

TEST_F(BlockingTest, ProxiedPopBehindAShortWaitTakesNothingAfterAHangup) {
  ASSERT_EQ(client.run_command({"RPUSH", key, "a"}), "1");
  application.send_command({"WAIT", "3", "20"});
  application.send_command({"BLPOP", key, "0"});
  application.get_socket().end_output();
  world.run_for(100ms);

  EXPECT_EQ(client.run_command({"LLEN", key}), "1");
}

TEST_F(BlockingTest, HalfClosedPipelineThatNeverWaitsGetsAllItsPops) {
  for (const bool is_proxied : {false, true}) {
    BlockingClient worker = is_proxied ? proxy.connect() : cluster.connect_to(primary);
    constexpr int kJobCount = 500;
    for (int index = 0; index < kJobCount; ++index) {
      worker.send_command({"RPUSH", key, "a"});
      worker.send_command({"BLPOP", key, "0"});
    }
    worker.get_socket().end_output();

    for (int index = 0; index < kJobCount; ++index) {
      ASSERT_EQ(worker.receive_text(), "1");
      ASSERT_EQ(worker.receive_text(), format_pop("a"));
    }
  }
}

TEST_F(BlockingTest, ClientThatDisconnectsWhileTheNodeDefersItsPopTakesNothing) {
  ASSERT_EQ(client.run_command({"RPUSH", key, "a"}), "1");
  for (const Duration delay : {0ms, 20ms}) {
    ASSERT_EQ(client.run_command({"CLIENT", "PAUSE", "100", "WRITE"}), "OK");
    BlockingClient waiter = proxy.connect();
    waiter.send_command({"BLPOP", key, "0"});
    world.run_for(delay);
    waiter.get_socket().close_socket();
    world.run_for(200ms);

    EXPECT_EQ(client.run_command({"LLEN", key}), "1");
  }
}

TEST_F(BlockingTest, IdleWaitersCauseNoRequestsAndLeaveNothingBehind) {
  std::deque<BlockingClient> waiters;
  for (int index = 0; index < 200; ++index) {
    (index % 2 == 0 ? waiters.emplace_back(world, proxy) : waiters.emplace_back(world, primary))
        .send_command({"BLPOP", key, make_key(1, std::to_string(index)), key, "0"});
  }
  world.run_for(100ms);
  const NodeServices& node = primary.get_services();
  ASSERT_EQ(node.keyspace.get_wait_queues().count_keys(), 201);
  const uint64_t request_count = node.statistics.request_count;

  world.run_for(20s);
  EXPECT_EQ(node.statistics.request_count, request_count);
  EXPECT_TRUE(proxy.get_services().circuits.empty());

  for (BlockingClient& waiter : waiters) {
    waiter.get_socket().close_socket();
  }
  world.run_for(100ms);
  EXPECT_EQ(node.keyspace.get_wait_queues().count_keys(), 0);
  EXPECT_EQ(node.control.get_client_totals().buffer_bytes, 0);
  EXPECT_TRUE(proxy.get_services().blocked_clients.empty());
}

TEST_F(BlockingTest, AwaitedKeysCountTowardTheTransactionMemory) {
  primary.get_services().settings.clients.max_queued_transaction_bytes = 64 * kKiB;
  Command command{"BLPOP"};
  for (int index = 0; index < 1000; ++index) {
    command.push_back(make_key(1, std::to_string(index)));
  }
  command.emplace_back("0");

  EXPECT_THAT(client.run_command(command), StartsWith("-OOM"));
  EXPECT_THAT(application.run_command(command), StartsWith("-OOM"));
}

}  // namespace
}  // namespace slotkv::simulation
