#pragma once

#include "agent/agent_channel.h"
#include "util/byte_codec.h"
#include "util/segment_relay.h"

namespace slotkv {

// A node's side of the ProxyRelay.
class RelayClient final : public SegmentRelay {
 public:
  // `is_ticked` says whether the node reads its clients only at ticks, and implies an attachment.
  RelayClient(AgentChannel& channel, const bool& is_ticked)
      : channel_(channel), is_ticked_(is_ticked) {}

  TickSchedule get_tick_schedule(MonotonicTime now) const override;
  bool send_segment(ClientId connection_id, std::string_view segment) override;

  // Calls `handle_segment(connection_id, segment)` for each segment that has arrived.
  template <typename Handler>
  void deliver_segments(Handler handle_segment) {
    if (!channel_.attachment) {
      return;
    }
    channel_.attachment->proxy_input.read_messages([&](std::string_view message) {
      ByteReader reader(message);
      const ClientId connection_id{reader.read_fixed<uint64_t>() << kAttachmentBits |
                                   get_attachment_tag()};
      message = reader.get_remaining();
      if (const std::optional<Segment> segment = take_segment(message)) {
        handle_segment(connection_id, *segment);
      }
      return true;
    });
  }

 private:
  // Each agent process numbers its connections from one, so the node's IDs include the attachment.
  static constexpr int kAttachmentBits = 16;

  uint16_t get_attachment_tag() const { return static_cast<uint16_t>(channel_.attachment_number); }

  AgentChannel& channel_;
  const bool& is_ticked_;
};

}  // namespace slotkv
