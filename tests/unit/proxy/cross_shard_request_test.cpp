// Requests whose keys are on several shards.

#include <gtest/gtest-spi.h>

#include "storage/transaction_table.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

class CrossShardRequestTest : public ProxyTest {
 protected:
  void send_transaction(const std::vector<Command>& commands) {
    application.send_command({"MULTI"});
    for (const Command& command : commands) {
      application.send_command(command);
    }
    application.send_command({"EXEC"});
  }
  std::string receive_transaction() {
    std::string reply = application.receive_text();
    while (reply == "OK" || reply == "QUEUED") {
      reply = application.receive_text();
    }
    return reply;
  }
  std::string read_both_keys() { return other_application.run_command({"MGET", key, foreign_key}); }
  // Pipelines `count` transactions, and returns the time until all have committed.
  Duration measure_transactions(int count,
                                const std::function<std::vector<Command>(int)>& make_commands) {
    const Duration start_time = world.get_elapsed();
    for (int index = 0; index < count; ++index) {
      send_transaction(make_commands(index));
    }
    for (int index = 0; index < count; ++index) {
      EXPECT_THAT(receive_transaction(), StartsWith("["));
    }
    return world.get_elapsed() - start_time;
  }

  const std::string other_foreign_key = make_key(kForeignSlot + 1);
};

TEST_F(CrossShardRequestTest, MultiKeyCommandsSpanShards) {
  EXPECT_EQ(application.run_command({"MSET", key, "a", foreign_key, "b"}), "OK");
  EXPECT_EQ(application.run_command({"MGET", foreign_key, other_key, key}), "[b, nil, a]");
  EXPECT_EQ(application.run_command({"EXISTS", key, foreign_key, key, other_key}), "3");
  EXPECT_EQ(application.run_command({"MSETNX", other_key, "c", foreign_key, "d"}), "0");
  EXPECT_EQ(application.run_command({"RENAME", foreign_key, other_key}), "OK");
  EXPECT_EQ(application.run_command({"COPY", key, foreign_key}), "1");
  EXPECT_EQ(application.run_command({"MGET", foreign_key, other_key, key}), "[a, b, a]");
  EXPECT_EQ(application.run_command({"DEL", key, foreign_key, other_key, other_foreign_key}), "3");
  EXPECT_EQ(application.run_command({"DBSIZE"}), "0");
  EXPECT_EQ(get_statistics().cross_shard_retry_count, 0);
}

TEST_F(CrossShardRequestTest, ScriptCoversNoShardButThatOfTheFirstKey) {
  ASSERT_EQ(application.run_command({"MSET", key, "1", other_key, "1", foreign_key, "1"}), "OK");
  for (const std::string name : {"DBSIZE", "FLUSHALL"}) {
    EXPECT_THAT(application.run_transaction({{"GET", key},
                                             {"INCR", foreign_key},
                                             {"EVAL", "return redis.call(ARGV[1])", "0", name}}),
                HasSubstr("covers the shard of the first key"));
  }
  EXPECT_EQ(application.run_command({"MGET", key, foreign_key}), "[1, 1]");
  EXPECT_EQ(
      application.run_transaction(
          {{"INCR", key}, {"GET", foreign_key}, {"EVAL", "return redis.call('DBSIZE')", "0"}}),
      "[2, 1, 2]");
}

TEST_F(CrossShardRequestTest, ScriptUsesItsDeclaredKeys) {
  const std::string source = "for _, key in ipairs(KEYS) do redis.call('INCR', key) end return 7";
  EXPECT_EQ(application.run_command({"EVAL", source, "2", key, foreign_key}), "7");
  const std::string digest = application.run_command({"SCRIPT", "LOAD", source});
  EXPECT_EQ(application.run_command({"EVALSHA", digest, "2", foreign_key, key}), "7");
  EXPECT_THAT(application.run_command({"EVALSHA", std::string(40, '0'), "2", foreign_key, key}),
              StartsWith("-NOSCRIPT"));
  EXPECT_THAT(
      application.run_command({"EVAL", "redis.call('DEL', KEYS[1]) redis.call('DEL', unpack(ARGV))",
                               "2", key, foreign_key, other_key, other_foreign_key}),
      StartsWith("-CROSSSLOT The script uses undeclared"));
  EXPECT_EQ(application.run_command(
                {"EVAL_RO", "return redis.call('MGET', unpack(KEYS))", "2", key, foreign_key}),
            "[2, 2]");
}

