#pragma once

#include <map>
#include <optional>
#include <vector>

#include "commands/server_context.h"
#include "placement/hot_slot_planner.h"
#include "topology/gossip_messages.h"

namespace slotkv {

// Finds the slots that saturate this node's event loop. A primary with several of them asks the
// other primaries for their load, and starts the migrations of plan_hot_slot_moves. Its only
// replicated state is the slots that requests have spanned. It yields to every operator's job. See
// journal/hot-slots.md.
class HotSlotSpreader {
 public:
  HotSlotSpreader(NodeServices& node, Keyspace& keyspace, PeerSender& peers)
      : node_(node), keyspace_(keyspace), peers_(peers) {}

  void handle_message(const Endpoint& sender, const GossipMessage::Body& body);
  // The log's wake-ups suffice for it. `can_propose` implies a confirmed primary.
  void run_timers(bool can_propose);

  // Whether a few slots have lately caused most of this node's load, on a saturated loop.
  bool is_node_hot() const;
  // Whether hot slots are migrating, or may be about to. A move of a member would delay that.
  bool is_spreading() const;

 private:
  // The replies to one round of LoadQuery.
  struct Survey {
    uint64_t nonce = 0;
    MonotonicTime deadline;
    size_t query_count = 0;
    std::map<ShardId, GossipMessage::LoadReply> replies;
  };

  SlotSet list_spanned_slots() const;
  void store_spanned_slots();
  void add_hot_slot(Slot slot, uint64_t load);
  void update_hot_units();
  bool is_shard_idle() const;
  GossipMessage::LoadReply make_reply(uint64_t nonce) const;
  void start_survey();
  void start_migrations(const Survey& survey);
  void send_body(const Endpoint& recipient, GossipMessage::Body body);

  NodeServices& node_;
  Keyspace& keyspace_;
  PeerSender& peers_;
  MonotonicTime period_end_time_;  // Of the last period that was examined.
  SlotSet busy_slots_;             // Each had kMinHotShare of this node's load in that period.
  bool has_new_hot_slot_ = false;
  std::vector<HotUnit> hot_units_;                 // They were busy in the period before too.
  MonotonicTime hot_time_ = MonotonicTime::min();  // When this node was last hot.
  std::optional<Survey> survey_;
  size_t stored_access_count_ = 0;  // See LoadProfile::count_multi_slot_accesses.
  Term storage_term_;
  MonotonicTime storage_time_ = MonotonicTime::min();
  SlotSet moved_slots_;
  bool has_started_jobs_ = false;  // Until they have ended.
  MonotonicTime last_job_time_ = MonotonicTime::min();
};

}  // namespace slotkv
