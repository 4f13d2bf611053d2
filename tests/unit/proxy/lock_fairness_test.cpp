#include "storage/transaction_table.h"
#include "unit/proxy/transaction_load.h"

namespace slotkv::simulation {
namespace {

class LockFairnessTest : public ProxyTest {
 protected:
  static constexpr Duration kStepDuration = 100us;
  static constexpr size_t kSeatCount = 3000;

  // RANDOMKEY makes the other shard decide, so the first shard's counters always have a shared
  // lock.
  void start_hot_checkouts() {
    start_load([this](uint64_t number) -> std::vector<Command> {
      return {{"INCR", foreign_key},
              {"INCR", key},
              {"INCR", other_key},
              {"SET", make_key(3, std::to_string(number)), "paid"},
              {"RANDOMKEY"}};
    });
  }
  // No key is hot, but a few seats of the first shard are always locked.
  void start_seat_checkouts() {
    start_load([](uint64_t number) -> std::vector<Command> {
      return {{"SET", make_key(kForeignSlot, std::to_string(number)), "paid"},
              {"SET", make_seat_key(number * 7919 % kSeatCount), "sold"}};
    });
  }
  void start_load(TransactionLoad::Generator generate) {
    load.emplace(world, proxy, 96, std::move(generate));
    run_load_for(300ms);
    ASSERT_TRUE(primary.get_services().keyspace.get_transactions().has_prepares());
    load->max_latency = {};
  }
  static std::string make_seat_key(size_t index) {
    return make_key(index, format_text("seat{}", index));
  }
  static Command make_seat_map_read() {
    Command command = {"MGET"};
    for (size_t index = 0; index < kSeatCount; ++index) {
      command.push_back(make_seat_key(index));
    }
    return command;
  }

  void run_load_for(Duration duration) {
    for (const Duration end_time = world.get_elapsed() + duration; world.get_elapsed() < end_time;
         world.run_for(kStepDuration)) {
      load->advance_clients();
    }
  }
  // Returns the last of `reply_count` replies.
  Reply receive_beside_load(BlockingClient& reader, size_t reply_count) {
    const Duration end_time = world.get_elapsed() + 6s;
    for (;; --reply_count) {
      while (!reader.has_reply() && world.get_elapsed() < end_time) {
        run_load_for(kStepDuration);
      }
      if (Reply reply = reader.receive_reply(); reply_count == 1) {
        return reply;
      }
    }
  }
  Reply run_beside_load(BlockingClient& reader, const Command& command) {
    reader.send_command(command);
    return receive_beside_load(reader, 1);
  }
  Reply run_transaction_beside_load(BlockingClient& reader, const std::vector<Command>& commands) {
    return receive_beside_load(reader, TransactionLoad::send_transaction(reader, commands));
  }
  static void expect_equal_pair(const Reply& reply) {
    ASSERT_GE(reply.elements.size(), 2) << format_reply(reply);
    EXPECT_EQ(reply.elements[0].text, reply.elements[1].text);
  }
  void read_hot_counters(BlockingClient& reader) {
    for (int round = 0; round < 5; ++round) {
      expect_equal_pair(run_beside_load(reader, {"MGET", key, other_key}));
      expect_equal_pair(run_transaction_beside_load(reader, {{"GET", key}, {"GET", other_key}}));
      expect_equal_pair(run_transaction_beside_load(
          reader, {{"GET", key}, {"GET", other_key}, {"SCAN", "0", "COUNT", "100000"}}));
      expect_equal_pair(run_beside_load(
          reader, {"EVAL_RO", "return {redis.call('GET', KEYS[1]), redis.call('GET', ARGV[1])}",
                   "1", key, other_key}));
      run_load_for(10ms);
    }
  }

  std::optional<TransactionLoad> load;
};

// The parameter selects the key that the transactions lock first.
class TwoLockedKeysTest : public LockFairnessTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    LockFairnessTest::SetUp();
    load.emplace(world, proxy, 32, [this](uint64_t /*number*/) -> std::vector<Command> {
      std::vector<Command> commands;
      for (const std::string& name : {key, foreign_key}) {
        commands.push_back({"HINCRBY", name + (GetParam() ? "" : "2"), "sales", "1"});
        commands.push_back({"HINCRBY", name + (GetParam() ? "2" : ""), "sales", "1"});
      }
      return commands;
    });
    run_load_for(300ms);
  }
};

