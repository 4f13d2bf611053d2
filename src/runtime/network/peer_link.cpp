#include "runtime/network/peer_link.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "util/byte_parts.h"

namespace slotkv {
namespace {

// After a partition heals, TCP's exponential backoff could delay the next retransmission by up to
// two minutes. Replacing the connection this early resumes traffic within about a second.
constexpr Milliseconds kAcknowledgementTimeout = 2s;
constexpr std::chrono::seconds kKeepaliveTime = 15s;
constexpr size_t kMaxReceiveBytes = kMiB;
constexpr size_t kMaxMovedBytes = 64 * kKiB;
// Smaller messages are collected, so that they share a system call.
constexpr size_t kMinUncopiedBytes = 64 * kKiB;
// A larger message is copied in pieces of this size, with a send after each.
constexpr size_t kMaxCopyBytes = 2 * kMiB;

}  // namespace

Status PeerLink::start_polling() {
  enable_keepalive(stream_.get_socket(), kKeepaliveTime);
  set_peer_busy(false);
  return poller_.add_descriptor(stream_.get_socket(), {EventSource::kPeerLink, id_}, EPOLLIN);
}

void PeerLink::defer_events() {
  poller_.defer_descriptor(stream_.get_socket());
  is_deferrable_ = true;
}

void PeerLink::set_peer_busy(bool is_busy) {
  set_acknowledgement_timeout(stream_.get_socket(), is_busy ? 0ms : kAcknowledgementTimeout);
}

Status PeerLink::receive_input() {
  const std::lock_guard lock(*mutex_);
  ByteBuffer& input = session_.get_input();
  const size_t old_size = input.size();
  // Stopping at the end of a large frame leaves the buffer empty, so no bytes have to move.
  const size_t missing_bytes = old_size > kMaxMovedBytes ? session_.count_missing_bytes() : 0;
  const size_t max_bytes =
      missing_bytes > 0 ? std::min(missing_bytes, receive_bytes_) : receive_bytes_;
  SLOTKV_ASSIGN_OR_RETURN(const StreamState state, stream_.receive_bytes(input, max_bytes));
  if (state == StreamState::kEndOfInput) {
    return make_error("the peer closed the connection");
  }
  // No new input means that the read ended inside a TLS record.
  const size_t new_bytes = input.size() - old_size;
  if (get_handshake().is_complete() && (new_bytes == 0 || new_bytes > receive_bytes_ / 2)) {
    receive_bytes_ = std::min(4 * receive_bytes_, kMaxReceiveBytes);
  }
  return {};
}

bool PeerLink::send_message(std::string_view header, std::span<const std::string_view> parts,
                            size_t max_queued_bytes) {
  const std::lock_guard lock(*mutex_);
  ByteBuffer& output = session_.get_output();
  const size_t message_bytes = count_part_bytes(parts);
  if (output.size() >= max_queued_bytes || !begin_frame(output, header.size() + message_bytes)) {
    return false;
  }
  output.append(header);
  if (message_bytes < kMinUncopiedBytes || (is_socket_full_ && message_bytes <= kMaxCopyBytes)) {
    append_parts(output, parts, message_bytes);
    return true;
  }
  std::vector<std::string_view> unsent_parts = {output.get_view()};
  unsent_parts.insert(unsent_parts.end(), parts.begin(), parts.end());
  size_t sent_bytes = is_socket_full_ ? 0 : stream_.try_send_parts(unsent_parts);
  const auto take_sent_bytes = [&sent_bytes](size_t max_bytes) {
    const size_t byte_count = std::min(sent_bytes, max_bytes);
    sent_bytes -= byte_count;
    return byte_count;
  };
  output.consume_front(take_sent_bytes(output.size()));
  output.prepare_append(message_bytes - sent_bytes);
  for (std::string_view part : parts) {
    part.remove_prefix(take_sent_bytes(part.size()));
    // The lock excludes the watchdog's busy signals, so only these bytes show that the node runs.
    for (; part.size() > kMaxCopyBytes; part.remove_prefix(kMaxCopyBytes)) {
      output.append(part.substr(0, kMaxCopyBytes));
      is_socket_full_ = false;
      std::ignore = send_output_locked();  // The next poll reports a broken link.
    }
    output.append(part);
  }
  return true;
}

void PeerLink::enqueue_frames(std::string_view frames) {
  const std::lock_guard lock(*mutex_);
  session_.get_output().append(frames);
}

bool PeerLink::enqueue_renewal() {
  const std::lock_guard lock(*mutex_);
  return session_.enqueue_renewal();
}

void PeerLink::mark_writable() {
  const std::lock_guard lock(*mutex_);
  is_socket_full_ = false;
}

void PeerLink::try_send_empty_frame() {
  if (const std::unique_lock lock(*mutex_, std::try_to_lock); lock) {
    enqueue_frame(session_.get_output(), {});
    is_socket_full_ = false;
    std::ignore = send_output_locked();  // The next poll reports a broken link.
  }
}

size_t PeerLink::count_queued_bytes() {
  const std::lock_guard lock(*mutex_);
  return session_.get_output().size();
}

Status PeerLink::send_output() {
  const std::lock_guard lock(*mutex_);
  return send_output_locked();
}

Status PeerLink::send_output_locked() {
  if (is_socket_full_) {
    return {};
  }
  ByteBuffer& output = session_.get_output();
  if (!output.empty()) {
    SLOTKV_ASSIGN_OR_RETURN(const size_t sent_bytes, stream_.send_bytes(output.get_view()));
    output.consume_front(sent_bytes);
  }
  is_socket_full_ = !output.empty() && !stream_.is_send_waiting_for_input();
  const uint32_t interest = is_socket_full_ ? EPOLLIN | EPOLLOUT : EPOLLIN;
  if (std::exchange(interest_, interest) != interest) {
    poller_.change_interest(stream_.get_socket(), {EventSource::kPeerLink, id_, is_deferrable_},
                            interest);
  }
  return {};
}

void PeerLink::release_memory() {
  const std::lock_guard lock(*mutex_);
  for (ByteBuffer* buffer : {&session_.get_input(), &session_.get_output()}) {
    if (buffer->empty()) {
      buffer->shrink_to_fit();
    }
  }
}

}  // namespace slotkv
