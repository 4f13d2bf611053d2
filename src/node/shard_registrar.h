#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "replication/replicated_log.h"
#include "storage/keyspace.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"
#include "transfer/transfer_manager.h"

namespace slotkv {

// Records an added shard as discoverable (transfer/discoverable_shards.h) once every member has
// stored a map that lists it, or a discoverable shard has recorded it. That shard's map then leads
// `slotkv cluster recover` to the added one.
class ShardRegistrar {
 public:
  // `confirmed_peers` holds each message until its batch is committed.
  ShardRegistrar(Keyspace& keyspace, const ReplicatedLog& log, const ClusterMap& map,
                 const TransferManager& transfers, PeerSender& peers, PeerSender& confirmed_peers)
      : keyspace_(keyspace),
        log_(log),
        map_(map),
        transfers_(transfers),
        peers_(peers),
        confirmed_peers_(confirmed_peers) {}

  void handle_message(const Endpoint& sender, const GossipMessage::Body& body);
  // Answers the AssignmentQuery messages since the last call if `is_confirmed_primary`.
  void answer_queries(bool is_confirmed_primary);
  // Follows the proposal of the batch in which TopologyPublisher has run. On a confirmed primary it
  // may add to the open batch.
  void run_timers(MonotonicTime now, bool is_confirmed_primary);
  // Returns the address of a member that has not stored an added shard, or an empty string.
  const std::string& get_outdated_member_address() const { return outdated_member_address_; }

 private:
  GossipMessage::AssignmentReply make_reply(const GossipMessage::AssignmentQuery& query) const;
  void update_pending_shards(MonotonicTime now);
  void register_pending_shards();
  void send_next_query();

  Keyspace& keyspace_;
  const ReplicatedLog& log_;
  const ClusterMap& map_;
  const TransferManager& transfers_;
  PeerSender& peers_;
  PeerSender& confirmed_peers_;

  std::vector<std::pair<Endpoint, GossipMessage::AssignmentQuery>> queries_;
  std::pair<Term, uint64_t> checked_term_and_version_;
  std::vector<ShardId> discoverable_ids_;
  std::map<ShardId, LogIndex> pending_indexes_;  // The stored map lists the shard by this index.
  std::set<ShardId> reported_ids_;  // Pending shards that a discoverable one has recorded.
  std::string outdated_member_address_;
  MonotonicTime next_query_time_;
  uint64_t query_count_ = 0;
};

}  // namespace slotkv