TEST_F(CrossShardRequestTest, ErrorRollsBackAllShardsAndNamesTheFirstFailedCommand) {
  for (const auto& [first, second] : {std::pair(key, foreign_key), std::pair(foreign_key, key)}) {
    EXPECT_THAT(application.run_transaction({{"INCR", first}, {"INCR", second}, {"LPOP", second}}),
                StartsWith("-EXECABORT Transaction rolled back: command 3 (LPOP): WRONGTYPE"));
    EXPECT_THAT(application.run_transaction({{"INCR", second}, {"INCR", first}, {"LPOP", second}}),
                StartsWith("-EXECABORT Transaction rolled back: command 3 (LPOP): WRONGTYPE"));
    for (const char* name : {"INCR", "GET"}) {
      EXPECT_THAT(application.run_transaction(
                      {{name, first}, {"ASSERT", first, "EQ", "x"}, {"ASSERT", second, "EXISTS"}}),
                  StartsWith("-EXECABORT Transaction rolled back: command 2 (ASSERT)"));
    }
  }
  EXPECT_EQ(read_both_keys(), "[nil, nil]");
}

TEST_F(CrossShardRequestTest, AnyChangedWatchFailsTheTransaction) {
  const std::vector<Command> commands = {{"INCR", key}, {"INCR", foreign_key}};
  for (const std::string& changed_key : {other_key, other_foreign_key}) {
    for (const auto& queued : std::vector<std::vector<Command>>{
             commands, {{"INCR", key}}, {{"GET", key}}, {{"ASSERT", foreign_key, "EXISTS"}}, {}}) {
      ASSERT_EQ(application.run_command({"WATCH", other_key, other_foreign_key}), "OK");
      other_application.run_command({"INCR", changed_key});
      EXPECT_EQ(application.run_transaction(queued), "nil");
    }
  }
  ASSERT_EQ(application.run_command({"WATCH", key, foreign_key}), "OK");
  EXPECT_EQ(application.run_transaction(commands), "[1, 1]");
  EXPECT_EQ(application.run_transaction({{"INCR", key}}), "[2]");
  EXPECT_EQ(application.run_transaction({{"INCR", foreign_key}}), "[2]");
}

TEST_F(CrossShardRequestTest, CommandBetweenWatchAndMultiIgnoresAndKeepsTheWatches) {
  ASSERT_EQ(application.run_command({"WATCH", other_key, other_foreign_key}), "OK");
  other_application.run_command({"INCR", other_key});
  EXPECT_EQ(application.run_command({"MSET", key, "1", foreign_key, "1"}), "OK");
  EXPECT_EQ(application.run_transaction({{"INCR", foreign_key}}), "nil");

  ASSERT_EQ(application.run_command({"WATCH", other_key, other_foreign_key}), "OK");
  EXPECT_EQ(application.run_command({"MSET", key, "2", foreign_key, "2"}), "OK");
  EXPECT_EQ(application.run_transaction({{"INCR", foreign_key}}), "[3]");

  ASSERT_EQ(application.run_command({"WATCH", key, foreign_key}), "OK");
  ASSERT_EQ(application.run_command({"UNWATCH"}), "OK");
  other_application.run_command({"INCR", foreign_key});
  EXPECT_EQ(application.run_transaction({{"INCR", foreign_key}}), "[5]");
}

TEST_F(CrossShardRequestTest, PipelineKeepsTheOrderOfEachKey) {
  for (int index = 0; index < 20; ++index) {
    application.send_command({"INCR", foreign_key});
    send_transaction(
        {{"INCR", index % 2 ? key : foreign_key}, {"INCR", index % 2 ? foreign_key : key}});
    application.send_command({"MGET", key, foreign_key});
    application.send_command({"INCR", key});
  }
  for (int index = 0; index < 20; ++index) {
    const int count = 2 * index + 1;
    EXPECT_EQ(application.receive_text(), std::to_string(count));
    EXPECT_EQ(receive_transaction(), index % 2 ? format_text("[{}, {}]", count, count + 1)
                                               : format_text("[{}, {}]", count + 1, count));
    EXPECT_EQ(application.receive_text(), format_text("[{}, {}]", count, count + 1));
    EXPECT_EQ(application.receive_text(), std::to_string(count + 1));
  }
}

