#include "protocol/link_channel.h"

#include <gtest/gtest.h>

#include "util/random.h"

namespace slotkv {
namespace {

struct ChannelEnd {
  void flush_output(bool prefers_segment) {
    if (prefers_segment && channel.can_send_segment()) {
      segments.emplace_back(channel.create_segment(/*token=*/1, /*node_port=*/1));
      return;
    }
    ByteBuffer& output = channel.prepare_socket_output();
    socket_bytes += output.get_view();
    output.clear();
  }

  auto make_handler() {
    return [this](const Frame& frame) { return frame.header.value == received_count++; };
  }

  bool receive_from_socket(ChannelEnd& sender, size_t byte_count) {
    const std::string bytes = sender.socket_bytes.substr(0, byte_count);
    sender.socket_bytes.erase(0, byte_count);
    return channel.receive_from_socket(bytes, make_handler());
  }

  LinkChannel channel;
  std::string socket_bytes;           // Sent and in transit.
  std::vector<std::string> segments;  // All that it has sent.
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
};

TEST(LinkChannelTest, DeliversOnceAndInOrderWhateverHappensToSegments) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::array<ChannelEnd, 2> ends;
    for (int step = 0; step < 500; ++step) {
      const size_t index = random.draw_below(2);
      ChannelEnd& end = ends[index];
      ChannelEnd& other = ends[1 - index];
      if (random.draw_boolean(0.3)) {
        end.channel.add_frame({.value = end.sent_count++}, "payload");
        end.flush_output(random.draw_boolean(0.9));
      } else if (random.draw_boolean(0.5) && !other.segments.empty()) {
        const size_t age = random.draw_boolean(0.8) ? 0 : random.draw_below(other.segments.size());
        std::string_view bytes = other.segments[other.segments.size() - 1 - age];
        ASSERT_TRUE(end.channel.receive_segment(take_segment(bytes).value(), end.make_handler()));
      } else {
        ASSERT_TRUE(end.receive_from_socket(other, random.draw_below(200)));
      }
    }
    for (const size_t index : {0, 1}) {
      ends[index].flush_output(/*prefers_segment=*/false);
      ASSERT_TRUE(ends[1 - index].receive_from_socket(ends[index], SIZE_MAX));
      EXPECT_EQ(ends[1 - index].received_count, ends[index].sent_count);
    }
  }
}

}  // namespace
}  // namespace slotkv
