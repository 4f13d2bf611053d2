#include "runtime/network/peer_session.h"

#include "util/byte_codec.h"
#include "util/byte_parts.h"

namespace slotkv {
namespace {

// Above the replication window, so that only a stalled peer loses messages.
constexpr size_t kMaxQueuedBytes = 64 * kMiB;
// Precedes a renewal instead of a size.
constexpr uint32_t kRenewalMarker = UINT32_MAX;
static_assert(kRenewalMarker > kMaxPeerMessageBytes);

}  // namespace

bool begin_frame(ByteBuffer& queue, size_t message_bytes) {
  if (message_bytes > kMaxPeerMessageBytes || queue.size() >= kMaxQueuedBytes) {
    return false;
  }
  append_fixed(queue, static_cast<uint32_t>(message_bytes));
  return true;
}

bool enqueue_frame(ByteBuffer& queue, std::span<const std::string_view> parts) {
  const size_t message_bytes = count_part_bytes(parts);
  if (!begin_frame(queue, message_bytes)) {
    return false;
  }
  append_parts(queue, parts, message_bytes);
  return true;
}

void append_parts(ByteBuffer& queue, std::span<const std::string_view> parts, size_t total_bytes) {
  queue.prepare_append(total_bytes);
  for (const std::string_view part : parts) {
    queue.append(part);
  }
}

PeerSession::PeerSession(PeerHandshake handshake) : handshake_(std::move(handshake)) {
  enqueue_frame(output_, {{handshake_.get_hello()}});
}

Status PeerSession::advance_handshake() {
  while (!handshake_.is_complete()) {
    const Result<std::optional<std::string_view>> message = take_frame(kMaxHandshakeMessageBytes);
    if (!message) {
      return make_error("the peer is not a slotkv node, or differs in whether it uses TLS");
    }
    if (!*message) {
      break;
    }
    SLOTKV_ASSIGN_OR_RETURN(const std::string reply, handshake_.handle_message(**message));
    if (!reply.empty()) {
      enqueue_frame(output_, {{std::string_view(reply)}});
    }
  }
  return {};
}

Result<std::optional<std::string_view>> PeerSession::take_message() {
  SLOTKV_CHECK(handshake_.is_complete());
  while (input_.size() >= sizeof(kRenewalMarker) &&
         load_fixed<uint32_t>(input_.get_view().data()) == kRenewalMarker) [[unlikely]] {
    const std::string_view renewal =
        input_.get_view().substr(sizeof(kRenewalMarker), kRenewalBytes);
    if (renewal.size() < kRenewalBytes) {
      return {std::nullopt};
    }
    handshake_.store_renewal(renewal);
    input_.consume_front(sizeof(kRenewalMarker) + kRenewalBytes);
  }
  return take_frame(kMaxPeerMessageBytes);
}

bool PeerSession::enqueue_renewal() {
  const std::string renewal = handshake_.take_renewal();
  if (!renewal.empty()) {
    append_fixed(output_, kRenewalMarker);
    output_.append(renewal);
  }
  return !renewal.empty();
}

size_t PeerSession::count_missing_bytes() const {
  if (input_.size() < sizeof(uint32_t)) {
    return 0;
  }
  const size_t frame_bytes = sizeof(uint32_t) + load_fixed<uint32_t>(input_.get_view().data());
  return frame_bytes - std::min(frame_bytes, input_.size());
}

std::string_view PeerSession::get_partial_message() const {
  ByteReader reader(input_.get_view());
  return reader.read_fixed<uint32_t>() == kRenewalMarker ? std::string_view()
                                                         : reader.get_remaining();
}

Result<std::optional<std::string_view>> PeerSession::take_frame(size_t max_message_bytes) {
  ByteReader reader(input_.get_view());
  const auto message_bytes = reader.read_fixed<uint32_t>();
  if (message_bytes > max_message_bytes) {
    return make_error("message_bytes={} exceeds the limit of {}", message_bytes, max_message_bytes);
  }
  const std::string_view message = reader.read_bytes(message_bytes);
  if (reader.has_failed()) {
    return {std::nullopt};
  }
  input_.consume_front(sizeof(message_bytes) + message_bytes);
  return {message};
}

}  // namespace slotkv
