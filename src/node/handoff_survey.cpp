#include "node/handoff_survey.h"

#include <algorithm>

#include "transfer/discoverable_shards.h"
#include "util/log.h"
#include "util/serialization.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

// The value is the latest recovery epoch whose survey is complete.
constexpr std::string_view kRecordName = "topology/surveyed-epoch";
// The value is the latest recovery epoch in which an operator has waived the survey for requests.
constexpr std::string_view kWaiverRecordName = "topology/waived-epoch";
// The value is a recovery epoch, a space, and the only slots whose survey is incomplete.
constexpr std::string_view kUnsettledRecordName = "topology/unsettled-slots";
constexpr Duration kQueryInterval = 250ms;
constexpr uint64_t kWarningQueryCount = 20;

// An earlier release drops an AssignmentQuery, but answers mismatched digests with its whole map.
std::string encode_map_request(ClusterId cluster_id) {
  GossipMessage::BucketDigests request;
  for (size_t index = 0; index < kMapBucketCount; ++index) {
    request.digests.push_back({static_cast<uint8_t>(index), UINT64_MAX});
  }
  return encode_value(GossipMessage{cluster_id, std::move(request)});
}

}  // namespace

bool HandoffSurvey::has_record_of_epoch(std::string_view name) const {
  const auto record = keyspace_.get_records().find(name);
  return record != keyspace_.get_records().end() &&
         record->second == std::to_string(log_.get_recovery_epoch().value);
}

void HandoffSurvey::write_record_of_epoch(std::string_view name) {
  keyspace_.set_record(name, std::to_string(log_.get_recovery_epoch().value));
}

bool HandoffSurvey::is_complete() const {
  return log_.get_recovery_epoch() == RecoveryEpoch{} || has_record_of_epoch(kRecordName);
}

bool HandoffSurvey::has_all_answers() const {
  return is_complete() || (query_term_ == log_.get_term().value && list_silent_shards().empty());
}

// A primary of an earlier release neither runs a survey nor waives it.
bool HandoffSurvey::blocks_requests() const {
  return !is_complete() && !has_record_of_epoch(kWaiverRecordName) &&
         log_.get_format_version() >= kFormatVersion3 && !read_unsettled_slots();
}

std::optional<SlotSet> HandoffSurvey::read_unsettled_slots() const {
  const auto record = keyspace_.get_records().find(kUnsettledRecordName);
  const std::string prefix = std::to_string(log_.get_recovery_epoch().value) + " ";
  if (record == keyspace_.get_records().end() || !record->second.starts_with(prefix)) {
    return std::nullopt;
  }
  const Result<SlotSet> slots = parse_slot_set(record->second.substr(prefix.size()));
  SLOTKV_CHECK(slots);
  return *slots;
}

bool HandoffSurvey::has_earlier_release(const NodeAddress& address) const {
  return peers_.find_peer_version(address.get_peer_endpoint()).value_or(kFormatVersion3) <
         kFormatVersion3;
}

SlotSet HandoffSurvey::get_unsettled_slots() const {
  if (is_complete() || has_record_of_epoch(kWaiverRecordName)) {
    return {};
  }
  const Member* primary = log_.find_primary();
  return primary != nullptr && has_earlier_release(primary->address)
             ? SlotSet{}
             : read_unsettled_slots().value_or(SlotSet{});
}

// A shard accepts no slot after its retirement. So if it has one, only a forced recovery can have
// committed that entry.
void HandoffSurvey::revoke_abandoned_retirement() {
  if (map_.group_slots_by_owner().contains(log_.get_shard_id())) {
    keyspace_.delete_record(kRetiredRecordName);
  }
}

void HandoffSurvey::record_result() {
  SlotSet slots;
  for (const auto& [id, prepared_slots] : answers_) {
    if (map_.find_shard(id) != nullptr) {
      slots.insert_set(prepared_slots);
    }
  }
  if (slots.is_empty()) {
    log_info("every other shard has answered since the forced recovery: migrations may finish");
    revoke_abandoned_retirement();
    write_record_of_epoch(kRecordName);
  } else if (read_unsettled_slots() != slots) {
    log_warning("slots {} wait until their migration ends, which needs two voters",
                format_slot_set(slots));
    keyspace_.set_record(kUnsettledRecordName, format_text("{} {}", log_.get_recovery_epoch().value,
                                                           format_slot_set(slots)));
  }
}

