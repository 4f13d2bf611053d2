#pragma once

#include <map>
#include <string>

#include "util/byte_codec.h"
#include "util/peer_sender.h"

namespace slotkv {

// Gathers the messages of a host's nodes into one bundle for each other host. A bundle is a byte
// that says whether it ends the primaries' part of a tick, followed by sized routed messages.
class PeerRouter {
 public:
  explicit PeerRouter(PeerSender& agents) : agents_(agents) {}

  // Takes what follows NodeRequest::kSend. Returns false if it is malformed.
  bool add_message(std::string_view request);
  void send_bundles(bool is_tick_bundle);

  // Calls `deliver_message(recipient_port, bytes)` for each message. Returns `is_tick_bundle`.
  template <typename Handler>
  static bool split_bundle(std::string_view bundle, Handler deliver_message) {
    ByteReader reader(bundle);
    const bool is_tick_bundle = reader.read_fixed<uint8_t>() != 0;
    while (!reader.is_at_end()) {
      ByteReader message(reader.read_sized_bytes());
      const auto recipient_port = message.read_fixed<uint16_t>();
      deliver_message(recipient_port, message.get_remaining());
    }
    return is_tick_bundle;
  }

 private:
  struct Destination {
    Endpoint endpoint;
    ByteBuffer messages;
  };

  PeerSender& agents_;
  std::map<std::string, Destination, std::less<>> destinations_;  // By encoded endpoint.
};

}  // namespace slotkv
