#pragma once

#include "runtime/network/peer_transport.h"

namespace slotkv {

inline FileDescriptor bind_loopback(uint16_t port) {
  return *bind_socket(*resolve_numeric_endpoint({"127.0.0.1", port}));
}

inline Endpoint get_local_endpoint(const FileDescriptor& socket) {
  SocketAddress address;
  SLOTKV_CHECK(::getsockname(socket.get(), address.get_pointer(), &address.size) == 0);
  return to_endpoint(address);
}

// A node that records what its transport delivers.
struct RecordingPeer : PeerReceiver {
  RecordingPeer(PeerTransport& transport, FileDescriptor socket)
      : endpoint(get_local_endpoint(socket)),
        port(transport.add_node(endpoint, std::move(socket))) {
    SLOTKV_CHECK(transport.start_node(port, *this));
  }

  void handle_peer_message(const Endpoint& sender, PeerChannel channel,
                           std::string_view message) override {
    last_source = {sender, channel};
    messages.emplace_back(message);
  }
  void handle_peer_progress(const Endpoint& /*sender*/, PeerChannel /*channel*/) override {
    ++progress_count;
  }
  void handle_peer_busy(const Endpoint& sender) override { busy_peers.push_back(sender); }
  void handle_peer_disconnect(const Endpoint& peer, PeerChannel /*channel*/) override {
    disconnects.push_back(peer);
  }

  void send_to(const RecordingPeer& recipient, std::string_view message,
               PeerChannel channel = PeerChannel::kReplication) {
    port.send_message(recipient.endpoint, channel, message);
  }

  Endpoint endpoint;
  PeerPort& port;
  std::pair<Endpoint, PeerChannel> last_source;
  std::vector<std::string> messages;
  std::vector<Endpoint> disconnects;
  std::vector<Endpoint> busy_peers;
  size_t progress_count = 0;
};

struct PeerTestServer {
  explicit PeerTestServer(PeerTransportOptions options) : transport(poller, std::move(options)) {}

  void run_iteration(MonotonicTime now) {
    transport.handle_events(poller.wait_for_events(100us), now);
    transport.flush_messages();
  }

  Poller poller = *Poller::create();
  PeerTransport transport;
};

}  // namespace slotkv
