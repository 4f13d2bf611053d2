#include "node/membership_check.h"

#include <algorithm>
#include <ranges>

#include "topology/witness_count.h"
#include "transfer/transfer_environment.h"
#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr size_t kMinQueriedShardCount = 2;
// After the initial queries the check logs a warning, slows down, and asks each shard in turn.
constexpr uint64_t kInitialQueryCount = 50;
constexpr Duration kInitialQueryInterval = 20ms;
constexpr Duration kQueryInterval = 100ms;
// The nodes of a server share its event loop, and a larger cluster may have more of them there.
constexpr size_t kShardsPerQueryInterval = 128;
// A bucket costs far more than a query, so few rounds fetch one.
constexpr uint64_t kRoundsPerFetch = 10;

constexpr Duration kSubstituteReplyLifetime = 2s;
constexpr Duration kAbandonedSubstituteDelay = 3s;
// The value is empty, or for an abandoned substitute the ID of the shard that it was to replace.
constexpr std::string_view kFenceRecordPrefix = "topology/fenced/";

std::string make_fence_record_name(ShardId shard_id) {
  return std::string(kFenceRecordPrefix) + format_identifier(shard_id);
}

std::string make_substitutes_record_name(ShardId shard_id) {
  return "topology/substitutes/" + format_identifier(shard_id);
}

bool has_majority(const ShardRecord& shard, const std::set<NodeId>& node_ids) {
  const auto is_counted = [&](const NodeRecord& node) {
    return node.is_voter && node_ids.contains(node.id);
  };
  return 2 * std::ranges::count_if(shard.nodes, is_counted) >
         std::ranges::count_if(shard.nodes, &NodeRecord::is_voter);
}

}  // namespace

void MembershipCheck::set_shard_fence(ShardId shard_id, bool is_fenced) {
  if (is_fenced) {
    keyspace_.set_record(make_fence_record_name(shard_id), "");
    return;
  }
  if (is_shard_fenced(shard_id)) {
    keyspace_.delete_record(make_fence_record_name(shard_id));
  }
  // An abandoned substitute that was confirmed would remove the shard that has returned.
  if (const ClusterMap substitutes = read_substitutes(shard_id);
      !substitutes.get_shards().empty() && !map_.is_shard_removed(shard_id)) {
    for (const auto& [substitute_id, substitute] : substitutes.get_shards()) {
      keyspace_.set_record(make_fence_record_name(substitute_id), format_identifier(shard_id));
    }
    keyspace_.delete_record(make_substitutes_record_name(shard_id));
  }
}

// A substitute that was confirmed spreads the lost shard's tombstone along with its own record.
void MembershipCheck::remove_abandoned_substitutes(MonotonicTime now) {
  std::vector<ShardId> abandoned_ids;
  const RecordMap& records = keyspace_.get_records();
  for (auto record = records.lower_bound(kFenceRecordPrefix);
       record != records.end() && record->first.starts_with(kFenceRecordPrefix); ++record) {
    const ShardId id{parse_identifier(record->first.substr(kFenceRecordPrefix.size())).value_or(0)};
    const ShardId returned_id{parse_identifier(record->second).value_or(0)};
    if (map_.find_shard(id) != nullptr && map_.find_shard(returned_id) != nullptr) {
      abandoned_ids.push_back(id);
    }
  }
  if (std::exchange(abandoned_ids_, abandoned_ids) != abandoned_ids) {
    removal_time_ = now + kAbandonedSubstituteDelay;
  }
  for (const ShardId id : now >= removal_time_ ? abandoned_ids : std::vector<ShardId>{}) {
    log_warning("removing shard {}, which an abandoned `slotkv shard recreate` has created",
                format_identifier(id));
    map_.merge_shard_removal(id);
  }
}

ClusterMap MembershipCheck::read_substitutes(ShardId shard_id) const {
  ClusterMap substitutes;
  if (const auto record = keyspace_.get_records().find(make_substitutes_record_name(shard_id));
      record != keyspace_.get_records().end()) {
    SLOTKV_CHECK(substitutes.merge_encoded(record->second));
  }
  substitutes.set_cluster_id(map_.get_cluster_id());
  return substitutes;
}

