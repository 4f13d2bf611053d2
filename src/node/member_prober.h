#pragma once

#include <vector>

#include "commands/server_context.h"
#include "metrics/health_problem.h"
#include "topology/gossip_messages.h"

namespace slotkv {

// Tests whether each pair of a shard's voters could serve without the third: replication uses only
// the primary's links, and a majority outvotes a wrong clock. No protocol decision depends on it.
class MemberProber {
 public:
  MemberProber(const NodeServices& node, PeerSender& peers) : node_(node), peers_(peers) {}

  void handle_message(const Endpoint& sender, const GossipMessage::Body& body);
  // The log's wake-ups suffice for it.
  void run_timers();
  void collect_problems(std::vector<HealthProblem>& problems) const;

 private:
  // Another voter, which the cluster map lists as up.
  struct Peer {
    NodeId id;
    NodeAddress address;
    Duration silence{};          // The sum of the probe intervals since its last reply.
    Milliseconds wall_offset{};  // The least lead of its wall clock that fits the last reply.
    int disagreement_count = 0;  // Of consecutive replies with an excessive `wall_offset`.
    bool is_clock_outlier = false;
  };

  void update_peers();
  void handle_reply(const GossipMessage::MemberProbeReply& reply);
  // Whether this node's wall clock has disagreed with all of several peers in `sample_count`
  // replies.
  bool is_clock_outlier(int sample_count) const;
  void collect_clock_problems(std::vector<HealthProblem>& problems) const;
  void send_body(const Endpoint& recipient, GossipMessage::Body body);

  const NodeServices& node_;
  PeerSender& peers_;
  std::vector<Peer> probed_peers_;
  MonotonicTime probe_time_ = MonotonicTime::min();
  bool is_suspected_ = false;  // By this node or by a peer, since the last probes.
};

}  // namespace slotkv