bool HandoffSurvey::is_member(const Endpoint& endpoint) const {
  return std::ranges::any_of(log_.list_members(), [&](const Member& member) {
    return member.address.get_peer_endpoint() == endpoint;
  });
}

// The link between the two primaries may be broken. A message is relayed at most once.
void HandoffSurvey::relay_to_primary(const Endpoint& sender, const GossipMessage::Body& body) {
  const Member* primary = log_.find_primary();
  if (primary != nullptr && primary->id != log_.get_node_id() && !is_member(sender)) {
    peers_.send_message(primary->address.get_peer_endpoint(), PeerChannel::kGossip,
                        encode_value(GossipMessage{map_.get_cluster_id(), body}));
  }
}

void HandoffSurvey::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  if (const auto* query = std::get_if<GossipMessage::AssignmentQuery>(&body)) {
    queries_.emplace_back(sender, *query);
    relay_to_primary(sender, body);
  } else if (const auto* reply = std::get_if<GossipMessage::AssignmentReply>(&body);
             reply != nullptr && reply->recipient_id == log_.get_shard_id()) {
    record_reply(*reply);
    relay_to_primary(sender, body);
  } else if (const auto* contents = std::get_if<GossipMessage::BucketContents>(&body);
             contents != nullptr && contents->digests.size() == kMapBucketCount) {
    record_map(sender);
  } else if (const auto* witness = std::get_if<GossipMessage::MembershipReply>(&body);
             witness != nullptr && witness->nonce == query_term_) {
    serving_ids_.insert(witness->sender_id);
  }
}

// A deposed primary sends its map too. Any majority of the voters includes one that has elected its
// successor. The map of a restarted node can be older than its log until it serves, so a map counts
// only after a MembershipReply, which needs a serving role. Version 1 has no such message.
void HandoffSurvey::record_map(const Endpoint& sender) {
  const auto is_answering_voter = [this](const NodeRecord& node) {
    return node.is_voter && map_sender_ids_.contains(node.id);
  };
  for (const auto& [id, shard] : map_.get_shards()) {
    const auto node = std::ranges::find(shard.nodes, sender, [](const NodeRecord& record) {
      return record.address.get_peer_endpoint();
    });
    if (node == shard.nodes.end() || !has_earlier_release(shard.get_primary().address)) {
      continue;
    }
    if (serving_ids_.erase(node->id) > 0 || peers_.find_peer_version(sender) == kFormatVersion1) {
      map_sender_ids_.insert(node->id);
    }
    if (map_sender_ids_.contains(shard.primary_id) &&
        2 * std::ranges::count_if(shard.nodes, is_answering_voter) >
            std::ranges::count_if(shard.nodes, &NodeRecord::is_voter)) {
      answers_.try_emplace(id);
    }
  }
}

// A shard that only the sender knows may be a target too, so the reply counts once gossip has
// delivered that shard's record.
void HandoffSurvey::record_reply(const GossipMessage::AssignmentReply& reply) {
  for (const auto& [slots, assignment] : reply.assignments) {
    map_.merge_assignment(slots, assignment);
  }
  const auto is_known = [this](ShardId id) {
    return map_.find_shard(id) != nullptr || map_.is_shard_removed(id);
  };
  if (reply.query_term == query_term_ && std::ranges::all_of(reply.known_shard_ids, is_known)) {
    const auto [answer, is_new] = answers_.try_emplace(reply.sender_id, reply.prepared_slots);
    answer->second = filter_slots(answer->second, [&](Slot slot) {
      return reply.prepared_slots.contains(slot) &&
             keyspace_.get_slot_state(slot) != SlotState::kAbsent;
    });
    if (is_new && next_query_time_ != MonotonicTime::max() && list_silent_shards().empty()) {
      next_query_time_ = MonotonicTime::min();
    }
  }
}

