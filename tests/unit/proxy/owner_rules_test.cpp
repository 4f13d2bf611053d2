// Each rule of a key's owner, for each path that a write can take through a proxy.

#include "simulation/recording_subscriber.h"
#include "storage/effects/slot_copier.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;

enum class WritePath : uint8_t { kPlain, kPrepared, kCopied };

// The first shard owns the keys under test, and the other one decides.
class OwnerRulesTest : public ProxyTest, public testing::WithParamInterface<WritePath> {
 protected:
  // The only key of `command` is its first argument. The decider deletes a key after it.
  static void send_write(BlockingClient& connection, const std::string& decider_key,
                         const Command& command) {
    if (GetParam() == WritePath::kPlain) {
      return connection.send_command(command);
    }
    connection.send_command({"MULTI"});
    connection.send_command({"DEL", decider_key});
    if (GetParam() == WritePath::kPrepared) {
      connection.send_command(command);
    } else {
      Command call{"EVAL", "return redis.call(unpack(ARGV))", "1", command[1]};
      call.insert(call.end(), command.begin(), command.end());
      connection.send_command(call);
    }
    connection.send_command({"EXEC"});
  }
  // Returns the reply to the command, or the error of its transaction.
  static std::string receive_write(BlockingClient& connection) {
    for (int count = GetParam() == WritePath::kPlain ? 0 : 3; count > 0; --count) {
      connection.receive_text();
    }
    const Reply reply = connection.receive_reply();
    return format_reply(reply.elements.empty() ? reply : reply.elements.back());
  }
  std::string run_write(const Command& command) {
    send_write(application, foreign_key, command);
    return receive_write(application);
  }
  void set_event_flags(Machine& machine, const std::string& flags) {
    ASSERT_EQ(
        cluster.connect_to(machine).run_command({"CONFIG", "SET", "notify-keyspace-events", flags}),
        "OK");
    world.run_for(1s);
  }
  void set_serving_bytes(uint64_t serving_bytes) {
    for (const Machine* machine : {&primary, &replica, &other_replica}) {
      machine->get_services().settings.memory = {.max_memory_bytes = serving_bytes + kMiB,
                                                 .import_budget_bytes = kMiB};
    }
    world.run_for(2s);
  }
};

INSTANTIATE_TEST_SUITE_P(Paths, OwnerRulesTest,
                         testing::Values(WritePath::kPlain, WritePath::kPrepared,
                                         WritePath::kCopied));

TEST_P(OwnerRulesTest, PauseDefersTheWrite) {
  ASSERT_EQ(client.run_command({"CLIENT", "PAUSE", "1000", "WRITE"}), "OK");
  send_write(application, foreign_key, {"SET", key, "sold"});
  world.run_for(500ms);
  EXPECT_EQ(client.run_command({"GET", key}), "nil");
  EXPECT_EQ(receive_write(application), "OK");
}

TEST_P(OwnerRulesTest, ReadOnlyOwnerRefusesTheWrite) {
  primary.get_services().settings.is_read_only = true;
  EXPECT_THAT(run_write({"SET", key, "sold"}), HasSubstr("READONLY"));
  EXPECT_EQ(run_write({"GET", key}), "nil");
}

TEST_P(OwnerRulesTest, FullOwnerAdmitsOnlyDeadlinesAndRemovals) {
  ASSERT_EQ(client.run_command({"MSET", key, "held", other_key, std::string(2 * kMiB, 'x')}), "OK");
  ASSERT_EQ(client.run_command({"HSET", make_key(3), "seat", "held"}), "1");
  set_serving_bytes(kMiB);
  EXPECT_THAT(run_write({"SET", key, "sold"}), HasSubstr("OOM"));
  EXPECT_EQ(run_write({"EXPIRE", key, "600"}), "1");
  EXPECT_THAT(run_write({"HEXPIRE", make_key(3), "600", "FIELDS", "1", "seat"}), HasSubstr("1"));
  EXPECT_EQ(run_write({"GETDEL", key}), "held");
}

TEST_P(OwnerRulesTest, ConcurrentWritesStayWithinTheOwnersMemory) {
  constexpr uint64_t kServingBytes = 4 * kMiB;
  set_serving_bytes(kServingBytes);
  std::vector<BlockingClient> connections;
  std::generate_n(std::back_inserter(connections), 20, [this] { return proxy.connect(); });
  for (size_t index = 0; index < connections.size(); ++index) {
    const std::string suffix = std::to_string(index);
    send_write(connections[index], foreign_key + suffix,
               {"SETRANGE", key + suffix, std::to_string(kMiB), "x"});
  }
  const auto accepted_count = std::ranges::count_if(connections, [](BlockingClient& connection) {
    return receive_write(connection).find("OOM") == std::string::npos;
  });
  world.run_for(1s);
  EXPECT_GE(accepted_count, 2);
  EXPECT_LE(primary.get_services().keyspace.get_data_bytes(), kServingBytes + 2 * kMiB);
}

