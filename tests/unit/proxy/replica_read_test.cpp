#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

class ProxyReplicaReadTest : public ProxyTest {
 protected:
  explicit ProxyReplicaReadTest(ProxySettings settings = {}) : ProxyTest(std::move(settings)) {
    application.run_command({"READONLY"});
    application.run_command({"SET", key, "0"});
  }

  Machine& reader = find_reader();
};

TEST_F(ProxyReplicaReadTest, ReadsItsOwnWritesOnAReplica) {
  network.set_extra_delay(reader, {.input = 3ms});
  for (int value = 1; value <= 20; ++value) {
    ASSERT_EQ(application.run_command({"INCR", key}), std::to_string(value));
    ASSERT_EQ(application.run_command({"GET", key}), std::to_string(value));
  }
  EXPECT_EQ(count_calls(reader, "get"), 20);
}

TEST_F(ProxyReplicaReadTest, PipelinedReadsAndWritesTakeEffectInOrder) {
  reader.pause_process(10ms);
  for (int index = 0; index < 20; ++index) {
    application.send_command({"GET", key});
    application.send_command({"INCR", key});
  }
  for (int value = 0; value < 20; ++value) {
    ASSERT_EQ(application.receive_text(), std::to_string(value));
    ASSERT_EQ(application.receive_text(), std::to_string(value + 1));
  }
}

TEST_F(ProxyReplicaReadTest, DoesNotReadACopyFromBeforeTheSlotLeftAndReturned) {
  ASSERT_EQ(application.run_command({"GET", key}), "0");
  network.isolate_machine(reader);
  start_migration(1);
  ASSERT_TRUE(world.run_until([&] { return cluster.find_owner(Slot{1}) == &foreign_primary; }, 1s));
  // A refusal would give `application` a newer position of the first shard.
  ASSERT_EQ(other_application.run_command({"GET", key}), "0");
  ASSERT_EQ(application.run_command({"INCR", key}), "1");
  world.run_for(20ms);
  start_migration(1);
  ASSERT_TRUE(world.run_until([&] { return cluster.find_owner(Slot{1}) == &primary; }, 1s));
  ASSERT_EQ(other_application.run_command({"GET", key}), "1");
  EXPECT_EQ(application.run_command({"GET", key}), "1");
}

TEST_F(ProxyReplicaReadTest, HedgesALateReadAndAvoidsThatReplica) {
  reader.pause_process(200ms);
  const Duration start_time = world.get_elapsed();
  for (int index = 0; index < 5; ++index) {
    EXPECT_EQ(application.run_command({"GET", key}), "0");
  }
  EXPECT_LT(world.get_elapsed() - start_time, 50ms);
  EXPECT_EQ(get_statistics().hedged_request_count, 1);
  EXPECT_EQ(count_calls(primary, "get"), 0);
}

TEST_F(ProxyReplicaReadTest, ReadsContinueWhenTheirReplicaIsKilled) {
  application.send_command({"GET", key});
  reader.kill_process();
  EXPECT_EQ(application.receive_text(), "0");
}

TEST_F(ProxyReplicaReadTest, PrefersTheMemberInItsOwnZone) {
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    ASSERT_EQ(cluster.connect_to(*machine).run_command(
                  {"CONFIG", "SET", "availability-zone", machine->get_name()}),
              "OK");
  }
  world.run_for(1s);
  std::deque<ProxyMachine> proxies;
  for (const Machine* machine : {&primary, &replica, &other_replica}) {
    ProxySettings settings;
    settings.common.profile.zone = machine->get_name();
    BlockingClient zoned_client = proxies.emplace_back(cluster, settings).connect();
    world.run_for(100ms);
    zoned_client.run_command({"READONLY"});
    EXPECT_EQ(zoned_client.run_command({"GET", key}), "0");
    EXPECT_EQ(count_calls(*machine, "get"), 1) << machine->get_name();
  }
}