TEST_F(CrossShardRequestTest, FirstRequestWaitsOnlyForEarlierUsesOfItsKeys) {
  const auto measure_duration = [&](const std::string& earlier_key) {
    world.run_for(100ms);
    const Duration start_time = world.get_elapsed();
    application.send_command({"SET", earlier_key, "earlier"});
    application.send_command({"MSET", key, "later", foreign_key, "later"});
    EXPECT_EQ(application.receive_text(), "OK");
    EXPECT_EQ(application.receive_text(), "OK");
    const Duration duration = world.get_elapsed() - start_time;
    EXPECT_EQ(read_both_keys(), "[later, later]");
    return duration;
  };
  Duration dependent_duration{};
  Duration independent_duration{};
  for (int round = 0; round < 20; ++round) {
    dependent_duration += std::max(measure_duration(key), measure_duration(foreign_key));
    independent_duration +=
        std::max(measure_duration(make_key(2)), measure_duration(other_foreign_key));
  }
  EXPECT_LT(independent_duration, dependent_duration * 9 / 10);
}

TEST_F(CrossShardRequestTest, ReadHoldsOnlyTheLaterRequestsForItsKeys) {
  const std::string other_key = make_key(2);
  proxy.hold_link(foreign_primary);
  application.send_command({"MGET", key, foreign_key});
  application.send_command({"SET", other_key, "later"});
  application.send_command({"SET", key, "later"});
  world.run_for(15ms);
  EXPECT_EQ(cluster.connect_to(primary).run_command({"MGET", other_key, key}), "[later, nil]");
  proxy.release_links();
  EXPECT_EQ(application.receive_text(), "[nil, nil]");
  EXPECT_EQ(application.receive_text(), "OK");
  EXPECT_EQ(application.receive_text(), "OK");
}

TEST_F(CrossShardRequestTest, ReadAwaitsAnOverlappingWriteInTheProxyForABoundedTime) {
  std::string old_value = "nil";
  for (const std::string pause_ms : {"20", "150"}) {
    ASSERT_EQ(
        cluster.connect_to(foreign_primary).run_command({"CLIENT", "PAUSE", pause_ms, "WRITE"}),
        "OK");
    application.send_command({"MSET", key, pause_ms, foreign_key, pause_ms});
    world.run_for(5ms);
    EXPECT_EQ(read_both_keys(), format_text("[{0}, {0}]", pause_ms == "20" ? pause_ms : old_value));
    EXPECT_EQ(application.receive_text(), "OK");
    old_value = pause_ms;
  }
  EXPECT_EQ(get_statistics().cross_shard_retry_count, 0);
}

TEST_F(CrossShardRequestTest, BacklogStartsInTurnsWhileACrossShardRequestRuns) {
  constexpr int kRequestCount = 1000;
  const uint64_t& started_count = proxy.get_services().client_statistics.request_count;
  const uint64_t old_count = started_count;
  proxy.pause_process(50ms);
  application.send_command({"MSET", key, "a", foreign_key, "b"});
  for (int index = 0; index < kRequestCount; ++index) {
    application.send_command({"INCR", make_key(2)});
  }
  ASSERT_TRUE(world.run_until([&] { return started_count > old_count; }, 100ms, 1us));
  EXPECT_EQ(started_count - old_count, 128);
  EXPECT_EQ(application.receive_text(), "OK");
  for (int index = 1; index <= kRequestCount; ++index) {
    ASSERT_EQ(application.receive_text(), std::to_string(index));
  }
}

TEST_F(CrossShardRequestTest, DeepPipelineKeepsTheOrderOfEachKey) {
  constexpr int kRequestCount = 6000;
  constexpr size_t kKeyCount = 400;
  const auto get_key = [&](size_t index) {
    return make_key(index % 2 == 0 ? 1 : kForeignSlot, std::to_string(index));
  };
  std::vector<int> counters(kKeyCount);
  std::vector<std::string> expected_replies;
  Random random(1);
  for (int index = 0; index < kRequestCount; ++index) {
    const size_t first = random.draw_below(kKeyCount);
    const size_t second = (first + 1 + 2 * random.draw_below(kKeyCount / 2)) % kKeyCount;
    const auto format_value = [&](size_t key_index) {
      return counters[key_index] == 0 ? "nil" : std::to_string(counters[key_index]);
    };
    const uint64_t kind = random.draw_below(10);
    if (kind == 0) {
      application.send_command({"MGET", get_key(first), get_key(second)});
    } else if (kind == 1) {
      send_transaction({{"INCR", get_key(first)}, {"INCR", get_key(second)}});
      ++counters[first];
      ++counters[second];
    } else {
      application.send_command({"INCR", get_key(first)});
      ++counters[first];
    }
    expected_replies.push_back(
        kind <= 1 ? format_text("[{}, {}]", format_value(first), format_value(second))
                  : format_value(first));
  }
  for (const std::string& expected_reply : expected_replies) {
    ASSERT_EQ(receive_transaction(), expected_reply);
  }
}

