#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "runtime/network/peer_handshake.h"
#include "util/byte_buffer.h"

namespace slotkv {

// Appends the concatenation of `parts` as one frame: a 32-bit size and the message. Drops a message
// that exceeds kMaxPeerMessageBytes or finds `queue` full, and then returns false.
bool enqueue_frame(ByteBuffer& queue, std::span<const std::string_view> parts);
// Appends only the size. If it returns true, the caller must append the message.
bool begin_frame(ByteBuffer& queue, size_t message_bytes);
void append_parts(ByteBuffer& queue, std::span<const std::string_view> parts, size_t total_bytes);

// The byte streams of one peer connection: the handshake, then framed messages. Performs no I/O.
class PeerSession {
 public:
  explicit PeerSession(PeerHandshake handshake);

  const PeerHandshake& get_handshake() const { return handshake_; }
  // The caller appends received bytes to the input and consumes sent bytes from the output. It may
  // enqueue frames once the handshake is complete.
  ByteBuffer& get_input() { return input_; }
  ByteBuffer& get_output() { return output_; }

  // Consumes the handshake messages of the input.
  Status advance_handshake();
  // Requires a complete handshake. Returns nullopt if the input has no complete message. A message
  // is valid until the input is appended to.
  Result<std::optional<std::string_view>> take_message();
  // Appends the handshake's renewal to the output. Returns false if none is due.
  bool enqueue_renewal();
  // The bytes that the first frame of the input lacks. Zero if its size has not arrived.
  size_t count_missing_bytes() const;
  // The part of the first message of the input that has arrived.
  std::string_view get_partial_message() const;

 private:
  Result<std::optional<std::string_view>> take_frame(size_t max_message_bytes);

  PeerHandshake handshake_;
  ByteBuffer input_;
  ByteBuffer output_;
};

}  // namespace slotkv
