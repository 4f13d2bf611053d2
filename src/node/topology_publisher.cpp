#include "node/topology_publisher.h"

#include <algorithm>
#include <ranges>

#include "commands/scripts/script_catalog.h"
#include "transfer/transfer_environment.h"
#include "util/log.h"

namespace slotkv {
namespace {

constexpr Duration kPublishInterval = 10ms;
constexpr Duration kMinDownSilence = 250ms;
constexpr Duration kMaxFirstRecordDelay = 1s;
constexpr Duration kMinStoreInterval = 2s;
// Both the map's size and its rate of change grow with the cluster. Only the list of nodes must be
// stored promptly, since a restarted node gets everything else from them.
constexpr Duration kStoreIntervalPerByte = 1ms;

std::string encode_initial_effects(const ClusterMap& map, ShardId shard_id,
                                   const SlotSet& reserved_slots) {
  Keyspace initial_state(/*hash_seed=*/0);
  for (size_t index = 0; index < kSlotCount; ++index) {
    const Slot slot = make_slot(index);
    if (const SlotAssignment assignment = map.get_assignment(slot); assignment.owner == shard_id) {
      const SlotState state =
          reserved_slots.contains(slot) ? SlotState::kReserved : SlotState::kStable;
      initial_state.set_slot_status(slot, {state, assignment.epoch, shard_id});
    }
  }
  if (map.list_planned_additions().contains(shard_id)) {
    initial_state.set_record(kIncompleteCatalogRecordName, "");
  }
  initial_state.set_record(kMapRecordName, map.encode_map());
  return std::string(initial_state.get_open_effects());
}

void report_merge_failure(const Status& status) {
  if (!status) {
    log_error("cannot use the stored cluster map: {}", status.get_error().message);
  }
}

}  // namespace

Status TopologyPublisher::bootstrap_shard(const ClusterMap& map, const SlotSet& reserved_slots) {
  const ShardRecord* shard = map.find_shard_of_node(log_.get_node_id());
  if (shard == nullptr) {
    return make_error("ERR the cluster map does not list this node, {}",
                      format_identifier(log_.get_node_id()));
  }
  std::vector<Member> members;
  members.reserve(shard->nodes.size());
  for (const NodeRecord& node : shard->nodes) {
    members.push_back({node.id, node.address, node.is_voter});
  }
  return log_.prepare_shard(shard->primary_id, shard->id, std::move(members),
                            encode_initial_effects(map, shard->id, reserved_slots));
}

void TopologyPublisher::retire_shard() {
  if (!keyspace_.get_records().contains(kRetiredRecordName)) {
    keyspace_.set_record(kRetiredRecordName, "");
  }
}

void TopologyPublisher::set_retiring(bool is_retiring) {
  if (is_retiring) {
    keyspace_.set_record(kRetiringRecordName, "");
  } else {
    keyspace_.delete_record(kRetiringRecordName);
  }
}

void TopologyPublisher::handle_record_change(std::string_view name) {
  if (name != kMapRecordName) {
    return;
  }
  const auto record = keyspace_.get_records().find(name);
  if (record == keyspace_.get_records().end()) {
    return;
  }
  // The stored map holds committed facts only, even while the record itself is uncommitted.
  report_merge_failure(membership_check_.merge_stored_map(record->second));
}

// The log of a retired shard shows that it has no slots, so its nodes need no other record. The
// tombstone can reach a replica just before the commit of the retirement.
bool TopologyPublisher::has_shard_retired() const {
  const auto is_absent = [this](size_t index) {
    return keyspace_.get_slot_state(make_slot(index)) == SlotState::kAbsent;
  };
  return keyspace_.get_records().contains(kRetiredRecordName) ||
         (log_.get_serving_role() == ServingRole::kReplica &&
          std::ranges::all_of(std::views::iota(size_t{0}, kSlotCount), is_absent));
}

void TopologyPublisher::discard_if_removed() {
  if (std::exchange(checked_map_version_, cluster_map_.get_version()) == cluster_map_.get_version())
      [[likely]] {
    return;
  }
  if (const std::optional<std::string_view> removal_record = log_.find_removal_record()) {
    return report_merge_failure(cluster_map_.merge_encoded(*removal_record));
  }
  const ShardId shard_id = log_.get_shard_id();
  if (!cluster_map_.is_member_discarded(shard_id, log_.get_node_id(), log_.get_term().value) ||
      has_shard_retired()) {
    return;
  }
  ClusterMap removal_record;
  removal_record.set_cluster_id(cluster_map_.get_cluster_id());
  if (const ShardRecord* shard = cluster_map_.find_shard(shard_id)) {
    removal_record.merge_shard(*shard);
  } else {
    removal_record.merge_shard_removal(shard_id);
  }
  log_.discard_node(removal_record.encode_map());
}

void TopologyPublisher::publish_changes(MonotonicTime now, bool is_log_current) {
  const ServingRole role = log_.get_serving_role();
  const bool is_new_primary =
      role == ServingRole::kPrimary && log_.get_term().value != published_record_.term;
  if (now < next_publish_time_ && !is_new_primary &&
      !(role == ServingRole::kPrimary && (has_unstored_shard() || has_unstored_member()))) {
    return;
  }
  next_publish_time_ = now + kPublishInterval;
  log_.set_profile(profile_);
  const bool is_confirmed = membership_check_.is_confirmed();
  // If `recreate` has discarded the shard, it has the same tombstone already.
  if (is_log_current && membership_check_.is_confirmed_by_members() &&
      (role == ServingRole::kPrimary || role == ServingRole::kReplica)) {
    publish_retirement();
  }
  if (role == ServingRole::kPrimary) {
    publish_members(now);
  }
  // Until the confirmation, the cluster map lacks a part of the stored one.
  if (is_confirmed && role == ServingRole::kPrimary) {
    membership_check_.remove_abandoned_substitutes(now);
    store_map(now);
  }
}

// A member that has not answered in this term keeps the state that the map has.
NodeRecord TopologyPublisher::make_node_record(const MemberProgress& progress) const {
  const Member& member = progress.member;
  NodeRecord record{member.id, member.address, member.is_voter, progress.is_serving};
  const ShardRecord* shard = cluster_map_.find_shard(log_.get_shard_id());
  if (progress.profile) {
    record.profile = *progress.profile;
  } else if (const NodeRecord* known = shard != nullptr ? shard->find_node(member.id) : nullptr) {
    record.profile = known->profile;
    record.is_down = known->is_down;
  }
  record.is_slow = log_.is_member_slow(member.id);
  record.is_withdrawn =
      progress.is_serving && member.id != log_.get_node_id() && advisor_.should_withdraw(record);
  record.is_serving = progress.is_serving && !record.is_withdrawn;
  record.is_down = !progress.is_serving && (record.is_down || progress.silence >= kMinDownSilence);
  return record;
}

void TopologyPublisher::report_withdrawals(const ShardRecord& record) {
  for (const NodeRecord& node : record.nodes) {
    const NodeRecord* old_node = published_record_.find_node(node.id);
    const bool was_withdrawn = old_node != nullptr && old_node->is_withdrawn;
    const std::string endpoint = format_endpoint(node.address.get_client_endpoint());
    if (node.is_withdrawn && !was_withdrawn) {
      ++statistics_.replica_withdrawal_count;
      log_warning("withdrawing the replica {} from clients: reason={}", endpoint,
                  node.profile.is_draining ? "drain" : "slow_host");
    } else if (node.is_serving && was_withdrawn) {
      log_info("offering the replica {} to clients again", endpoint);
    }
  }
}

// Every record reaches every node, so a new shard publishes one, and not one per joining member.
bool TopologyPublisher::should_delay_record(const ShardRecord& record, MonotonicTime now) {
  const ShardRecord* planned = cluster_map_.find_shard(record.id);
  if (planned == nullptr || planned->term != 0) {
    return false;
  }
  first_record_deadline_ = std::min(first_record_deadline_, now + kMaxFirstRecordDelay);
  return now < first_record_deadline_ && !std::ranges::all_of(record.nodes, &NodeRecord::is_up);
}

void TopologyPublisher::publish_members(MonotonicTime now) {
  ShardRecord record{.id = log_.get_shard_id(),
                     .term = log_.get_term().value,
                     .sequence = published_record_.sequence + 1,
                     .primary_id = log_.get_node_id(),
                     .is_primary_movable = advisor_.is_primary_movable()};
  for (const MemberProgress& progress : log_.list_member_progress()) {
    record.nodes.push_back(make_node_record(progress));
  }
  const bool has_changed = record.term != published_record_.term ||
                           record.nodes != published_record_.nodes ||
                           record.is_primary_movable != published_record_.is_primary_movable;
  if (has_changed && record.find_node(record.primary_id) != nullptr &&
      !should_delay_record(record, now)) {
    report_withdrawals(record);
    cluster_map_.merge_shard(record);
    published_record_ = std::move(record);
  }
}

void TopologyPublisher::publish_retirement() {
  if (!keyspace_.get_records().contains(kRetiredRecordName)) {
    return;
  }
  // A retired shard has no slots, so its primary soon has no uncommitted entry either.
  if (log_.get_serving_role() == ServingRole::kReplica ||
      log_.get_commit_index() == log_.get_last_position().index) {
    cluster_map_.merge_shard_removal(log_.get_shard_id());
  }
}

// MembershipCheck relies on the shards and tombstones in the stored map, so they are not delayed.
bool TopologyPublisher::has_unstored_shard() const {
  const auto has_published = [this](ShardId id) {
    const ShardRecord* shard = cluster_map_.find_shard(id);
    return shard != nullptr && shard->term != 0;
  };
  return cluster_map_.get_shards().size() != stored_map_.shard_count ||
         cluster_map_.get_removed_shard_ids().size() != stored_map_.tombstone_count ||
         std::ranges::any_of(stored_map_.planned_ids, has_published);
}

// A new member must find itself in its own stored map, or after a restart it would conclude that it
// was replaced. The addition commits, and so starts this store, before the member can be promoted.
bool TopologyPublisher::has_unstored_member() const {
  return stored_map_.membership_position != log_.get_committed_membership().position;
}

void TopologyPublisher::store_map(MonotonicTime now) {
  const bool has_same_members =
      cluster_map_.get_membership_version() == stored_map_.membership_version;
  const Duration interval = std::max(
      kMinStoreInterval, kStoreIntervalPerByte * (has_same_members ? stored_map_.byte_count : 0));
  const bool is_urgent = has_unstored_shard() || has_unstored_member();
  const LogPosition membership_position = log_.get_committed_membership().position;
  stored_map_.membership_position = membership_position;
  if (cluster_map_.get_version() == stored_map_.version ||
      (now < stored_map_.time + interval && !is_urgent)) {
    return;
  }
  const std::string encoded_map = cluster_map_.encode_map(log_.get_format_version());
  stored_map_ = {cluster_map_.get_version(),
                 cluster_map_.get_membership_version(),
                 cluster_map_.get_shards().size(),
                 cluster_map_.get_removed_shard_ids().size(),
                 std::ssize(encoded_map),
                 now,
                 cluster_map_.list_planned_additions(),
                 membership_position};
  keyspace_.set_record(kMapRecordName, encoded_map);
}

}  // namespace slotkv
