#pragma once

#include <optional>

#include "config/node_settings.h"
#include "replication/replicated_log.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"
#include "util/random.h"

namespace slotkv {

// A claim ends this long after the last message of its shard.
inline constexpr Duration kSpareClaimTimeout = 5s;

// The role of an empty node that waits for a repair. It publishes its own SpareRecord, and grants
// one shard's claim at a time, once that is on its disk (models/spare.pml).
//
// It stores no node ID. Each process draws a new one, as every empty node does, so a copy of the
// disk from this stage can never pass for the member that the node later became.
class SpareNode {
 public:
  SpareNode(const NodeSettings& settings, ReplicatedLog& log, ClusterMap& map, PeerSender& peers,
            uint64_t random_seed)
      : settings_(settings), log_(log), map_(map), peers_(peers), random_(random_seed) {}

  // Makes this node a spare of the cluster of `encoded_map`. Idempotent.
  Status join_cluster(std::string_view encoded_map);
  bool is_spare() const { return record_.has_value(); }
  void handle_message(const Endpoint& sender, const GossipMessage::Body& body, UnixTime wall_time);
  // Runs before the log's timers. The gossip's wake-ups suffice for it.
  void run_timers();

 private:
  void load_state();
  void store_state();
  void update_record();
  void publish_record();
  void leave_cluster();
  bool is_staged_learner() const;

  const NodeSettings& settings_;
  ReplicatedLog& log_;
  ClusterMap& map_;
  PeerSender& peers_;
  Random random_;

  bool has_loaded_ = false;
  std::optional<SpareRecord> record_;  // Absent unless the node is a spare.
  SpareRecord stored_record_;
  uint64_t stored_membership_version_ = 0;
  MonotonicTime next_map_store_time_;
  MonotonicTime claim_deadline_;
  std::vector<Endpoint> unanswered_claimants_;
};

}  // namespace slotkv
