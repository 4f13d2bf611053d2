#pragma once

#include <string_view>

#include "topology/cluster_map.h"
#include "util/clock.h"
#include "util/peer_sender.h"

namespace slotkv {

// Spreads changes of a ClusterMap, whoever merged them, to every node that it lists. Performs no
// I/O and reads no clock.
class Gossip {
 public:
  Gossip(ClusterMap& map, PeerSender& peers, uint64_t random_seed);

  // Takes a message of PeerChannel::kGossip. Drops a malformed or foreign one, and every message
  // while the map has no cluster ID.
  void handle_message(const Endpoint& sender, std::string_view message);
  // Sends the changes and digests that are due. Returns at once if there are none.
  void flush_output(NodeId local_node_id, MonotonicTime now);
  MonotonicTime get_next_wakeup() const;
};

}  // namespace slotkv
