#include "node/shard_registrar.h"

#include <algorithm>

#include "transfer/discoverable_shards.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kQueryInterval = 100ms;

}  // namespace

void ShardRegistrar::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  if (const auto* query = std::get_if<GossipMessage::AssignmentQuery>(&body)) {
    queries_.emplace_back(sender, *query);
  }
  const auto* reply = std::get_if<GossipMessage::AssignmentReply>(&body);
  if (reply == nullptr || std::ranges::count(discoverable_ids_, reply->sender_id) == 0) {
    return;
  }
  for (const ShardId id : reply->discoverable_shard_ids) {
    if (pending_indexes_.contains(id)) {
      reported_ids_.insert(id);
    }
  }
}

// A recovered primary of version 0.3.0 reads all fields, and a registrar only the last one.
GossipMessage::AssignmentReply ShardRegistrar::make_reply(
    const GossipMessage::AssignmentQuery& query) const {
  GossipMessage::AssignmentReply reply{
      .sender_id = log_.get_shard_id(), .recipient_id = query.shard_id, .query_term = query.term};
  for (const Slot slot : SlotSet{{kAllSlots}}.list_slots()) {
    if (const SlotStatus& status = keyspace_.get_slot_status(slot); status.owner) {
      append_assignment(reply.assignments, slot, {status.epoch, status.owner});
    }
  }
  for (const auto& [slot, move] : transfers_.list_moving_slots()) {
    if (move.phase == MovePhase::kPrepared && move.peer_shard_id == query.shard_id) {
      reply.prepared_slots.insert_slot(slot);
    }
  }
  for (const auto& [id, shard] : map_.get_shards()) {
    reply.known_shard_ids.push_back(id);
  }
  reply.discoverable_shard_ids =
      read_discoverable_shards(keyspace_).value_or(std::vector<ShardId>());
  return reply;
}

void ShardRegistrar::answer_queries(bool is_confirmed_primary) {
  for (const auto& [sender, query] : std::exchange(queries_, {})) {
    if (is_confirmed_primary) {
      confirmed_peers_.send_message(
          sender, PeerChannel::kGossip,
          encode_value(GossipMessage{map_.get_cluster_id(), make_reply(query)}));
    }
  }
}

// The first record lists all shards. Every member then has just joined, or has just been upgraded.
void ShardRegistrar::update_pending_shards(MonotonicTime now) {
  const std::optional<std::vector<ShardId>> recorded_ids = read_discoverable_shards(keyspace_);
  const std::set<ShardId> sorted_ids =
      recorded_ids ? std::set(recorded_ids->begin(), recorded_ids->end()) : std::set<ShardId>();
  if (pending_indexes_.empty()) {
    next_query_time_ = now + kQueryInterval;
  }
  discoverable_ids_.clear();
  for (const auto& [id, shard] : map_.get_shards()) {
    if (id == log_.get_shard_id()) {
      continue;
    }
    if (!recorded_ids || sorted_ids.contains(id)) {
      discoverable_ids_.push_back(id);
    } else {
      pending_indexes_.try_emplace(id, log_.get_last_position().index);
    }
  }
  std::erase_if(pending_indexes_,
                [this](const auto& entry) { return map_.is_shard_removed(entry.first); });
  if (!recorded_ids) {
    write_discoverable_shards(keyspace_, discoverable_ids_);
  }
}

void ShardRegistrar::register_pending_shards() {
  const MemberProgress slowest =
      std::ranges::min(log_.list_member_progress(), {}, &MemberProgress::match_index);
  const size_t previous_count = discoverable_ids_.size();
  for (auto entry = pending_indexes_.begin(); entry != pending_indexes_.end();) {
    if (reported_ids_.erase(entry->first) > 0 || entry->second <= slowest.match_index) {
      discoverable_ids_.push_back(entry->first);
      entry = pending_indexes_.erase(entry);
    } else {
      ++entry;
    }
  }
  outdated_member_address_ =
      pending_indexes_.empty() ? "" : format_endpoint(slowest.member.address.get_client_endpoint());
  if (discoverable_ids_.size() > previous_count) {
    write_discoverable_shards(keyspace_, discoverable_ids_);
  }
}

// Asks the shards in turn. Any member may be the primary, which answers.
void ShardRegistrar::send_next_query() {
  const size_t shard_count = discoverable_ids_.size();
  const ShardRecord* shard = map_.find_shard(discoverable_ids_[++query_count_ % shard_count]);
  const GossipMessage::AssignmentQuery query{log_.get_shard_id(), log_.get_term().value};
  for (const NodeRecord& node : shard->nodes) {
    peers_.send_message(node.address.get_peer_endpoint(), PeerChannel::kGossip,
                        encode_value(GossipMessage{map_.get_cluster_id(), query}));
  }
}

void ShardRegistrar::run_timers(MonotonicTime now, bool is_confirmed_primary) {
  if (!is_confirmed_primary) {
    return;
  }
  if (const std::pair inputs{log_.get_term(), map_.get_shard_version()};
      inputs != checked_term_and_version_) {
    if (std::exchange(checked_term_and_version_, inputs).first != log_.get_term()) {
      pending_indexes_.clear();
    }
    update_pending_shards(now);
  }
  if (pending_indexes_.empty()) [[likely]] {
    return;
  }
  register_pending_shards();
  if (now >= next_query_time_ && !discoverable_ids_.empty()) {
    next_query_time_ = now + kQueryInterval;
    send_next_query();
  }
}

}  // namespace slotkv
