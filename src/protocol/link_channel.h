#pragma once

#include "protocol/link_frame.h"
#include "util/partial_input.h"
#include "util/segment_relay.h"

namespace slotkv {

// One end of a link's two paths: its own socket, and segments through the agent. Frames arrive once
// and in order, whichever path each flush takes.
//
// A segment is kept until the other end acknowledges it, and whatever is sent on the socket follows
// copies of all kept segments. So any frame on the socket repairs every loss, and the agent can
// fail at any moment without making an outcome unknown.
class LinkChannel {
 public:
  // Sending.

  void add_frame(const FrameHeader& header, std::string_view payload = {}) {
    append_frame(frames_, header, payload);
  }
  bool has_frames() const { return !frames_.empty(); }
  size_t count_unsent_bytes() const { return frames_.size() + socket_output_.size(); }
  // Makes the next flush use the socket.
  void require_socket() { needs_socket_ = true; }
  bool needs_socket() const { return needs_socket_ || !socket_output_.empty(); }
  bool has_unacknowledged_segments() const { return !unacknowledged_.empty(); }

  bool can_send_segment() const;
  // Turns the added frames into a segment, which is valid until the next call.
  std::string_view create_segment(uint64_t token, uint16_t node_port);
  // Assigns the added frames to the socket. The caller consumes what the socket accepts.
  ByteBuffer& prepare_socket_output();

  // Receiving. Each passes the new frames to `handle_frame`, and fails if that returns false.

  template <typename Handler>
  bool receive_from_socket(std::string_view bytes, Handler handle_frame) {
    return consume_input(socket_input_, bytes, [&](std::string_view& input) {
      while (const std::optional<Frame> frame = take_frame(input)) {
        received_socket_bytes_ += sizeof(FrameHeader) + frame->payload.size();
        const FrameKind kind = frame->header.kind;
        if (kind == FrameKind::kResendRequest) [[unlikely]] {
          needs_socket_ = true;
        } else if (kind == FrameKind::kSegmentCopy
                       ? !receive_payload(frame->header.value, frame->payload, handle_frame)
                       : !handle_frame(*frame)) [[unlikely]] {
          return false;
        }
      }
      return true;
    });
  }
  template <typename Handler>
  bool receive_segment(const Segment& segment, Handler handle_frame) {
    return !accept_header(segment.header) ||
           receive_payload(segment.header.sequence, segment.get_payload(), handle_frame);
  }
  size_t count_partial_frame_bytes() const { return socket_input_.size(); }

 private:
  // Returns false unless the segment is the next thing that the other end has sent.
  bool accept_header(const SegmentHeader& header);

  template <typename Handler>
  bool receive_payload(uint64_t sequence, std::string_view payload, Handler& handle_frame) {
    if (sequence != expected_sequence_) {
      return true;
    }
    ++expected_sequence_;
    has_requested_resend_ = false;
    while (const std::optional<Frame> frame = take_frame(payload)) {
      if (!handle_frame(*frame)) [[unlikely]] {
        return false;
      }
    }
    return payload.empty();
  }

  ByteBuffer frames_;
  ByteBuffer unacknowledged_;  // Whole segments.
  uint32_t next_sequence_ = 0;
  uint32_t expected_sequence_ = 0;
  uint32_t sent_socket_bytes_ = 0;
  uint32_t received_socket_bytes_ = 0;
  bool needs_socket_ = false;
  bool has_requested_resend_ = false;
  ByteBuffer socket_output_;
  ByteBuffer socket_input_;
};

}  // namespace slotkv
