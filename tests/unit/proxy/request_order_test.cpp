#include "unit/proxy/transaction_load.h"

namespace slotkv::simulation {
namespace {

using ProxyOrderTest = ProxyTest;

// Its reply is too large for the log.
Command make_unlogged_write(const std::string& key) {
  return {"EVAL", "redis.call('SET', KEYS[1], 'held') return string.rep('x', 5000000)", "1", key};
}

TEST_F(ProxyOrderTest, WriteOfAnAbandonedLinkDoesNotFollowALaterOne) {
  proxy.hold_link(primary);
  application.send_command({"SET", key, "held"});
  world.run_for(5s);
  ASSERT_EQ(application.receive_text(), "OK");
  ASSERT_EQ(application.run_command({"SET", key, "sold"}), "OK");
  proxy.release_links();
  EXPECT_EQ(application.run_command({"GET", key}), "sold");
}

TEST_F(ProxyOrderTest, AbandonedWriteDoesNotRunInALaterTerm) {
  proxy.hold_link(primary);
  application.send_command({"SET", key, "held"});
  world.run_for(5ms);
  transfer_leadership(replica);
  ASSERT_EQ(application.receive_text(), "OK");
  ASSERT_EQ(application.run_command({"SET", key, "sold"}), "OK");
  transfer_leadership(primary);
  proxy.release_links();
  EXPECT_EQ(application.run_command({"GET", key}), "sold");
}

TEST_F(ProxyOrderTest, WriteIsRefusedIfItsSlotHasLeftAndReturned) {
  proxy.hold_link(primary);
  application.send_command({"SET", key, "held"});
  world.run_for(5ms);
  proxy.kill_process();
  migrate_slot(1);
  ASSERT_EQ(cluster.connect_to(foreign_primary).run_command({"SET", key, "sold"}), "OK");
  migrate_slot(1);
  proxy.release_links();
  EXPECT_EQ(client.run_command({"GET", key}), "sold");
}

TEST_F(ProxyOrderTest, ReadAfterAnUnknownWriteGoesToThePrimaryOnce) {
  application.run_command({"READONLY"});
  proxy.set_link_reading(primary, false);
  application.send_command(make_unlogged_write(key));
  world.run_for(5ms);
  proxy.reset_link(primary);
  ASSERT_THAT(application.receive_text(), StartsWith("-UNKNOWN"));
  const std::string value = application.run_command({"GET", key});
  world.run_for(200ms);
  EXPECT_EQ(application.run_command({"GET", key}), value);
  EXPECT_EQ(count_calls(primary, "get"), 1);
}

TEST_F(ProxyOrderTest, ReadAfterAMessageSeesTheOutcomeOfAnUnknownWrite) {
  application.run_command({"READONLY"});
  primary.stall_disk(200ms);
  application.send_command(make_unlogged_write(key));
  world.run_for(5ms);
  proxy.reset_link(primary);
  ASSERT_THAT(application.receive_text(), StartsWith("-UNKNOWN"));
  ASSERT_EQ(application.run_command({"SPUBLISH", key, "message"}), "0");

  const std::string value = application.run_command({"GET", key});
  world.run_for(500ms);
  EXPECT_EQ(application.run_command({"GET", key}), value);
}

TEST_F(ProxyOrderTest, RequestIsNotRetriedWhereALaterOneHasRun) {
  hold_seed_links();
  application.send_command(
      {"EVAL", "return redis.call('SET', ARGV[1], 'held')", "1", key, foreign_key});
  application.send_command({"SET", foreign_key, "sold"});
  migrate_slot(1);
  proxy.release_links();
  EXPECT_THAT(application.receive_text(), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(application.receive_text(), "OK");
  EXPECT_EQ(application.run_command({"GET", foreign_key}), "sold");
}

// The parameter delays the copy.
class ProxyAnnouncementTest : public ProxyTest, public testing::WithParamInterface<Duration> {};
INSTANTIATE_TEST_SUITE_P(CopyDelays, ProxyAnnouncementTest, testing::Values(0ms, 50ms));

TEST_P(ProxyAnnouncementTest, MigrationFailsNoRequestAndKeepsTheOrder) {
  constexpr int kPairCount = 1000;
  // On the target, DBSIZE counts the keys of both slots.
  const std::string source = "redis.call('SET', KEYS[1], 1) return redis.call('DBSIZE')";
  foreign_primary.pause_process(GetParam());
  start_migration(1);
  world.run_for(GetParam());
  for (int index = 0; index < kPairCount; ++index) {
    application.send_command({"EVAL", source, "1", key + std::to_string(index)});
    application.send_command({"SET", foreign_key + std::to_string(index), "1"});
    world.run_for(200us);
  }
  ASSERT_EQ(cluster.find_owner(Slot{1}), &foreign_primary);
  for (int index = 0; index < kPairCount; ++index) {
    ASSERT_THAT(application.receive_text(),
                testing::AnyOf(std::to_string(index + 1), std::to_string(2 * index + 1)));
    ASSERT_EQ(application.receive_text(), "OK");
  }
}

TEST_F(ProxyOrderTest, LongCopyHoldsNoRequestForItsTarget) {
  for (Machine* machine : cluster.get_shards()[1].machines) {
    network.cut_link(primary, *machine);
  }
  start_migration(1);
  world.run_for(50ms);
  proxy.hold_link(primary);
  application.send_command({"SET", key, "1"});
  application.send_command({"SET", foreign_key, "1"});
  world.run_for(10ms);
  EXPECT_EQ(count_calls(foreign_primary, "set"), 1);
}

TEST_F(ProxyOrderTest, SentRequestReservesTheTargetOfALaterAnnouncement) {
  const auto is_announced = [&] {
    return proxy.get_services().routes.find_next_owner(Slot{1}) != nullptr;
  };
  for (Machine* machine : cluster.get_shards()[1].machines) {
    network.cut_link(primary, *machine);
  }
  start_migration(1);
  world.run_for(50ms);
  ASSERT_FALSE(is_announced());
  network.restore_all_links();
  ASSERT_EQ(cluster.connect_to(primary).run_command({"CLIENT", "PAUSE", "900", "ALL"}), "OK");
  application.send_command({"GET", key});
  ASSERT_TRUE(world.run_until(is_announced, 800ms));
  application.send_command({"GET", foreign_key});
  world.run_for(10ms);
  EXPECT_EQ(count_calls(foreign_primary, "get"), 0);
  EXPECT_EQ(application.receive_text(), "nil");
  EXPECT_EQ(application.receive_text(), "nil");
}

TEST_F(ProxyOrderTest, MessageWaitsForARedirectedWrite) {
  hold_seed_links();
  application.send_command({"SET", other_key, "1"});
  application.send_command({"SET", key, "1"});
  application.send_command({"PUBLISH", "orders", key});
  migrate_slot(1);
  proxy.hold_link(foreign_primary);
  ASSERT_EQ(count_calls(primary, "publish"), 0);
  proxy.release_links(&foreign_primary);
  world.run_for(100ms);
  EXPECT_EQ(count_calls(primary, "publish"), 0);
  proxy.release_links();
  for (const char* expected : {"OK", "OK", "0"}) {
    EXPECT_EQ(application.receive_text(), expected);
  }
}

TEST_F(ProxyOrderTest, ReceivedRequestsRunAfterTheClientHasClosed) {
  primary.pause_process(10ms);
  application.send_command({"INCR", key});
  application.send_command({"CLIENT", "SETNAME", "job"});
  application.send_command({"INCR", key});
  world.run_for(5ms);
  application.get_socket().close_socket();
  world.run_for(100ms);
  EXPECT_EQ(other_application.run_command({"GET", key}), "2");
  EXPECT_EQ(proxy.get_services().clients.get_totals().client_count, 1);
}

TEST_F(ProxyOrderTest, ReadThatHasOvertakenARedirectedRequestIsRepeated) {
  hold_seed_links();
  application.send_command({"GET", key});
  application.send_command({"GET", foreign_key});
  migrate_slot(1);
  application.send_command({"ECHO", "local"});
  ASSERT_EQ(
      cluster.connect_to(foreign_primary).run_command({"MSET", key, "sold", foreign_key, "paid"}),
      "OK");
  proxy.release_links();
  for (const char* expected : {"sold", "paid", "local"}) {
    EXPECT_EQ(application.receive_text(), expected);
  }
}

// A write to the first of three shards is redirected to the second, which has run later reads.
class RepeatedReadTest : public testing::Test {
 protected:
  void SetUp() override {
    world.run_for(100ms);
    ASSERT_EQ(application.run_command({"SET", counter_key, "1"}), "OK");
    ASSERT_EQ(application.run_command({"SET", third_key, "1"}), "OK");
  }
  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  // Pipelines the write and `reads`, and increments `counter_key` before the redirect arrives.
  // Returns the reply to the write.
  std::string redirect_write_before(const std::vector<Command>& reads) {
    const Shard& source = cluster.get_shards()[0];
    Machine& target = *cluster.get_shards()[1].machines[0];
    for (const Machine* machine : source.machines) {
      proxy.hold_link(*machine);
    }
    application.send_command({"SET", get_hash_tag(make_slot(1)), "1"});
    for (const Command& read : reads) {
      application.send_command(read);
    }
    world.run_for(50ms);
    EXPECT_EQ(cluster.connect_to(target).run_command({"INCR", counter_key}), "2");
    EXPECT_EQ(cluster.connect_to(*source.machines[0])
                  .run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                                format_identifier(target.get_services().log.get_node_id())}),
              "OK");
    world.run_for(500ms);
    proxy.release_links();
    return application.receive_text();
  }