Result<std::string> MembershipCheck::register_substitutes(ShardId shard_id,
                                                          std::string_view encoded_map) {
  ClusterMap substitutes = read_substitutes(shard_id);
  std::string earlier_substitutes = substitutes.encode_map();
  if (const Status status = substitutes.merge_encoded(encoded_map); !status) {
    return make_error("ERR {}", status.get_error().message);
  }
  keyspace_.set_record(make_substitutes_record_name(shard_id), substitutes.encode_map());
  return earlier_substitutes;
}

// Moved shards need each other's records to be confirmed, and a discarded shard's record loses
// against its successor's. An initial assignment loses against every other.
Status MembershipCheck::merge_stored_map(std::string_view encoded_map) {
  if (is_confirmed()) {
    return map_.merge_encoded(encoded_map);
  }
  SLOTKV_RETURN_IF_ERROR(stored_map_.merge_encoded(encoded_map));
  MapDelta records = stored_map_.export_buckets(MapBucketSet().set());
  records.removed_shard_ids.clear();
  std::erase_if(records.assignments, [](const AssignedRange& range) {
    return range.assignment.epoch > kInitialSlotEpoch;
  });
  ClusterMap published_map;
  published_map.set_cluster_id(stored_map_.get_cluster_id());
  published_map.merge_delta(records);
  return map_.merge_encoded(published_map.encode_map());
}

void MembershipCheck::confirm_membership() {
  stage_ = Stage::kConfirmed;
  if (const ClusterMap stored_map = std::exchange(stored_map_, {});
      stored_map.get_cluster_id() == map_.get_cluster_id()) {
    map_.merge_delta(stored_map.export_buckets(MapBucketSet().set()));
  }
}

bool MembershipCheck::is_shard_fenced(ShardId shard_id) const {
  return keyspace_.get_records().contains(make_fence_record_name(shard_id));
}

bool MembershipCheck::is_witness_shard(ShardId shard_id) const {
  return shard_id != log_.get_shard_id() && !stored_map_.is_shard_removed(shard_id) &&
         !is_shard_fenced(shard_id);
}

bool MembershipCheck::is_in_live_shard() const {
  return log_.get_shard_id() && !map_.is_shard_removed(log_.get_shard_id()) &&
         !log_.find_removal_record();
}

bool MembershipCheck::has_current_state() const {
  const ServingRole role = log_.get_serving_role();
  return role == ServingRole::kPrimary || role == ServingRole::kReplica;
}

// A retired shard gets no fence. A node of an earlier recovery epoch has to catch up first: if it
// is a survivor with an old disk, it still lists the discarded nodes.
bool MembershipCheck::can_witness(const GossipMessage::MembershipQuery& query) const {
  const ShardRecord* shard = map_.find_shard(query.shard_id);
  return is_confirmed_by_members() && has_current_state() && is_witness_shard(query.shard_id) &&
         !keyspace_.get_records().contains(kRetiredRecordName) &&
         (shard == nullptr || get_recovery_epoch(shard->term) <= get_recovery_epoch(query.term));
}

void MembershipCheck::answer_query(const Endpoint& sender,
                                   const GossipMessage::MembershipQuery& query) {
  if (!is_in_live_shard() || map_.is_member_discarded(query.shard_id, query.node_id, query.term)) {
    return;
  }
  const bool is_own_shard = query.shard_id == log_.get_shard_id();
  if (is_own_shard ? !log_.is_forcing_recovery() &&
                         std::ranges::count(log_.list_members(), query.node_id, &Member::id) > 0
                   : can_witness(query)) {
    const GossipMessage::MembershipReply reply{query.nonce, log_.get_node_id(),
                                               is_own_shard && is_confirmed()};
    peers_.send_message(sender, PeerChannel::kGossip,
                        encode_value(GossipMessage{map_.get_cluster_id(), reply}));
  }
}

