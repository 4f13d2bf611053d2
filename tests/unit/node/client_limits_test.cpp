#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kLimitBytes = kMiB;

NodeSettings make_small_limits() {
  NodeSettings settings;
  settings.clients = {.max_client_count = 40,
                      .max_input_bytes = kLimitBytes,
                      .max_queued_transaction_bytes = kLimitBytes,
                      .max_output_bytes = kLimitBytes};
  settings.memory = {.max_memory_bytes = 8 * kMiB, .import_budget_bytes = 4 * kMiB};
  settings.replication.max_uncommitted_bytes = kLimitBytes / 4;
  // A stalled disk fills the log without a leadership transfer.
  settings.health.evicts_slow_hosts = false;
  return settings;
}

class ClientLimitsTest : public ShardTest {
 protected:
  ClientLimitsTest() : ShardTest(make_small_limits()) {}

  size_t get_buffer_bytes() const {
    return primary.get_services().control.get_client_totals().buffer_bytes;
  }

  const std::string large_value = std::string(300 * kKiB, 'v');
};

TEST_F(ClientLimitsTest, ProtocolErrorFollowsEarlierRepliesAndClosesOnlyItsConnection) {
  BlockingClient other = cluster.connect_to(primary);
  client.send_bytes("INCR " + key + "\r\n*1\r\n$x\r\nINCR " + key + "\r\n", 3);
  EXPECT_EQ(client.receive_text(), "1");
  EXPECT_THAT(client.receive_text(), StartsWith("-ERR Protocol error"));
  EXPECT_EQ(client.receive_text(), "-CLOSED");
  EXPECT_EQ(other.run_command({"GET", key}), "1");
}

TEST_F(ClientLimitsTest, HalfClosedConnectionGetsItsReplies) {
  client.send_command({"INCR", key});
  client.send_command({"INCR", key});
  client.get_socket().end_output();
  EXPECT_EQ(client.receive_text(), "1");
  EXPECT_EQ(client.receive_text(), "2");
  EXPECT_TRUE(world.run_until([&] { return !client.get_socket().is_open(); }, 1s));
}

TEST_F(ClientLimitsTest, EndlessWaitEndsAfterAHangupBehindUnreadRequests) {
  client.send_command({"WAIT", "3", "0"});
  client.send_command({"SET", key, large_value});
  world.run_for(100ms);
  client.get_socket().end_output();
  world.run_for(11s);
  EXPECT_FALSE(client.get_socket().is_open());
  EXPECT_EQ(get_buffer_bytes(), 0);
}

TEST_F(ClientLimitsTest, UnreadRequestsRunAfterAHangup) {
  for (int count = 0; count < 4; ++count) {
    client.send_command({"WAIT", "3", "4000"});
  }
  client.send_command({"SET", key, large_value});
  client.get_socket().end_output();
  world.run_for(17s);
  EXPECT_EQ(cluster.connect_to(primary).run_command({"EXISTS", key}), "1");
}

TEST_F(ClientLimitsTest, ClientsThatNeverReadAreBoundedAndThenClosed) {
  ASSERT_EQ(client.run_command({"SET", key, large_value}), "OK");
  std::vector<BlockingClient> stalled_clients;
  for (int count = 0; count < 4; ++count) {
    stalled_clients.push_back(cluster.connect_to(primary));
    stalled_clients.back().get_socket().set_client_reading(false);
    for (int request_count = 0; request_count < 50; ++request_count) {
      stalled_clients.back().send_command({"GET", key});
    }
  }
  world.run_for(100ms);
  EXPECT_LE(get_buffer_bytes(), kLimitBytes);
  EXPECT_EQ(client.run_command({"INCR", other_key}), "1");
  EXPECT_EQ(primary.get_services().statistics.evicted_connection_count, 0);
  EXPECT_EQ(client.run_command({"GET", key}), large_value);
  EXPECT_GT(primary.get_services().statistics.evicted_connection_count, 0);
}

TEST_F(ClientLimitsTest, SlowReadersOfLargeValuesDoNotDelayASmallerReply) {
  const std::string smaller_value(100 * kKiB, 's');
  ASSERT_EQ(client.run_command({"MSET", key, large_value, other_key, smaller_value}), "OK");
  std::vector<BlockingClient> slow_clients;
  for (int count = 0; count < 10; ++count) {
    slow_clients.push_back(cluster.connect_to(primary));
    slow_clients.back().get_socket().set_client_reading(false);
    slow_clients.back().send_command({"GET", key});
    slow_clients.back().send_command({"GET", key});
  }
  world.run_for(500ms);
  client.send_command({"GET", other_key});
  ASSERT_TRUE(world.run_until([&] { return client.has_reply(); }, 20ms));
  EXPECT_EQ(client.receive_text(), smaller_value);

  for (BlockingClient& slow_client : slow_clients) {
    slow_client.get_socket().set_client_reading(true);
  }
  for (BlockingClient& slow_client : slow_clients) {
    EXPECT_EQ(slow_client.receive_text().size(), large_value.size());
    EXPECT_EQ(slow_client.receive_text().size(), large_value.size());
  }
}

