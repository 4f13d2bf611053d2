#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "topology/cluster_map.h"
#include "topology/gossip_clock.h"
#include "topology/gossip_group.h"
#include "topology/gossip_messages.h"
#include "util/clock.h"
#include "util/peer_sender.h"
#include "util/random.h"

namespace slotkv {

// A node sends one digest per interval, to each of its neighbors in turn.
inline constexpr Duration kGossipDigestInterval = 500ms;

// Spreads changes of a ClusterMap, whoever merged them, to every node that it lists. Performs no
// I/O and reads no clock.
//
// The nodes form a ring in the order of their random IDs. A node's neighbors are those at distances
// 1, 2, 4, ..., so each node has ceil(log2 N) outgoing and as many incoming links. A node forwards
// each record that is new to it to all its neighbors. No failure detector is needed: a push misses
// a node only if all its incoming links fail, and digests repair that.
//
// The rate of handoffs grows with the cluster. A node that has used up its burst therefore pushes
// to two neighbors per interval, in turn, so that its message rate is independent of N. A change of
// a shard record always goes to all neighbors, since the former primary may be unable to redirect.
// The nodes of a GossipGroup share that burst, and take turns.
class Gossip {
 public:
  Gossip(ClusterMap& map, PeerSender& peers, uint64_t random_seed)
      : map_(map), peers_(peers), random_(random_seed) {
    group_->add_member(*this);
  }
  Gossip(const Gossip&) = delete;
  Gossip& operator=(const Gossip&) = delete;
  ~Gossip() { group_->remove_member(*this); }

  // Leaves the present group, which at first has no other member.
  void join_group(std::shared_ptr<GossipGroup> group);

  // Takes a message of PeerChannel::kGossip, and may send a reply. Drops a malformed or foreign
  // one, and every message while the map has no cluster ID.
  // Returns the decoded message, unless it was dropped.
  std::optional<GossipMessage> handle_message(const Endpoint& sender, std::string_view message,
                                              MonotonicTime now);
  // Sends the changes and digests that are due. Returns at once if there are none.
  void flush_output(NodeId local_node_id, MonotonicTime now);
  // May be in the past. MonotonicTime::max() while the map has no cluster ID.
  MonotonicTime get_next_wakeup() const;
  const GossipClock& get_clock() const { return clock_; }

 private:
  struct Neighbor {
    Endpoint endpoint;
    std::vector<AssignedRange> unsent_assignments;  // Of at most one turn for each neighbor.
  };

  void update_neighbors(NodeId local_node_id);
  MonotonicTime get_next_push_time() const;
  // Takes the changes of the map, and adds their assignments to the unsent ones.
  MapDelta collect_changes();
  void share_assignments(const std::vector<AssignedRange>& assignments);
  void push_changes(MonotonicTime now);
  // Sends the next neighbors their unsent assignments and the shard records of `changes`.
  void push_to_neighbors(size_t neighbor_count, MapDelta changes);
  void send_digest_and_time(const Neighbor& neighbor, MonotonicTime now);

  ClusterMap& map_;
  PeerSender& peers_;
  Random random_;
  GossipClock clock_;
  std::shared_ptr<GossipGroup> group_ = std::make_shared<GossipGroup>();

  std::vector<Neighbor> neighbors_;
  // The inputs from which neighbors_ was computed.
  NodeId local_node_id_;
  uint64_t membership_version_ = 0;

  bool has_started_ = false;
  uint64_t digest_count_ = 0;
  // Pushes visit the neighbors in turn. The next stale_neighbor_count_ have unsent changes.
  uint64_t push_count_ = 0;
  size_t stale_neighbor_count_ = 0;
  std::optional<MonotonicTime> turn_time_;  // Reserved in group_.
  MonotonicTime next_push_time_;
  MonotonicTime next_digest_time_;
};

}  // namespace slotkv