TEST_F(OwnerRulesTest, AllowancesCauseNoOutOfMemoryError) {
  constexpr int kScriptCount = 100;
  set_serving_bytes(2 * kMiB);
  foreign_primary.stall_disk(50ms);
  for (int index = 0; index < kScriptCount; ++index) {
    const std::string suffix = std::to_string(index);
    application.send_command({"EVAL", "return redis.call('INCR', KEYS[2])", "2",
                              foreign_key + suffix, key + suffix, std::string(100'000, 'x')});
  }
  for (int count = 0; count < 50; ++count) {
    ASSERT_EQ(client.run_command({"SET", other_key, std::string(100'000 + count, 'x')}), "OK");
  }
  for (int index = 0; index < kScriptCount; ++index) {
    ASSERT_EQ(application.receive_text(), "1");
  }
}

TEST_P(OwnerRulesTest, OwnerWithALowDiskAdmitsOnlyRemovals) {
  ASSERT_EQ(client.run_command({"MSET", key, "held", other_key, std::string(100'000, 'x')}), "OK");
  for (const Machine* machine : {&primary, &replica, &other_replica}) {
    machine->get_services().log.record_free_disk_bytes(48 * kMiB, /*min_free_bytes=*/64 * kMiB);
  }
  world.run_for(1s);
  EXPECT_THAT(run_write({"SET", key, "sold"}), HasSubstr("min-free-disk-space"));
  // The outcome of a copy has its whole value.
  EXPECT_THAT(run_write({"EXPIRE", other_key, "600"}),
              StartsWith(GetParam() == WritePath::kCopied ? "-OOM" : "1"));
  EXPECT_EQ(run_write({"DEL", other_key}), "1");
  EXPECT_EQ(run_write({"GETDEL", key}), "held");
}

TEST_P(OwnerRulesTest, HeavyWriteWaitsForABackloggedCopier) {
  auto& keyspace = const_cast<Keyspace&>(primary.get_services().keyspace);
  {
    const SlotCopier copier(keyspace, kGiB);
    for (int count = 0; count < 100 && !keyspace.is_copier_backlogged(); ++count) {
      ASSERT_EQ(client.run_command({"SET", other_key, std::string(kMiB, 'x')}), "OK");
    }
    ASSERT_TRUE(keyspace.is_copier_backlogged());
    EXPECT_EQ(run_write({"SET", key, "held"}), "OK");
    send_write(application, foreign_key, {"SETRANGE", key, "99999", "x"});
    world.run_for(100ms);
    EXPECT_EQ(other_application.run_command({"STRLEN", key}), "4");
  }
  EXPECT_EQ(receive_write(application), "100000");
}

TEST_P(OwnerRulesTest, HeavyWriterOfSmallValuesWaitsForABackloggedCopier) {
  constexpr int kWriteCount = 200;
  auto& keyspace = const_cast<Keyspace&>(primary.get_services().keyspace);
  {
    const SlotCopier copier(keyspace, kGiB);
    for (int count = 0; count < 100 && !keyspace.is_copier_backlogged(); ++count) {
      ASSERT_EQ(client.run_command({"SET", other_key, std::string(kMiB, 'x')}), "OK");
    }
    ASSERT_TRUE(keyspace.is_copier_backlogged());
    const auto send_writes = [&](const std::string& prefix) {
      for (int index = 0; index < kWriteCount; ++index) {
        const std::string suffix = prefix + std::to_string(index);
        send_write(application, foreign_key + suffix,
                   {"SET", key + suffix, std::string(11000, 'x')});
      }
      world.run_for(50ms);
    };
    send_writes("first");
    send_writes("second");
    EXPECT_EQ(client.run_command({"EXISTS", key + "second" + std::to_string(kWriteCount - 1)}),
              "0");
    send_write(other_application, foreign_key, {"SET", key, "held"});
    EXPECT_EQ(receive_write(other_application), "OK");
  }
  for (int count = 0; count < 2 * kWriteCount; ++count) {
    ASSERT_EQ(receive_write(application), "OK");
  }
}

TEST_P(OwnerRulesTest, OwnerSelectsTheEventClasses) {
  set_event_flags(primary, "K$");
  set_event_flags(foreign_primary, "Kg");
  ASSERT_EQ(application.run_command({"SET", foreign_key, "1"}), "OK");
  RecordingSubscriber subscriber(world, primary, "PSUBSCRIBE __keyspace*");
  world.run_for(1s);
  ASSERT_EQ(run_write({"SET", key, "sold", "EX", "600"}), "OK");
  world.run_for(1s);
  EXPECT_THAT(subscriber.take_texts(), ElementsAre(HasSubstr(key + ", set")));
}

TEST_P(OwnerRulesTest, OwnerEmitsOneMissAfterTheCommit) {
  set_event_flags(primary, "Km");
  RecordingSubscriber subscriber(world, primary, "PSUBSCRIBE __keyspace*");
  world.run_for(1s);
  ASSERT_EQ(run_write({"GET", key}), "nil");
  world.run_for(1s);
  EXPECT_THAT(subscriber.take_texts(), ElementsAre(HasSubstr(key + ", keymiss")));
}

TEST_P(OwnerRulesTest, OwnerDeliversAndCountsAShardMessage) {
  RecordingSubscriber subscriber(world, primary, "SSUBSCRIBE " + key);
  world.run_for(1s);
  EXPECT_EQ(run_write({"SPUBLISH", key, "first"}), "1");
  EXPECT_EQ(application.run_command({"SPUBLISH", key, "second"}), "1");
  world.run_for(1s);
  EXPECT_THAT(subscriber.take_texts(), ElementsAre(HasSubstr("first"), HasSubstr("second")));
}

TEST_F(OwnerRulesTest, RolledBackTransactionEmitsNoMiss) {
  set_event_flags(primary, "Km");
  ASSERT_EQ(application.run_command({"SET", foreign_key, "text"}), "OK");
  RecordingSubscriber subscriber(world, primary, "PSUBSCRIBE __keyspace*");
  world.run_for(1s);
  for (const char* name : {"LPOP", "LLEN"}) {
    EXPECT_THAT(application.run_transaction({{"GET", key}, {name, foreign_key}}),
                StartsWith("-EXECABORT"));
  }
  world.run_for(1s);
  EXPECT_THAT(subscriber.take_texts(), testing::IsEmpty());
  EXPECT_EQ(application.run_command({"MGET", foreign_key, key}), "[text, nil]");
  world.run_for(1s);
  EXPECT_THAT(subscriber.take_texts(), ElementsAre(HasSubstr(key + ", keymiss")));
}

TEST_F(OwnerRulesTest, PopAcrossShardsEmitsNoMiss) {
  set_event_flags(primary, "Km");
  ASSERT_EQ(application.run_command({"RPUSH", foreign_key, "job"}), "1");
  RecordingSubscriber subscriber(world, primary, "PSUBSCRIBE __keyspace*");
  world.run_for(1s);
  EXPECT_THAT(application.run_command({"BLPOP", key, foreign_key, "1"}), HasSubstr("job"));
  world.run_for(1s);
  EXPECT_THAT(subscriber.take_texts(), testing::IsEmpty());
}

TEST_F(OwnerRulesTest, ScriptCannotPublishToAnUndeclaredChannelOfAnotherShard) {
  EXPECT_THAT(application.run_command({"EVAL", "return redis.call('SPUBLISH', ARGV[1], 'sold')",
                                       "2", foreign_key, key, key + "events"}),
              StartsWith("-CROSSSLOT"));
}

TEST_F(OwnerRulesTest, TransactionPublishesOnSeveralShards) {
  RecordingSubscriber subscriber(world, primary, "SSUBSCRIBE " + key);
  world.run_for(1s);
  EXPECT_EQ(
      application.run_transaction({{"SPUBLISH", foreign_key, "other"}, {"SPUBLISH", key, "first"}}),
      "[0, 1]");
  EXPECT_EQ(application.run_command({"SPUBLISH", key, "second"}), "1");
  world.run_for(1s);
  EXPECT_THAT(subscriber.take_texts(), ElementsAre(HasSubstr("first"), HasSubstr("second")));
}

TEST_F(OwnerRulesTest, RelativeDeadlinesOfATransactionIgnoreTheDelayOfOnePart) {
  for (Machine* machine : {&primary, &foreign_primary}) {
    ASSERT_EQ(cluster.connect_to(*machine).run_command({"CLIENT", "PAUSE", "200", "WRITE"}), "OK");
    ASSERT_EQ(application.run_transaction(
                  {{"SET", key, "held", "PX", "5000"}, {"SET", foreign_key, "held", "PX", "5000"}}),
              "[OK, OK]");
    EXPECT_NEAR(std::stod(application.run_command({"PEXPIRETIME", key})),
                std::stod(application.run_command({"PEXPIRETIME", foreign_key})), 20);
  }
}

TEST_F(OwnerRulesTest, OnlyTheShardsThatDoNotDecideHaveASizeLimit) {
  const std::string value(17 * kMiB, 'x');
  EXPECT_THAT(application.run_command({"MSET", key, value, foreign_key, value}),
              StartsWith("-CROSSSLOT"));
  Command command{"MSET"};
  for (const char* suffix : {"a", "b", "c", "d"}) {
    command.insert(command.end(), {key + suffix, value});
  }
  command.insert(command.end(), {foreign_key, "x"});
  EXPECT_EQ(application.run_command(command), "OK");
}

}  // namespace
}  // namespace slotkv::simulation
