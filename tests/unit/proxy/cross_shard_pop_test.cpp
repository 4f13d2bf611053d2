// Blocking pops whose keys are on several shards.

#include "simulation/recording_subscriber.h"
#include "storage/transaction_table.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

class CrossShardPopTest : public ProxyTest {
 protected:
  void TearDown() override {
    world.run_for(1s);
    EXPECT_TRUE(proxy.get_services().cross_shard_pops.empty());
    EXPECT_TRUE(proxy.get_services().blocked_clients.empty());
    for (const Slot slot : {make_slot(1), make_slot(kForeignSlot)}) {
      const Keyspace& keyspace = cluster.find_owner(slot)->get_services().keyspace;
      EXPECT_EQ(keyspace.get_wait_queues().count_keys(), 0);
      EXPECT_TRUE(keyspace.get_transactions().get_prepares().empty());
    }
  }

  Command make_pop(const std::string& timeout = "0") const {
    return {"BLPOP", key, foreign_key, other_key, timeout};
  }
  void start_waiting(BlockingClient& waiter, const std::string& timeout = "0") {
    waiter.send_command(make_pop(timeout));
    world.run_for(20ms);
    ASSERT_FALSE(waiter.has_reply());
  }
  void push_job(const std::string& list, const std::string& job = "a") {
    ASSERT_THAT(other_application.run_command({"RPUSH", list, job}), Not(HasSubstr("-")));
  }
  static std::string format_pop(std::string_view list, std::string_view job = "a") {
    return format_text("[{}, {}]", list, job);
  }

  ProxyMachine stalled_proxy{cluster};
};

TEST_F(CrossShardPopTest, PopsInTheOrderOfTheKeysWithoutCopyingThem) {
  const std::string large_job(2 * kMiB, 'x');
  for (const std::string& list : {other_key, foreign_key, key}) {
    push_job(list);
    push_job(list, large_job);
  }
  for (const std::string& list : {key, foreign_key, other_key}) {
    EXPECT_EQ(application.run_command(make_pop("0.001")), format_pop(list));
    EXPECT_TRUE(application.run_command(make_pop("0.001")) == format_pop(list, large_job));
  }
  EXPECT_EQ(application.run_command(make_pop("0.001")), "nil");
}

TEST_F(CrossShardPopTest, EachCommandWaitsAndHasItsUsualReply) {
  const Command push{"RPUSH", foreign_key, "a", "b"};
  const Command addition{"ZADD", foreign_key, "1", "a", "2", "b"};
  const std::vector<std::tuple<Command, Command, std::string>> cases = {
      {{"BRPOP", key, foreign_key, key, "0"}, push, format_pop(foreign_key, "b")},
      {{"BLMPOP", "0", "2", key, foreign_key, "LEFT", "COUNT", "5"},
       push,
       format_pop(foreign_key, "[a, b]")},
      {{"BZPOPMIN", key, foreign_key, "0"}, addition, format_pop(foreign_key, "a, 1")},
      {{"BZPOPMAX", key, foreign_key, "0"}, addition, format_pop(foreign_key, "b, 2")},
      {{"BZMPOP", "0", "2", key, foreign_key, "MAX"},
       addition,
       format_pop(foreign_key, "[[b, 2]]")},
      {{"BLMOVE", foreign_key, key, "LEFT", "LEFT", "0"}, push, "a"},
      {{"BRPOPLPUSH", foreign_key, key, "0"}, push, "b"},
  };
  for (const auto& [pop, write, expected_reply] : cases) {
    application.send_command(pop);
    world.run_for(20ms);
    ASSERT_FALSE(application.has_reply()) << pop.front();
    ASSERT_EQ(other_application.run_command(write), "2");
    EXPECT_EQ(application.receive_text(), expected_reply);
    other_application.run_command({"DEL", foreign_key});
  }
  EXPECT_EQ(application.run_command({"LRANGE", key, "0", "-1"}), "[b, a]");
}

TEST_F(CrossShardPopTest, ErrorsAreThoseOfOneServer) {
  EXPECT_EQ(application.run_command(make_pop("-1")), "-ERR timeout is negative");
  EXPECT_EQ(application.run_command({"BLMPOP", "0", "2", key, foreign_key, "UP"}),
            "-ERR syntax error");
  for (const char* name : {"BLMPOP", "BZMPOP"}) {
    EXPECT_EQ(application.run_command({name, "0", "2", key, foreign_key}), "-ERR syntax error");
  }
  ASSERT_EQ(application.run_command({"SET", foreign_key, "text"}), "OK");
  push_job(other_key);
  EXPECT_THAT(application.run_command(make_pop()), StartsWith("-WRONGTYPE"));
  push_job(key);
  EXPECT_EQ(application.run_command(make_pop()), format_pop(key));
  EXPECT_THAT(client.run_command({"AWAITKEY", "SET", "ALL", key}), StartsWith("-ERR syntax"));
}