INSTANTIATE_TEST_SUITE_P(Orders, TwoLockedKeysTest, testing::Bool());

TEST_P(TwoLockedKeysTest, PlainWriteGetsEachKey) {
  BlockingClient writer = proxy.connect();
  for (int round = 1; round <= 30; ++round) {
    for (const std::string& name : {key, key + "2", foreign_key, foreign_key + "2"}) {
      const Duration start_time = world.get_elapsed();
      EXPECT_EQ(format_reply(run_beside_load(writer, {"HINCRBY", name, "plain", "1"})),
                std::to_string(round));
      ASSERT_LT(world.get_elapsed() - start_time, 400ms) << name;
    }
  }
}

TEST_F(LockFairnessTest, ReplicaAnswersEveryReadBesideHotCheckouts) {
  start_hot_checkouts();
  ASSERT_EQ(format_reply(run_beside_load(replica_client, {"READONLY"})), "OK");
  read_hot_counters(replica_client);
  EXPECT_EQ(replica.get_services().statistics.redirect_count, 0);
  EXPECT_LT(load->max_latency, 100ms);
}

TEST_F(LockFairnessTest, LaggingReplicaAnswersWithoutDelayingTheCheckouts) {
  start_hot_checkouts();
  ASSERT_EQ(format_reply(run_beside_load(replica_client, {"READONLY"})), "OK");
  for (int round = 0; round < 5; ++round) {
    replica_client.send_command({"MGET", key, other_key});
    run_load_for(1ms);
    replica.pause_process(150ms);  // It then applies the entries of that time together.
    const Duration start_time = world.get_elapsed();
    expect_equal_pair(receive_beside_load(replica_client, 1));
    EXPECT_LT(world.get_elapsed() - start_time, 250ms);
    run_load_for(200ms);
  }
  EXPECT_LT(load->max_latency, 100ms);
}

TEST_F(LockFairnessTest, ContinuousReadsStarveNoCheckout) {
  start_hot_checkouts();
  const uint64_t warm_count = load->commit_count;
  run_load_for(300ms);
  const uint64_t undisturbed_count = std::exchange(load->commit_count, 0) - warm_count;
  ASSERT_EQ(format_reply(run_beside_load(replica_client, {"READONLY"})), "OK");
  load->commit_count = 0;
  for (const Duration end_time = world.get_elapsed() + 300ms; world.get_elapsed() < end_time;) {
    client.send_command({"MGET", key, other_key});
    expect_equal_pair(run_beside_load(replica_client, {"MGET", key, other_key}));
    expect_equal_pair(receive_beside_load(client, 1));
  }
  EXPECT_GT(load->commit_count, undisturbed_count / 2);
}

TEST_F(LockFairnessTest, PrimaryAndProxyAnswerEveryReadBesideHotCheckouts) {
  start_hot_checkouts();
  read_hot_counters(client);
  read_hot_counters(application);
  EXPECT_LT(load->max_latency, 100ms);
}

TEST_F(LockFairnessTest, ListingsAndLargeReadsFinishBesideCheckouts) {
  start_seat_checkouts();
  ASSERT_EQ(format_reply(run_beside_load(replica_client, {"READONLY"})), "OK");
  for (BlockingClient* reader : {&client, &replica_client, &application}) {
    const Duration start_time = world.get_elapsed();
    EXPECT_EQ(run_beside_load(*reader, make_seat_map_read()).elements.size(), kSeatCount);
    EXPECT_EQ(run_beside_load(*reader, {"SCAN", "0", "COUNT", "100000"}).elements.size(), 2);
    EXPECT_EQ(run_transaction_beside_load(*reader, {{"GET", key}, {"SCAN", "0", "COUNT", "100000"}})
                  .elements.size(),
              2);
    EXPECT_LT(world.get_elapsed() - start_time, 200ms);
  }
  Command cross_shard_read = make_seat_map_read();
  cross_shard_read.insert(cross_shard_read.begin() + 1, foreign_key);
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(run_beside_load(application, cross_shard_read).elements.size(), kSeatCount + 1);
  EXPECT_LT(world.get_elapsed() - start_time, 200ms);
  EXPECT_LT(load->max_latency, 100ms);
}

