#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "replication/replicated_log.h"
#include "storage/keyspace.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"

namespace slotkv {

// Records an added shard as discoverable (transfer/discoverable_shards.h) once every member has
// stored a map that lists it, or a discoverable shard has recorded it. That one would name it in a
// survey.
class ShardRegistrar {
 public:
  ShardRegistrar(Keyspace& keyspace, const ReplicatedLog& log, const ClusterMap& map,
                 PeerSender& peers)
      : keyspace_(keyspace), log_(log), map_(map), peers_(peers) {}

  void handle_message(const GossipMessage::Body& body);
  // Follows the proposal of the batch in which TopologyPublisher has run. On a confirmed primary it
  // may add to the open batch.
  void run_timers(MonotonicTime now, bool is_confirmed_primary);
  // Returns the address of a member that has not stored an added shard, or an empty string.
  const std::string& get_outdated_member_address() const { return outdated_member_address_; }

 private:
  void update_pending_shards(MonotonicTime now);
  void register_pending_shards();
  void send_next_query();

  Keyspace& keyspace_;
  const ReplicatedLog& log_;
  const ClusterMap& map_;
  PeerSender& peers_;

  std::pair<Term, uint64_t> checked_term_and_version_;
  std::vector<ShardId> discoverable_ids_;
  std::map<ShardId, LogIndex> pending_indexes_;  // The stored map lists the shard by this index.
  std::set<ShardId> reported_ids_;  // Pending shards that a discoverable one has recorded.
  std::string outdated_member_address_;
  MonotonicTime next_query_time_;
  uint64_t query_count_ = 0;
};

}  // namespace slotkv
