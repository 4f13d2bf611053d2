#include "unit/proxy/transaction_load.h"

namespace slotkv::simulation {
namespace {

// Each transaction of the load creates one key on each of three shards.
class FencedOperationTest : public testing::Test {
 protected:
  static constexpr Duration kStepDuration = 100us;
  static constexpr Duration kListingLease = 50ms;

  explicit FencedOperationTest(size_t count = 4)
      : shard_count(count), cluster({.shard_count = count}) {
    world.run_for(500ms);
  }

  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  std::string make_key(uint64_t shard_number, uint64_t number) const {
    return get_hash_tag(
               make_slot((2 * (shard_number % shard_count) + 1) * kSlotCount / (2 * shard_count))) +
           std::to_string(number);
  }
  std::vector<Command> make_checkout(uint64_t number) const {
    return {{"SET", make_key(number, number), "1"},
            {"SET", make_key(number + 1, number), "1"},
            {"SET", make_key(number + 2, number), "1"}};
  }
  Machine& get_primary(size_t shard_index) {
    return *Cluster::find_primary(cluster.get_shards()[shard_index]);
  }

  void run_load_for(Duration duration) {
    for (const Duration end_time = world.get_elapsed() + duration; world.get_elapsed() < end_time;
         world.run_for(kStepDuration)) {
      load.advance_clients();
    }
  }
  Reply receive_beside_load(BlockingClient& client) {
    for (const Duration end_time = world.get_elapsed() + 10s;
         !client.has_reply() && world.get_elapsed() < end_time;) {
      run_load_for(kStepDuration);
    }
    return client.receive_reply();
  }
  Reply run_beside_load(const Command& command) {
    dashboard.send_command(command);
    return receive_beside_load(dashboard);
  }
  static void expect_whole_transactions(const Reply& reply) {
    ASSERT_FALSE(reply.is_error()) << reply.text;
    EXPECT_EQ(reply.integer % 3, 0);
    std::map<std::string, int> key_counts;
    for (const Reply& key : reply.elements) {
      ++key_counts[key.text.substr(key.text.find('}'))];
    }
    EXPECT_EQ(
        std::ranges::count_if(key_counts, [](const auto& entry) { return entry.second != 3; }), 0);
  }
  // Returns the commits of the load during `duration`, while each of `readers` repeats DBSIZE.
  uint64_t count_commits_beside_listings(std::span<BlockingClient> readers, Duration duration) {
    const uint64_t old_count = load.commit_count;
    load.max_latency = {};
    std::ranges::for_each(readers, [](BlockingClient& reader) { reader.send_command({"DBSIZE"}); });
    for (const Duration end_time = world.get_elapsed() + duration; world.get_elapsed() < end_time;
         run_load_for(kStepDuration)) {
      for (BlockingClient& reader : readers) {
        if (reader.has_reply()) {
          expect_whole_transactions(reader.receive_reply());
          ++listing_count;
          reader.send_command({"DBSIZE"});
        }
      }
    }
    return load.commit_count - old_count;
  }
  // Runs the load until the first primary has run `command_name` for the dashboard's `command`.
  void run_until_called(const Command& command, std::string_view command_name) {
    const CommandStatistics& statistics =
        get_primary(0)
            .get_services()
            .statistics.commands[find_command(command_name) - get_command_table().data()];
    dashboard.send_command(command);
    const uint64_t old_count = statistics.call_count;
    while (statistics.call_count == old_count) {
      run_load_for(10us);
    }
  }

