#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "runtime/network/host_resolver.h"
#include "runtime/network/listener.h"
#include "runtime/network/peer_link.h"
#include "util/peer_receiver.h"
#include "util/retry_backoff.h"

namespace slotkv {

struct PeerTransportOptions {
  PeerCredentials credentials;
  TlsContext accepting_tls;
  TlsContext dialing_tls;
  size_t max_link_count = 4096;  // The share of the descriptors that peers may use.
  Duration handshake_timeout = 5s;
  Duration idle_timeout = 60s;
};

// The connections to other nodes: one for each peer and channel, dialed when a message needs it.
// Both directions share it, so that TCP acknowledgements travel with the replies.
//
// Each loop iteration calls handle_events, sends messages, and calls flush_messages.
class PeerTransport final : public PeerSender {
 public:
  // `socket` is bound.
  PeerTransport(Poller& poller, FileDescriptor socket, PeerTransportOptions options);

  Status start_listening() { return listener_.start_listening(); }

  // Handles the peer events among `events`, and the timers.
  void handle_events(std::span<const PollEvent> events, MonotonicTime now, PeerReceiver& receiver);
  void send_parts(const Endpoint& recipient, PeerChannel channel,
                  std::span<const std::string_view> parts) override;
  std::optional<FormatVersion> find_peer_version(const Endpoint& peer) const override;
  // Sends the queued messages, with one system call for each link.
  void flush_messages();
  // Sends an empty frame on each replication link, except one that the event loop is using. Any
  // thread may call it. It is the only source of empty messages on that
  // channel.
  void send_busy_signals();
  // Replaces those of PeerCredentials. Links whose peer has proven neither are then closed a
  // quarter at a time, and those for replication last, each one round after its successor is
  // dialed. Any thread may call it.
  void replace_secrets(std::string cluster_secret, std::string accepted_secret);
  MonotonicTime get_next_wakeup() const;

  size_t count_links() const { return links_.size(); }

 private:
  struct LinkEntry;

  // The destination of the messages for one peer and channel.
  struct Route {
    Endpoint endpoint;
    PeerChannel channel{};
    LinkEntry* link = nullptr;
    ByteBuffer backlog;  // The frames that wait for an authenticated link.
    MonotonicTime activity_time;
    bool has_failed = false;  // Since its last link was authenticated. One failure causes no delay.
    bool needs_new_link = false;  // `link` serves until the address for its successor is resolved.
    RetryBackoff backoff{10ms, 250ms};
  };

  struct LinkEntry {
    PeerLink link;
    Endpoint remote_address;  // For log messages.
    // Null for an accepted link before its handshake, and for a superseded link, which only drains.
    Route* route = nullptr;
    MonotonicTime start_time;
    MonotonicTime activity_time;
    std::optional<MonotonicTime> busy_deadline;  // Until then the peer counts as busy.
    // If the peer announces another endpoint than the dialed one, that was an alias, such as a
    // seed, or a name with an outdated address. So the link leaves its route at this time.
    MonotonicTime redial_time = MonotonicTime::max();
    bool is_flush_scheduled = false;
    bool is_replaced = false;  // The next round of close_withdrawn_links closes it.
  };

  Route& get_route(const Endpoint& endpoint, PeerChannel channel);
  void dial_route(Route& route);
  Status connect_route(Route& route, const SocketAddress& address);
  // Drops the backlog, reports the disconnect and delays the next attempt.
  void fail_route(Route& route);
  void accept_link(AcceptedSocket accepted);
  Status add_link(SocketStream stream, Endpoint remote_address, Route* dialed_route);
  // Removes the link from its route, if it has one.
  void detach_link(LinkEntry& entry);
  void close_link(LinkEntry& entry);
  void fail_link(LinkEntry& entry, const Error& error);

  // Tries the links without an event, since thousands of ready clients may precede their events.
  void serve_replication_links();
  void handle_link_event(const PollEvent& event);
  Status receive_messages(LinkEntry& entry);
  void deliver_message(LinkEntry& entry, std::string_view message);
  // Decides whether the newly authenticated link carries its route's messages.
  void activate_link(LinkEntry& entry);
  bool wins_simultaneous_dial(const LinkEntry& entry) const;
  void schedule_flush(LinkEntry& entry);

  void schedule_timers(MonotonicTime time) { timer_time_ = std::min(timer_time_, time); }
  void run_busy_timer(LinkEntry& entry);
  void adopt_new_secrets();
  void close_withdrawn_links();
  void withdraw_link(LinkEntry& entry);
  void run_link_timers();
  void run_route_timers();

  Poller& poller_;
  Listener listener_;
  PeerTransportOptions options_;
  PeerReceiver* receiver_ = nullptr;  // Valid during handle_events.
  HostResolver resolver_;
  WarningThrottle warnings_;
  MonotonicTime now_;
  MonotonicTime timer_time_;
  bool has_advanced_tls_handshake_ = false;  // In this iteration.

  // The authenticated links of the replication routes. The event loop locks the mutex only to
  // change the list, so a stalled loop does not delay send_busy_signals.
  std::mutex signal_mutex_;
  std::vector<PeerLink*> signal_links_;

  std::mutex secret_mutex_;
  std::pair<std::string, std::string> new_secrets_;  // The arguments of replace_secrets.
  std::atomic<bool> has_new_secrets_ = false;
  MonotonicTime withdrawal_time_ = MonotonicTime::max();

  std::array<std::map<Endpoint, Route>, kPeerChannelCount> routes_;
  std::map<uint64_t, LinkEntry> links_;
  uint64_t last_link_id_ = 0;
  std::set<uint64_t> unauthenticated_link_ids_;  // Accepted links only.
  std::vector<uint64_t> unflushed_link_ids_;
  std::vector<std::pair<Endpoint, PeerChannel>> unreported_disconnects_;
};

}  // namespace slotkv
