#pragma once

#include <utility>
#include <vector>

#include "replication/replicated_log.h"
#include "storage/keyspace.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"
#include "transfer/transfer_manager.h"

namespace slotkv {

// Settles the handoffs that a log has lost, as in a forced recovery
// (journal/bugs/discarded-node-gossip.md).
//
// A slot is disputed if the log owns it and the cluster map has a later assignment. The map shows
// only that a lost entry handed the slot off, and not that the target took it. So the shard neither
// serves nor deletes the slot until the target's primary has answered from its committed state.
class HandoffVerifier {
 public:
  // `confirmed_peers` holds each message until its batch is committed.
  HandoffVerifier(const Keyspace& keyspace, const ReplicatedLog& log, const ClusterMap& map,
                  TransferManager& transfers, PeerSender& confirmed_peers)
      : keyspace_(keyspace),
        log_(log),
        map_(map),
        transfers_(transfers),
        confirmed_peers_(confirmed_peers) {}

  // Takes each message of PeerChannel::kGossip after Gossip has merged it.
  void handle_message(const Endpoint& sender, const GossipMessage::Body& body);
  // A recovered shard can activate a slot that it has already passed on.
  void handle_slot_change(Slot slot);
  // Precedes the client requests of each batch, on every node. On a confirmed primary it may add to
  // the open batch.
  //
  // A recovered target may have forgotten that it passed a slot on. So no handoff is revoked unless
  // `is_map_complete` (HandoffSurvey::has_all_answers).
  void run_timers(MonotonicTime now, bool is_confirmed_primary, bool is_map_complete);
  MonotonicTime get_next_wakeup() const { return next_query_time_; }
  const SlotSet& get_disputed_slots() const { return disputed_slots_; }

 private:
  bool is_disputed(Slot slot) const;
  void update_disputed_slots();
  void answer_query(const Endpoint& sender, const GossipMessage::OwnershipQuery& query);
  // Returns the slots that are disputed because of exactly these assignments.
  SlotSet select_disputed_slots(const std::vector<AssignedRange>& assignments) const;
  void send_queries(bool is_map_complete);
  void send_body(const Endpoint& recipient, GossipMessage::Body body);

  const Keyspace& keyspace_;
  const ReplicatedLog& log_;
  const ClusterMap& map_;
  TransferManager& transfers_;
  PeerSender& confirmed_peers_;

  SlotSet disputed_slots_;
  std::pair<uint64_t, ServingRole> checked_map_version_and_role_;
  std::vector<std::pair<Endpoint, GossipMessage::OwnershipQuery>> queries_;
  std::vector<GossipMessage::OwnershipReply> replies_;
  MonotonicTime next_query_time_ = MonotonicTime::max();
  uint64_t query_count_ = 0;  // Since the disputed slots last changed.
};

}  // namespace slotkv
