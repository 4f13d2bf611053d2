#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "replication/replicated_log.h"
#include "storage/keyspace.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"
#include "transfer/transfer_manager.h"

namespace slotkv {

// Finds the handoffs that a forced recovery has lost (journal/bugs/migration-before-gossip.md).
//
// Any slot may have gone to any shard, and gossip gives no proof that none has. So once in each
// recovery epoch, the primary merges the committed assignments of every other shard into the
// cluster map, where HandoffVerifier finds the lost ones. Until then the shard neither hands off
// nor reclaims a slot, and serves no read, write or backup unless an operator allows that.
class HandoffSurvey {
 public:
  // `confirmed_peers` holds each message until its batch is committed.
  HandoffSurvey(Keyspace& keyspace, const ReplicatedLog& log, ClusterMap& map,
                const TransferManager& transfers, PeerSender& peers, PeerSender& confirmed_peers)
      : keyspace_(keyspace),
        log_(log),
        map_(map),
        transfers_(transfers),
        peers_(peers),
        confirmed_peers_(confirmed_peers) {}

  // Takes each message of PeerChannel::kGossip after Gossip has merged it.
  void handle_message(const Endpoint& sender, const GossipMessage::Body& body);
  // Follows HandoffVerifier::run_timers. On a confirmed primary it may add to the open batch.
  void run_timers(MonotonicTime now, bool is_confirmed_primary, bool has_disputed_slots);
  MonotonicTime get_next_wakeup() const { return next_query_time_; }
  // Whether the log has every handoff of the earlier recovery epochs.
  bool is_complete() const;
  // Whether the cluster map has them.
  bool has_all_answers() const;
  bool blocks_requests() const;
  // Returns the slots that a target has prepared. They wait, although the others are served.
  SlotSet get_unsettled_slots() const;
  // On a primary: accepts outdated reads and dropped writes in a slot with a lost handoff.
  // Only an operator's command may call it.
  void allow_requests() { is_waiver_requested_ = true; }

 private:
  bool has_record_of_epoch(std::string_view name) const;
  std::optional<SlotSet> read_unsettled_slots() const;
  bool has_earlier_release(const NodeAddress& address) const;
  void revoke_abandoned_retirement();
  void record_result();
  void write_record_of_epoch(std::string_view name);
  bool is_member(const Endpoint& endpoint) const;
  void relay_to_primary(const Endpoint& sender, const GossipMessage::Body& body);
  void answer_query(const Endpoint& sender, const GossipMessage::AssignmentQuery& query);
  void record_map(const Endpoint& sender);
  void record_reply(const GossipMessage::AssignmentReply& reply);
  std::vector<const ShardRecord*> list_silent_shards() const;

  Keyspace& keyspace_;
  const ReplicatedLog& log_;
  ClusterMap& map_;
  const TransferManager& transfers_;
  PeerSender& peers_;
  PeerSender& confirmed_peers_;

  std::vector<std::pair<Endpoint, GossipMessage::AssignmentQuery>> queries_;
  std::map<ShardId, SlotSet> answers_;  // The slots that were prepared in each reply of a shard.
  std::set<NodeId> map_sender_ids_;     // In shards whose primary has an earlier release.
  std::set<NodeId> serving_ids_;        // Sent a MembershipReply since their last map.
  uint64_t query_term_ = 0;             // Of `answers_` and `query_count_`.
  uint64_t query_count_ = 0;
  bool is_waiver_requested_ = false;
  MonotonicTime next_query_time_ = MonotonicTime::max();
};

}  // namespace slotkv
