#pragma once

#include <map>
#include <memory>
#include <vector>

#include "clients/client_table.h"
#include "protocol/link_frame.h"
#include "topology/cluster_map.h"
#include "topology/map_update.h"

namespace slotkv {

// What a node tells its proxies.
struct LinkedNodeState {
  ShardId shard_id;
  ReadPosition position;
  MonotonicTime now;
  const TransferManager* transfers = nullptr;
  bool can_log_replies = false;
  bool is_primary = false;
};

// The node's end of the links from proxies. It turns each circuit into a connection of the
// ClientTable, so that waits, scheduling and memory limits apply to each of the proxy's clients
// separately. A proxy reuses its idle circuits, so these connections are few and stay in the cache.
//
// It is the table's ClientIo, and passes the calls for sockets on.
class LinkServer final : public ClientIo {
 public:
  LinkServer(const NodeSettings& settings, NodeStatistics& statistics, const ClusterMap& map,
             ClientIo& sockets)
      : settings_(settings), statistics_(statistics), map_(map), sockets_(sockets) {}

  ClientTable& get_clients() { return clients_; }

  // Events of the sockets, whether they carry a link or not.
  void receive_input(ClientId id, std::string_view bytes);
  void resume_sending(ClientId id);

  // Must follow each change of the credentials.
  void verify_users();
  // Whether the link on that connection has a user with any permission.
  bool has_verified_user(ClientId id) const;

  // Like ClientTable::flush_connections. Also pushes the changes of the map.
  std::vector<ClientId> flush_connections(const LinkedNodeState& state);
  // Whether the last flush has made room for replies that need another.
  bool needs_flush() const { return has_resumed_circuits_; }

  size_t send_to_client(ClientId id, std::string_view bytes) override;
  size_t send_parts_to_client(ClientId id, std::span<const std::string_view> parts) override;
  void set_client_reading(ClientId id, bool is_enabled) override;
  size_t count_unread_bytes(ClientId id) override;
  bool has_hung_up(ClientId id) override;
  Duration measure_accept_delay(ClientId id) override;
  void close_client(ClientId id) override;

 private:
  struct Circuit {
    ClientConnection* connection = nullptr;  // Null unless it is open.
    uint64_t received_bytes = 0;             // Of all circuits that have had its index.
    uint64_t write_id_base = 0;
    uint32_t send_credit = kCircuitWindowBytes;
    uint32_t uncredited_bytes = 0;  // Received since the last kCredit.
    uint16_t user_index = UINT16_MAX;
    bool is_reading = true;
    bool is_blocked = false;
    bool awaits_close = false;  // The proxy has yet to answer this node's kClose.
    bool is_closed_by_proxy = false;
  };
  struct User {
    std::string name;
    PermissionSet permissions;
    LinkUser credential;
  };
  struct Link {
    ClientId socket_id;
    size_t index = 0;  // In `links_`.
    std::string remote_address;
    ByteBuffer input;  // An incomplete frame.
    ByteBuffer output;
    MonotonicTime last_input_time;
    LinkIdentity identity;
    std::shared_ptr<const ProxyView> view;  // The latest.
    bool needs_departures = false;
    SlotSet announced_slots;  // Of the departures that it has received.
    bool needs_log_announcement = false;
    bool logs_replies = false;
    bool is_socket_full = false;
    bool needs_own_shard = true;
    bool is_scheduled = false;  // For the next flush.
    bool is_closed = false;     // It is destroyed once its circuits are closed.
    std::vector<Circuit> circuits;
    std::vector<uint16_t> blocked_circuit_indexes;  // They wait for room in `output`.
    std::vector<User> users;
    size_t credential_bytes = 0;
    std::optional<MapDigest> subscribed_digest;       // Of the map as it was last pushed.
    std::map<ShardId, uint64_t> pushed_map_versions;  // At which each owner's slots were sent.
  };
  struct CircuitAddress {
    Link& link;
    uint16_t index;

    Circuit& get_circuit() const { return link.circuits[index]; }
  };

  Link& get_link(const Session& session);
  CircuitAddress get_address(ClientId circuit_id);
  static void prefetch_circuits(const Link& link, std::string_view input);
  // These return false if the proxy violates the protocol.
  bool handle_frame(Link& link, const Frame& frame);
  bool handle_data(CircuitAddress address, const Frame& frame);
  bool identify_link(Link& link, std::string_view encoded_identity);
  bool add_user(Link& link, std::string_view encoded_user);
  void handle_close(CircuitAddress address);
  // No further request of the link runs.
  void abort_link(Link& link);
  void abort_circuits(const Link& link);

  PermissionSet verify_user(const LinkUser& user) const;
  void send_user_access(Link& link, size_t user_index);

  void send_frame(Link& link, FrameHeader header, std::string_view payload = {});
  void schedule_flush(Link& link);
  void return_credit(CircuitAddress address);
  void close_circuit(CircuitAddress address);
  void flush_link(Link& link);

  void push_map_changes();
  void update_departures();
  void push_departures(Link& link);
  void push_own_shard(Link& link);
  void push_changed_buckets(Link& link);
  void push_slot_owners(Link& link, const SlotSet& slots);
  void push_delta(Link& link, MapDelta delta, bool is_complete = false);

  const NodeSettings& settings_;
  NodeStatistics& statistics_;
  const ClusterMap& map_;
  ClientIo& sockets_;
  LinkedNodeState state_;
  uint64_t announced_flush_sequence_ = 0;
  uint64_t opened_circuit_count_ = 0;
  bool has_resumed_circuits_ = false;

  uint64_t pushed_map_version_ = 0;
  ShardId pushed_shard_id_;
  bool has_pushed_primary_role_ = false;
  ShardRecord pushed_record_;
  std::vector<ShardId> pushed_removed_ids_;
  std::vector<SlotDeparture> departures_;

  std::vector<std::unique_ptr<Link>> links_;  // Null where an index is free.
  boost::unordered_flat_map<ClientId, Link*> links_by_socket_;
  std::vector<Link*> scheduled_links_;
  ClientTable clients_{settings_, statistics_, *this};
};

}  // namespace slotkv