TEST_F(CrossShardRequestTest, PipelinedCheckoutsOnTwoHotCountersOverlap) {
  constexpr int kCheckoutCount = 200;
  const auto run_checkouts = [&](int first_number, int count) {
    const Duration start_time = world.get_elapsed();
    for (int number = first_number; number < first_number + count; ++number) {
      send_transaction({{"SET", make_key(kForeignSlot, std::to_string(number)), "sold"},
                        {"INCR", key},
                        {"DECR", foreign_key}});
    }
    for (int number = first_number; number < first_number + count; ++number) {
      EXPECT_EQ(receive_transaction(), format_text("[OK, {}, -{}]", number, number));
    }
    return world.get_elapsed() - start_time;
  };
  run_checkouts(1, 10);
  const Duration single_duration = run_checkouts(11, 1);
  EXPECT_LT(run_checkouts(12, kCheckoutCount), kCheckoutCount / 10 * single_duration);
}

TEST_F(CrossShardRequestTest, ListingsOverlapWithCheckoutsOnTwoHotCounters) {
  // One order has the counter with the lower hash first.
  for (const bool is_swapped : {false, true}) {
    const std::string first_key = is_swapped ? foreign_key : key;
    const std::string second_key = is_swapped ? key : foreign_key;
    const auto make_commands = [&](int index) {
      std::vector<Command> commands = {{"INCR", first_key}, {"INCR", second_key}};
      if (index % 10 == 9) {
        commands.push_back(index % 20 == 9 ? Command{"RANDOMKEY"} : Command{"SCAN", "0"});
      }
      return commands;
    };
    measure_transactions(100, make_commands);
    world.run_for(100ms);
    const Duration single_duration = measure_transactions(1, make_commands);
    EXPECT_LT(measure_transactions(200, make_commands), 20 * single_duration);
    // The next iteration starts with an empty HotKeySketch.
    const_cast<HotKeySketch&>(proxy.get_services().cross_shard.deciders.hot_keys) = {};
  }
}

TEST_F(CrossShardRequestTest, ListingOmitsCopiedKeys) {
  const auto list_beside_copy = [&](const Command& listing) {
    return application.run_transaction({{"EXISTS", key}, {"SUNION", key, foreign_key}, listing});
  };
  ASSERT_EQ(application.run_command({"SADD", foreign_key, "a"}), "1");
  EXPECT_EQ(list_beside_copy({"RANDOMKEY"}), "[0, [a], nil]");
  EXPECT_EQ(list_beside_copy({"SCAN", "0"}), "[0, [a], [0, []]]");
  EXPECT_EQ(list_beside_copy({"SCAN", "0", "MATCH", foreign_key}), "[0, [a], [0, []]]");
  ASSERT_EQ(application.run_command({"SADD", key, "a"}), "1");
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(list_beside_copy({"RANDOMKEY"}), format_text("[1, [a], {}]", key));
    EXPECT_EQ(list_beside_copy({"RANDOMKEY", "MATCH", "*"}), format_text("[1, [a], {}]", key));
    EXPECT_EQ(list_beside_copy({"RANDOMKEY", "MATCH", "*" + foreign_key}), "[1, [a], nil]");
  }
  EXPECT_EQ(list_beside_copy({"SCAN", "0"}), format_text("[1, [a], [0, [{}]]]", key));
  EXPECT_THAT(list_beside_copy({"DBSIZE"}), StartsWith("-CROSSSLOT"));
  EXPECT_THAT(
      application.run_command({"EVAL", "return redis.call('RANDOMKEY')", "2", key, foreign_key}),
      StartsWith("-CROSSSLOT"));
}

