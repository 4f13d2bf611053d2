#include "node/spare_node.h"

#include <algorithm>

#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// The stored map only has to name a running node at the next start.
constexpr Duration kMapStoreInterval = 5s;
constexpr Milliseconds kMaxClockDifference = 500ms;

struct StoredSpareState {
  SpareRecord record;
  std::string encoded_map;
};

}  // namespace

Status SpareNode::join_cluster(std::string_view encoded_map) {
  if (log_.get_serving_role() != ServingRole::kUnconfigured) {
    return make_error("ERR this node belongs to shard {}; a spare needs an empty data directory",
                      format_identifier(log_.get_shard_id()));
  }
  if (const Status status = map_.merge_encoded(encoded_map); !status) {
    return make_error("ERR {}", status.get_error().message);
  }
  if (!map_.get_cluster_id()) {
    return make_error("ERR the map has no cluster ID");
  }
  if (!record_ || map_.is_spare_removed(record_->id)) {
    log_info("this node is a spare of cluster {}", format_identifier(map_.get_cluster_id()));
    record_ = SpareRecord{.id = SpareId{random_() | 1}};
  }
  return {};
}

void SpareNode::load_state() {
  const auto state = decode_value<StoredSpareState>(log_.get_loaded_spare_state());
  if (state && map_.merge_encoded(state->encoded_map)) {
    record_ = stored_record_ = state->record;
    claim_deadline_ = log_.get_running_time() + kSpareClaimTimeout;
  }
}

void SpareNode::store_state() {
  log_.store_spare_state(encode_value(StoredSpareState{*record_, map_.encode_map()}));
  stored_record_ = *record_;
  stored_membership_version_ = map_.get_membership_version();
  next_map_store_time_ = log_.get_running_time() + kMapStoreInterval;
}

void SpareNode::handle_message(const Endpoint& sender, const GossipMessage::Body& body,
                               UnixTime wall_time) {
  const auto* claim = std::get_if<GossipMessage::SpareClaim>(&body);
  if (claim == nullptr || !record_ || claim->spare_id != record_->id) {
    return;
  }
  // The shard tolerates only one member with a wrong clock.
  const UnixTime shard_time = claim->shard_time.value_or(wall_time);
  if (!record_->claimant_id && (shard_time < wall_time - kMaxClockDifference ||
                                shard_time > wall_time + kMaxClockDifference)) {
    return;
  }
  map_.merge_shard(claim->shard);
  if (!record_->claimant_id && !settings_.profile.is_draining) {
    log_info("shard {} has claimed this spare", format_identifier(claim->shard.id));
    record_->claimant_id = claim->shard.id;
  }
  if (record_->claimant_id == claim->shard.id) {
    claim_deadline_ = log_.get_running_time() + kSpareClaimTimeout;
  }
  if (std::ranges::count(unanswered_claimants_, sender) == 0) {
    unanswered_claimants_.push_back(sender);
  }
}

// The map can hold a later sequence than an old copy of the disk.
void SpareNode::update_record() {
  if (record_->claimant_id && log_.get_running_time() >= claim_deadline_) {
    log_warning("shard {} has abandoned its claim: this spare is available again",
                format_identifier(std::exchange(record_->claimant_id, {})));
  }
  record_->node = {.id = log_.get_node_id(),
                   .address = settings_.address,
                   .is_voter = false,
                   .is_serving = false,
                   .profile = settings_.profile};
  record_->serving_bytes = settings_.memory.get_serving_bytes();
  const SpareRecord* published = map_.find_spare(record_->id);
  const bool is_superseded = published != nullptr && *published > stored_record_;
  if (*record_ != stored_record_ || is_superseded) {
    record_->sequence = (is_superseded ? published->sequence : record_->sequence) + 1;
    store_state();
  } else if (map_.get_membership_version() != stored_membership_version_ &&
             log_.get_running_time() >= next_map_store_time_) {
    store_state();
  }
}

void SpareNode::publish_record() {
  map_.merge_spare(*record_);
  for (const Endpoint& claimant : std::exchange(unanswered_claimants_, {})) {
    peers_.send_message(
        claimant, PeerChannel::kGossip,
        encode_value(GossipMessage{map_.get_cluster_id(), GossipMessage::SpareReply{*record_}}));
  }
}

void SpareNode::leave_cluster() {
  log_info("this node is no longer a spare");
  record_.reset();
  map_.clear_records();
  log_.store_spare_state({});
  log_.set_join_restriction({});
}

// Only the memory of a leader that waits for a second zone lists such a node, so the leader of the
// next term must find it among the spares.
bool SpareNode::is_staged_learner() const {
  const NodeId id = log_.get_node_id();
  const ShardRecord* claimant = map_.find_shard(record_->claimant_id);
  return claimant != nullptr && claimant->id == log_.get_shard_id() && record_->node.id == id &&
         claimant->find_node(id) == nullptr && !map_.is_spare_removed(record_->id) &&
         std::ranges::count(log_.list_members(), id, &Member::id) == 0;
}

void SpareNode::run_timers() {
  if (!std::exchange(has_loaded_, true)) [[unlikely]] {
    load_state();
  }
  if (!record_) [[likely]] {
    return;
  }
  if (log_.get_serving_role() != ServingRole::kUnconfigured) {
    if (is_staged_learner()) {
      return publish_record();
    }
    return map_.merge_spare_removal(std::exchange(record_, std::nullopt)->id);
  }
  if (map_.is_spare_removed(record_->id)) {
    return leave_cluster();
  }
  update_record();
  const ShardRecord* claimant = map_.find_shard(record_->claimant_id);
  log_.set_join_restriction(
      {record_->claimant_id,
       claimant != nullptr && claimant->find_node(record_->node.id) != nullptr});
  if (log_.is_spare_state_durable()) {
    publish_record();
  }
}

}  // namespace slotkv
