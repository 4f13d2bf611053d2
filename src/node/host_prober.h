#pragma once

#include <map>

#include "placement/repair_planner.h"
#include "util/clock.h"
#include "util/peer_sender.h"

namespace slotkv {

// Finds the hosts that answer this node. The map cannot tell, because a shard that has lost its
// quorum never publishes that its members are down.
class HostProber {
 public:
  HostProber(const ClusterMap& map, PeerSender& peers) : map_(map), peers_(peers) {}

  // Asks one node of each host without a recent answer, and another node at the next call.
  void send_probes(const ShardRecord& own_shard, MonotonicTime now);
  void handle_answer(const Endpoint& sender, MonotonicTime now);
  // Whether the probes have lasted long enough for every running host to answer.
  bool is_complete(MonotonicTime now) const;
  // Includes the hosts of the running members of `own_shard`. Valid until the map changes.
  HostNames list_answering_hosts(const ShardRecord& own_shard, MonotonicTime now) const;

 private:
  bool is_probing(MonotonicTime now) const;

  const ClusterMap& map_;
  PeerSender& peers_;
  std::map<Endpoint, MonotonicTime> answer_times_;
  std::optional<MonotonicTime> last_probe_time_;
  MonotonicTime first_probe_time_;
  size_t round_count_ = 0;
};

}  // namespace slotkv