TEST_F(CrossShardPopTest, PushToAnEarlierKeyWinsAlthoughItsNoticeIsLate) {
  start_waiting(application);
  proxy.set_link_reading(primary, false);
  ASSERT_EQ(client.run_command({"RPUSH", key, "a"}), "1");
  ASSERT_EQ(cluster.connect_to(foreign_primary).run_command({"RPUSH", foreign_key, "b"}), "1");
  world.run_for(10ms);
  proxy.set_link_reading(primary, true);

  EXPECT_EQ(application.receive_text(), format_pop(key));
  EXPECT_EQ(application.run_command({"LLEN", foreign_key}), "1");
}

TEST_F(CrossShardPopTest, EachJobWakesOnlyTheOldestWaiter) {
  std::deque<BlockingClient> waiters;
  for (int index = 0; index < 20; ++index) {
    start_waiting(waiters.emplace_back(world, proxy));
  }
  const uint64_t probe_count = count_calls(foreign_primary, "awaitkey");
  world.run_for(20s);
  EXPECT_EQ(count_calls(foreign_primary, "awaitkey"), probe_count);

  for (BlockingClient& waiter : waiters) {
    push_job(foreign_key);
    EXPECT_EQ(waiter.receive_text(), format_pop(foreign_key));
  }
  EXPECT_EQ(count_calls(foreign_primary, "awaitkey"), probe_count + waiters.size());
}

TEST_F(CrossShardPopTest, NewWaiterYieldsAReservedJobUntilTheReservationEnds) {
  BlockingClient producer = cluster.connect_to(foreign_primary);
  world.run_for(100ms);
  BlockingClient stalled_waiter = stalled_proxy.connect();
  start_waiting(stalled_waiter);
  stalled_proxy.set_link_reading(foreign_primary, false);
  ASSERT_EQ(producer.run_command({"RPUSH", foreign_key, "a"}), "1");
  EXPECT_EQ(application.run_command(make_pop("0.001")), format_pop(foreign_key));
  ASSERT_EQ(producer.run_command({"RPUSH", foreign_key, "b"}), "1");

  start_waiting(application, "1");

  EXPECT_EQ(application.receive_text(), format_pop(foreign_key, "b"));
  stalled_waiter.get_socket().close_socket();
  world.run_for(20ms);
}

TEST_F(CrossShardPopTest, LaterRequestsAndTheWatchOutlastThePop) {
  ASSERT_EQ(application.run_command({"WATCH", make_key(kForeignSlot, "watched")}), "OK");
  start_waiting(application);
  application.send_command({"LLEN", foreign_key});
  push_job(foreign_key);

  EXPECT_EQ(application.receive_text(), format_pop(foreign_key));
  EXPECT_EQ(application.receive_text(), "0");
  EXPECT_EQ(application.run_transaction({{"LLEN", foreign_key}}), "[0]");
}

TEST_F(CrossShardPopTest, WaiterContinuesWhenAMigrationSeparatesItsKeys) {
  const std::string moving_key = make_key(3);
  for (int round = 0; round < 2; ++round) {  // The second migration joins them again.
    application.send_command({"BLPOP", key, moving_key, "0"});
    world.run_for(20ms);
    migrate_slot(3);
    ASSERT_FALSE(application.has_reply());
    push_job(moving_key);
    EXPECT_EQ(application.receive_text(), format_pop(moving_key));
  }
}

TEST_F(CrossShardPopTest, WaiterOutlastsAnOutageAndAFailover) {
  start_waiting(application);
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    machine->kill_process();
  }
  push_job(foreign_key);
  world.run_for(3 * proxy.get_services().settings.retry_timeout);
  ASSERT_FALSE(application.has_reply());
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    machine->start_process();
  }
  world.run_for(3s);
  EXPECT_EQ(application.receive_text(), format_pop(foreign_key));

  start_waiting(application);
  foreign_primary.kill_process();
  world.run_for(3s);
  push_job(foreign_key);
  EXPECT_EQ(application.receive_text(), format_pop(foreign_key));
}

TEST_F(CrossShardPopTest, WaiterKeepsItsDeadlineWhenItsKeysSeparateAndAPrimaryFails) {
  const Duration deadline = world.get_elapsed() + 4s;
  application.send_command({"BLPOP", key, other_key, "4"});
  migrate_slot(1);
  ASSERT_FALSE(proxy.get_services().cross_shard_pops.empty());
  foreign_primary.kill_process();

  EXPECT_EQ(application.receive_text(), "nil");
  EXPECT_NEAR(world.get_elapsed() / 1ms, deadline / 1ms, 10);
}