TEST_F(LockFairnessTest, ReplicaOutwaitsTheLocksOfADeadProxy) {
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  application.send_command({"MSET", foreign_key, "paid", key, "sold"});
  const auto has_prepares = [](const Machine& machine) {
    return machine.get_services().keyspace.get_transactions().has_prepares();
  };
  ASSERT_TRUE(world.run_until([&] { return has_prepares(primary); }, 1s));
  proxy.kill_process();
  ASSERT_TRUE(world.run_until([&] { return has_prepares(replica); }, 1s));
  BlockingClient other_reader = cluster.connect_to(replica);
  ASSERT_EQ(other_reader.run_command({"READONLY"}), "OK");
  other_reader.send_command({"MGET", key, other_key});
  EXPECT_EQ(replica_client.run_command({"GET", key}), "nil");
  EXPECT_EQ(other_reader.receive_text(), "[nil, nil]");
}

TEST_F(LockFairnessTest, CheckoutsOnEquallyPopularCountersShareTheirLocks) {
  const auto make_checkout = [](uint64_t number) -> std::vector<Command> {
    return {{"INCR", make_key(1, std::to_string(number % 4))},
            {"INCR", make_key(kForeignSlot, std::to_string(number / 4 % 4))}};
  };
  load.emplace(world, proxy, 96, make_checkout);
  run_load_for(1s);
  const uint64_t old_retry_count = get_statistics().cross_shard_retry_count;
  load->commit_count = 0;
  run_load_for(200ms);
  EXPECT_EQ(get_statistics().cross_shard_retry_count, old_retry_count);
  EXPECT_GT(load->commit_count, 1000);
}

TEST_F(LockFairnessTest, CheckoutsOnUnequallyPopularCountersShareTheirLocks) {
  // The hotter counter of a checkout is on either shard.
  const auto make_checkout = [](uint64_t number) -> std::vector<Command> {
    return {{"INCR", make_key(1, number % 4 == 0 ? "warm" : "hot")},
            {"INCR", make_key(kForeignSlot, number % 4 == 1 ? "warm" : "hot")}};
  };
  load.emplace(world, proxy, 16, make_checkout);
  run_load_for(500ms);
  const uint64_t old_retry_count = get_statistics().cross_shard_retry_count;
  run_load_for(200ms);
  EXPECT_EQ(get_statistics().cross_shard_retry_count, old_retry_count);
}

TEST_F(LockFairnessTest, WrongClockOfAProxyGivesItsTransactionsNoPriority) {
  ProxyMachine slow_proxy(cluster, {.wall_clock_offset = -30s});
  int round = 0;
  const auto measure_start_time_us = [&](ProxyMachine& machine) {
    BlockingClient writer = machine.connect();
    const TransactionTable& table = primary.get_services().keyspace.get_transactions();
    const std::string suffix = std::to_string(++round);  // A hot key would select the decider.
    const Command write = {"MSET", foreign_key + suffix, "x", key + suffix, "x"};
    EXPECT_EQ(writer.run_command(write), "OK");
    world.run_for(50ms);
    writer.send_command(write);
    EXPECT_TRUE(world.run_until([&] { return table.has_prepares(); }, 1s));
    const uint64_t start_time_us = table.estimate_max_start_time_us();
    EXPECT_EQ(writer.receive_text(), "OK");
    return start_time_us;
  };
  world.run_for(100ms);
  const uint64_t first_time_us = measure_start_time_us(proxy);
  const uint64_t second_time_us = measure_start_time_us(slow_proxy);
  EXPECT_GT(second_time_us, first_time_us);
  EXPECT_GT(measure_start_time_us(proxy), second_time_us);
}

}  // namespace
}  // namespace slotkv::simulation
