// The rate of cross-shard checkouts on hot counters, and their listings.

#include <gtest/gtest-spi.h>

#include "storage/transaction_table.h"
#include "unit/proxy/transaction_load.h"

namespace slotkv::simulation {
namespace {

// Six shards and two proxies, each with its own clients.
class HotCounterTest : public testing::Test {
 protected:
  static constexpr size_t kShardCount = 6;
  static constexpr size_t kClientCount = 48;

  void SetUp() override { world.run_for(100ms); }
  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  static std::string make_key(size_t shard_index, std::string_view name, size_t slot_offset = 1) {
    return get_hash_tag(make_slot(shard_index * kSlotCount / kShardCount + 1 + slot_offset)) +
           std::string(name);
  }
  std::string draw_seat_key(uint64_t number) {
    return make_key(random.draw_below(kShardCount), format_text("seat{}", number),
                    random.draw_below(2000));
  }
  // Counter `index` has a rate proportional to about 1 / (index + 1).
  size_t draw_counter_index() {
    constexpr std::array<uint8_t, 16> kIndexes = {0, 0, 0, 0, 0, 0, 1, 1, 1, 2, 2, 3, 4, 5, 6, 7};
    return kIndexes[random.draw_below(kIndexes.size())];
  }
  static std::string make_counter_key(size_t index) {
    return make_key((index + 3) % kShardCount, format_text("count{}", index));
  }

  void start_load(const TransactionLoad::Generator& generate) { start_load(generate, generate); }
  void start_load(TransactionLoad::Generator generate, TransactionLoad::Generator other_generate) {
    loads.emplace_back(world, proxy, kClientCount, std::move(generate));
    loads.emplace_back(world, other_proxy, kClientCount, std::move(other_generate));
  }
  // Returns the commits of the first two loads.
  uint64_t count_commits(Duration duration) {
    const uint64_t old_count = loads[0].commit_count + loads[1].commit_count;
    for (const Duration end_time = world.get_elapsed() + duration; world.get_elapsed() < end_time;
         world.run_for(100us)) {
      for (TransactionLoad& load : loads) {
        load.advance_clients(/*max_start_count=*/2);
      }
    }
    return loads[0].commit_count + loads[1].commit_count - old_count;
  }
  uint64_t measure_rate() {
    count_commits(600ms);
    return count_commits(200ms);
  }
  std::vector<Command> make_checkout(uint64_t number,
                                     std::initializer_list<size_t> counter_indexes) {
    std::vector<Command> commands = {{"SET", draw_seat_key(number), "sold"}};
    for (const size_t index : counter_indexes) {
      commands.push_back({"INCR", make_counter_key(index)});
    }
    return commands;
  }

  Cluster cluster{{.shard_count = kShardCount}};
  World& world = cluster.get_world();
  Random& random = world.get_random();
  ProxyMachine proxy{cluster, {}};
  ProxyMachine other_proxy{cluster, {}};
  std::deque<TransactionLoad> loads;
};

TEST_F(HotCounterTest, CheckoutsOnVaryingCountersKeepTheirRate) {
  start_load([this](uint64_t number) { return make_checkout(number, {0, 1, 2}); });
  const uint64_t fixed_count = measure_rate();
  loads.clear();
  start_load([this](uint64_t number) {
    return make_checkout(number,
                         {draw_counter_index(), draw_counter_index(), draw_counter_index()});
  });
  EXPECT_GT(measure_rate(), fixed_count / 2);
}

TEST_F(HotCounterTest, CrossShardReadsShareTheLocksOfCheckouts) {
  start_load([this](uint64_t number) { return make_checkout(number, {0, 1, 2}); });
  const uint64_t undisturbed_count = measure_rate();
  loads.emplace_back(world, proxy, 4, [](uint64_t /*number*/) -> std::vector<Command> {
    return {{"MGET", make_counter_key(0), make_counter_key(1), make_counter_key(2)}};
  });
  loads.back().check_reply = [](const std::string& reply) {
    const std::string value = reply.substr(2, reply.find(',') - 2);
    EXPECT_EQ(reply, format_text("[[{0}, {0}, {0}]]", value));
  };
  EXPECT_GT(measure_rate(), undisturbed_count / 2);
  EXPECT_GT(loads.back().commit_count, 100);
}

class HotCounterReadTest : public HotCounterTest {
 protected:
  // Of 1,500 samples. A read shares no lock after a pause of the checkouts.
  static constexpr int kMaxReadLockCount = 100;

