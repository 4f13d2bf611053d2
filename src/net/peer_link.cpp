#include "net/peer_link.h"

#include <algorithm>

#include "socket/tcp_socket.h"

namespace slotkv {
namespace {

// After a partition heals, TCP's exponential backoff could delay the next retransmission by up to
// two minutes. Replacing the connection this early resumes traffic within about a second.
constexpr Milliseconds kAcknowledgementTimeout = 2s;
constexpr std::chrono::seconds kKeepaliveTime = 15s;
constexpr size_t kMaxReceiveBytes = kMiB;
constexpr size_t kMaxMovedBytes = 64 * kKiB;

}  // namespace

Status PeerLink::start_polling() {
  enable_keepalive(stream_.get_socket(), kKeepaliveTime);
  set_peer_busy(false);
  return poller_.add_descriptor(stream_.get_socket(), {EventSource::kPeerLink, id_}, EPOLLIN);
}

void PeerLink::set_peer_busy(bool is_busy) {
  set_acknowledgement_timeout(stream_.get_socket(), is_busy ? 0ms : kAcknowledgementTimeout);
}

Status PeerLink::receive_input() {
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

Status PeerLink::send_output() {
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
    poller_.change_interest(stream_.get_socket(), {EventSource::kPeerLink, id_}, interest);
  }
  return {};
}

void PeerLink::release_memory() {
  for (ByteBuffer* buffer : {&session_.get_input(), &session_.get_output()}) {
    if (buffer->empty()) {
      buffer->shrink_to_fit();
    }
  }
}

}  // namespace slotkv
