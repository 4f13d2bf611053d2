#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "protocol/link_chunk.h"
#include "util/client_io.h"
#include "util/tick_schedule.h"

namespace slotkv {

class MultiplexedClientIo;

// A server's end of the connections from proxies. It presents each link on them to its node as a
// client connection, so authentication and limits stay with the node, and it gathers the output of
// all nodes into one send for each proxy.
//
// It never stops reading, because the circuits of a link have their own flow control. So a node
// that waits delays no other.
class LinkMultiplexer final : public ClientReceiver {
 public:
  // Makes `sockets` pass the further events of a connection to another receiver.
  using ReceiverSetter = std::function<void(ClientId, ClientReceiver&)>;

  LinkMultiplexer(ClientIo& sockets, ReceiverSetter set_receiver, uint64_t server_id)
      : sockets_(sockets), set_receiver_(std::move(set_receiver)), server_id_(server_id) {}
  LinkMultiplexer(const LinkMultiplexer&) = delete;
  LinkMultiplexer& operator=(const LinkMultiplexer&) = delete;

  // Sends the nodes' output. May call ClientReceiver::handle_client_writable of any node.
  void flush_output(const TickSchedule& schedule, MonotonicTime now);

  // The connections come from the nodes instead.
  void handle_client_connected(ClientId /*id*/, std::string /*remote_address*/) override {}
  void handle_client_input(ClientId id, std::string_view bytes) override;
  void handle_client_writable(ClientId id) override;
  void handle_client_end_of_input(ClientId id) override { close_connection(id); }
  void handle_client_error(ClientId id) override { close_connection(id); }

 private:
  friend class MultiplexedClientIo;

  struct Connection {
    ClientId socket_id;
    uint64_t link_id_prefix = 0;  // With a link's number, it forms the link's ClientId.
    std::string remote_address;
    ByteBuffer input;  // An incomplete chunk.
    ByteBuffer output;
    uint64_t drain_count = 0;  // How often a flush has emptied `output`.
    uint32_t last_link_number = 0;
    size_t link_count = 0;
    std::vector<ClientId> blocked_link_ids;  // They wait for `output` to drain.
    bool is_scheduled = false;               // For the next flush.
    bool is_socket_full = false;
    bool has_announced_ticks = false;
    bool was_unused = false;  // It has had no link since the last check.
  };
  struct Link {
    Connection* connection = nullptr;  // Null once the proxy has closed the link.
    ClientReceiver* node = nullptr;
    uint64_t drain_count = 0;  // Of the connection, when `output_bytes` was zero.
    size_t output_bytes = 0;   // Its share of Connection::output.
    size_t paused_bytes = 0;   // Received since the node has disabled reading.
    bool is_reading = true;
    bool is_blocked = false;
  };

  // Returns false if the proxy violates the protocol.
  bool handle_chunk(Connection& connection, const Chunk& chunk);
  bool open_link(Connection& connection, const Chunk& chunk);
  void close_connection(ClientId socket_id);
  void close_unused_connections();
  void send_output(Connection& connection, const TickSchedule& schedule, MonotonicTime now);
  void add_chunk(Connection& connection, ChunkHeader header, std::string_view payload = {});
  void schedule_flush(Connection& connection);

  // For MultiplexedClientIo.
  void adopt_socket(ClientId socket_id, std::string remote_address, uint64_t node_number);
  size_t send_on_link(ClientId link_id, std::string_view bytes);
  void set_link_reading(ClientId link_id, bool is_enabled);
  void close_link(ClientId link_id);
  uint64_t add_node(ClientReceiver& node);
  void remove_node(uint64_t node_number);

  ClientIo& sockets_;
  ReceiverSetter set_receiver_;
  uint64_t server_id_;
  uint64_t last_node_number_ = 0;
  uint64_t last_connection_number_ = 0;
  MonotonicTime next_check_time_;
  std::map<uint64_t, ClientReceiver*> nodes_;
  boost::unordered_flat_map<ClientId, std::unique_ptr<Connection>> connections_;
  boost::unordered_flat_map<ClientId, Link> links_;
  std::vector<Connection*> scheduled_connections_;
};

// The ClientIo of one node: its sockets, and its links in the server's multiplexer. It must
// not outlive the multiplexer, and its destruction closes those links.
class MultiplexedClientIo final : public ClientIo {
 public:
  explicit MultiplexedClientIo(LinkMultiplexer& multiplexer)
      : multiplexer_(multiplexer), sockets_(multiplexer.sockets_) {}
  MultiplexedClientIo(const MultiplexedClientIo&) = delete;
  MultiplexedClientIo& operator=(const MultiplexedClientIo&) = delete;
  ~MultiplexedClientIo() override { multiplexer_.remove_node(node_number_); }

  // Call it once, before the node gets its first client.
  void start_links(ClientReceiver& node) { node_number_ = multiplexer_.add_node(node); }

  size_t send_to_client(ClientId id, std::string_view bytes) override;
  size_t send_parts_to_client(ClientId id, std::span<const std::string_view> parts) override;
  void set_client_reading(ClientId id, bool is_enabled) override;
  size_t count_unread_bytes(ClientId id) override;
  bool has_hung_up(ClientId id) override;
  Duration measure_accept_delay(ClientId id) override;
  void close_client(ClientId id) override;
  void multiplex_client(ClientId id, const std::string& remote_address) override;
  size_t get_max_connection_count() const override { return sockets_.get_max_connection_count(); }
  size_t* find_shared_source_count() override { return sockets_.find_shared_source_count(); }

 private:
  LinkMultiplexer& multiplexer_;
  ClientIo& sockets_;
  uint64_t node_number_ = 0;
};

}  // namespace slotkv