TEST_F(CrossShardPopTest, CommittedPopOutlastsItsPrimaryAndItsTimeout) {
  application.send_command({"BLPOP", foreign_key, key, "1"});
  world.run_for(950ms);
  client.send_command({"RPUSH", key, "a"});
  ASSERT_TRUE(world.run_until([&] { return count_calls(primary, "blpop") > 0; }, 20ms, 1us));
  proxy.set_link_reading(primary, false);
  world.run_for(20ms);
  ASSERT_FALSE(application.has_reply());
  network.cut_link(replica, other_replica);  // It delays the election beyond the timeout.
  primary.kill_process();
  proxy.reset_link(primary);
  world.run_for(100ms);
  network.restore_link(replica, other_replica);

  EXPECT_EQ(application.receive_text(), format_pop(key));
  EXPECT_EQ(get_statistics().recovered_reply_count, 1);
  EXPECT_EQ(application.run_command({"LLEN", key}), "0");
}

// The delays cover each step from the ready notice to the commit.
TEST_F(CrossShardPopTest, JobIsDeliveredOrKeptWheneverTheWaitEnds) {
  BlockingClient producer = cluster.connect_to(foreign_primary);
  std::set<std::pair<bool, bool>> outcomes;
  for (const bool is_hangup : {false, true}) {
    for (Duration delay{}; delay < 12ms; delay += 100us) {
      BlockingClient waiter = proxy.connect();
      const std::string id = waiter.run_command({"CLIENT", "ID"});
      start_waiting(waiter);
      producer.send_command({"RPUSH", foreign_key, "a"});
      world.run_for(delay);
      if (is_hangup) {
        waiter.get_socket().end_output();
      } else {
        application.run_command({"CLIENT", "UNBLOCK", id});
      }
      world.run_for(50ms);

      const bool is_delivered = waiter.receive_text() == format_pop(foreign_key);
      ASSERT_EQ(producer.receive_text(), "1");
      ASSERT_EQ(producer.run_command({"DEL", foreign_key}), is_delivered ? "0" : "1");
      outcomes.emplace(is_hangup, is_delivered);
    }
  }
  EXPECT_EQ(outcomes.size(), 4);
}

TEST_F(CrossShardPopTest, ClientThatClosesBeforeItsWaitBeginsTakesNoLaterJob) {
  RecordingSubscriber worker(world, proxy, "PING");
  primary.pause_process(200ms);
  worker.send_request(format_text("BRPOP {} {} 0", key, foreign_key));
  world.run_for(50ms);
  worker.get_socket().close_socket();
  world.run_for(50ms);
  ASSERT_EQ(application.run_command({"RPUSH", foreign_key, "job"}), "1");
  world.run_for(1s);
  EXPECT_EQ(application.run_command({"LLEN", foreign_key}), "1");
}

TEST_F(CrossShardPopTest, ClientThatHalfClosesGetsAnAvailableJob) {
  for (const Command& pop : {Command{"BLPOP", foreign_key, key, "1"},
                             Command{"BLMOVE", key, foreign_key, "LEFT", "LEFT", "1"}}) {
    client.run_command({"RPUSH", key, "job"});
    BlockingClient worker = proxy.connect();
    worker.send_command(pop);
    worker.get_socket().end_output();
    EXPECT_THAT(worker.receive_text(), HasSubstr("job"));
  }
}

TEST_F(CrossShardPopTest, PipelinedPopHasItsWholeTimeout) {
  application.send_command({"BLPOP", key, foreign_key, "2"});
  application.send_command({"BLPOP", key, foreign_key, "2"});
  world.run_for(3s);
  client.run_command({"RPUSH", key, "job"});
  EXPECT_EQ(application.receive_text(), "nil");
  EXPECT_EQ(application.receive_text(), format_text("[{}, job]", key));
}

TEST_F(CrossShardPopTest, CompetingWorkersGetEachJobOnceWhileSlotsMove) {
  constexpr size_t kJobCount = 300;
  const std::array lists{key, foreign_key, other_key};
  std::deque<BlockingClient> workers;
  for (int index = 0; index < 8; ++index) {
    start_waiting(workers.emplace_back(world, proxy));
  }
  std::multiset<std::string> pushed_jobs;
  std::multiset<std::string> popped_jobs;
  for (size_t index = 0; index < 10 * kJobCount && popped_jobs.size() < kJobCount; ++index) {
    if (index % 200 == 50) {
      start_migration(1);
    }
    if (index < kJobCount) {
      push_job(lists[index % lists.size()], std::to_string(index));
      pushed_jobs.insert(format_pop(lists[index % lists.size()], std::to_string(index)));
    }
    world.run_for(1ms);
    for (BlockingClient& worker : workers) {
      if (worker.has_reply()) {
        popped_jobs.insert(worker.receive_text());
        worker.send_command(make_pop());
      }
    }
  }
  EXPECT_EQ(popped_jobs, pushed_jobs);
  for (BlockingClient& worker : workers) {
    worker.get_socket().close_socket();
  }
}

}  // namespace
}  // namespace slotkv::simulation