void HandoffSurvey::answer_query(const Endpoint& sender,
                                 const GossipMessage::AssignmentQuery& query) {
  GossipMessage::AssignmentReply reply{
      .sender_id = log_.get_shard_id(), .recipient_id = query.shard_id, .query_term = query.term};
  for (size_t index = 0; index < kSlotCount; ++index) {
    const Slot slot = make_slot(index);
    if (const std::optional<SlotMove> move = transfers_.find_move(slot);
        move && move->phase == MovePhase::kPrepared && move->peer_shard_id == query.shard_id) {
      reply.prepared_slots.insert_slot(slot);
    }
    if (const SlotStatus& status = keyspace_.get_slot_status(slot); status.owner) {
      append_assignment(reply.assignments, slot, {status.epoch, status.owner});
    }
  }
  for (const auto& [id, shard] : map_.get_shards()) {
    reply.known_shard_ids.push_back(id);
  }
  reply.discoverable_shard_ids =
      read_discoverable_shards(keyspace_).value_or(std::vector<ShardId>());
  const std::string message = encode_value(GossipMessage{map_.get_cluster_id(), std::move(reply)});
  if (!is_member(sender)) {
    confirmed_peers_.send_message(sender, PeerChannel::kGossip, message);
  } else if (const ShardRecord* shard = map_.find_shard(query.shard_id)) {
    for (const NodeRecord& node : shard->nodes) {
      confirmed_peers_.send_message(node.address.get_peer_endpoint(), PeerChannel::kGossip,
                                    message);
    }
  }
}

std::vector<const ShardRecord*> HandoffSurvey::list_silent_shards() const {
  std::vector<const ShardRecord*> shards;
  for (const auto& [id, shard] : map_.get_shards()) {
    if (id != log_.get_shard_id() && !answers_.contains(id)) {
      shards.push_back(&shard);
    }
  }
  return shards;
}

void HandoffSurvey::run_timers(MonotonicTime now, bool is_confirmed_primary,
                               bool has_disputed_slots) {
  for (const auto& [sender, query] : std::exchange(queries_, {})) {
    if (is_confirmed_primary) {
      answer_query(sender, query);
    }
  }
  if (std::exchange(is_waiver_requested_, false) && is_confirmed_primary &&
      (blocks_requests() || !get_unsettled_slots().is_empty())) {
    log_warning("serving although a forced recovery may have lost a handoff");
    write_record_of_epoch(kWaiverRecordName);
  }
  if (!is_confirmed_primary || is_complete()) [[likely]] {
    next_query_time_ = MonotonicTime::max();
    return;
  }
  if (std::exchange(query_term_, log_.get_term().value) != log_.get_term().value ||
      next_query_time_ == MonotonicTime::max()) {
    answers_.clear();
    map_sender_ids_.clear();
    serving_ids_.clear();
    query_count_ = 0;
    next_query_time_ = now;
  }
  if (now < next_query_time_) {
    return;
  }
  next_query_time_ = now + kQueryInterval;
  std::vector<const ShardRecord*> shards = list_silent_shards();
  // A dispute is only in memory, so a later primary would have to find it again.
  if (shards.empty() && !has_disputed_slots) {
    record_result();
  }
  if (!shards.empty() && ++query_count_ == kWarningQueryCount) {
    log_warning(
        "requests and migrations wait until shard {} has answered whether it took a lost handoff",
        format_identifier(shards.front()->id));
  }
  for (const auto& [id, prepared_slots] : answers_) {
    if (const ShardRecord* shard = map_.find_shard(id);
        shard != nullptr && !prepared_slots.is_empty()) {
      shards.push_back(shard);
    }
  }
  const std::string message = encode_value(GossipMessage{
      map_.get_cluster_id(), GossipMessage::AssignmentQuery{log_.get_shard_id(), query_term_}});
  const std::string membership_query = encode_value(GossipMessage{
      map_.get_cluster_id(), GossipMessage::MembershipQuery{log_.get_shard_id(), log_.get_node_id(),
                                                            query_term_, /*nonce=*/query_term_}});
  for (const ShardRecord* shard : shards) {
    for (const NodeRecord& node : shard->nodes) {
      if (has_earlier_release(shard->get_primary().address)) {
        peers_.send_message(node.address.get_peer_endpoint(), PeerChannel::kGossip,
                            membership_query);
        peers_.send_message(node.address.get_peer_endpoint(), PeerChannel::kGossip,
                            encode_map_request(map_.get_cluster_id()));
      }
      confirmed_peers_.send_message(node.address.get_peer_endpoint(), PeerChannel::kGossip,
                                    message);
    }
  }
}

}  // namespace slotkv
