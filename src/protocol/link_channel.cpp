#include "protocol/link_channel.h"

namespace slotkv {
namespace {

constexpr size_t kMaxUnacknowledgedBytes = 4 * kMaxSegmentPayloadBytes;

bool is_before(uint32_t left, uint32_t right) { return static_cast<int32_t>(left - right) < 0; }

}  // namespace

bool LinkChannel::can_send_segment() const {
  return !needs_socket() && has_frames() && frames_.size() <= kMaxSegmentPayloadBytes &&
         unacknowledged_.size() < kMaxUnacknowledgedBytes;
}

std::string_view LinkChannel::create_segment(uint64_t token, uint16_t node_port) {
  const SegmentHeader header{static_cast<uint16_t>(frames_.size()),
                             node_port,
                             next_sequence_++,
                             expected_sequence_,
                             sent_socket_bytes_,
                             token};
  const size_t offset = unacknowledged_.size();
  unacknowledged_.append({reinterpret_cast<const char*>(&header), sizeof(header)});
  unacknowledged_.append(frames_.get_view());
  frames_.clear();
  return unacknowledged_.get_view().substr(offset);
}

ByteBuffer& LinkChannel::prepare_socket_output() {
  const size_t old_size = socket_output_.size();
  for (std::string_view bytes = unacknowledged_.get_view();
       const std::optional<Segment> segment = take_segment(bytes);) {
    append_frame(socket_output_,
                 {.kind = FrameKind::kSegmentCopy, .value = segment->header.sequence},
                 segment->get_payload());
  }
  unacknowledged_.clear();
  socket_output_.empty() ? socket_output_.swap(frames_) : socket_output_.append(frames_.get_view());
  frames_.clear();
  needs_socket_ = false;
  sent_socket_bytes_ += socket_output_.size() - old_size;
  return socket_output_;
}

bool LinkChannel::accept_header(const SegmentHeader& header) {
  for (std::string_view bytes = unacknowledged_.get_view();
       const std::optional<Segment> segment = take_segment(bytes);) {
    if (!is_before(segment->header.sequence, header.acknowledged_sequence)) {
      break;
    }
    unacknowledged_.consume_front(segment->bytes.size());
  }
  if (header.sequence == expected_sequence_ && header.socket_offset == received_socket_bytes_) {
    return true;
  }
  if (!is_before(header.sequence, expected_sequence_) &&
      !std::exchange(has_requested_resend_, true)) {
    add_frame({.kind = FrameKind::kResendRequest});
    needs_socket_ = true;
  }
  return false;
}

}  // namespace slotkv
