#include "clients/link_multiplexer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "util/serialization.h"

namespace slotkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ClientId kSocketId{7};
constexpr uint64_t kServerId = 42;

struct FakeSockets final : ClientIo {
  size_t send_to_client(ClientId /*id*/, std::string_view bytes) override {
    ++send_count;
    output += is_full ? "" : bytes;
    return is_full ? 0 : bytes.size();
  }
  size_t send_parts_to_client(ClientId id, std::span<const std::string_view> parts) override {
    return send_parts_singly(id, parts);
  }
  void set_client_reading(ClientId /*id*/, bool /*is_enabled*/) override {}
  void close_client(ClientId id) override { closed_ids.push_back(id); }

  std::string output;
  int send_count = 0;
  bool is_full = false;
  std::vector<ClientId> closed_ids;
};

struct FakeNode final : ClientReceiver {
  explicit FakeNode(LinkMultiplexer& multiplexer) : io(multiplexer) { io.start_links(*this); }

  void handle_client_connected(ClientId id, std::string remote_address) override {
    link_id = id;
    events.push_back("connected " + remote_address);
  }
  void handle_client_input(ClientId /*id*/, std::string_view bytes) override {
    events.emplace_back(bytes);
  }
  void handle_client_writable(ClientId /*id*/) override { events.emplace_back("writable"); }
  void handle_client_end_of_input(ClientId /*id*/) override { events.emplace_back("end"); }
  void handle_client_error(ClientId /*id*/) override { events.emplace_back("error"); }
  std::vector<std::string> take_events() { return std::exchange(events, {}); }

  MultiplexedClientIo io;
  ClientId link_id;
  std::vector<std::string> events;
};

std::string encode_chunk(ChunkKind kind, uint32_t link_number, std::string_view payload = {}) {
  ByteBuffer chunk;
  append_frame(chunk, ChunkHeader{.kind = kind, .link_number = link_number}, payload);
  return std::string(chunk.get_view());
}

std::string encode_open(uint32_t link_number, uint64_t node_number) {
  return encode_chunk(ChunkKind::kOpen, link_number, encode_value(node_number));
}

// A proxy has dialed `first`, and has link 1 to it and link 2 to `second`.
class LinkMultiplexerTest : public testing::Test {
 protected:
  void SetUp() override {
    first->io.multiplex_client(kSocketId, "app:1");
    ASSERT_EQ(flush_output(), encode_chunk(ChunkKind::kGreeting, 0,
                                           encode_value(MultiplexerGreeting{kServerId, 1})));
    send_input(encode_open(1, 1) + encode_open(2, 2));
    ASSERT_THAT(first->take_events(), ElementsAre("connected app:1"));
    ASSERT_THAT(second.take_events(), ElementsAre("connected app:1"));
  }

  void send_input(std::string_view bytes) { multiplexer.handle_client_input(kSocketId, bytes); }
  std::string flush_output(const TickSchedule& schedule = {}) {
    multiplexer.flush_output(schedule, now);
    return std::exchange(sockets.output, {});
  }

  MonotonicTime now{1h};
  FakeSockets sockets;
  LinkMultiplexer multiplexer{sockets, [](ClientId /*id*/, ClientReceiver& /*receiver*/) {},
                              kServerId};
  std::unique_ptr<FakeNode> first = std::make_unique<FakeNode>(multiplexer);
  FakeNode second{multiplexer};
};

TEST_F(LinkMultiplexerTest, DeliversChunksThatArriveInPieces) {
  for (const char byte :
       encode_chunk(ChunkKind::kData, 2, "b") + encode_chunk(ChunkKind::kData, 1, "aa")) {
    send_input({&byte, 1});
  }
  EXPECT_THAT(first->events, ElementsAre("aa"));
  EXPECT_THAT(second.events, ElementsAre("b"));
}

TEST_F(LinkMultiplexerTest, SendsTheOutputOfAllNodesAtOnce) {
  sockets.send_count = 0;
  EXPECT_EQ(first->io.send_to_client(first->link_id, "a"), 1);
  EXPECT_EQ(second.io.send_to_client(second.link_id, "b"), 1);
  EXPECT_EQ(flush_output(),
            encode_chunk(ChunkKind::kData, 1, "a") + encode_chunk(ChunkKind::kData, 2, "b"));
  EXPECT_EQ(flush_output(), "");
  EXPECT_EQ(sockets.send_count, 1);
}

