#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

std::string make_seat_map(char version) { return std::string(2 * kKiB, version); }

class SharedReadTest : public ProxyTest {
 protected:
  static constexpr size_t kReaderCount = 8;

  SharedReadTest() {
    for (size_t index = 0; index < kReaderCount; ++index) {
      readers.push_back(proxy.connect());
    }
    client.run_command({"SET", key, make_seat_map('a')});
    make_hot({"GET", key});
  }

  void make_hot(const Command& command) {
    constexpr int kRequestCount = 100;
    for (int index = 0; index < kRequestCount; ++index) {
      other_application.send_command(command);
    }
    for (int index = 0; index < kRequestCount; ++index) {
      other_application.receive_text();
    }
  }
  void send_from_readers(const Command& command, int count = 1) {
    for (BlockingClient& reader : readers) {
      for (int index = 0; index < count; ++index) {
        reader.send_command(command);
      }
    }
  }
  void expect_from_readers(const std::string& expected, int count = 1) {
    for (BlockingClient& reader : readers) {
      for (int index = 0; index < count; ++index) {
        ASSERT_EQ(reader.receive_text(), expected);
      }
    }
  }
  void run_on_readers(const Command& command) {
    for (BlockingClient& reader : readers) {
      reader.run_command(command);
    }
  }
  // Requires that the node does not answer.
  void start_shared_reads() {
    const uint64_t old_count = get_statistics().shared_read_count;
    send_from_readers({"GET", key}, 4);
    world.run_for(3ms);
    ASSERT_GT(get_statistics().shared_read_count, old_count);
  }

  std::deque<BlockingClient> readers;
};

TEST_F(SharedReadTest, OneRequestAnswersManyReads) {
  const uint64_t old_count = count_calls(primary, "get");
  send_from_readers({"GET", key}, 50);
  expect_from_readers(make_seat_map('a'), 50);
  EXPECT_LT(count_calls(primary, "get") - old_count, kReaderCount * 50 / 4);
  world.run_for(2s);
  EXPECT_TRUE(proxy.get_services().shared_reads.hot_reads.is_empty());
  EXPECT_TRUE(proxy.get_services().shared_reads.circuits.empty());
}

TEST_F(SharedReadTest, ReadDoesNotJoinARequestThatHasLeftTheProxy) {
  proxy.set_link_reading(primary, false);
  start_shared_reads();
  ASSERT_EQ(client.run_command({"SET", key, make_seat_map('b')}), "OK");
  application.send_command({"GET", key});
  world.run_for(3ms);
  proxy.set_link_reading(primary, true);
  expect_from_readers(make_seat_map('a'), 4);
  EXPECT_EQ(application.receive_text(), make_seat_map('b'));
}

TEST_F(SharedReadTest, KeepsTheOrderOfAPipelineWithWrites) {
  for (char version = 'a'; version < 'z'; ++version) {
    send_from_readers({"GET", key});
    application.send_command({"GET", key});
    application.send_command({"SET", key, make_seat_map(static_cast<char>(version + 1))});
    application.send_command({"GET", key});
    ASSERT_EQ(application.receive_text(), make_seat_map(version));
    ASSERT_EQ(application.receive_text(), "OK");
    ASSERT_EQ(application.receive_text(), make_seat_map(static_cast<char>(version + 1)));
  }
}

TEST_F(SharedReadTest, LaterRequestForTheShardAwaitsASharedRead) {
  proxy.set_link_reading(primary, false);
  application.send_command({"GET", key});
  application.send_command({"INCR", other_key});
  application.send_command({"INCR", foreign_key});
  world.run_for(10ms);
  EXPECT_EQ(count_calls(primary, "incr"), 0);
  EXPECT_EQ(count_calls(foreign_primary, "incr"), 1);
  proxy.set_link_reading(primary, true);
  for (const std::string& expected : {make_seat_map('a'), std::string("1"), std::string("1")}) {
    EXPECT_EQ(application.receive_text(), expected);
  }
}

TEST_F(SharedReadTest, CrossShardWriteKeepsItsOrderWithSharedReads) {
  for (char version = 'a'; version < 'k'; ++version) {
    const std::string next = make_seat_map(static_cast<char>(version + 1));
    send_from_readers({"GET", key}, 2);
    application.send_command({"GET", key});
    application.send_command(version % 2 == 0 ? Command{"MSET", key, next, foreign_key, "1"}
                                              : Command{"MSET", foreign_key, "1", key, next});
    application.send_command({"GET", key});
    for (const std::string& expected : {make_seat_map(version), std::string("OK"), next}) {
      ASSERT_EQ(application.receive_text(), expected);
    }
  }
}