// See README.md#known-issues.
TEST_F(CrossShardRequestTest, ListingsOfAnotherShardOverlapWithCheckoutsOnAHotCounter) {
  const auto make_commands = [&](int index) {
    std::vector<Command> commands = {{"SET", make_key(kForeignSlot, std::to_string(index)), "sold"},
                                     {"INCR", key}};
    if (index % 10 == 9) {
      commands.push_back({"RANDOMKEY"});
    }
    return commands;
  };
  measure_transactions(100, make_commands);
  world.run_for(100ms);
  const Duration single_duration = measure_transactions(1, make_commands);
  const Duration duration = measure_transactions(200, make_commands);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(duration, 20 * single_duration), "single_duration");
}

TEST_F(CrossShardRequestTest, DecisionsBehindWaitingRequestsDoNotDeadlock) {
  BlockingClient first_holder = proxy.connect();
  BlockingClient second_holder = proxy.connect();
  first_holder.send_command({"MSET", key + "a", "0", foreign_key + "b", "0"});
  second_holder.send_command({"MSET", foreign_key + "a", "0", key + "b", "0"});
  const auto has_prepares = [](const Machine& machine) {
    return machine.get_services().keyspace.get_transactions().has_prepares();
  };
  ASSERT_TRUE(
      world.run_until([&] { return has_prepares(primary) && has_prepares(foreign_primary); }, 1s));
  // Those locks delay the first SET, so that the other client's MSET locks the key of the second.
  const auto send_requests = [](BlockingClient& sender, const std::string& own_prefix,
                                const std::string& other_prefix) {
    sender.send_command({"SET", own_prefix + "b", "1"});
    sender.send_command({"SET", own_prefix + "locked", "2"});
    sender.send_command({"MSET", own_prefix + "c", "3", other_prefix + "locked", "3"});
  };
  const Duration start_time = world.get_elapsed();
  send_requests(application, key, foreign_key);
  send_requests(other_application, foreign_key, key);
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(application.receive_text(), "OK");
    EXPECT_EQ(other_application.receive_text(), "OK");
  }
  const Duration duration = world.get_elapsed() - start_time;
  EXPECT_LT(duration, kDefaultPrepareTimeout / 2);
}

TEST_F(CrossShardRequestTest, ConflictsAreRetriedInsideTheProxy) {
  std::vector<BlockingClient> clients;
  for (int index = 0; index < 8; ++index) {
    const std::string value = std::to_string(index);
    clients.push_back(proxy.connect());
    clients.back().send_command(
        {"MSET", index % 2 ? key : foreign_key, value, index % 2 ? foreign_key : key, value});
    clients.back().send_command({"MGET", key, foreign_key});
  }
  for (BlockingClient& writer : clients) {
    EXPECT_EQ(writer.receive_text(), "OK");
    EXPECT_THAT(writer.receive_text(),
                testing::MatchesRegex("\\[(0, 0|1, 1|2, 2|3, 3|4, 4|5, 5|6, 6|7, 7)\\]"));
  }
  EXPECT_GT(get_statistics().cross_shard_retry_count, 0);
}

TEST_F(CrossShardRequestTest, ContendingPipelinesGetNoErrorAndRarelyDeadlock) {
  constexpr int kRoundCount = 10;
  constexpr int kPipelineDepth = 16;
  const std::string script = "return redis.call('INCR', KEYS[1]) + redis.call('DECR', KEYS[2])";
  Random random(1);
  const auto draw_key = [&](size_t slot_index) {
    return make_key(slot_index + random.draw_below(10));
  };
  std::vector<BlockingClient> clients;
  std::generate_n(std::back_inserter(clients), 4, [&] { return proxy.connect(); });
  const Duration start_time = world.get_elapsed();
  for (int round = 0; round < kRoundCount; ++round) {
    for (BlockingClient& sender : clients) {
      for (int index = 0; index < kPipelineDepth; ++index) {
        std::pair keys(draw_key(1), draw_key(kForeignSlot));
        if (random.draw_below(2) == 0) {
          std::swap(keys.first, keys.second);
        }
        sender.send_command(index % 4 == 3 ? Command{"SET", keys.first + ":plain", "1"}
                                           : Command{"EVAL", script, "2", keys.first, keys.second});
      }
    }
    for (BlockingClient& sender : clients) {
      for (int index = 0; index < kPipelineDepth; ++index) {
        ASSERT_THAT(sender.receive_text(), testing::MatchesRegex("OK|-?[0-9]+"));
      }
    }
  }
  EXPECT_GT(get_statistics().cross_shard_retry_count, 0);
  EXPECT_LT(world.get_elapsed() - start_time, kRoundCount * kDefaultPrepareTimeout);
}