TEST_F(LinkMultiplexerTest, AnnouncesTicksAndTheirEnd) {
  const auto send_reply = [&](const TickSchedule& schedule) {
    first->io.send_to_client(first->link_id, "a");
    return flush_output(schedule).substr(sizeof(ChunkHeader) + 1);
  };
  const auto encode_schedule = [](ScheduleAnnouncement schedule) {
    return encode_chunk(ChunkKind::kSchedule, 0,
                        {reinterpret_cast<const char*>(&schedule), sizeof(schedule)});
  };
  EXPECT_EQ(send_reply({1ms, now + 300us}), encode_schedule({1000, 300}));
  EXPECT_EQ(send_reply({1ms, now - 300us}), encode_schedule({1000, 700}));
  EXPECT_EQ(send_reply({}), encode_schedule({}));
  EXPECT_EQ(send_reply({}), "");
}

TEST_F(LinkMultiplexerTest, LargeOutputOfOneNodeDoesNotStarveAnother) {
  const std::string bytes(4 * kMaxChunkPayloadBytes, 'x');
  sockets.is_full = true;
  EXPECT_EQ(first->io.send_to_client(first->link_id, bytes), kMaxChunkPayloadBytes);
  EXPECT_EQ(flush_output(), "");
  EXPECT_EQ(first->io.send_to_client(first->link_id, bytes), 0);
  EXPECT_EQ(second.io.send_to_client(second.link_id, "b"), 1);
  EXPECT_THAT(first->events, IsEmpty());
  sockets.is_full = false;
  multiplexer.handle_client_writable(kSocketId);
  EXPECT_TRUE(flush_output().ends_with(encode_chunk(ChunkKind::kData, 2, "b")));
  EXPECT_THAT(first->events, ElementsAre("writable"));
  EXPECT_EQ(first->io.send_to_client(first->link_id, bytes), kMaxChunkPayloadBytes);
}

TEST_F(LinkMultiplexerTest, ConnectionOutlivesTheDialedNode) {
  first.reset();
  EXPECT_EQ(flush_output(), encode_chunk(ChunkKind::kClose, 1));
  FakeNode third(multiplexer);
  send_input(encode_chunk(ChunkKind::kData, 1, "a") + encode_chunk(ChunkKind::kData, 2, "b") +
             encode_open(3, 1) + encode_open(4, 3));
  EXPECT_THAT(second.events, ElementsAre("b"));
  EXPECT_THAT(third.events, ElementsAre("connected app:1"));
  EXPECT_EQ(flush_output(), encode_chunk(ChunkKind::kClose, 3));
  EXPECT_THAT(sockets.closed_ids, IsEmpty());
}

TEST_F(LinkMultiplexerTest, ClosedLinkGetsNoFurtherInput) {
  send_input(encode_chunk(ChunkKind::kClose, 1) + encode_chunk(ChunkKind::kData, 1, "a"));
  EXPECT_THAT(first->events, ElementsAre("error"));
  EXPECT_EQ(first->io.send_to_client(first->link_id, "a"), 0);
  first->io.close_client(first->link_id);
  EXPECT_EQ(flush_output(), "");
  EXPECT_THAT(second.events, IsEmpty());
}

TEST_F(LinkMultiplexerTest, ReusedLinkNumberClosesAllLinks) {
  send_input(encode_open(2, 1));
  EXPECT_THAT(sockets.closed_ids, ElementsAre(kSocketId));
  EXPECT_THAT(first->events, ElementsAre("error"));
  EXPECT_THAT(second.events, ElementsAre("error"));
}

TEST_F(LinkMultiplexerTest, BoundsTheInputOfALinkThatIsNotRead) {
  first->io.set_client_reading(first->link_id, false);
  const std::string chunk =
      encode_chunk(ChunkKind::kData, 1, std::string(kMaxChunkPayloadBytes, 'x'));
  for (int count = 0; count < 3; ++count) {
    ASSERT_THAT(sockets.closed_ids, IsEmpty());
    send_input(chunk);
  }
  EXPECT_THAT(sockets.closed_ids, ElementsAre(kSocketId));
}

TEST_F(LinkMultiplexerTest, ClosesAConnectionOnlyAfterItsLastLink) {
  const auto advance_time = [&] {
    for (int count = 0; count < 11; ++count, now += 1s) {
      flush_output();
    }
  };
  first->io.close_client(first->link_id);
  advance_time();
  EXPECT_THAT(sockets.closed_ids, IsEmpty());
  second.io.close_client(second.link_id);
  advance_time();
  EXPECT_THAT(sockets.closed_ids, ElementsAre(kSocketId));
}

}  // namespace
}  // namespace slotkv