  static std::vector<UserCredential> make_credentials() {
    return {{"shop", &get_admin_role(), "secret"},
            {"dashboard", &*std::ranges::find(get_user_roles(), "read-only", &UserRole::name),
             "secret"}};
  }
  static ProxySettings make_proxy_settings() {
    ProxySettings settings;
    settings.common.credentials = make_credentials();
    return settings;
  }

  HotCounterReadTest() {
    for (Machine& machine : cluster.get_machines()) {
      machine.post_input([](Node& node) {
        NodeSettings settings = node.get_services().settings;
        settings.credentials = make_credentials();
        node.replace_credentials(settings);
      });
    }
  }

  // Returns how often a sample has found a read lock, which no checkout can share.
  int count_read_locks_beside_checkouts(ProxyMachine& reader_proxy, const std::string& user_name) {
    for (int index = 0; index < 2; ++index) {
      loads
          .emplace_back(world, shop_proxy, kClientCount,
                        [this](uint64_t number) { return make_checkout(number, {0, 1, 2}); })
          .run_on_each_client({"AUTH", "shop", "secret"});
    }
    count_commits(600ms);
    TransactionLoad& reads = loads.emplace_back(
        world, reader_proxy, 16, [](uint64_t /*number*/) -> std::vector<Command> {
          return {{"MGET", make_counter_key(0), make_counter_key(1), make_counter_key(2)}};
        });
    reads.run_on_each_client({"AUTH", user_name, "secret"});
    reads.check_reply = [](const std::string& reply) {
      const std::string value = reply.substr(2, reply.find(',') - 2);
      EXPECT_EQ(reply, format_text("[[{0}, {0}, {0}]]", value));
    };
    count_commits(200ms);
    int read_lock_count = 0;
    for (int step = 0; step < 500; ++step) {
      count_commits(1ms);
      for (size_t index = 0; index < 3; ++index) {
        const std::string name = make_counter_key(index);
        const Keyspace& keyspace = cluster.find_owner(compute_slot(name))->get_services().keyspace;
        const auto holders =
            keyspace.get_transactions().get_lock_holders(keyspace.get_hasher().make_key(name));
        read_lock_count += !holders.empty() && holders.front().mode == LockMode::kRead ? 1 : 0;
      }
    }
    EXPECT_GT(reads.commit_count, 50);
    return read_lock_count;
  }