TEST_F(CrossShardRequestTest, PipelinedRequestsForARefusingParticipantTimeOutTogether) {
  constexpr int kRequestCount = 20;
  for (Machine* machine : cluster.get_shards()[1].machines) {
    if (machine != &foreign_primary) {
      machine->kill_process();
    }
  }
  const Duration start_time = world.get_elapsed();
  for (int index = 0; index < kRequestCount; ++index) {
    application.send_command(
        {"MSET", make_key(1 + index), "a", make_key(kForeignSlot + index), "b"});
  }
  for (int index = 0; index < kRequestCount; ++index) {
    EXPECT_THAT(application.receive_text(), StartsWith("-CLUSTERDOWN"));
  }
  EXPECT_LT(world.get_elapsed() - start_time, 2 * ProxySettings().retry_timeout);
}

TEST_F(CrossShardRequestTest, ReplicaReadsShowTheConnectionsOwnWrites) {
  ASSERT_EQ(application.run_command({"READONLY"}), "OK");
  for (int index = 0; index < 20; ++index) {
    const std::string value = std::to_string(index);
    ASSERT_EQ(application.run_command({"MSET", key, value, foreign_key, value}), "OK");
    EXPECT_EQ(application.run_command({"GET", foreign_key}), value);
    EXPECT_EQ(application.run_command({"GET", key}), value);
  }
  EXPECT_GT(get_statistics().replica_request_count, 0);
}

// A transaction of `application` has only a read lock on the first shard, and a replica lags.
class CrossShardReadLockTest : public CrossShardRequestTest {
 protected:
  void SetUp() override { ASSERT_EQ(application.run_command({"READONLY"}), "OK"); }

  // Writes `other_key` and then `foreign_key` between the prepare and the decision of `commands`.
  // The replica has the prepare, but not the write of `other_key`.
  void write_before_decision(const std::vector<Command>& commands) {
    proxy.set_link_reading(primary, false);
    send_transaction(commands);
    ASSERT_TRUE(world.run_until(
        [&] { return reader.get_services().keyspace.get_transactions().has_prepares(); }, 50ms));
    network.isolate_machine(reader);
    ASSERT_EQ(client.run_command({"SET", other_key, "1"}), "OK");
    ASSERT_EQ(cluster.connect_to(foreign_primary).run_command({"SET", foreign_key, "1"}), "OK");
    proxy.set_link_reading(primary, true);
  }

  Machine& reader = find_reader();
};

TEST_F(CrossShardReadLockTest, PipelinedReplicaReadFollowsATransactionThatReadsItsKey) {
  write_before_decision({{"INCR", foreign_key}, {"GET", key}});
  application.send_command({"MGET", key, other_key});
  ASSERT_EQ(receive_transaction(), "[2, nil]");
  EXPECT_EQ(application.receive_text(), "[nil, 1]");
}

TEST_F(CrossShardReadLockTest, ReplicaReadFollowsATransactionThatWatchesItsKey) {
  ASSERT_EQ(application.run_command({"WATCH", key}), "OK");
  world.run_for(200ms);  // WATCH keeps the connection on the primary for 100 ms.
  write_before_decision({{"INCR", foreign_key}});
  ASSERT_EQ(receive_transaction(), "[2]");
  EXPECT_EQ(application.run_command({"MGET", key, other_key}), "[nil, 1]");
}

TEST_F(CrossShardReadLockTest, ReadsReturnToAReplicaAfterOneReplyOfThePrimary) {
  ASSERT_EQ(application.run_transaction({{"INCR", foreign_key}, {"GET", key}}), "[1, nil]");
  ASSERT_EQ(application.run_command({"STRLEN", key}), "0");
  world.run_for(200ms);  // A connection keeps its member for 100 ms.
  ASSERT_EQ(application.run_command({"STRLEN", key}), "0");
  EXPECT_EQ(count_calls(primary, "strlen"), 1);
  EXPECT_EQ(count_calls(replica, "strlen") + count_calls(other_replica, "strlen"), 1);
}

