#include "node/shard_manager.h"

#include <algorithm>

#include "metrics/load_profile.h"
#include "transfer/slot_recovery.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

constexpr std::string_view kDeletedDirectoryProblem =
    "the data directory has been deleted; restart the node, which then copies its shard's data";

}  // namespace

ShardManager::ShardManager(NodeServices& node, Keyspace& keyspace, CommitPipeline& pipeline,
                           PeerSender& peers, DiskQueue& disk)
    : node_(node),
      keyspace_(keyspace),
      pipeline_(pipeline),
      peers_(peers),
      directory_prober_(disk, node.settings.replication.disk_stall_timeout) {
  node_.cluster_settings = &cluster_settings_;
}

void ShardManager::handle_gossip(const Endpoint& sender, const GossipMessage::Body& body) {
  membership_check_.handle_message(sender, body);
  registrar_.handle_message(sender, body);
  repairer_.handle_message(sender, body);
  spare_.handle_message(sender, body, node_.now.wall);
  arbiter_.handle_message(sender, body);
  locator_.handle_message(sender, body);
  catalog_.handle_message(sender, body);
  spreader_.handle_message(sender, body);
  move_arbiter_.handle_message(sender, body);
  member_prober_.handle_message(sender, body);
}

void ShardManager::run_before_log_timers() {
  health_.sample_commit_index(node_.now.monotonic);
  topology_.discard_if_removed();
  spare_.run_timers();
}

void ShardManager::update_serving_state() {
  membership_check_.run_timers(node_.now.monotonic);
  log_.set_membership_evidence(
      {.is_confirmed = membership_check_.is_confirmed(),
       .is_former_address_fenced = node_.settings.rejoin_seed.has_value()});
  node_.is_membership_check_pending = membership_check_.is_pending();
  const ServingState state = read_serving_state();
  has_routing_change_ |= std::exchange(node_.serving_state, state) != state;
  // In other roles the keyspace may hold part of an uncommitted snapshot.
  if (const ServingRole role = log_.get_serving_role();
      role == ServingRole::kPrimary || role == ServingRole::kReplica) {
    for (const SlotAssignmentUpdate& update : take_assignment_updates()) {
      map_.merge_assignment({update.slot, update.slot}, update.assignment);
    }
  }
  update_recovery_state();
  catalog_.update_settings();
}

void ShardManager::run_before_requests() {
  const MonotonicTime now = node_.now.monotonic;
  if (advisor_.is_update_due()) {
    advisor_.update_advice(node_.transfers.has_unfinished_jobs() || !node_.backup.expired());
  }
  topology_.publish_changes(now, node_.recovery_state == RecoveryState::kCurrent);
  repairer_.run_timers(is_confirmed_primary());
  arbiter_.run_timers();
  locator_.run_timers();
  health_.sample_write_capacity(now);
  member_prober_.run_timers();
  directory_prober_.run_timers(now, is_serving_state(node_.serving_state));
  log_.set_directory_fault(directory_prober_.has_fault());
}

void ShardManager::sample_disk_space() {
  log_.sample_disk_space(node_.settings.min_free_disk_bytes);
  if (log_.is_awaiting_log_space()) [[unlikely]] {  // This wakes the waiting writes.
    const uint64_t credit = log_.get_write_credit();
    has_routing_change_ |= credit > std::exchange(last_write_credit_, credit);
  }
}

Result<bool> ShardManager::request_log_space(uint64_t byte_count) {
  const LogSpaceVerdict verdict = log_.request_log_space(byte_count);
  if (verdict == LogSpaceVerdict::kRefused) {
    return make_error(
        "the shard's disks lack {} bytes beyond min-free-disk-space={} and a checkpoint",
        byte_count, node_.settings.min_free_disk_bytes);
  }
  return verdict == LogSpaceVerdict::kGranted;
}

void ShardManager::run_after_requests(bool can_propose) {
  registrar_.answer_queries(is_confirmed_primary());
  registrar_.run_timers(node_.now.monotonic, can_propose && is_confirmed_primary());
  spreader_.run_timers(can_propose && is_confirmed_primary());
  // A primary's move costs a failover, and the move of hot replicas may relieve its loop first.
  const LoopLoad& loop = node_.load_profile->get_loop_load();
  const bool needs_lease = spreader_.is_node_hot() && loop.node_count > 1 &&
                           (!is_confirmed_primary() || loop.node_load_percent > 0);
  move_arbiter_.run_timers(needs_lease,
                           /*may_grant=*/!spreader_.is_spreading() && node_.backup.expired());
}

void ShardManager::advance_catalog(bool can_propose) {
  catalog_.run_timers(is_confirmed_primary(), can_propose);
  has_routing_change_ |= catalog_.take_progress();
}

bool ShardManager::is_settled() const {
  return is_serving_state(node_.serving_state) && !membership_check_.is_pending() &&
         node_.recovery_state == RecoveryState::kCurrent && node_.is_catalog_complete;
}

MoveAdvice ShardManager::get_move_advice() const {
  return {.load_percent = node_.load_profile->get_loop_load().node_load_percent,
          .has_move_lease = move_arbiter_.has_lease(),
          .must_stay = move_arbiter_.has_granted_lease() || spreader_.is_spreading()};
}

