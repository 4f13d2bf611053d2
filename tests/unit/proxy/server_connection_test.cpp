#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>

#include "proxy/link_table.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct FakeLinkIo final : LinkIo {
  uint64_t generate_token() override { return 1; }
  LinkId open_link(const Endpoint& /*endpoint*/) override {
    sends[++last_id];
    return {last_id};
  }
  size_t send_on_link(LinkId id, std::string_view bytes) override {
    return sends.at(id.value).emplace_back(bytes).size();
  }
  Duration read_min_round_trip(LinkId /*id*/) override { return {}; }
  void close_link(LinkId id) override { EXPECT_EQ(sends.erase(id.value), 1); }

  uint64_t last_id = 0;
  std::map<uint64_t, std::vector<std::string>> sends;  // Of the open connections.
};

struct IgnoringReceiver final : CircuitReceiver {
  void handle_circuit_data(LinkCircuit& /*circuit*/, std::string_view /*bytes*/,
                           ReadPosition /*position*/) override {}
  void handle_circuit_closed(bool /*is_clean*/) override { ++close_count; }

  int close_count = 0;
};

// The proxy has dialed two seeds, on connections 1 and 2.
class ServerConnectionTest : public testing::Test {
 protected:
  ServerConnectionTest() { advance_time({}); }

  void advance_time(Duration duration) {
    now += duration;
    table.maintain_links();
    table.flush_links();
  }
  void send_chunk(uint64_t id, ChunkHeader header, std::string_view payload = {}) {
    ByteBuffer chunk;
    append_frame(chunk, header, payload);
    table.handle_link_input({id}, chunk.get_view());
    table.flush_links();
  }
  void send_greeting(uint64_t id, uint64_t server_id) {
    table.handle_link_input({id}, "+OK\r\n");
    send_chunk(id, {.kind = ChunkKind::kGreeting},
               encode_value(MultiplexerGreeting{server_id, id}));
  }
  void complete_handshake(uint64_t id, uint32_t link_number) {
    send_chunk(id, {.link_number = link_number}, "+OK\r\n");
    ByteBuffer frame;
    append_frame(frame, {.kind = FrameKind::kMap}, encode_value(MapUpdate{}));
    send_chunk(id, {.link_number = link_number}, frame.get_view());
  }
  void connect_to_one_server() {
    for (const uint32_t number : {1, 2}) {
      send_greeting(number, /*server_id=*/9);
      complete_handshake(1, number);
    }
    ASSERT_TRUE(first.is_usable() && second.is_usable());
  }
  std::vector<uint64_t> list_connection_ids() const {
    const auto ids = std::views::keys(io.sends);
    return {ids.begin(), ids.end()};
  }

  ProxySettings settings{.seeds = {{"a", 1}, {"a", 2}}};
  ProxyStatistics statistics;
  FakeLinkIo io;
  MonotonicTime now{1h};
  IgnoringReceiver receiver;
  LinkTable table{settings, statistics, io, now, /*random_seed=*/1};
  NodeLink& first = table.get_links().at({"a", 1});
  NodeLink& second = table.get_links().at({"a", 2});
};

TEST_F(ServerConnectionTest, LinksToOneServerShareAConnectionAndASend) {
  connect_to_one_server();
  EXPECT_THAT(list_connection_ids(), ElementsAre(1));
  io.sends[1].clear();
  first.send_data(first.open_circuit(receiver), {}, "GET a\r\n");
  second.send_data(second.open_circuit(receiver), {}, "GET b\r\n");
  table.flush_links();
  EXPECT_THAT(io.sends[1], ElementsAre(AllOf(HasSubstr("GET a"), HasSubstr("GET b"))));
}

TEST_F(ServerConnectionTest, LinksToTwoServersKeepTheirConnections) {
  send_greeting(1, /*server_id=*/8);
  send_greeting(2, /*server_id=*/9);
  EXPECT_THAT(list_connection_ids(), ElementsAre(1, 2));
}

