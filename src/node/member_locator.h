#pragma once

#include <map>

#include "config/node_settings.h"
#include "replication/replicated_log.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"

namespace slotkv {

// Brings together the members of a shard that have all moved, and so know no valid address of each
// other. Each tells the same nodes where it is: those of the next two shards, and the
// `rejoin-seed`. Their answers are only hints. The members verify them with an AddressExchange.
class MemberLocator {
 public:
  MemberLocator(const NodeSettings& settings, ReplicatedLog& log, const ClusterMap& map,
                PeerSender& peers)
      : settings_(settings), log_(log), map_(map), peers_(peers) {}

  void handle_message(const Endpoint& sender, const GossipMessage::Body& body);
  // The gossip's wake-ups suffice for it.
  void run_timers();

 private:
  std::vector<Endpoint> list_rendezvous_nodes() const;
  void send_queries();
  void send_body(const Endpoint& recipient, GossipMessage::Body body);

  const NodeSettings& settings_;
  ReplicatedLog& log_;
  const ClusterMap& map_;
  PeerSender& peers_;

  std::map<ShardId, std::map<NodeId, Endpoint>> reported_endpoints_;
  MonotonicTime next_run_time_ = MonotonicTime::min();
  std::optional<NodeAddress> seed_;  // The setting at the last run.
  MonotonicTime seed_gossip_end_time_ = MonotonicTime::min();
};

}  // namespace slotkv