TEST_F(SharedReadTest, ClientReadsItsOwnWritesOnALaggingReplica) {
  network.set_extra_delay(find_reader(), {.input = 3ms});
  run_on_readers({"READONLY"});
  application.run_command({"READONLY"});
  const uint64_t old_count = get_statistics().shared_read_count;
  for (char version = 'b'; version < 'z'; ++version) {
    ASSERT_EQ(application.run_command({"SET", key, make_seat_map(version)}), "OK");
    send_from_readers({"GET", key}, 2);
    application.send_command({"GET", key});
    ASSERT_EQ(application.receive_text(), make_seat_map(version));
  }
  EXPECT_GT(get_statistics().shared_read_count, old_count);
}

TEST_F(SharedReadTest, ProtocolVersionsGetTheirOwnReplies) {
  client.run_command({"HSET", other_key, "map", make_seat_map('a')});
  make_hot({"HGETALL", other_key});
  application.run_command({"HELLO", "3"});
  const uint64_t old_count = count_calls(primary, "hgetall");
  proxy.hold_link(primary);
  send_from_readers({"HGETALL", other_key});
  application.send_command({"HGETALL", other_key});
  world.run_for(3ms);
  EXPECT_EQ(proxy.get_services().shared_reads.circuits.size(), 2);
  proxy.release_links();
  EXPECT_GE(count_calls(primary, "hgetall") - old_count, 2);
}

TEST_F(SharedReadTest, RandomReadsAndTrackedReadsAreNotShared) {
  client.run_command({"SADD", other_key, make_seat_map('a'), make_seat_map('b')});
  const uint64_t old_count = get_statistics().shared_read_count;
  make_hot({"SRANDMEMBER", other_key});
  make_hot({"SRANDMEMBER", other_key});
  other_application.run_command({"HELLO", "3"});
  ASSERT_EQ(other_application.run_command({"CLIENT", "TRACKING", "ON"}), "OK");
  make_hot({"GET", key});
  EXPECT_EQ(get_statistics().shared_read_count, old_count);
}

TEST_F(SharedReadTest, ReadsSurviveABrokenLinkAndTheDisconnectOfAMember) {
  proxy.hold_link(primary);
  application.send_command({"GET", key});
  start_shared_reads();
  application.get_socket().close_socket();
  world.run_for(3ms);
  primary.kill_process();
  expect_from_readers(make_seat_map('a'), 4);
}

TEST_F(SharedReadTest, ReadsFollowTheirSlot) {
  hold_seed_links();
  start_shared_reads();
  migrate_slot(1);
  proxy.release_links();
  expect_from_readers(make_seat_map('a'), 4);
}

TEST_F(SharedReadTest, ReadsLeaveALateReplicaTogether) {
  run_on_readers({"READONLY"});
  find_reader().pause_process(400ms);
  const Duration start_time = world.get_elapsed();
  start_shared_reads();
  expect_from_readers(make_seat_map('a'), 4);
  EXPECT_LT(world.get_elapsed() - start_time, 50ms);
}

TEST_F(SharedReadTest, ValueMayGrowChangeItsTypeAndVanish) {
  const std::string large_value(300 * kKiB, 'x');
  client.run_command({"SET", key, large_value});
  send_from_readers({"GET", key}, 2);
  expect_from_readers(large_value, 2);
  client.run_command({"SET", key, make_seat_map('b')});
  make_hot({"GET", key});
  client.run_command({"DEL", key});
  send_from_readers({"GET", key}, 2);
  expect_from_readers("nil", 2);
  client.run_command({"SADD", key, "member"});
  send_from_readers({"GET", key}, 2);
  expect_from_readers(client.run_command({"GET", key}), 2);
}

TEST_F(SharedReadTest, ClientThatReadsNothingOccupiesBoundedMemory) {
  constexpr int kRequestCount = 20'000;
  application.get_socket().set_client_reading(false);
  for (int index = 0; index < kRequestCount; ++index) {
    application.send_command({"GET", key});
  }
  world.run_for(300ms);
  EXPECT_LT(proxy.get_services().clients.get_totals().buffer_bytes, 4 * kMiB);
  application.get_socket().set_client_reading(true);
  for (int index = 0; index < kRequestCount; ++index) {
    ASSERT_EQ(application.receive_text(), make_seat_map('a'));
  }
}

}  // namespace
}  // namespace slotkv::simulation