TEST_F(ClientLimitsTest, SlowReaderReceivesEveryReply) {
  ASSERT_EQ(client.run_command({"SET", key, large_value}), "OK");
  client.get_socket().set_client_reading(false);
  for (int count = 0; count < 20; ++count) {
    client.send_command({"GET", key});
  }
  world.run_for(500ms);
  client.get_socket().set_client_reading(true);
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(client.receive_text().size(), large_value.size());
  }
}

TEST_F(ClientLimitsTest, ConcurrentLargeRequestsTakeTurns) {
  std::vector<BlockingClient> writers;
  for (int count = 0; count < 5; ++count) {
    writers.push_back(cluster.connect_to(primary));
    writers.back().send_command({"SET", key, large_value});
  }
  for (BlockingClient& writer : writers) {
    EXPECT_EQ(writer.receive_text(), "OK");
  }
  EXPECT_EQ(get_buffer_bytes(), 0);
}

TEST_F(ClientLimitsTest, LargeRequestsThatWaitForTheLogAreNotEvicted) {
  primary.stall_disk(800ms);
  std::vector<BlockingClient> writers;
  for (int count = 0; count < 6; ++count) {
    writers.push_back(cluster.connect_to(primary));
    writers.back().send_command({"SET", key, large_value});
  }
  for (BlockingClient& writer : writers) {
    EXPECT_EQ(writer.receive_text(), "OK");
  }
}

TEST_F(ClientLimitsTest, OversizedReplyRollsItsTransactionBack) {
  ASSERT_EQ(client.run_command({"SET", key, large_value}), "OK");
  EXPECT_EQ(client.run_transaction({{"INCR", other_key}, {"MGET", key, key}}),
            "-ERR the reply exceeds the limit of 524288 bytes");
  EXPECT_EQ(client.run_command({"GET", other_key}), "nil");
}

TEST_F(ClientLimitsTest, OversizedTransactionIsRefusedAndFreed) {
  EXPECT_THAT(client.run_transaction(std::vector(4, Command{"SET", key, large_value})),
              StartsWith("-OOM "));
  EXPECT_EQ(get_buffer_bytes(), 0);
  EXPECT_THAT(client.run_command({"EXEC"}), StartsWith("-EXECABORT "));
  EXPECT_EQ(client.run_command({"EXISTS", key}), "0");
}

