#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "runtime/network/host_resolver.h"
#include "runtime/network/peer_router.h"

namespace slotkv {

struct PeerTransportOptions {
  PeerCredentials credentials;
  TlsContext accepting_tls;
  TlsContext dialing_tls;
  size_t max_link_count = 4096;  // The share of the descriptors that peers may use.
  Duration handshake_timeout = 5s;
  Duration idle_timeout = 60s;
};

// The connections of a server's nodes to other nodes: one for each peer server and channel, dialed
// when a message needs it. Both directions share it, so that TCP acknowledgements travel with the
// replies. A peer of format 3 gets one for each pair of nodes instead.
//
// Each loop iteration calls handle_events, sends messages, and calls flush_messages.
class PeerTransport {
 public:
  PeerTransport(Poller& poller, PeerTransportOptions options);

  // `socket` is bound. The node's messages wait, and connections are refused, until start_node.
  PeerPort& add_node(Endpoint endpoint, FileDescriptor socket) {
    return router_.add_node(poller_, std::move(endpoint), std::move(socket));
  }
  // Listens on the node's port, and announces the node to the connected servers.
  Status start_node(PeerPort& node, PeerReceiver& receiver);
  // Destroys `node` and closes its port. Its peers get a disconnect after the next flush_messages.
  // A receiver must not call it.
  void remove_node(PeerPort& node);

  // Handles the peer events among `events`, the timers, and the messages among local nodes.
  void handle_events(std::span<const PollEvent> events, MonotonicTime now);
  // Sends the queued messages, with one system call for each link that is not congested.
  void flush_messages();
  // Sends an empty frame, which stands for all nodes, on each replication link except one that the
  // event loop is using. Any thread may call it.
  void send_busy_signals();
  // Replaces those of PeerCredentials. Links whose peer has proven neither are then closed a
  // quarter at a time, and those for replication last, each one round after its successor is
  // dialed. Any thread may call it.
  void replace_secrets(std::string cluster_secret, std::string accepted_secret);
  MonotonicTime get_next_wakeup() const;

  size_t count_links() const { return links_.size(); }

 private:
  class FrameHandler;

  void run_dials();
  // Returns whether the route must wait for the dials in progress.
  bool defer_dial(const PeerRoute& route);
  void dial_route(PeerRoute& route);
  Status connect_route(PeerRoute& route, const SocketAddress& address);
  std::vector<PeerRoute*> find_waiting_routes(const Endpoint& endpoint, PeerChannel channel);
  void fail_dial(const Endpoint& endpoint, PeerChannel channel);
  void accept_links(uint64_t node_index);
  Status add_link(SocketStream stream, PeerPort& node, Endpoint remote_address,
                  std::optional<PeerChannel> dialed_channel);
  void close_link(PeerLinkEntry& entry);
  void fail_link(PeerLinkEntry& entry, const Error& error);

  // Tries the links without an event, since thousands of ready clients may precede their events.
  void serve_replication_links();
  void handle_link_event(const PollEvent& event);
  Status receive_messages(PeerLinkEntry& entry);
  Status deliver_frame(PeerLinkEntry& entry, std::string_view frame);
  void report_partial_frame(PeerLinkEntry& entry);
  void send_control(PeerLinkEntry& entry, const LinkControl& control);
  void broadcast_control(const LinkControl& control);

  void complete_handshake(PeerLinkEntry& entry);
  // These decide whether the new link or an existing one carries the messages.
  void select_plain_link(PeerLinkEntry& entry);
  void select_shared_link(PeerLinkEntry& entry, const ServerGreeting& greeting);
  void supersede_link(PeerLinkEntry& entry);
  void activate_link(PeerLinkEntry& entry);
  // Attaches the routes that a dialed link has not served by the endpoint that it announces.
  void attach_alias_routes(PeerLinkEntry& entry);
  void stop_busy_signals(PeerLinkEntry& entry);

  void schedule_timers(MonotonicTime time) { timer_time_ = std::min(timer_time_, time); }
  void schedule_dials(MonotonicTime time) { dial_time_ = std::min(dial_time_, time); }
  void run_timers();
  void run_busy_timer(PeerLinkEntry& entry);
  void run_link_timers();
  void adopt_new_secrets();
  void close_withdrawn_links();
  void withdraw_link(PeerLinkEntry& entry);

  Poller& poller_;
  PeerTransportOptions options_;
  PeerRouter router_;
  uint64_t server_id_;
  uint64_t link_clock_ = 0;  // See ServerGreeting.
  HostResolver resolver_;
  WarningThrottle warnings_;
  MonotonicTime now_;
  MonotonicTime timer_time_;
  MonotonicTime dial_time_ = MonotonicTime::max();
  MonotonicTime sweep_time_;
  bool has_advanced_tls_handshake_ = false;  // In this iteration.
  bool has_unfinished_flush_ = false;

  // The active replication links that are not superseded. The event loop locks the mutex only to
  // change the list, so a stalled loop does not delay send_busy_signals.
  std::mutex signal_mutex_;
  std::vector<PeerLink*> signal_links_;

  std::mutex secret_mutex_;
  std::pair<std::string, std::string> new_secrets_;  // The arguments of replace_secrets.
  std::atomic<bool> has_new_secrets_ = false;
  MonotonicTime withdrawal_time_ = MonotonicTime::max();

  std::map<uint64_t, PeerLinkEntry> links_;
  uint64_t last_link_id_ = 0;
  // These two hold the links that are not yet active.
  std::set<uint64_t> accepted_link_ids_;
  std::vector<PeerLinkEntry*> dialed_links_;
};

}  // namespace slotkv