TEST_F(ServerConnectionTest, NodeMovesToAnotherServerWithoutDisturbingTheOthers) {
  connect_to_one_server();
  second.open_circuit(receiver);
  send_chunk(1, {.kind = ChunkKind::kClose, .link_number = 1});
  EXPECT_FALSE(first.is_ready());
  advance_time(10ms);
  send_greeting(3, /*server_id=*/8);
  complete_handshake(3, 1);
  EXPECT_TRUE(first.is_usable() && second.is_usable());
  EXPECT_EQ(receiver.close_count, 0);
  EXPECT_THAT(list_connection_ids(), ElementsAre(1, 3));
}

TEST_F(ServerConnectionTest, FailureClosesTheCircuitsOfAllLinks) {
  connect_to_one_server();
  first.open_circuit(receiver);
  second.open_circuit(receiver);
  table.handle_link_error({1}, "reset");
  EXPECT_EQ(receiver.close_count, 2);
  EXPECT_EQ(table.count_connections(), 0);
}

TEST_F(ServerConnectionTest, LinkDoesNotReturnToASilentConnection) {
  connect_to_one_server();
  first.send_data(first.open_circuit(receiver), {}, "GET a\r\n");
  while (io.last_id < 3) {
    advance_time(100ms);
  }
  ASSERT_TRUE(second.is_ready());
  send_greeting(3, /*server_id=*/9);
  EXPECT_THAT(list_connection_ids(), ElementsAre(1, 3));
}

TEST_F(ServerConnectionTest, FallsBackToAPlainLink) {
  table.handle_link_input({1}, format_text("-{} 2\r\n", kLinkVersionError));
  table.flush_links();
  EXPECT_EQ(io.sends[1].back(), "*3\r\n$6\r\nCLIENT\r\n$4\r\nLINK\r\n$1\r\n2\r\n");
  table.handle_link_input({1}, "+OK\r\n");
  ByteBuffer frames;
  append_frame(frames, {.kind = FrameKind::kSchedule}, "ignored");
  append_frame(frames, {.kind = FrameKind::kMap}, encode_value(MapUpdate{}));
  table.handle_link_input({1}, frames.get_view());
  EXPECT_TRUE(first.is_usable());
}

TEST_F(ServerConnectionTest, SendsOnceBeforeEachTick) {
  connect_to_one_server();
  const ScheduleAnnouncement schedule{1000, 500};
  send_chunk(1, {.kind = ChunkKind::kSchedule},
             {reinterpret_cast<const char*>(&schedule), sizeof(schedule)});
  const MonotonicTime tick_time = now + 500us;
  LinkCircuit& circuit = first.open_circuit(receiver);
  int send_count = 0;
  for (int step = 0; step < 1200; ++step, now += 10us) {
    io.sends[1].clear();
    first.send_data(circuit, {}, "PING\r\n");
    table.flush_links();
    if (step >= 200 && !io.sends[1].empty()) {
      ++send_count;
      EXPECT_LE((tick_time + 1s - now) % 1ms, 300us);
    }
  }
  EXPECT_EQ(send_count, 10);
}

TEST(TickTrackerTest, DefersClientsUntilHalfATickBeforeTheDeadline) {
  TickTracker tracker;
  const MonotonicTime now(1h);
  tracker.record_deadline(now - 100us, 2ms);
  for (int age = 100; age > 0; --age) {
    tracker.record_request(now - age * 2ms);
  }
  EXPECT_FALSE(tracker.is_loaded(now));
  for (int index = 0; index < 20; ++index) {
    tracker.record_request(now);
  }
  EXPECT_TRUE(tracker.is_loaded(now));
  EXPECT_EQ(tracker.get_client_time(now), now + 900us);
  EXPECT_EQ(tracker.get_client_time(now + 1500us), now + 1500us);
}

TEST(TickTrackerTest, ConvergesOnTheEarlySamples) {
  TickTracker tracker;
  Random random(1);
  MonotonicTime deadline(1h);
  tracker.record_deadline(deadline + 450us, 2ms);
  for (int index = 0; index < 2000; ++index) {
    deadline += 2ms;
    tracker.record_deadline(deadline + Duration(index % 2 * random.draw_below(1400)), 2ms);
  }
  EXPECT_LT(std::chrono::abs(tracker.get_next_deadline(deadline + 1ms) - (deadline + 2ms)), 20us);
}

}  // namespace
}  // namespace slotkv