TEST_F(CrossShardRequestTest, LargeKeyDecidesAndTwoExceedTheLimit) {
  const std::string value(kMaxExportBytes + 1, 'x');
  ASSERT_EQ(application.run_command({"RPUSH", foreign_key, value, "a"}), "2");
  ASSERT_EQ(application.run_command({"RPUSH", key, "b"}), "1");
  EXPECT_EQ(application.run_command({"LMOVE", key, foreign_key, "LEFT", "RIGHT"}), "b");
  ASSERT_EQ(application.run_command({"RPUSH", key, value}), "1");
  EXPECT_THAT(application.run_command({"LMOVE", foreign_key, key, "RIGHT", "RIGHT"}),
              testing::AllOf(StartsWith("-CROSSSLOT"), HasSubstr("1048576 bytes")));
  EXPECT_EQ(application.run_transaction({{"LLEN", key}, {"LLEN", foreign_key}}), "[1, 3]");
}

TEST_F(CrossShardRequestTest, LostReplyOfTheDeciderIsRecovered) {
  send_transaction({{"INCR", key}, {"INCR", foreign_key}});
  proxy.set_link_reading(primary, false);
  world.run_for(20ms);
  ASSERT_EQ(client.run_command({"GET", key}), "1");
  proxy.reset_link(primary);
  EXPECT_EQ(receive_transaction(), "[1, 1]");
  EXPECT_EQ(get_statistics().recovered_reply_count, 1);
  EXPECT_EQ(read_both_keys(), "[1, 1]");
}

TEST_F(CrossShardRequestTest, LostVoteIsRetried) {
  send_transaction({{"INCR", key}, {"INCR", foreign_key}});
  proxy.set_link_reading(foreign_primary, false);
  world.run_for(20ms);
  foreign_primary.kill_process();
  EXPECT_EQ(receive_transaction(), "[1, 1]");
  EXPECT_EQ(read_both_keys(), "[1, 1]");
}

