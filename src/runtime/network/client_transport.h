#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "runtime/cgroup_limits.h"
#include "runtime/network/listener.h"
#include "runtime/network/tls_acceptor.h"
#include "util/client_io.h"

namespace slotkv {

// The client connections of all nodes of a process, which share its descriptors and its budget for
// one iteration's input. It holds no buffers: a request costs one recv and one send, and
// the interest of a connection changes only under backpressure.
class ClientTransport final : public ClientIo {
 public:
  // `max_connection_count` is the share of the descriptors that clients may use. See TlsAcceptor
  // for `memory_limit`.
  ClientTransport(Poller& poller, TlsContext tls, size_t max_connection_count,
                  std::optional<uint64_t> memory_limit = read_cgroup_memory_limit());

  // Accepts clients for `receiver` on the bound `socket`. A Unix domain socket has no TLS.
  Status add_listener(FileDescriptor socket, ClientReceiver& receiver);
  // Passes the further events of a connection to `receiver`.
  void set_receiver(ClientId id, ClientReceiver& receiver) {
    connections_.at(id).receiver = &receiver;
  }
  // Closes the listeners and the connections of `receiver`, without calling it.
  void remove_receiver(const ClientReceiver& receiver);

  // Passes the input of the client events among `events` to their receivers.
  void handle_events(std::span<const PollEvent> events, MonotonicTime now);
  MonotonicTime get_next_wakeup() const;

  size_t send_to_client(ClientId id, std::string_view bytes) override;
  size_t send_parts_to_client(ClientId id, std::span<const std::string_view> parts) override;
  void set_client_reading(ClientId id, bool is_enabled) override;
  size_t count_unread_bytes(ClientId id) override;
  bool has_hung_up(ClientId id) override;
  Duration measure_accept_delay(ClientId id) override;
  void close_client(ClientId id) override;
  size_t get_max_connection_count() const override { return max_connection_count_; }
  size_t* find_shared_source_count() override { return &import_source_count_; }

 private:
  struct Connection {
    SocketStream stream;
    ClientReceiver* receiver = nullptr;
    uint32_t interest = EPOLLIN | EPOLLRDHUP;  // EPOLLRDHUP until it has been reported.
    bool has_input_ended = false;
    bool has_failed = false;
    bool has_filled_share = false;  // In its last read that was not in place.
    // Closed by the node. Its input is discarded for a while, because closing a socket with unread
    // input resets it, and a client that is still sending would never read the final error reply.
    bool is_lingering = false;
    bool is_unix = false;
  };
  struct ListenerEntry {
    Listener listener;
    ClientReceiver& receiver;
    // Of a Unix domain socket, whose connections the kernel does not date: when to accept without
    // an event, which dates the empty backlog.
    MonotonicTime probe_time = MonotonicTime::max();
  };
  struct LingerDeadline {
    MonotonicTime time;
    ClientId id;
  };

  // False once the node has closed the connection.
  bool is_open(ClientId id) const;
  void accept_connections(uint64_t listener_id);
  void accept_connection(uint64_t listener_id, AcceptedSocket accepted);
  void add_connection(IncomingConnection incoming);
  void close_oldest_lingering_connection();
  void handle_connection_event(const PollEvent& event, size_t max_input_bytes);
  void receive_input(ClientId id, Connection& connection, size_t max_bytes,
                     ClientReceiver& receiver);
  // Returns whether it has received a part of a large request, possibly more than `share_bytes`.
  bool try_receive_in_place(ClientId id, Connection& connection, size_t share_bytes,
                            ClientReceiver& receiver);
  void deliver_input(ClientId id, Connection& connection, std::string_view bytes,
                     bool has_input_ended);
  void discard_input(ClientId id, const Connection& connection);
  void set_interest_flag(ClientId id, Connection& connection, uint32_t flag, bool is_set);

  Poller& poller_;
  std::map<uint64_t, ListenerEntry> listeners_;
  uint64_t last_listener_id_ = 0;
  bool has_tls_;
  TlsAcceptor tls_acceptor_;
  size_t max_connection_count_;
  size_t import_source_count_ = 0;
  boost::unordered_flat_map<ClientId, Connection> connections_;
  std::deque<LingerDeadline> linger_deadlines_;
  MonotonicTime now_;
  MonotonicTime min_unix_connect_time_;  // Of the connection that is being added.
  size_t in_place_input_bytes_ = 0;      // In this iteration.
  ClientId last_id_;
  ByteBuffer input_;
  WarningThrottle warnings_;
};

}  // namespace slotkv
