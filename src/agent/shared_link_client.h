#pragma once

#include <list>
#include <vector>

#include "agent/agent_channel.h"
#include "util/byte_buffer.h"
#include "util/peer_receiver.h"

namespace slotkv {

// Sends a node's small replication messages through the agents, and all others on its own links.
//
// Two sharing nodes announce their agents on their own link, and send probes through those agents.
// A node uses the shared route only while its peer reports that it works, so no fault of an agent
// or of its link separates them.
class SharedLinkClient final : public PeerSender {
 public:
  SharedLinkClient(AgentChannel& channel, PeerSender& own_links, const Endpoint& own_endpoint);

  void send_parts(const Endpoint& recipient, PeerChannel channel,
                  std::span<const std::string_view> parts) override;
  std::optional<FormatVersion> find_peer_version(const Endpoint& peer) const override {
    return own_links_.find_peer_version(peer);
  }
  bool is_link_shared(const Endpoint& peer) const override;
  void send_after_write(const Endpoint& recipient, std::string_view message) override;

  // Returns whether `message`, from one of the node's own links, was an announcement.
  bool handle_announcement(const Endpoint& sender, PeerChannel channel, std::string_view message);
  // Drops what `peer` has sent through the agents, until its next announcement. A late message
  // would
  // make a dead primary seem alive.
  void handle_disconnect(const Endpoint& peer, PeerChannel channel);
  void deliver_messages(PeerReceiver& receiver);
  void run_timers(MonotonicTime now);
  MonotonicTime get_next_wakeup() const {
    return routes_.empty() ? MonotonicTime::max() : probe_time_;
  }

 private:
  struct Route {
    Endpoint peer;
    std::string encoded_peer;
    std::string envelope;  // What precedes a message in the ring. Empty unless the peer shares.
    MonotonicTime last_use_time;
    MonotonicTime usable_until;
    MonotonicTime bypass_until;  // Follows a large message, which a small one must not overtake.
    MonotonicTime receiving_until;
    MonotonicTime announcement_time;
    bool has_announced_receiving = false;
    bool is_disconnected = false;
  };

  const Route* find_route(const Endpoint& peer) const;
  Route& get_route(const Endpoint& peer);
  bool is_usable(const Route& route) const;
  bool write_message(NodeRequest kind, const Route& route, std::span<const std::string_view> parts);
  void send_announcement(Route& route);

  AgentChannel& channel_;
  PeerSender& own_links_;
  std::string encoded_endpoint_;
  MonotonicTime now_;
  MonotonicTime probe_time_;
  std::list<Route> routes_;
  std::vector<std::string_view> parts_;
};

}  // namespace slotkv