void MembershipCheck::record_reply(const GossipMessage::MembershipReply& reply) {
  if (reply.nonce == nonce_) {
    attesting_ids_.insert(reply.sender_id);
    if (reply.is_confirmed_member) {
      confirm_membership();
    }
  }
}

// A witness that has answered may abandon the substitute while another is still unreachable.
void MembershipCheck::expire_replies(MonotonicTime now) {
  if (now >= reply_expiry_time_) {
    reply_expiry_time_ = now + kSubstituteReplyLifetime;
    ++nonce_;
    attesting_ids_.clear();
  }
}

void MembershipCheck::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  if (const auto* query = std::get_if<GossipMessage::MembershipQuery>(&body)) {
    answer_query(sender, *query);
  } else if (const auto* reply = std::get_if<GossipMessage::MembershipReply>(&body)) {
    record_reply(*reply);
  }
}

std::vector<Member> MembershipCheck::list_silent_members() const {
  std::vector<Member> members = log_.list_members();
  std::erase_if(members, [&](const Member& member) {
    return member.id == log_.get_node_id() || attesting_ids_.contains(member.id);
  });
  return members;
}

// A former owner may believe that it still has a slot, if a forced recovery has lost the handoff.
// An added shard publishes a record with its first slot, and cannot recreate another before that.
bool MembershipCheck::is_sole_owner() const {
  const std::set<ShardId> planned_ids =
      has_current_state() && keyspace_.count_slots(SlotState::kAbsent) == 0
          ? map_.list_planned_additions()
          : std::set<ShardId>{};
  const bool is_only_shard = std::ranges::all_of(map_.get_shards(), [&](const auto& entry) {
    return entry.first == log_.get_shard_id() || stored_map_.is_shard_removed(entry.first) ||
           planned_ids.contains(entry.first);
  });
  const auto has_never_moved = [this](size_t index) {
    const SlotStatus& status = keyspace_.get_slot_status(make_slot(index));
    return status.state != SlotState::kAbsent && status.epoch == kInitialSlotEpoch;
  };
  return is_only_shard ||
         (has_current_state() && log_.get_recovery_epoch() == RecoveryEpoch{} &&
          std::ranges::all_of(std::views::iota(size_t{0}, kSlotCount), has_never_moved));
}

// A shard whose founding was interrupted may never answer. The first stored map of a substitute
// omits the other lost shards.
std::vector<const ShardRecord*> MembershipCheck::list_witness_shards() const {
  const std::set<ShardId> planned_ids = map_.list_planned_additions();
  const bool needs_stored_record = is_new_substitute();
  std::vector<const ShardRecord*> shards;
  for (const auto& [id, shard] : map_.get_shards()) {
    if (is_witness_shard(id) && !planned_ids.contains(id) &&
        (!needs_stored_record || stored_map_.find_shard(id) != nullptr)) {
      shards.push_back(&shard);
    }
  }
  return shards;
}

size_t MembershipCheck::count_required_witnesses() const {
  const size_t shard_count = list_witness_shards().size();
  return is_new_substitute() ? std::max<size_t>(shard_count, 1)
                             : compute_witness_count(shard_count);
}

bool MembershipCheck::has_witness_majority() const {
  const size_t witness_count = std::ranges::count_if(
      list_witness_shards(),
      [this](const ShardRecord* shard) { return has_majority(*shard, attesting_ids_); });
  return witness_count >= count_required_witnesses();
}

// Only `recreate` founds a shard with slots of a later epoch, and only a confirmed primary replaces
// the planned record in the stored map.
bool MembershipCheck::is_new_substitute() const {
  const ShardRecord* shard = stored_map_.find_shard(log_.get_shard_id());
  return shard != nullptr && shard->term == 0 &&
         std::ranges::any_of(stored_map_.get_assigned_ranges(), [&](const AssignedRange& range) {
           return range.assignment.owner == shard->id && range.assignment.epoch > kInitialSlotEpoch;
         });
}