TEST_F(ClientLimitsTest, SmallTransactionsHaveAReserveWithinTheQueueLimit) {
  ASSERT_EQ(client.run_command({"MULTI"}), "OK");
  for (int count = 0; count < 3; ++count) {
    ASSERT_EQ(client.run_command({"SET", key, std::string(295 * kKiB, 'v')}), "QUEUED");
  }
  EXPECT_THAT(cluster.connect_to(primary).run_transaction({{"SET", key, std::string(20'000, 'v')}}),
              StartsWith("-OOM "));
  std::vector<BlockingClient> others;
  size_t queued_count = 0;
  for (int count = 0; count < 20; ++count) {
    BlockingClient& other = others.emplace_back(cluster.connect_to(primary));
    ASSERT_EQ(other.run_command({"MULTI"}), "OK");
    queued_count +=
        other.run_command({"SET", key, std::string(15 * kKiB, 'v')}) == "QUEUED" ? 1 : 0;
  }
  EXPECT_EQ(queued_count, 9);
  EXPECT_LE(get_buffer_bytes(), kLimitBytes);
}

TEST_F(ClientLimitsTest, MaxMemoryRefusesOnlyGrowth) {
  size_t key_count = 0;
  while (key_count < 100 && client.run_command({"SET", make_key(key_count), large_value}) == "OK") {
    ++key_count;
  }
  EXPECT_THAT(client.run_command({"SET", key, "a"}), StartsWith("-OOM "));
  EXPECT_EQ(client.run_command({"DBSIZE"}), std::to_string(key_count));
  EXPECT_EQ(client.run_command({"DEL", key, other_key}), "2");
  EXPECT_EQ(client.run_command({"SET", key, "a"}), "OK");
}

TEST_F(ClientLimitsTest, ValuesKeptForRollbackCountTowardMaxMemory) {
  const auto create_and_delete = [&](size_t repeat_count) {
    std::vector<Command> commands = {{"INCR", other_key}};
    for (size_t index = 0; index < repeat_count; ++index) {
      commands.push_back({"SETRANGE", key, "999999", "v"});
      commands.push_back({"DEL", key});
    }
    return client.run_transaction(commands);
  };
  const std::string script =
      "for i = 1, 20 do redis.call('SETRANGE', KEYS[1], 999999, 'v') redis.call('DEL', KEYS[1]) "
      "end";
  EXPECT_THAT(create_and_delete(20), StartsWith("-OOM "));
  EXPECT_THAT(client.run_command({"EVAL", script, "1", key}), StartsWith("-OOM "));
  EXPECT_EQ(create_and_delete(2), "[1, 1000000, 1, 1000000, 1]");
}

TEST_F(ClientLimitsTest, ConnectionBeyondTheLimitIsToldWhy) {
  for (int count = 1; count < 40; ++count) {
    ASSERT_EQ(cluster.connect_to(primary).run_command({"PING"}), "PONG");
  }
  EXPECT_EQ(cluster.connect_to(primary).run_command({"PING"}),
            "-ERR max number of clients reached");
  EXPECT_EQ(client.run_command({"PING"}), "PONG");
}

class SourceLimitTest : public ShardTest {
 protected:
  static constexpr size_t kMaxSourceBytes = 4 * kMiB;

  SourceLimitTest() : ShardTest(make_settings()) {}

  static NodeSettings make_settings() {
    NodeSettings settings;
    settings.memory = {.max_memory_bytes = 256 * kMiB, .import_budget_bytes = 8 * kMaxSourceBytes};
    return settings;
  }

  // Connects a source that sends all of a request except its final CRLF.
  BlockingClient send_partial_request(size_t source_index, size_t value_bytes) {
    BlockingClient source = cluster.connect_to(primary);
    EXPECT_EQ(source.run_command({"IMPORT", "BEGIN", "job", "SLOTSRANGE", "0", "9"}), "OK");
    const std::string name = format_text("{:04}", source_index);
    source.send_bytes(
        format_text("*8\r\n$6\r\nIMPORT\r\n$5\r\nAPPLY\r\n$3\r\njob\r\n$4\r\n{}\r\n"
                    "$1\r\n1\r\n$3\r\nSET\r\n${}\r\n{}\r\n${}\r\n{}",
                    name, key.size(), key, value_bytes, std::string(value_bytes, 'v')),
        1);
    return source;
  }

  bool exceeds_limit_within(Duration duration) {
    return world.run_until(
        [&] {
          return primary.get_services().control.get_client_totals().buffer_bytes > kMaxSourceBytes;
        },
        duration);
  }
};

TEST_F(SourceLimitTest, SourcesWithPartialRequestsPauseWithinTheLimitAndThenFinish) {
  std::vector<BlockingClient> sources;
  sources.reserve(100);
  for (size_t index = 0; index < 100; ++index) {
    sources.push_back(send_partial_request(index, 200 * kKiB));
  }
  EXPECT_FALSE(exceeds_limit_within(500ms));
  EXPECT_EQ(client.run_command({"SET", other_key, std::string(kMiB, 'v')}), "OK");
  for (BlockingClient& source : sources) {
    source.send_bytes("\r\n", 0);
  }
  EXPECT_FALSE(exceeds_limit_within(500ms));
  for (BlockingClient& source : sources) {
    ASSERT_EQ(source.receive_text(), "OK");
  }
}

TEST_F(SourceLimitTest, StalledOrOversizedRequestClosesItsSource) {
  for (const size_t value_bytes : {3 * kMiB, 5 * kMiB}) {
    BlockingClient source = send_partial_request(0, value_bytes);
    EXPECT_FALSE(exceeds_limit_within(500ms));
    EXPECT_EQ(source.receive_text(),
              "-IMPORTFULL buffered requests exceed max_source_bytes=4194304");
  }
}

TEST_F(SourceLimitTest, CommitIsReadBesideStalledSourcesThatReconnect) {
  BlockingClient healthy_source = cluster.connect_to(primary);
  ASSERT_EQ(healthy_source.run_command({"IMPORT", "BEGIN", "healthy", "SLOTSRANGE", "10", "19"}),
            "OK");
  ASSERT_EQ(
      cluster.connect_to(primary).run_command({"IMPORT", "BEGIN", "job", "SLOTSRANGE", "0", "9"}),
      "OK");
  ByteBuffer request;
  client::append_command(request, Command{"IMPORT", "APPLY", "job", "source", "1", "SET", key,
                                          std::string(100 * kKiB, 'v')});
  for (int index = 0; index < 2000; ++index) {
    cluster.connect_to(primary).send_bytes(request.get_view().substr(0, 30 * kKiB), 1);
    world.run_for(5ms);
    if (index == 300) {
      healthy_source.send_command({"IMPORT", "COMMIT", "healthy", "0"});
    }
  }
  EXPECT_THAT(client.run_command({"IMPORT", "STATUS", "healthy"}), testing::HasSubstr("committed"));
}

TEST_F(ClientLimitsTest, ChannelOfASubscriptionHasTheLimitOfAKey) {
  EXPECT_EQ(client.run_command({"SUBSCRIBE", std::string(64 * kKiB, 'c')}).substr(0, 100),
            "-ERR the channel name has 65536 bytes, which exceeds the limit of 65535");
}

}  // namespace
}  // namespace slotkv::simulation
