#pragma once

#include <functional>

#include "runtime/network/peer_route.h"

namespace slotkv {

// Carries messages between the nodes of a server and its links, and among those nodes. It assigns
// each route its link, and decides which pairs of nodes are told of a disconnect. PeerTransport
// opens and closes the links.
class PeerRouter {
 public:
  PeerRouter(FormatVersion format_version, Duration idle_timeout)
      : format_version_(format_version), idle_timeout_(idle_timeout) {}

  void set_time(MonotonicTime now) { now_ = now; }
  // Excludes `pause` from the idle time of all routes.
  void skip_idle_time(Duration pause);

  PeerPort& add_node(Poller& poller, Endpoint endpoint, FileDescriptor socket);
  void start_node(PeerPort& node, PeerReceiver& receiver);
  void remove_node(PeerPort& node);
  PeerPort* find_node(uint64_t index) const {
    const auto node = nodes_.find(static_cast<PeerIndex>(index));
    return node == nodes_.end() ? nullptr : node->second.get();
  }
  const auto& get_nodes() const { return nodes_; }
  std::vector<AnnouncedNode> list_started_nodes() const;

  void send_parts(PeerPort& node, const Endpoint& recipient, PeerChannel channel,
                  std::span<const std::string_view> parts);
  std::optional<FormatVersion> find_peer_version(const PeerPort& node, const Endpoint& peer) const;
  bool is_link_shared(const Endpoint& peer) const {
    return started_nodes_.size() > 1 &&
           directories_[static_cast<size_t>(PeerChannel::kReplication)].contains(peer);
  }
  // Returns the route, which is created if necessary, and attached if its peer is reachable.
  PeerRoute& use_route(PeerPort& node, const Endpoint& peer, PeerChannel channel);

  // The directory holds the nodes that the servers at the ends of shared links have announced.
  void add_remote_node(PeerLinkEntry& entry, const AnnouncedNode& node);
  void remove_remote_node(PeerLinkEntry& entry, const Endpoint& endpoint);
  void remove_remote_nodes(const PeerLinkEntry& entry);

  void attach_route(PeerRoute& route, PeerLinkEntry& entry, PeerIndex remote_index);
  // The routes keep their queues, and continue on another link.
  void release_routes(PeerLinkEntry& entry);
  // Drops the queue, reports the disconnect and delays the next dial.
  void fail_route(PeerRoute& route);
  void fail_routes(PeerLinkEntry& entry);

  // Makes the route wait for a dial. If it has a link, that serves meanwhile.
  void request_dial(PeerRoute& route);
  // Returns the routes that wait for a dial, after attaching those whose peer is now reachable.
  std::vector<PeerRoute*> collect_waiting_routes();
  // Whether a waiting route may have become able to dial or attach since the last call.
  bool take_dial_request() { return std::exchange(has_dial_request_, false); }

  void schedule_flush(PeerLinkEntry& entry);
  std::vector<uint64_t>& get_unflushed_link_ids() { return unflushed_link_ids_; }
  // Sends the link's output and a bounded part of its routes' queues. Returns whether the socket
  // would take more of them.
  static Result<bool> flush_link(PeerLinkEntry& entry);

  void deliver_local_messages();
  void deliver_busy_signal(PeerLinkEntry& entry);
  void report_disconnects();
  bool has_pending_work() const {
    return has_dial_request_ || !local_routes_.empty() || !disconnects_.empty();
  }
  // Frees unused buffers and routes.
  void sweep_routes();

 private:
  struct RemoteNode {
    PeerLinkEntry* link = nullptr;
    PeerIndex index = 0;
  };

  struct Disconnect {
    PeerPort* node = nullptr;
    Endpoint peer;
    PeerChannel channel{};
  };

  EndpointMap<RemoteNode>& get_directory(PeerChannel channel) {
    return directories_[static_cast<size_t>(channel)];
  }
  PeerRoute& get_route(PeerPort& node, const Endpoint& peer, PeerChannel channel);
  void unindex_route(PeerRoute& route);
  void for_each_route(const std::function<void(PeerRoute&)>& visit);
  // Attaches a route without a destination to a local node or to a link of the directory.
  void resolve_route(PeerRoute& route);
  void detach_route(PeerRoute& route);
  void end_wait(PeerRoute& route);
  bool send_on_route(PeerRoute& route, std::span<const std::string_view> parts);
  // Lists a route whose queue is no longer empty where its next step will find it.
  void schedule_queue(PeerRoute& route);
  // Moves one round-robin turn of the route's queue to its link, and returns the number of bytes.
  static size_t send_queued_frames(PeerRoute& route);
  // Fails a route whose peer is gone, unless the two nodes have had no recent traffic.
  void disconnect_route(PeerRoute& route);

  FormatVersion format_version_;
  Duration idle_timeout_;
  MonotonicTime now_;
  WarningThrottle warnings_;

  boost::unordered_flat_map<PeerIndex, std::unique_ptr<PeerPort>> nodes_;
  PeerIndex next_index_ = 0;
  EndpointMap<PeerPort*> started_nodes_;
  std::array<EndpointMap<RemoteNode>, kPeerChannelCount> directories_;
  // Each greeting announces all nodes of a server, so each must find its routes without a search.
  std::array<EndpointMap<std::vector<PeerRoute*>>, kPeerChannelCount> routes_by_endpoint_;

  std::vector<PeerRoute*> waiting_routes_;
  bool has_dial_request_ = false;
  std::vector<PeerRoute*> local_routes_;  // Those with a queue.
  // deliver_local_messages swaps these in, so that receivers may send.
  std::vector<PeerRoute*> delivered_routes_;
  ByteBuffer delivered_frames_;
  std::vector<uint64_t> unflushed_link_ids_;
  std::vector<Disconnect> disconnects_;
};

}  // namespace slotkv