MonotonicTime ShardManager::get_next_wakeup() const {
  return std::min(membership_check_.get_next_wakeup(), catalog_.get_next_wakeup());
}

std::vector<SlotAssignmentUpdate> ShardManager::take_assignment_updates() {
  std::vector<SlotAssignmentUpdate> updates;
  if (!membership_check_.is_confirmed()) [[unlikely]] {
    return updates;
  }
  for (const Slot slot : keyspace_.take_changed_slots()) {
    has_routing_change_ = true;
    if (const SlotStatus& status = keyspace_.get_slot_status(slot); status.owner) {
      updates.push_back({slot, {status.epoch, status.owner}});
    }
  }
  return updates;
}

bool ShardManager::is_confirmed_primary() const {
  return log_.get_serving_role() == ServingRole::kPrimary && !node_.is_membership_check_pending;
}

std::vector<HealthProblem> ShardManager::list_health_problems() const {
  std::vector<HealthProblem> problems = health_.list_problems();
  repairer_.collect_problems(problems);
  if (is_confirmed_primary() && node_.recovery_state == RecoveryState::kAwaitsSkippedShards) {
    problems.emplace_back(HealthProblemKind::kRepair,
                          "a recovery has skipped shards, so no slot can migrate; run `slotkv "
                          "cluster recover` once every shard has a primary");
  }
  member_prober_.collect_problems(problems);
  const NodeId local_id = log_.get_node_id();
  if (log_.is_disk_space_low()) {
    problems.emplace_back(
        HealthProblemKind::kCheckpoints,
        format_text("the disk has less free space than min-free-disk-space={} plus a checkpoint",
                    node_.settings.min_free_disk_bytes),
        std::vector{local_id});
  }
  if (node_.process != nullptr && node_.process->is_data_directory_deleted()) {
    problems.emplace_back(HealthProblemKind::kLogWrites, std::string(kDeletedDirectoryProblem),
                          std::vector{local_id});
  } else if (std::string description = directory_prober_.describe_problem();
             !description.empty() && log_.is_disk_healthy()) {
    problems.emplace_back(HealthProblemKind::kLogWrites, std::move(description),
                          std::vector{local_id});
  }
  return problems;
}

Status ShardManager::force_recovery(std::vector<NodeId> running_ids, bool is_fenced) {
  if (repairer_.is_replaced() || log_.find_removal_record()) {
    return make_error("ERR {}", describe_unavailability());
  }
  if (membership_check_.is_pending() && log_.find_primary() != nullptr) {
    membership_check_.confirm_membership();
    return {};
  }
  ForcedRecovery request{.running_ids = std::move(running_ids), .is_fenced = is_fenced};
  if (const ShardRecord* shard = map_.find_shard(log_.get_shard_id())) {
    request.published_term = Term{shard->term};
    for (const NodeRecord& node : shard->nodes) {
      request.published_members.push_back({node.id, node.address, node.is_voter});
    }
  }
  return log_.force_recovery(std::move(request));
}

std::string ShardManager::describe_unavailability() const {
  if (repairer_.is_replaced()) {
    return std::string(kReplacedNodeDescription);
  }
  switch (read_serving_state()) {
    case ServingState::kUnconfigured:
      return spare_.is_spare() ? "this node is a spare" : log_.describe_unavailability();
    case ServingState::kRemoved:
      if (std::string reason = log_.describe_unavailability(); !reason.empty()) {
        return reason;
      }
      return "this node was removed from the cluster";
    case ServingState::kUnavailable:
      return log_.describe_unavailability();
    case ServingState::kConfirmingMembership:
      return membership_check_.describe_missing_answers();
    case ServingState::kReplica:
    case ServingState::kPrimary:
      break;
  }
  if (std::string reason = health_.describe_write_stall(node_.now.monotonic); !reason.empty()) {
    return reason;
  }
  if (!node_.is_catalog_complete) {
    return std::string(kIncompleteCatalogReason);
  }
  return node_.recovery_state == RecoveryState::kAwaitsPlan ? std::string(kAwaitsPlanReason) : "";
}

ServingState ShardManager::read_serving_state() const {
  return compute_serving_state({.role = log_.get_serving_role(),
                                .is_removed = map_.is_member_removed(
                                    log_.get_shard_id(), log_.get_node_id(), log_.get_term().value),
                                .is_membership_check_pending = membership_check_.is_pending()});
}

// A skipped shard may have taken a slot, which the map then assigns at a later epoch than the log.
void ShardManager::update_recovery_state() {
  const RecoveryState state = read_recovery_state(keyspace_, log_.get_recovery_epoch());
  const std::pair inputs{map_.get_version(), keyspace_.count_slots(SlotState::kAbsent)};
  const bool may_doubt = state == RecoveryState::kAwaitsSkippedShards;
  if (std::exchange(node_.recovery_state, state) == state &&
      (!may_doubt || inputs == in_doubt_inputs_)) [[likely]] {
    return;
  }
  in_doubt_inputs_ = inputs;
  has_routing_change_ = true;
  node_.in_doubt_slots = filter_all_slots([&](Slot slot) {
    return may_doubt && keyspace_.get_slot_state(slot) != SlotState::kAbsent &&
           keyspace_.get_slot_status(slot).epoch < map_.get_assignment(slot).epoch;
  });
}

}  // namespace slotkv