void MembershipCheck::advance_stage() {
  // No recovery can have discarded a process that has run since the founding.
  if (stage_ == Stage::kAskingMembers && has_current_state() &&
      (log_.is_founding_process() || list_silent_members().empty())) {
    stage_ = Stage::kAskingOtherShards;
  }
  const bool has_proof = stage_ == Stage::kAskingOtherShards && !map_.get_shards().empty() &&
                         (is_sole_owner() || has_witness_majority());
  if (has_proof || (log_.is_founding_process() && !is_new_substitute()) ||
      log_.is_forcing_recovery()) {
    confirm_membership();
  }
}

std::string MembershipCheck::describe_missing_answers() const {
  const std::vector<Member> silent_members = list_silent_members();
  return format_text(
      "waiting for {} to confirm that no repair has discarded this node since its last run; if "
      "that cannot happen "
      "and none has, run `slotkv shard recover`",
      stage_ == Stage::kAskingMembers && !silent_members.empty()
          ? format_endpoint(silent_members.front().address.get_client_endpoint())
          : format_text("a majority of another shard (required_shard_count={})",
                        count_required_witnesses()));
}

void MembershipCheck::select_next_witnesses() {
  const std::map<ShardId, ShardRecord>& shards = map_.get_shards();
  const ShardId own_id = log_.get_shard_id();
  witnesses_.clear();
  const size_t queried_count =
      stage_ == Stage::kAskingMembers ? kMinQueriedShardCount : count_required_witnesses() + 1;
  size_t remaining_count = std::min(shards.size() - shards.count(own_id), queried_count);
  while (remaining_count > 0) {
    const auto next = shards.upper_bound(last_witness_shard_id_);
    const ShardRecord& shard = (next == shards.end() ? shards.begin() : next)->second;
    last_witness_shard_id_ = shard.id;
    if (shard.id != own_id) {
      --remaining_count;
      for (const NodeRecord& node : shard.nodes) {
        if (!attesting_ids_.contains(node.id)) {
          witnesses_.push_back(node.address.get_peer_endpoint());
        }
      }
    }
  }
}

// The first message fetches this shard's record or tombstone, which tells a discarded node what it
// is: a digest that matches no bucket makes the receiver answer with the bucket's contents.
void MembershipCheck::send_queries() {
  const size_t bucket_index = get_shard_bucket(log_.get_shard_id());
  const BucketDigest digest{static_cast<uint8_t>(bucket_index),
                            ~map_.get_digest().get_bucket(bucket_index)};
  const GossipMessage::MembershipQuery query{log_.get_shard_id(), log_.get_node_id(),
                                             log_.get_term().value, nonce_};
  std::vector<Endpoint> recipients = witnesses_;
  for (const Member& member : log_.list_members()) {
    if (member.id != query.node_id) {
      recipients.push_back(member.address.get_peer_endpoint());
    }
  }
  std::vector<GossipMessage::Body> bodies{query};
  if (query_count_ % kRoundsPerFetch == 1) {
    bodies.insert(bodies.begin(), GossipMessage::BucketDigests{{digest}});
  }
  for (const GossipMessage::Body& body : bodies) {
    const std::string message = encode_value(GossipMessage{map_.get_cluster_id(), body});
    for (const Endpoint& recipient : recipients) {
      peers_.send_message(recipient, PeerChannel::kGossip, message);
    }
  }
}

void MembershipCheck::run_timers(MonotonicTime now) {
  if (!is_pending()) [[likely]] {
    return;
  }
  if (is_new_substitute()) {
    expire_replies(now);
  }
  advance_stage();
  if (!is_pending() || !map_.get_cluster_id() || now < next_query_time_) {
    return;
  }
  if (++query_count_ == kInitialQueryCount && has_current_state()) {
    log_warning("{}", describe_missing_answers());
  }
  const bool is_initial = query_count_ < kInitialQueryCount;
  if (is_initial) {
    last_witness_shard_id_ = log_.get_shard_id();
  }
  select_next_witnesses();
  send_queries();
  next_query_time_ =
      now + (is_initial ? kInitialQueryInterval : kQueryInterval) *
                static_cast<int>(1 + map_.get_shards().size() / kShardsPerQueryInterval);
}

}  // namespace slotkv