  const size_t shard_count;
  Cluster cluster;
  World& world = cluster.get_world();
  ProxyMachine proxy{cluster};
  ProxyMachine dashboard_proxy{cluster};
  BlockingClient dashboard = dashboard_proxy.connect();
  TransactionLoad load{world, proxy, 16, [this](uint64_t number) { return make_checkout(number); }};
  uint64_t listing_count = 0;
};

TEST_F(FencedOperationTest, ListingShowsNoPartOfATransaction) {
  for (const char* mode : {"READWRITE", "READONLY"}) {
    ASSERT_EQ(dashboard.run_command({mode}), "OK");
    for (int round = 0; round < 5; ++round) {
      run_load_for(5ms);
      expect_whole_transactions(run_beside_load({"DBSIZE"}));
      expect_whole_transactions(run_beside_load({"KEYS", "*"}));
    }
  }
}

TEST_F(FencedOperationTest, FlushLeavesNoPartOfATransaction) {
  for (int round = 0; round < 10; ++round) {
    run_load_for(20ms);
    ASSERT_EQ(run_beside_load({"FLUSHALL"}).text, "OK");
    world.run_for(100ms);
    expect_whole_transactions(run_beside_load({"KEYS", "*"}));
  }
}

TEST_F(FencedOperationTest, ContinualListingsOfSeveralProxiesLeaveMostCommits) {
  run_load_for(100ms);
  const uint64_t base_count = count_commits_beside_listings({}, 1s);
  const Duration base_latency = load.max_latency;
  std::list<ProxyMachine> proxies;
  std::vector<BlockingClient> readers;
  for (int index = 0; index < 4; ++index) {
    readers.push_back(proxies.emplace_back(cluster).connect());
    readers.push_back(dashboard_proxy.connect());
  }
  const uint64_t commit_count = count_commits_beside_listings(readers, 1s);
  EXPECT_GT(commit_count, base_count * 85 / 100);
  EXPECT_LT(load.max_latency, base_latency + kListingLease);
  EXPECT_GE(listing_count, readers.size());
}

TEST_F(FencedOperationTest, QueuedListingsShareACooldown) {
  run_load_for(100ms);
  count_commits_beside_listings({}, 100ms);
  const Duration base_latency = std::exchange(load.max_latency, {});
  const Duration start_time = world.get_elapsed();
  std::vector<BlockingClient> readers;
  for (int index = 0; index < 40; ++index) {
    readers.emplace_back(dashboard_proxy.connect()).send_command({"KEYS", "*0"});
  }
  run_load_for(10ms);
  ASSERT_FALSE(run_beside_load({"SCAN", "0", "COUNT", "20000"}).is_error());
  EXPECT_LT(world.get_elapsed() - start_time, 500ms);
  for (BlockingClient& reader : readers) {
    expect_whole_transactions(receive_beside_load(reader));
  }
  constexpr Duration kMaxCooldown = 2s;
  EXPECT_LT(world.get_elapsed() - start_time, kMaxCooldown + std::ssize(readers) * kListingLease);
  run_load_for(50ms);
  EXPECT_LT(load.max_latency, base_latency + 2 * kListingLease);
}

TEST_F(FencedOperationTest, QueuedListingsOfManyProxiesDoNotStarveTransactions) {
  TransactionLoad checkouts{world, proxy, 4,
                            [this](uint64_t number) { return make_checkout(number % 40); }};
  std::list<ProxyMachine> proxies;
  std::list<BlockingClient> readers;
  for (int proxy_index = 0; proxy_index < 16; ++proxy_index) {
    proxies.emplace_back(cluster);
    for (int index = 0; index < 300; ++index) {
      readers.push_back(proxies.back().connect());
    }
  }
  world.run_for(500ms);
  for (BlockingClient& reader : readers) {
    reader.send_command({"KEYS", "*0"});
  }
  for (const Duration end_time = world.get_elapsed() + 60s;
       !readers.empty() && world.get_elapsed() < end_time; world.run_for(1ms)) {
    checkouts.advance_clients();
    for (; !readers.empty() && readers.front().has_reply(); readers.pop_front()) {
      expect_whole_transactions(readers.front().receive_reply());
    }
  }
  EXPECT_EQ(readers.size(), 0);
  for (int step = 0; step < 100; ++step) {
    world.run_for(1ms);
    checkouts.advance_clients();
  }
  constexpr Duration kFenceBudget = 500ms;
  EXPECT_LT(checkouts.max_latency, kFenceBudget + 4 * kListingLease);
}

// A later transaction of a pipeline can be prepared while a fence refuses an earlier one.
TEST_F(FencedOperationTest, PipelinedTransactionsDoNotProlongAFence) {
  BlockingClient writer = proxy.connect();
  ASSERT_EQ(writer.run_transaction(make_checkout(0)), "[OK, OK, OK]");
  world.run_for(100ms);
  dashboard.send_command({"DBSIZE"});
  dashboard_proxy.set_link_reading(get_primary(0), false);
  world.run_for(10ms);
  dashboard_proxy.hold_link(get_primary(2));  // Its fence arrives last.
  dashboard_proxy.set_link_reading(get_primary(0), true);
  world.run_for(3ms);
  const Duration start_time = world.get_elapsed();
  writer.send_command({"MSET", make_key(0, 1), "1", make_key(1, 1), "1"});
  writer.send_command({"MSET", make_key(0, 2), "1", make_key(2, 2), "1"});
  world.run_for(3ms);
  dashboard_proxy.release_links();

  EXPECT_EQ(dashboard.receive_text(), "3");
  EXPECT_EQ(writer.receive_text(), "OK");
  EXPECT_EQ(writer.receive_text(), "OK");
  EXPECT_LT(world.get_elapsed() - start_time, kListingLease);
}

TEST_F(FencedOperationTest, ListingIsRepeatedIfItOutlastsItsFences) {
  run_load_for(20ms);
  for (int round = 0; round < 5; ++round) {
    BlockingClient admin = cluster.connect_to(get_primary(3));
    ASSERT_EQ(admin.run_command({"CLIENT", "PAUSE", "100", "ALL"}), "OK");
    expect_whole_transactions(run_beside_load({"KEYS", "*"}));
    run_load_for(20ms);
  }
}

TEST_F(FencedOperationTest, FencesOfADeadProxyExpire) {
  run_load_for(20ms);
  run_until_called({"DBSIZE"}, "dbsize");
  dashboard_proxy.pause_process(10s);
  EXPECT_GT(count_commits_beside_listings({}, 200ms), 100);
  EXPECT_LT(load.max_latency, 100ms);
}

// An overloaded proxy leaves such prepares all the time.
TEST_F(FencedOperationTest, FenceWaitsForAnOverduePrepareOfAnAvailableDecider) {
  BlockingClient writer = dashboard_proxy.connect();
  ASSERT_EQ(writer.run_transaction(make_checkout(0)), "[OK, OK, OK]");
  run_load_for(20ms);
  proxy.pause_process(10s);
  const Duration start_time = world.get_elapsed();
  dashboard.send_command({"FLUSHALL"});
  world.run_for(10ms);
  writer.send_command({"MSET", make_key(0, 0), "1", make_key(1, 0), "1"});

  EXPECT_EQ(dashboard.receive_text(), "OK");
  EXPECT_LT(world.get_elapsed() - start_time, 2 * kDefaultPrepareTimeout);
  EXPECT_EQ(writer.receive_text(), "OK");
}

TEST_F(FencedOperationTest, ListingBesideADeadShardAddsNoFence) {
  for (Machine* machine : cluster.get_shards()[3].machines) {
    machine->kill_process();
  }
  BlockingClient writer = proxy.connect();
  dashboard.send_command({"DBSIZE"});
  for (uint64_t number = 0; number < 400; number += 4) {
    ASSERT_EQ(writer.run_transaction(make_checkout(number)), "[OK, OK, OK]");
  }
  EXPECT_EQ(proxy.get_services().statistics.cross_shard_retry_count, 0);
}

TEST_F(FencedOperationTest, FlushThatOutlastsItsFencesAnswersUnknown) {
  run_load_for(20ms);
  run_until_called({"FLUSHALL"}, "cluster|emptyslots");
  dashboard_proxy.pause_process(1200ms);
  EXPECT_THAT(receive_beside_load(dashboard).text, StartsWith("UNKNOWN"));
}

TEST_F(FencedOperationTest, ReadsWaitForTheEndOfAFlush) {
  BlockingClient reader = proxy.connect();
  for (const Command& read : std::vector<Command>{
           {"DBSIZE"}, {"EXISTS", make_key(0, 0), make_key(1, 0), make_key(2, 0)}}) {
    for (Duration delay{}; delay < 4ms; delay += kStepDuration) {
      ASSERT_EQ(reader.run_transaction(make_checkout(0)), "[OK, OK, OK]");
      world.run_for(200ms);
      dashboard.send_command({"FLUSHALL"});
      world.run_for(delay);
      dashboard_proxy.hold_link(get_primary(1));
      reader.send_command(read);
      world.run_for(20ms);
      dashboard_proxy.release_links();
      EXPECT_THAT(reader.receive_text(), testing::AnyOf("0", "3"));
      dashboard.receive_reply();
    }
  }
}

class FencesOfManyShardsTest : public FencedOperationTest {
 protected:
  FencesOfManyShardsTest() : FencedOperationTest(120) {}
};

TEST_F(FencesOfManyShardsTest, ListingAndFlushShowNoPartAndDelayLittle) {
  run_load_for(100ms);
  count_commits_beside_listings({}, 100ms);
  const Duration base_latency = std::exchange(load.max_latency, {});
  expect_whole_transactions(run_beside_load({"DBSIZE"}));
  ASSERT_EQ(run_beside_load({"FLUSHALL"}).text, "OK");
  run_load_for(20ms);
  expect_whole_transactions(run_beside_load({"KEYS", "*"}));
  run_load_for(20ms);
  EXPECT_LT(load.max_latency, base_latency + kListingLease);
}

}  // namespace
}  // namespace slotkv::simulation