// The slot of `key` has moved to the shard of `foreign_key`. Of the former owner, the proxy hears
// only a replica that has missed the migration.
class ProxyJoinedSlotsTest : public ProxyReplicaReadTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(application.run_command({"GET", key}), "0");
    network.isolate_machine(reader);
    hold_seed_links(&reader);
    start_migration(1);
    ASSERT_TRUE(
        world.run_until([&] { return cluster.find_owner(Slot{1}) == &foreign_primary; }, 1s));
    world.run_for(20ms);
  }
};

TEST_F(ProxyJoinedSlotsTest, ReadsItsOwnWriteAfterAMigrationHasJoinedTwoSlots) {
  ASSERT_EQ(application.run_command({"MSET", foreign_key, "paid", key, "sold"}), "OK");
  EXPECT_EQ(application.run_command({"GET", key}), "sold");
}

TEST_F(ProxyJoinedSlotsTest, ReadsItsOwnWriteOfAnUndeclaredKey) {
  ASSERT_EQ(application.run_command({"EVAL",
                                     "return redis.call('MSET', KEYS[1], 'paid', ARGV[1], 'sold')",
                                     "1", foreign_key, key}),
            "OK");
  EXPECT_EQ(application.run_command({"GET", key}), "sold");
}

TEST_F(ProxyReplicaReadTest, ExpensiveReadStaysOnAReplicaThatItsPrimaryHears) {
  proxy.hold_link(reader);
  application.send_command({"GET", key});
  application.send_command({"SINTERCARD", "2", other_key, other_key});
  world.run_for(5s);
  EXPECT_FALSE(application.has_reply());
  world.run_for(1s);
  EXPECT_TRUE(application.has_reply());
  EXPECT_EQ(application.receive_text(), "0");
  EXPECT_EQ(application.receive_text(), "0");
}

TEST_F(ProxyReplicaReadTest, ExpensiveReadLeavesAPausedReplica) {
  reader.pause_process(10s);
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(application.run_command({"KEYS", "*"}), "[" + key + "]");
  EXPECT_LT(world.get_elapsed() - start_time, 600ms);
}

class ProxyUnhedgedReadTest : public ProxyReplicaReadTest {
 protected:
  ProxyUnhedgedReadTest() : ProxyReplicaReadTest({.hedge_delay = {}}) {}
};

TEST_F(ProxyUnhedgedReadTest, ReadOfASmallKeyLeavesTwoSilentReplicas) {
  world.run_for(2s);
  proxy.hold_link(replica);
  proxy.hold_link(other_replica);
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(application.run_command({"BITCOUNT", key}), "2");
  EXPECT_LT(world.get_elapsed() - start_time, 1500ms);
}

class ProxyLargeKeyTest : public ProxyReplicaReadTest {
 protected:
  ProxyLargeKeyTest() {
    client.run_command({"SETRANGE", other_key, std::to_string(16 * kMiB), "x"});
    world.run_for(2s);
  }

  uint64_t count_shard_calls(std::string_view name) const {
    return count_calls(primary, name) + count_calls(replica, name) +
           count_calls(other_replica, name);
  }
};

TEST_F(ProxyLargeKeyTest, ReadStaysOnAReplicaThatItsPrimaryHears) {
  proxy.hold_link(reader);
  application.send_command({"BITCOUNT", other_key});
  world.run_for(2s);
  proxy.release_links();
  EXPECT_EQ(application.receive_text(), "4");
  EXPECT_EQ(count_shard_calls("bitcount"), 1);
}

TEST_F(ProxyLargeKeyTest, ReadLeavesAPausedReplica) {
  reader.pause_process(10s);
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(application.run_command({"BITCOUNT", other_key}), "4");
  EXPECT_LT(world.get_elapsed() - start_time, 600ms);
}

TEST_F(ProxyLargeKeyTest, ReadOfASmallKeyIsHedged) {
  proxy.hold_link(reader);
  const Duration start_time = world.get_elapsed();
  application.send_command({"BITCOUNT", key});
  application.send_command({"STRLEN", other_key});
  EXPECT_EQ(application.receive_text(), "2");
  EXPECT_EQ(application.receive_text(), std::to_string(16 * kMiB + 1));
  EXPECT_LT(world.get_elapsed() - start_time, 50ms);
}

}  // namespace
}  // namespace slotkv::simulation
