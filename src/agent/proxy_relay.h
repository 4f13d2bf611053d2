#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "agent/agent_memory.h"
#include "util/byte_buffer.h"
#include "util/client_io.h"

namespace slotkv {

// Moves segments between the proxies' connections to this host and the rings of its nodes. It
// authenticates nobody, because a node accepts only the secret tokens of its links. It drops what
// does not fit, because both ends then fall back to the link's own socket.
//
// A message in a ring is the u64 ID of a connection, followed by one segment.
class ProxyRelay final : public ClientReceiver {
 public:
  // Without this call, the nodes learn of no port.
  void set_listener(ClientIo& sockets, uint16_t port);

  void attach_node(uint16_t peer_port, NodeMemory& memory);
  void detach_node(uint16_t peer_port);
  // Sends what the nodes have written, with one send for each proxy, and closes unused connections.
  void flush_connections(MonotonicTime now, bool has_node_output);

  void handle_client_connected(ClientId id, std::string remote_address) override;
  void handle_client_input(ClientId id, std::string_view bytes) override;
  void handle_client_writable(ClientId id) override;
  void handle_client_end_of_input(ClientId id) override { close_connection(id); }
  void handle_client_error(ClientId id) override { close_connection(id); }

 private:
  struct Connection {
    ByteBuffer input;  // An incomplete segment.
    ByteBuffer output;
    bool is_socket_full = false;
    bool is_used = true;  // A node has answered it, or it is new, since the last check.
  };
  struct NodeRings {
    uint16_t peer_port;
    RingWriter requests;
    RingReader replies;
  };

  void add_output(ClientId id, Connection& connection, std::string_view segment);
  void close_unused_connections();
  void close_connection(ClientId id);

  ClientIo* sockets_ = nullptr;
  uint16_t port_ = 0;
  std::vector<NodeRings> nodes_;
  boost::unordered_flat_map<ClientId, Connection> connections_;
  std::vector<ClientId> scheduled_ids_;
  MonotonicTime next_check_time_;
};

}  // namespace slotkv
