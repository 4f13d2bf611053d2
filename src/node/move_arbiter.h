#pragma once

#include <deque>

#include "commands/server_context.h"
#include "topology/gossip_messages.h"

namespace slotkv {

// Lets the hot members of a shard move to their own servers one at a time, although their agents do
// not know each other. The primary grants a short lease to one member, and none while a member is
// down. Only availability depends on it. See journal/hot-slots.md.
class MoveArbiter {
 public:
  MoveArbiter(const NodeServices& node, PeerSender& peers) : node_(node), peers_(peers) {}

  void handle_message(const Endpoint& sender, const GossipMessage::Body& body);
  // The log's wake-ups suffice for it.
  void run_timers(bool needs_lease, bool may_grant);

  // Whether this node's agent may begin to move it.
  bool has_lease() const;
  // Whether another member may be about to stop.
  bool has_granted_lease() const;

 private:
  struct Lease {
    NodeId holder_id;
    Term term;
    MonotonicTime start_time = MonotonicTime::min();
  };

  bool try_grant_lease(NodeId member_id);
  void send_body(const Endpoint& recipient, GossipMessage::Body body);

  const NodeServices& node_;
  PeerSender& peers_;
  Lease lease_;  // The last that this node has granted or received.
  MonotonicTime request_time_ = MonotonicTime::min();
  bool may_grant_ = false;
  Term term_;
  MonotonicTime term_start_time_;
  struct Waiter {
    NodeId id;
    MonotonicTime request_time;  // Of its latest request.
  };
  std::deque<Waiter> waiters_;  // In the order of their first requests.
};

}  // namespace slotkv
