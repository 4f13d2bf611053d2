#pragma once

#include <string_view>
#include <vector>

#include "topology/cluster_map.h"
#include "util/clock.h"
#include "util/peer_sender.h"

namespace slotkv {

// Fetches the record or tombstone of a restarted node's own shard, before the node serves.
//
// An operator may have discarded a stopped quorum with `slotkv shard recreate` or `recover`. Its
// own log cannot show that, so it would serve beside its successor until gossip reached it. One
// node of another shard can tell. Without another shard, every other member is asked.
class MembershipCheck {
 public:
  MembershipCheck(const ClusterMap& map, PeerSender& peers) : map_(map), peers_(peers) {}

  // Starts at the first call at which the map lists the shard. The check ends at `deadline` at the
  // latest, so that a shard can serve while all others are down.
  void start_check(ShardId shard_id, NodeId node_id, MonotonicTime deadline);
  // Takes each message of PeerChannel::kGossip after Gossip has merged it.
  void handle_message(const Endpoint& sender, std::string_view message);
  void run_timers(MonotonicTime now);

  bool is_pending() const { return !witnesses_.empty(); }
  MonotonicTime get_next_wakeup() const {
    return is_pending() ? std::min(next_request_time_, deadline_) : MonotonicTime::max();
  }

 private:
  const ClusterMap& map_;
  PeerSender& peers_;

  ShardId shard_id_;                 // Zero until the check starts.
  std::vector<Endpoint> witnesses_;  // Those that have not answered.
  bool needs_all_witnesses_ = false;
  MonotonicTime next_request_time_;
  MonotonicTime deadline_;
};

}  // namespace slotkv