  ProxyMachine shop_proxy{cluster, make_proxy_settings()};
};

TEST_F(HotCounterReadTest, UserWhoMayNotWriteSharesTheLocksOfCheckouts) {
  EXPECT_LT(count_read_locks_beside_checkouts(shop_proxy, "dashboard"), kMaxReadLockCount);
}

TEST_F(HotCounterReadTest, ProxyWithoutCheckoutsSharesTheirLocks) {
  ProxyMachine reader_proxy(cluster, make_proxy_settings());
  const int read_lock_count = count_read_locks_beside_checkouts(reader_proxy, "shop");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(read_lock_count, kMaxReadLockCount), "read_lock_count");
}

TEST_F(HotCounterTest, CommonDeciderChangesNoReplyOfATransactionOnOneShard) {
  const auto make_commands = [this](uint64_t number) {
    return make_checkout(number,
                         {draw_counter_index(), draw_counter_index(), draw_counter_index()});
  };
  start_load(make_commands);
  count_commits(600ms);
  BlockingClient client = proxy.connect();
  const auto run_transaction = [&](const std::vector<Command>& commands) {
    std::string reply;
    for (size_t count = TransactionLoad::send_transaction(client, commands); count > 0; --count) {
      for (int step = 0; step < 5000 && !client.has_reply(); ++step) {
        count_commits(1ms);
      }
      reply = client.receive_text();
    }
    return reply;
  };
  for (const size_t index : {0, 1}) {  // At least one of them is not on the common decider.
    const std::string counter_key = make_counter_key(index);
    const std::string large_key = counter_key + "large";
    const std::string offset = std::to_string(17 * kMiB);
    ASSERT_THAT(run_transaction({{"SETRANGE", large_key, offset, "x"}}), StartsWith("["));
    EXPECT_THAT(run_transaction({{"INCR", counter_key}, {"COPY", large_key, large_key + "2"}}),
                StartsWith("["));
    const Machine& owner = *cluster.find_owner(compute_slot(counter_key));
    EXPECT_THAT(run_transaction({{"INCR", counter_key}, {"CLUSTER", "MYID"}}),
                HasSubstr(format_identifier(owner.get_services().log.get_node_id())));
  }
}

TEST_F(HotCounterTest, ScanThatCoversLockedKeysStallsNoCheckout) {
  loads.emplace_back(world, proxy, 8, [this](uint64_t number) {
    std::vector<Command> commands = {
        {"SET", make_key(0, format_text("order{}", random.draw_below(200))), "1"},
        {"INCR", make_counter_key(0)}};
    if (number % 4 == 0) {
      commands.push_back({"SCAN", "0", "MATCH", "*order*", "COUNT", "10"});
    }
    return commands;
  });
  loads.emplace_back(world, other_proxy, 0, nullptr);
  EXPECT_GT(count_commits(2s), 200);
  EXPECT_LT(loads[0].max_latency, kDefaultPrepareTimeout);
}

TEST_F(HotCounterTest, ScanRefusesNoCopyOfAnotherShardsKey) {
  BlockingClient client = proxy.connect();
  BlockingClient other_client = other_proxy.connect();
  const std::string source_key = make_key(1, "source");
  const std::string counter_key = make_key(0, "sold");
  ASSERT_EQ(other_client.run_command({"SET", source_key, "1"}), "OK");
  std::vector<Command> commands = {{"EXISTS", make_key(1, "seat")}, {"INCR", counter_key}};
  for (int index = 0; index < 10; ++index) {
    ASSERT_THAT(client.run_transaction(commands), StartsWith("["));
  }
  world.run_for(100ms);
  proxy.hold_link(*cluster.find_owner(compute_slot(counter_key)));
  commands.push_back({"SCAN", "0", "MATCH", "*cart", "COUNT", "100000"});
  TransactionLoad::send_transaction(client, commands);
  world.run_for(20ms);
  EXPECT_EQ(other_client.run_command({"COPY", source_key, make_key(2, "cart")}), "1");
}

// Each checkout adds one seat to one shard, and lists all of them.
TEST_F(HotCounterTest, ScanShowsExactlyTheEarlierCheckouts) {
  uint64_t seat_count = 0;
  const auto make_commands = [&](uint64_t /*number*/) -> std::vector<Command> {
    ++seat_count;
    return {{"SET", make_key(0, format_text("seat{}", seat_count), seat_count % 7), "sold"},
            {"INCR", make_counter_key(0)},
            {"SCAN", "0", "MATCH", "*seat*", "COUNT", "100000"}};
  };
  for (ProxyMachine* machine : {&proxy, &other_proxy}) {
    loads.emplace_back(world, *machine, 3, make_commands).check_reply =
        [](const std::string& reply) {
          const std::string_view keys = std::string_view(reply).substr(reply.find("[0, ["));
          EXPECT_THAT(reply, StartsWith(format_text("[OK, {}, ", std::ranges::count(keys, ','))));
        };
  }
  EXPECT_GT(count_commits(1s), 50);
}

// The counter on the first shard is hot, and the listings cover the second shard.
class RemoteListingTest : public ProxyTest {
 protected:
  void SetUp() override {
    for (int index = 0; index < 10; ++index) {
      ASSERT_THAT(application.run_transaction({{"EXISTS", foreign_key}, {"INCR", key}}),
                  StartsWith("["));
    }
    world.run_for(100ms);
  }
  void send_listing(const Command& listing) {
    TransactionLoad::send_transaction(application,
                                      {{"EXISTS", foreign_key}, {"INCR", key}, listing});
  }
  std::string receive_listing() {
    for (int index = 0; index < 4; ++index) {
      application.receive_reply();
    }
    const Reply reply = application.receive_reply();
    return format_reply(reply.elements.empty() ? reply : reply.elements.back());
  }

