#pragma once

#include <string_view>

#include "util/peer_sender.h"

namespace slotkv {

inline bool is_busy_signal(PeerChannel channel, std::string_view message) {
  return message.empty() && channel == PeerChannel::kReplication;
}

class PeerReceiver {
 public:
  virtual ~PeerReceiver() = default;

  // These may send messages.
  virtual void handle_peer_message(const Endpoint& sender, PeerChannel channel,
                                   std::string_view message) = 0;
  // Part of a message has arrived, so `sender` is alive however long the rest takes.
  virtual void handle_peer_progress(const Endpoint& /*sender*/, PeerChannel /*channel*/) {}
  // `sender` is alive, but its event loop is late.
  virtual void handle_peer_busy(const Endpoint& /*sender*/) {}
  // The connection broke or could not be established. Its queued messages are lost.
  virtual void handle_peer_disconnect(const Endpoint& peer, PeerChannel channel) = 0;
};

}  // namespace slotkv
