#include <gtest/gtest-spi.h>

#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

class ProxyMemoryTest : public ProxyTest {
 protected:
  static constexpr size_t kMaxInputBytes = kMiB;

  ProxyMemoryTest() : ProxyTest(make_settings()) {}

  static ProxySettings make_settings() {
    ProxySettings settings;
    settings.common.clients.max_input_bytes = kMaxInputBytes;
    settings.common.clients.max_output_bytes = 4 * kMiB;
    return settings;
  }

  size_t measure_peak_bytes() {
    size_t peak_bytes = 0;
    for (int step = 0; step < 5000; ++step) {
      world.run_for(100us);
      peak_bytes = std::max(peak_bytes, proxy.get_services().clients.get_totals().buffer_bytes);
    }
    return peak_bytes;
  }

  std::vector<BlockingClient> applications;
};

// Each write takes the input over the limit. Some are complete just before their eviction.
TEST_F(ProxyMemoryTest, WriteThatGetsAnErrorWasNotForwarded) {
  const std::string partial_request = "*2\r\n$4\r\nECHO\r\n$2000\r\n" + std::string(1000, 'x');
  while (proxy.get_services().clients.get_totals().buffer_bytes + 4 * kKiB < kMaxInputBytes) {
    applications.emplace_back(proxy.connect()).send_bytes(partial_request, 1);
    world.run_for(1ms);
  }
  int failure_count = 0;
  for (int index = 0; index < 300; ++index) {
    const std::string name = key + std::to_string(index);
    const uint64_t old_count = get_statistics().primary_request_count;
    BlockingClient writer = proxy.connect();
    writer.send_bytes(format_text("SET {} {}", name, std::string(20'000, 'x')), 1);
    world.run_for(world.draw_duration(100us, 400us));
    writer.send_bytes("\r\n", 0);
    const std::string reply = writer.receive_text();
    world.run_for(10ms);
    failure_count += reply != "OK" ? 1 : 0;
    if (reply.starts_with("-ERR")) {
      ASSERT_EQ(get_statistics().primary_request_count, old_count) << reply;
    }
  }
  EXPECT_GT(failure_count, 0);
}

TEST_F(ProxyMemoryTest, RequestsThatWaitForAShardAreNotEvictedAndDelayNoOther) {
  hold_seed_links();
  for (int index = 0; index < 2; ++index) {
    applications.emplace_back(proxy.connect())
        .send_command({"SET", key, std::string(280 * kKiB, 'x')});
    world.run_for(10ms);
  }
  world.run_for(500ms);
  application.send_command({"SET", foreign_key, std::string(200 * kKiB, 'x')});
  world.run_for(500ms);
  EXPECT_TRUE(application.has_reply());
  world.run_for(2s);
  proxy.release_links();
  EXPECT_EQ(application.receive_text(), "OK");
  for (BlockingClient& connection : applications) {
    EXPECT_EQ(connection.receive_text(), "OK");
  }
}

TEST_F(ProxyMemoryTest, EndlessWaitEndsAfterAHangupBehindUnreadRequests) {
  application.send_command({"WAIT", "3", "0"});
  application.send_command({"SET", key, std::string(300 * kKiB, 'x')});
  world.run_for(100ms);
  application.get_socket().end_output();
  world.run_for(11s);
  EXPECT_FALSE(application.get_socket().is_open());
  EXPECT_EQ(primary.get_services().control.get_client_totals().waiting_client_count, 0);
}

TEST_F(ProxyMemoryTest, RequestsBehindSeveralShortWaitsRunAfterAHangup) {
  for (const size_t value_bytes : {kKiB, 300 * kKiB}) {
    BlockingClient writer = proxy.connect();
    for (int count = 0; count < 4; ++count) {
      writer.send_command({"WAIT", "3", "4000"});
    }
    writer.send_command({"SET", key, std::string(value_bytes, 'x')});
    writer.get_socket().end_output();
    world.run_for(18s);
    EXPECT_EQ(application.run_command({"STRLEN", key}), std::to_string(value_bytes));
  }
}

TEST_F(ProxyMemoryTest, OwnReplyHasTheLimitOfANode) {
  Command command = {"COMMAND", "INFO"};
  command.resize(1000, "cluster");
  EXPECT_THAT(application.run_command(command).substr(0, 80), StartsWith("-ERR the reply exceeds"));
  EXPECT_EQ(application.run_command({"PING"}), "PONG");
}

TEST_F(ProxyMemoryTest, ConcurrentListingsCollectOneAtATime) {
  constexpr size_t kKeyCount = 500;
  for (size_t index = 0; index < kKeyCount; ++index) {
    client.send_command({"SET", key + std::string(1000, 'x') + std::to_string(index), "1"});
  }
  world.run_for(200ms);
  ASSERT_EQ(cluster.connect_to(foreign_primary).run_command({"CLIENT", "PAUSE", "300"}), "OK");
  for (int index = 0; index < 20; ++index) {
    applications.emplace_back(proxy.connect()).send_command({"KEYS", "*"});
  }
  world.run_for(200ms);
  EXPECT_EQ(count_calls(primary, "keys"), 1);
  EXPECT_GT(proxy.get_services().clients.get_totals().buffer_bytes, kKeyCount * 1000);
  for (BlockingClient& connection : applications) {
    ASSERT_EQ(connection.receive_reply().elements.size(), kKeyCount);
  }
}

TEST_F(ProxyTest, ClientThatDoesNotReadItsListingsBlocksNoOther) {
  for (size_t index = 0; index < 1000; ++index) {
    client.send_command({"SET", key + std::string(1000, 'x') + std::to_string(index), "1"});
  }
  world.run_for(200ms);
  application.get_socket().set_client_reading(false);
  for (int index = 0; index < 20; ++index) {
    application.send_command({"KEYS", "*"});
  }
  world.run_for(1s);
  EXPECT_EQ(other_application.run_command({"KEYS", "absent"}), "[]");
  EXPECT_LT(proxy.get_services().clients.get_totals().buffer_bytes, 10 * kMiB);
  application.get_socket().set_client_reading(true);
  for (int index = 0; index < 20; ++index) {
    ASSERT_EQ(application.receive_reply().elements.size(), 1000);
  }
}

TEST_F(ProxyMemoryTest, LargeCrossShardReadsWaitInTurn) {
  const std::string value(500 * kKiB, 'v');
  ASSERT_EQ(application.run_command({"SET", key, value}), "OK");
  ASSERT_EQ(application.run_command({"SET", foreign_key, value}), "OK");
  for (int index = 0; index < 40; ++index) {
    applications.emplace_back(proxy.connect()).send_command({"MGET", key, foreign_key});
  }
  EXPECT_LT(measure_peak_bytes(), 6 * kMiB);
  for (BlockingClient& connection : applications) {
    ASSERT_TRUE(connection.receive_text() == format_text("[{0}, {0}]", value));
  }
}

TEST_F(ProxyMemoryTest, LargeRepliesBehindADelayedOneAreDiscardedAndReadAgain) {
  const std::string value(200 * kKiB, 'v');
  ASSERT_EQ(application.run_command({"SET", foreign_key, value}), "OK");
  hold_seed_links();
  for (int index = 0; index < 60; ++index) {
    BlockingClient& connection = applications.emplace_back(proxy.connect());
    connection.send_command({"GET", key});
    connection.send_command({"GET", foreign_key});
  }
  EXPECT_LT(measure_peak_bytes(), 4 * kMiB);
  proxy.release_links();
  for (BlockingClient& connection : applications) {
    ASSERT_EQ(connection.receive_text(), other_application.run_command({"GET", key}));
    ASSERT_TRUE(connection.receive_text() == value);
  }
}

TEST_F(ProxyMemoryTest, ClientsWhoseRepliesCannotBeDiscardedAreClosedAtTheLimit) {
  const std::string value(400 * kKiB, 'v');
  ASSERT_EQ(application.run_command({"SET", foreign_key, value}), "OK");
  hold_seed_links();
  for (int index = 0; index < 60; ++index) {
    BlockingClient& connection = applications.emplace_back(proxy.connect());
    connection.send_command({"GET", key});
    connection.send_command({"GETEX", foreign_key, "PERSIST"});
  }
  EXPECT_LT(measure_peak_bytes(), 6 * kMiB);
}

TEST_F(ProxyMemoryTest, RepliesForAnEvictedClientLeaveTheProxyRunning) {
  const std::string value(70 * kKiB, 'v');
  ASSERT_EQ(application.run_command({"SET", foreign_key, value}), "OK");
  hold_seed_links();
  std::string requests = format_text("GET {}\r\n", key);
  for (int index = 0; index < 8; ++index) {
    requests += format_text("GET {}\r\n", foreign_key);
  }
  requests += format_text("INCR {{{}}}:counter\r\n", foreign_key);
  for (int index = 0; index < 100; ++index) {
    applications.emplace_back(proxy.connect()).send_bytes(requests, 10);
  }
  EXPECT_LT(measure_peak_bytes(), 6 * kMiB);
  proxy.release_links();
  EXPECT_TRUE(application.run_command({"GET", foreign_key}) == value);
}

TEST_F(ProxyMemoryTest, WatchedTransactionCommitsWhileLargeReadsWaitInTurn) {
  const std::string large_value(500 * kKiB, 'v');
  const std::string value(100 * kKiB, 'v');
  const std::string watched_key = format_text("{{{}}}:watched", key);
  const std::string foreign_watched_key = format_text("{{{}}}:watched", foreign_key);
  ASSERT_EQ(application.run_command({"SET", key, large_value}), "OK");
  ASSERT_EQ(application.run_command({"SET", foreign_key, large_value}), "OK");
  ASSERT_EQ(application.run_command({"SET", watched_key, value}), "OK");
  ASSERT_EQ(application.run_command({"SET", foreign_watched_key, value}), "OK");
  ASSERT_EQ(application.run_command({"WATCH", watched_key, foreign_watched_key}), "OK");
  ASSERT_EQ(application.run_command({"MULTI"}), "OK");
  ASSERT_EQ(application.run_command({"GET", watched_key}), "QUEUED");
  ASSERT_EQ(application.run_command({"GET", foreign_watched_key}), "QUEUED");
  for (int index = 0; index < 40; ++index) {
    applications.emplace_back(proxy.connect()).send_command({"MGET", key, foreign_key});
  }
  application.send_command({"EXEC"});
  EXPECT_TRUE(application.receive_text() == format_text("[{0}, {0}]", value));
}

TEST_F(ProxyMemoryTest, LargeWatchedTransactionCommitsWhileLargeReadsWaitInTurn) {
  const std::string value(500 * kKiB, 'v');
  ASSERT_EQ(application.run_command({"SET", key, value}), "OK");
  ASSERT_EQ(application.run_command({"SET", foreign_key, value}), "OK");
  for (const bool is_write : {false, true}) {
    for (const bool is_changed : {false, true}) {
      ASSERT_EQ(application.run_command({"WATCH", key, foreign_key}), "OK");
      ASSERT_EQ(application.run_command({"MULTI"}), "OK");
      ASSERT_EQ(application.run_command({is_write ? "GETEX" : "GET", key}), "QUEUED");
      ASSERT_EQ(application.run_command({"GET", foreign_key}), "QUEUED");
      for (int index = 0; index < 40; ++index) {
        applications.emplace_back(proxy.connect()).send_command({"MGET", key, foreign_key});
      }
      ASSERT_TRUE(world.run_until([&] { return applications.front().has_reply(); }, 1s, 20us));
      application.send_command({"EXEC"});
      if (is_changed) {  // While the transaction waits for its turn.
        world.run_for(2ms);
        ASSERT_FALSE(application.has_reply());
        cluster.connect_to(foreign_primary).run_command({"SETRANGE", foreign_key, "0", "v"});
      }
      EXPECT_TRUE(application.receive_text() ==
                  (is_changed ? "nil" : format_text("[{0}, {0}]", value)));
      for (BlockingClient& connection : std::exchange(applications, {})) {
        connection.receive_reply();
      }
    }
  }
}

// Each client pipelines a delayed read, large reads of the other shard, and `writes`.
class ReadsBeforeWritesTest : public ProxyMemoryTest {
 protected:
  static constexpr int kReadCount = 8;

  void SetUp() override {
    ASSERT_EQ(application.run_command({"SET", foreign_key, value}), "OK");
    for (int index = 0; index < 60; ++index) {
      applications.push_back(proxy.connect());
    }
    world.run_for(10ms);
  }
  void send_pipelines(const std::vector<std::string>& written_keys) {
    hold_seed_links();
    std::string requests = format_text("GET {}\r\n", key);
    for (int index = 0; index < kReadCount; ++index) {
      requests += format_text("GET {}\r\n", foreign_key);
    }
    for (const std::string& written_key : written_keys) {
      requests += format_text("SET {} 1\r\n", written_key);
    }
    for (BlockingClient& connection : applications) {
      connection.send_bytes(requests, 1 + kReadCount + written_keys.size());
    }
    EXPECT_LT(measure_peak_bytes(), 6 * kMiB);
    proxy.release_links();
  }
  void expect_all_replies(const std::vector<std::string>& written_keys) {
    send_pipelines(written_keys);
    for (BlockingClient& connection : applications) {
      ASSERT_EQ(connection.receive_text(), "nil");
      for (int index = 0; index < kReadCount; ++index) {
        ASSERT_TRUE(connection.receive_text() == value);
      }
      for (size_t index = 0; index < written_keys.size(); ++index) {
        ASSERT_EQ(connection.receive_text(), "OK");
      }
    }
  }

  const std::string value = std::string(70 * kKiB, 'v');
};

TEST_F(ReadsBeforeWritesTest, WritesOfNewClientsAwaitTheirLargeReads) {
  expect_all_replies({other_key, foreign_key + "other"});
}

TEST_F(ReadsBeforeWritesTest, UnexpectedlyLargeReadsAreRepeatedAfterAWriteOnAnotherShard) {
  for (BlockingClient& connection : applications) {
    ASSERT_EQ(connection.run_command({"GET", key}), "nil");
  }
  expect_all_replies({other_key});
}

// Expected to fail: see README.md#known-issues.
TEST_F(ReadsBeforeWritesTest, UnexpectedlyLargeReadsBeforeAWriteOnTheirShardCloseNoClient) {
  for (BlockingClient& connection : applications) {
    ASSERT_EQ(connection.run_command({"GET", key}), "nil");
  }

  send_pipelines({foreign_key + "other"});

  int closed_count = 0;
  for (BlockingClient& connection : applications) {
    for (int index = 0; index < 1 + kReadCount; ++index) {
      connection.receive_reply();
    }
    const std::string reply = connection.receive_text();
    EXPECT_THAT(reply, testing::AnyOf("OK", "-CLOSED"));
    closed_count += reply != "OK" ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(closed_count, 0), "closed_count");
}

TEST_F(ProxyTest, PipelineWithoutRepliesTakesTurnsWithOtherClients) {
  std::string requests = "CLIENT REPLY OFF\r\n";
  for (int index = 0; index < 500; ++index) {
    requests += "COMMAND\r\n";
  }
  application.send_bytes(requests + "CLIENT SETNAME finished\r\nCLIENT REPLY ON\r\n", 1);
  ASSERT_TRUE(
      world.run_until([&] { return !proxy.get_services().yielding_client_ids.empty(); }, 1s));
  EXPECT_EQ(application.receive_text(), "OK");
  EXPECT_EQ(application.run_command({"CLIENT", "GETNAME"}), "finished");
}

}  // namespace
}  // namespace slotkv::simulation
