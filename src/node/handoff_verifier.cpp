#include "node/handoff_verifier.h"

#include <map>

#include "util/log.h"
#include "util/serialization.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

constexpr Duration kQueryInterval = 100ms;
// A tombstone can arrive before the assignments that move the removed shard's slots elsewhere.
constexpr uint64_t kMaxRemovedOwnerQueryCount = 50;

bool has_earlier_ownership(const SlotStatus& status, SlotAssignment assignment) {
  return status.state != SlotState::kAbsent && status.epoch < assignment.epoch;
}

}  // namespace

void HandoffVerifier::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  if (const auto* query = std::get_if<GossipMessage::OwnershipQuery>(&body)) {
    queries_.emplace_back(sender, *query);
  } else if (const auto* reply = std::get_if<GossipMessage::OwnershipReply>(&body)) {
    replies_.push_back(*reply);
  }
}

bool HandoffVerifier::is_disputed(Slot slot) const {
  return has_earlier_ownership(keyspace_.get_slot_status(slot), map_.get_assignment(slot));
}

void HandoffVerifier::handle_slot_change(Slot slot) {
  if (is_disputed(slot)) {
    checked_map_version_and_role_ = {};
  }
}

void HandoffVerifier::update_disputed_slots() {
  const std::pair inputs{map_.get_version(), log_.get_serving_role()};
  if (std::exchange(checked_map_version_and_role_, inputs) == inputs) [[likely]] {
    disputed_slots_ =
        filter_slots(disputed_slots_, [this](Slot slot) { return is_disputed(slot); });
    return;
  }
  disputed_slots_ = {};
  for (const auto& [slots, assignment] : map_.get_assigned_ranges()) {
    for (size_t index = slots.first.value; index <= slots.last.value; ++index) {
      if (has_earlier_ownership(keyspace_.get_slot_status(make_slot(index)), assignment)) {
        disputed_slots_.insert_slot(make_slot(index));
      }
    }
  }
}

void HandoffVerifier::send_body(const Endpoint& recipient, GossipMessage::Body body) {
  confirmed_peers_.send_message(
      recipient, PeerChannel::kGossip,
      encode_value(GossipMessage{map_.get_cluster_id(), std::move(body)}));
}

// A prepared slot gets no answer, because the source's decision can still activate it.
void HandoffVerifier::answer_query(const Endpoint& sender,
                                   const GossipMessage::OwnershipQuery& query) {
  GossipMessage::OwnershipReply reply;
  for (const auto& [slots, assignment] : query.assignments) {
    if (assignment.owner != log_.get_shard_id()) {
      return;
    }
    for (const Slot slot : SlotSet{{slots}}.list_slots()) {
      const std::optional<SlotMove> move = transfers_.find_move(slot);
      if (keyspace_.get_slot_status(slot).epoch >= assignment.epoch) {
        append_assignment(reply.activated_assignments, slot, assignment);
      } else if (!move || move->phase != MovePhase::kPrepared) {
        append_assignment(reply.unknown_assignments, slot, assignment);
      }
    }
  }
  send_body(sender, std::move(reply));
}

SlotSet HandoffVerifier::select_disputed_slots(
    const std::vector<AssignedRange>& assignments) const {
  SlotSet selected_slots;
  for (const AssignedRange& range : assignments) {
    selected_slots.insert_set(filter_slots({{range.slots}}, [&](Slot slot) {
      return disputed_slots_.contains(slot) && is_disputed(slot) &&
             map_.get_assignment(slot) == range.assignment;
    }));
  }
  return selected_slots;
}

void HandoffVerifier::send_queries(bool is_map_complete) {
  std::map<ShardId, std::vector<AssignedRange>> assignments_by_owner;
  for (const Slot slot : disputed_slots_.list_slots()) {
    const SlotAssignment assignment = map_.get_assignment(slot);
    append_assignment(assignments_by_owner[assignment.owner], slot, assignment);
  }
  if (++query_count_ == kMaxRemovedOwnerQueryCount) {
    log_warning("the log has lost a handoff of slots {}: waiting for the answer of their target",
                format_slot_set(disputed_slots_));
  }
  for (const auto& [owner_id, assignments] : assignments_by_owner) {
    if (owner_id == log_.get_shard_id()) {
      transfers_.restore_lost_handoffs(select_disputed_slots(assignments));
    } else if (const ShardRecord* owner = map_.find_shard(owner_id)) {
      for (const NodeRecord& node : owner->nodes) {
        send_body(node.address.get_peer_endpoint(), GossipMessage::OwnershipQuery{assignments});
      }
    } else if (is_map_complete && map_.is_shard_removed(owner_id) &&
               query_count_ > kMaxRemovedOwnerQueryCount) {
      transfers_.revoke_lost_handoffs(select_disputed_slots(assignments));
    }
  }
}

void HandoffVerifier::run_timers(MonotonicTime now, bool is_confirmed_primary,
                                 bool is_map_complete) {
  const auto replies = std::exchange(replies_, {});
  for (const auto& [sender, query] : std::exchange(queries_, {})) {
    if (is_confirmed_primary) {
      answer_query(sender, query);
    }
  }
  // The map of an ordinary replica is often ahead of its log.
  if (!is_confirmed_primary && log_.get_recovery_epoch() == RecoveryEpoch{}) {
    next_query_time_ = MonotonicTime::max();
    checked_map_version_and_role_ = {};
    disputed_slots_ = {};
    return;
  }
  const SlotSet previous_slots = disputed_slots_;
  update_disputed_slots();
  if (is_confirmed_primary && !disputed_slots_.is_empty()) {
    if (disputed_slots_ != previous_slots || next_query_time_ == MonotonicTime::max()) {
      query_count_ = 0;
      next_query_time_ = now;
    }
    for (const GossipMessage::OwnershipReply& reply : replies) {
      transfers_.restore_lost_handoffs(select_disputed_slots(reply.activated_assignments));
      if (is_map_complete) {
        transfers_.revoke_lost_handoffs(select_disputed_slots(reply.unknown_assignments));
      }
    }
    if (now >= next_query_time_) {
      send_queries(is_map_complete);
      next_query_time_ = now + kQueryInterval;
    }
    update_disputed_slots();
  } else {
    next_query_time_ = MonotonicTime::max();
  }
}

}  // namespace slotkv