TEST_F(CrossShardRequestTest, ShardThatIsDownFailsTheRequestAndLocksNothing) {
  for (Machine* machine : cluster.get_shards()[1].machines) {
    machine->kill_process();
  }
  EXPECT_THAT(application.run_command({"MSET", key, "1", foreign_key, "1"}),
              StartsWith("-CLUSTERDOWN"));
  EXPECT_THAT(application.run_command({"MSET", foreign_key, "1", key, "1"}),
              StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(application.run_command({"INCR", key}), "1");
}

TEST_F(CrossShardRequestTest, MigrationSeparatesAndJoinsTheKeysOfAPipeline) {
  for (int count = 0; count < 400;) {
    start_migration(2);
    for (const int end = count + 200; count < end; ++count) {
      send_transaction({{"INCR", key}, {"INCR", other_key}});
      world.run_for(2ms);
    }
    world.run_for(2s);
  }
  for (int count = 1; count <= 400; ++count) {
    ASSERT_EQ(receive_transaction(), format_text("[{}, {}]", count, count));
  }
  EXPECT_GT(get_statistics().cross_shard_request_count, 0);
}

TEST_F(CrossShardRequestTest, BlockingStreamReadIsRefusedButATransactionCanPop) {
  ASSERT_EQ(application.run_command({"RPUSH", foreign_key, "job"}), "1");
  EXPECT_THAT(
      application.run_command({"XREAD", "BLOCK", "0", "STREAMS", key, foreign_key, "$", "$"}),
      testing::AllOf(StartsWith("-CROSSSLOT"), HasSubstr(key), HasSubstr(foreign_key),
                     HasSubstr("blocking stream read")));
  EXPECT_EQ(application.run_transaction({{"BLPOP", key, foreign_key, "0"}}),
            format_text("[[{}, job]]", foreign_key));
}

TEST_F(CrossShardRequestTest, ClientThatDoesNotReadOccupiesBoundedMemory) {
  constexpr int kRequestCount = 60;
  const std::string value(kMiB / 2, 'x');
  for (int index = 0; index < kRequestCount; ++index) {
    const std::string name = std::to_string(index);
    ASSERT_EQ(application.run_command(
                  {"MSET", make_key(1, name), value, make_key(kForeignSlot, name), value}),
              "OK");
  }
  const ClientId application_id{std::stoull(application.run_command({"CLIENT", "ID"}))};
  application.get_socket().set_client_reading(false);
  for (int index = 0; index < kRequestCount; ++index) {
    const std::string name = std::to_string(index);
    application.send_command({"MGET", make_key(1, name), make_key(kForeignSlot, name)});
  }
  size_t max_bytes = 0;
  for (int step_count = 0; step_count < 2000; ++step_count) {
    world.run_for(500us);
    const ClientConnection& connection =
        proxy.get_services().clients.get_connection(application_id);
    max_bytes = std::max(max_bytes, connection.output.size() + connection.forwarded_bytes);
  }
  EXPECT_THAT(max_bytes, testing::AllOf(testing::Gt(kMiB), testing::Lt(12 * kMiB)));
  application.get_socket().set_client_reading(true);
  for (int index = 0; index < kRequestCount; ++index) {
    EXPECT_EQ(application.receive_text().size(), 2 * value.size() + 4);
  }
}

TEST_F(CrossShardRequestTest, CommandWithUnnamedKeysRunsBesideHotCountersAndFailures) {
  const std::string list_key = make_key(kForeignSlot + 1, "list");
  ASSERT_EQ(application.run_command({"RPUSH", list_key, "a"}), "1");
  ASSERT_EQ(application.run_command({"SET", make_key(kForeignSlot + 1, "a"), "value"}), "OK");
  const Command sort = {"SORT", list_key, "ALPHA", "GET", make_key(kForeignSlot + 1, "*")};
  for (int count = 3; count < 30; count += 3) {
    application.run_transaction({{"INCR", key}, {"INCR", foreign_key}});
    EXPECT_EQ(application.run_transaction({{"INCR", key}, {"INCR", foreign_key}, {"RANDOMKEY"}}),
              format_text("[{0}, {0}, {1}]", count - 1, key));
    EXPECT_EQ(application.run_transaction({{"INCR", key}, {"INCR", foreign_key}, sort}),
              format_text("[{0}, {0}, [value]]", count));
  }
  EXPECT_THAT(application.run_transaction({{"INCR", key}, {"RANDOMKEY"}, {"LPOP", foreign_key}}),
              StartsWith("-EXECABORT Transaction rolled back: command 3 (LPOP): WRONGTYPE"));
}

TEST_F(CrossShardRequestTest, ClientCannotSendAPart) {
  EXPECT_THAT(application.run_command({"TXN", "", ""}), HasSubstr("not available through a proxy"));
}

TEST_F(CrossShardRequestTest, NamesThatEqualBlockDoNotMakeAStreamReadBlocking) {
  for (const std::string& name : {key, foreign_key}) {
    ASSERT_EQ(application.run_command({"XGROUP", "CREATE", name, "block", "0", "MKSTREAM"}), "OK");
  }
  EXPECT_EQ(application.run_command(
                {"XREADGROUP", "GROUP", "block", "BLOCK", "STREAMS", key, foreign_key, ">", ">"}),
            "nil");
}

TEST_F(CrossShardRequestTest, TransactionCountsNoShardChannelsOfOtherShards) {
  for (const Command& command :
       {Command{"PUBSUB", "SHARDNUMSUB", key, foreign_key}, Command{"PUBSUB", "SHARDCHANNELS"}}) {
    EXPECT_THAT(application.run_transaction({{"GET", key}, command}), StartsWith("-CROSSSLOT"));
    EXPECT_THAT(application.run_command(command), StartsWith("["));
  }
  EXPECT_EQ(application.run_transaction({{"GET", key}, {"PUBSUB", "SHARDNUMSUB", key}}),
            format_text("[nil, [{}, 0]]", key));
}

TEST_F(CrossShardRequestTest, TransactionSortsByPatternsOnSeveralShards) {
  for (const std::string& name : {key, foreign_key}) {
    ASSERT_EQ(application.run_command({"RPUSH", name, "a", "b"}), "2");
    ASSERT_EQ(application.run_command({"MSET", name + "a", "2", name + "b", "1"}), "OK");
  }
  ASSERT_EQ(client.run_command({"CLIENT", "PAUSE", "100", "WRITE"}), "OK");
  send_transaction(
      {{"SORT", key, "BY", key + "*"}, {"SORT", foreign_key, "BY", foreign_key + "*"}});
  application.send_command({"SET", foreign_key + "a", "0"});
  world.run_for(50ms);
  const Keyspace& keyspace = foreign_primary.get_services().keyspace;
  EXPECT_EQ(keyspace.get_transactions()
                .get_lock_holders(keyspace.get_hasher().make_key(foreign_key + "b"))
                .size(),
            1);
  EXPECT_EQ(receive_transaction(), "[[b, a], [b, a]]");
  EXPECT_EQ(application.receive_text(), "OK");
}

}  // namespace
}  // namespace slotkv::simulation