  Cluster cluster{{.shard_count = 3}};
  World& world = cluster.get_world();
  ProxyMachine proxy{cluster, {}};
  BlockingClient application = proxy.connect();
  const std::string counter_key = get_hash_tag(make_slot(8000));
  const std::string third_key = get_hash_tag(make_slot(15000));
  const Command script = {"EVAL_RO", "return redis.call('GET', KEYS[1])", "2", counter_key,
                          third_key};
};

TEST_F(RepeatedReadTest, ReadIsNotRepeatedAfterALaterCrossShardScript) {
  EXPECT_THAT(redirect_write_before({{"GET", counter_key}, script}), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_EQ(application.receive_text(), "1");
}

TEST_F(RepeatedReadTest, ReadIsNotRepeatedAfterALaterCrossShardListing) {
  EXPECT_THAT(redirect_write_before({{"GET", counter_key},
                                     {"MULTI"},
                                     {"GET", counter_key},
                                     {"GET", third_key},
                                     {"RANDOMKEY"},
                                     {"EXEC"}}),
              StartsWith("-TRYAGAIN"));
  for (const char* expected : {"1", "OK", "QUEUED", "QUEUED", "QUEUED"}) {
    EXPECT_EQ(application.receive_text(), expected);
  }
  EXPECT_THAT(application.receive_text(), StartsWith("[1, 1, "));
}

TEST_F(RepeatedReadTest, ReadIsRepeatedAfterAnEarlierCrossShardScript) {
  EXPECT_EQ(redirect_write_before({script, {"GET", counter_key}}), "OK");
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_EQ(application.receive_text(), "2");
}

TEST_F(RepeatedReadTest, ReadIsRepeatedBeforeALaterCrossShardMget) {
  EXPECT_EQ(redirect_write_before({{"GET", counter_key}, {"MGET", counter_key, third_key}}), "OK");
  EXPECT_EQ(application.receive_text(), "2");
  EXPECT_EQ(application.receive_text(), "[2, 1]");
}

// A script has its declared key on the first of three shards, and its undeclared key on the second.
// The third decides the cross-shard requests, and the declared key moves to the second.
class UndeclaredKeyOrderTest : public RepeatedReadTest {
 protected:
  void start_migration() {
    EXPECT_EQ(cluster.connect_to(source).run_command(
                  {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                   format_identifier(target.get_services().log.get_node_id())}),
              "OK");
  }
  void hold_source_links() {
    for (const Machine* machine : cluster.get_shards()[0].machines) {
      proxy.hold_link(*machine);
    }
  }
  void redirect_script_before(const Command& later) {
    hold_source_links();
    application.send_command(increment);
    application.send_command(later);
    start_migration();
    world.run_for(500ms);
    proxy.release_links();
  }

  Machine& source = *cluster.get_shards()[0].machines[0];
  Machine& target = *cluster.get_shards()[1].machines[0];
  const Command increment = {"EVAL", "return redis.call('INCR', ARGV[1])", "1",
                             get_hash_tag(make_slot(1)), counter_key};
};

TEST_F(UndeclaredKeyOrderTest, ScriptIsNotRetriedAfterALaterCrossShardWrite) {
  redirect_script_before({"MSET", third_key, "10", counter_key, "10"});
  EXPECT_THAT(application.receive_text(), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(application.receive_text(), "OK");
  EXPECT_EQ(application.run_command({"GET", counter_key}), "10");
}

TEST_F(UndeclaredKeyOrderTest, ScriptIsNotRetriedAfterALaterCrossShardRead) {
  redirect_script_before({"MGET", third_key, counter_key});
  EXPECT_THAT(application.receive_text(), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(application.receive_text(), "[1, 1]");
}

TEST_F(UndeclaredKeyOrderTest, RedirectedScriptPrecedesALaterUndecidedWrite) {
  proxy.hold_link(target);
  redirect_script_before({"MSET", third_key, "10", counter_key, "10"});
  EXPECT_EQ(application.receive_text(), "2");
  EXPECT_EQ(application.receive_text(), "OK");
  EXPECT_EQ(application.run_command({"GET", counter_key}), "10");
}

TEST_F(UndeclaredKeyOrderTest, RedirectedScriptFollowsAnEarlierCrossShardRead) {
  Machine& decider = *cluster.get_shards()[2].machines[0];
  ASSERT_EQ(cluster.connect_to(decider).run_command({"CLIENT", "PAUSE", "900", "WRITE"}), "OK");
  application.send_command({"SET", third_key, "5"});
  application.send_command({"MGET", third_key, counter_key});
  hold_source_links();
  application.send_command(increment);
  start_migration();
  world.run_for(300ms);
  proxy.release_links();
  for (const char* expected : {"OK", "[5, 1]", "2"}) {
    EXPECT_EQ(application.receive_text(), expected);
  }
}

TEST_F(UndeclaredKeyOrderTest, AnnouncedMigrationFailsNoScriptBeforeCrossShardWrites) {
  constexpr int kPairCount = 500;
  const std::string prefix = get_hash_tag(make_slot(1));
  start_migration();
  for (int index = 0; index < kPairCount; ++index) {
    const std::string suffix = std::to_string(index);
    application.send_command({"EVAL", "return redis.call('INCR', KEYS[1])", "1", prefix});
    application.send_command({"MSET", third_key + suffix, "1", counter_key + suffix, "1"});
    world.run_for(200us);
  }
  ASSERT_EQ(cluster.find_owner(Slot{1}), &target);
  for (int index = 0; index < kPairCount; ++index) {
    ASSERT_EQ(application.receive_text(), std::to_string(index + 1));
    ASSERT_EQ(application.receive_text(), "OK");
  }
}

// A key of the second shard is too large for a copy, so that shard becomes the decider.
class MovedDeciderTest : public RepeatedReadTest {
 protected:
  void SetUp() override {
    RepeatedReadTest::SetUp();
    ASSERT_EQ(application.run_command({"SETRANGE", large_key, "2000000", "x"}), "2000001");
  }

  const std::string large_key = counter_key + "large";
};

TEST_F(MovedDeciderTest, ScriptWithDeclaredKeysRunsAfterALaterWriteOfAnotherKey) {
  application.send_command({"EVAL",
                            "redis.call('INCR', KEYS[1]) return redis.call('APPEND', KEYS[2], 'x')",
                            "2", third_key, large_key});
  application.send_command({"INCR", counter_key});
  EXPECT_EQ(application.receive_text(), "2000002");
  EXPECT_EQ(application.receive_text(), "2");
}

TEST_F(MovedDeciderTest, ScriptUsesNoUndeclaredKeyAfterALaterWrite) {
  application.send_command({"EVAL", "redis.call('INCR', KEYS[1]) redis.pcall('DEL', ARGV[1])", "2",
                            third_key, large_key, counter_key});
  application.send_command({"INCR", counter_key});
  EXPECT_THAT(application.receive_text(), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(application.receive_text(), "2");
  EXPECT_EQ(application.run_command({"MGET", third_key, counter_key}), "[1, 2]");
}

TEST_F(MovedDeciderTest, ShardChannelDoesNotPinTheDecider) {
  EXPECT_EQ(application.run_transaction(
                {{"EVAL", "return redis.call('APPEND', KEYS[2], 'x')", "2", third_key, large_key},
                 {"SPUBLISH", get_hash_tag(make_slot(1)), "message"}}),
            "[2000002, 0]");
}

// A cross-shard request awaits its participant on the third shard while a slot leaves the first.
class MigrationDuringAttemptTest : public UndeclaredKeyOrderTest {
 protected:
  void pause_participant() {
    ASSERT_EQ(cluster.connect_to(*cluster.get_shards()[2].machines[0])
                  .run_command({"CLIENT", "PAUSE", "900", "WRITE"}),
              "OK");
  }

  const std::string moved_key = get_hash_tag(make_slot(1));
  const std::string kept_key = get_hash_tag(make_slot(2));
};

TEST_F(MigrationDuringAttemptTest, TransactionsThatShareACounterKeepTheirOrder) {
  for (int index = 0; index < 20; ++index) {
    application.run_transaction({{"INCR", moved_key}, {"INCR", kept_key}, {"GET", third_key}});
    application.run_transaction({{"INCR", moved_key}, {"INCR", kept_key}, {"INCR", counter_key}});
  }
  pause_participant();
  TransactionLoad::send_transaction(
      application, {{"INCR", counter_key}, {"INCR", moved_key}, {"INCR", third_key}});
  TransactionLoad::send_transaction(application, {{"INCR", counter_key}, {"INCR", kept_key}});
  world.run_for(20ms);
  start_migration();
  for (const char* expected :
       {"OK", "QUEUED", "QUEUED", "QUEUED", "[22, 41, 2]", "OK", "QUEUED", "QUEUED", "[23, 41]"}) {
    EXPECT_EQ(application.receive_text(), expected);
  }
}

// The listing of a checkout covers the shard of `moved_key`, which is not its hottest key.
class ListingDuringMigrationTest : public MigrationDuringAttemptTest {
 protected:
  void send_checkout(const std::string& hot_key, const Command& listing) {
    std::vector<Command> commands = {
        {"SET", moved_key + "order", "1"}, {"EXISTS", third_key}, {"INCR", hot_key}};
    for (int index = 0; index < 20; ++index) {
      application.run_transaction({commands[0], commands[1], commands[2]});
      application.run_transaction({commands[2], commands[1]});
    }
    world.run_for(100ms);
    pause_participant();
    commands[1] = {"SET", third_key, "1"};
    commands.push_back(listing);
    TransactionLoad::send_transaction(application, commands);
  }
  std::string receive_checkout() {
    for (int index = 0; index < 5; ++index) {
      application.receive_reply();
    }
    return application.receive_text();
  }
};

TEST_F(ListingDuringMigrationTest, RandomKeyOmitsTheKeyOfALaterRequest) {
  send_checkout(counter_key, {"RANDOMKEY", "MATCH", "*seat"});
  application.send_command({"SET", moved_key + "seat", "1"});
  world.run_for(20ms);
  start_migration();
  EXPECT_THAT(receive_checkout(), testing::EndsWith(", nil]"));
}

TEST_F(ListingDuringMigrationTest, ScanFollowsItsFirstKeyAwayFromTheHotCounter) {
  send_checkout(kept_key, {"SCAN", "0", "MATCH", "*seat", "COUNT", "100000"});
  world.run_for(20ms);
  start_migration();
  EXPECT_THAT(receive_checkout(), testing::EndsWith(", [0, []]]"));
}

}  // namespace
}  // namespace slotkv::simulation