  BlockingClient foreign_client = cluster.connect_to(foreign_primary);
  const std::string cart_key = make_key(kForeignSlot + 5, "cart");
};

TEST_F(RemoteListingTest, RandomKeyPrecedesALaterDeletionOfItsOnlyMatch) {
  ASSERT_EQ(foreign_client.run_command({"SET", cart_key, "1"}), "OK");
  // The lock of `foreign_key` delays the transaction.
  proxy.hold_link(primary);
  other_application.send_command({"MSET", other_key, "1", foreign_key, "1"});
  world.run_for(10ms);
  send_listing({"RANDOMKEY", "MATCH", "*cart"});
  application.send_command({"DEL", cart_key});
  world.run_for(20ms);
  proxy.release_links();
  EXPECT_EQ(receive_listing(), cart_key);
  EXPECT_EQ(application.receive_text(), "1");
}

TEST_F(RemoteListingTest, ListingKeepsItsOrderInAPipeline) {
  // The locked `foreign_key` delays the first write, and the requests behind it on that circuit.
  for (const Command& listing :
       {Command{"SCAN", "0", "MATCH", "*cart"}, {"RANDOMKEY", "MATCH", "*cart"}}) {
    for (const bool is_deletion : {false, true}) {
      const std::string locked_key = foreign_key + "locked" + listing[0];
      proxy.hold_link(primary);
      other_application.send_command({"MSET", other_key + listing[0], "1", locked_key, "1"});
      world.run_for(10ms);
      application.send_command({"SET", locked_key, "2"});
      application.send_command(is_deletion ? Command{"DEL", cart_key}
                                           : Command{"SET", cart_key, "1"});
      send_listing(listing);
      world.run_for(20ms);
      proxy.release_links();
      application.receive_reply();
      application.receive_reply();
      EXPECT_EQ(receive_listing().find("cart") == std::string::npos, is_deletion);
      ASSERT_EQ(other_application.receive_text(), "OK");
      world.run_for(50ms);
    }
  }
  send_listing({"SCAN", "0"});
  application.send_command({"SET", cart_key, "1"});
  EXPECT_THAT(receive_listing(), testing::Not(HasSubstr("cart")));
}

TEST_F(RemoteListingTest, ListingThatCoversACopiedKeyRunsOnTheDecider) {
  EXPECT_EQ(
      application.run_transaction(
          {{"EXISTS", foreign_key}, {"INCR", key}, {"COPY", key, foreign_key}, {"SCAN", "0"}}),
      format_text("[0, 11, 1, [0, [{}]]]", foreign_key));
}

TEST_F(RemoteListingTest, ErrorNamesTheFirstFailedCommand) {
  EXPECT_THAT(application.run_transaction({{"EXISTS", foreign_key}, {"INCR", key}, {"SCAN", "x"}}),
              StartsWith("-EXECABORT Transaction rolled back: command 3 (SCAN)"));
  EXPECT_THAT(
      application.run_transaction(
          {{"ASSERT", foreign_key, "EXISTS"}, {"INCR", key}, {"SCAN", "0", "MATCH", "*cart"}}),
      StartsWith("-EXECABORT Transaction rolled back: command 1 (ASSERT)"));
  EXPECT_EQ(application.run_command({"GET", key}), "10");
}

TEST_F(ProxyTest, ReadOfHotCountersPassesAPauseOfWrites) {
  const std::vector<Command> checkout = {{"INCR", key}, {"INCR", foreign_key}};
  for (int index = 0; index < 10; ++index) {
    ASSERT_THAT(application.run_transaction(checkout), StartsWith("["));
  }
  ASSERT_EQ(application.run_command({"CLIENT", "PAUSE", "2000", "WRITE"}), "OK");
  TransactionLoad::send_transaction(application, checkout);
  world.run_for(1ms);
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(other_application.run_command({"MGET", key, foreign_key}), "[10, 10]");
  EXPECT_LT(world.get_elapsed() - start_time, 1s);
}

TEST_F(ProxyTest, ShardOfALargeKeyDecides) {
  for (const auto& [source, target] :
       {std::pair(key + "1", foreign_key + "1"), std::pair(foreign_key + "2", key + "2")}) {
    Command push = {"RPUSH", source};
    push.resize(2000, std::string(100, 'x'));
    ASSERT_EQ(application.run_command(push), "1998");
    const auto move_jobs = [&] {
      const Machine& decider = *cluster.find_owner(compute_slot(source));
      const uint64_t old_count = count_calls(decider, "lmove");
      for (int index = 0; index < 20; ++index) {
        EXPECT_EQ(application.run_command({"LMOVE", source, target, "LEFT", "LEFT"}), push.back());
      }
      return count_calls(decider, "lmove") - old_count;
    };
    move_jobs();
    EXPECT_EQ(move_jobs(), 20);
  }
}

}  // namespace
}  // namespace slotkv::simulation
