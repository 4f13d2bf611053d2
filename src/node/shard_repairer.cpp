#include "node/shard_repairer.h"

#include <algorithm>

#include "node/topology_publisher.h"
#include "placement/maintenance_rule.h"
#include "placement/repair_planner.h"
#include "util/features.h"
#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kRunInterval = 200ms;
constexpr Duration kClaimReplyTimeout = 500ms;
// A replica's map may have been outdated, so a new primary first waits this long for an answer.
constexpr Duration kMinSilence = 1s;
// Bounds on the repair delay as it applies to a claimed spare.
constexpr Duration kMinLearnerTimeout = 3s;
constexpr Duration kMaxLearnerTimeout = 30s;
// The loss of a zone with two members stops the shard, so this repair waits longer.
constexpr int kZoneDelayFactor = 3;
// The value of kSharedZoneRecordName while the shard has no running voter in a second zone.
// Otherwise it is empty, and the SecondZoneRule applies.
constexpr std::string_view kSingleZoneValue = "single-zone";

std::string format_node(const NodeRecord& node) {
  return format_endpoint(node.address.get_client_endpoint());
}

// Whether the voters other than `excluded_id` are in several zones.
bool spans_zones(const ShardRecord& shard, NodeId excluded_id) {
  return std::ranges::any_of(shard.nodes, [&](const NodeRecord& node) {
    return node.is_voter && node.id != excluded_id &&
           node.get_zone() != shard.get_primary().get_zone();
  });
}

}  // namespace

void ShardRepairer::update_zone_rule() {
  const auto record = keyspace_.get_records().find(kSharedZoneRecordName);
  const bool is_enforced = record != keyspace_.get_records().end() && record->second.empty();
  const ShardRecord* shard = is_enforced ? map_.find_shard(log_.get_shard_id()) : nullptr;
  const NodeRecord* own_node = shard != nullptr ? shard->find_node(log_.get_node_id()) : nullptr;
  std::vector<NodeId> ids;
  for (size_t index = 0; own_node != nullptr && index < shard->nodes.size(); ++index) {
    if (shard->nodes[index].get_zone() != own_node->get_zone()) {
      ids.push_back(shard->nodes[index].id);
    }
  }
  log_.set_other_zone_members(std::move(ids));
}

// Independent of auto-repair and of the other members. A voter that is being replaced does not
// count, because its next failure would stop that replacement.
void ShardRepairer::end_zone_waiver(const ShardRecord& shard) {
  const auto record = keyspace_.get_records().find(kSharedZoneRecordName);
  if (record == keyspace_.get_records().end() || record->second.empty()) {
    return;
  }
  const Membership& membership = log_.get_committed_membership();
  const auto is_other_zone_voter = [&](const MemberProgress& progress) {
    const NodeRecord* node = shard.find_node(progress.member.id);
    // After an election, the map can still list a dead member as up.
    return node != nullptr && node->is_up() && progress.profile && progress.silence < kMinSilence &&
           membership.has_voter(node->id) &&
           (!membership.replacement || membership.replacement->old_id != node->id) &&
           node->get_zone() != shard.get_primary().get_zone();
  };
  if (std::ranges::any_of(log_.list_member_progress(), is_other_zone_voter)) {
    keyspace_.set_record(kSharedZoneRecordName, "");
    update_zone_rule();
  }
}

void ShardRepairer::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  prober_.handle_answer(sender, log_.get_running_time());
  if (const auto* reply = std::get_if<GossipMessage::SpareReply>(&body)) {
    map_.merge_spare(reply->record);
    silent_spare_ids_.erase(reply->record.id);
    if (reply->record.claimant_id == log_.get_shard_id()) {
      granting_spare_id_ = reply->record.id;
    }
    if (pending_claim_.spare_id == reply->record.id) {
      pending_claim_ = {};
      next_run_time_ = MonotonicTime::min();
    }
  }
}

void ShardRepairer::collect_problems(std::vector<HealthProblem>& problems) const {
  if (!problem_.empty()) {
    problems.push_back({HealthProblemKind::kRepair, problem_});
  }
}

// A learner can have a log before the map that lists it has committed. So can a voter whose primary
// was of an earlier release. A record of this node's removal would follow that removal in the log,
// so a stored one that omits a member is older.
bool ShardRepairer::is_older_than_membership(const ShardRecord& shard) const {
  const auto record = keyspace_.get_records().find(kMapRecordName);
  ClusterMap stored_map;
  if (std::ranges::count(log_.list_members(), log_.get_node_id(), &Member::id) == 0 ||
      record == keyspace_.get_records().end() || !stored_map.merge_encoded(record->second)) {
    return false;
  }
  const ShardRecord* stored_shard = stored_map.find_shard(shard.id);
  return stored_shard != nullptr && stored_shard->term == shard.term &&
         stored_shard->sequence == shard.sequence;
}

// A new learner can also be missing from the record, but it has a primary, or no committed log.
void ShardRepairer::check_own_membership(const ShardRecord& shard) {
  const bool is_replaced =
      shard.find_node(log_.get_node_id()) == nullptr && log_.find_primary() == nullptr &&
      !log_.find_removal_record() && shard.term >= log_.get_last_position().term.value &&
      log_.get_commit_index() != LogIndex{} && !is_older_than_membership(shard);
  if (!std::exchange(is_replaced_, is_replaced) && is_replaced) {
    log_warning("{}", kReplacedNodeDescription);
  }
}

void ShardRepairer::update_down_times(const ShardRecord& shard) {
  std::erase_if(down_times_, [&](const auto& entry) {
    const NodeRecord* node = shard.find_node(entry.first);
    return node == nullptr || !node->is_down;
  });
  for (const NodeRecord& node : shard.nodes) {
    if (node.is_down) {
      down_times_.try_emplace(node.id, log_.get_running_time());
    }
  }
}

Duration ShardRepairer::get_down_duration(NodeId id) const {
  for (const MemberProgress& progress : log_.list_member_progress()) {
    if (progress.member.id == id && progress.silence >= kMinSilence && down_times_.contains(id)) {
      return std::max(progress.silence, log_.get_running_time() - down_times_.at(id));
    }
  }
  return {};
}

void ShardRepairer::record_outcome(bool is_confirmed_primary) {
  const Membership& membership = log_.get_committed_membership();
  const std::optional<MemberReplacement> previous =
      std::exchange(observed_repair_, membership.replacement);
  if (!is_confirmed_primary || !previous || !previous->is_automatic ||
      (observed_repair_ && observed_repair_->new_id == previous->new_id)) {
    return;
  }
  if (membership.has_voter(previous->new_id)) {
    log_info("repair: node {} has replaced node {}", format_identifier(previous->new_id),
             format_identifier(previous->old_id));
    ++statistics_.repairs.completed_count;
  } else {
    ++statistics_.repairs.canceled_count;
  }
}

std::optional<Duration> ShardRepairer::sample_commit_duration(bool is_copying) {
  const DurationHistogram& commits = statistics_.commit_durations;
  const uint64_t count =
      commits.count_events() - std::exchange(sampled_commit_count_, commits.count_events());
  const Duration total_time = std::chrono::duration_cast<Duration>(commits.get_sum());
  const Duration time = total_time - std::exchange(sampled_commit_time_, total_time);
  if (count > 0) {
    return time / static_cast<int64_t>(count);
  }
  const bool is_stalled = is_copying && log_.get_commit_index() < log_.get_last_position().index;
  return is_stalled ? std::optional(kRunInterval) : std::nullopt;
}

void ShardRepairer::pace_copy(const ShardRecord& shard) {
  const bool is_copying = !std::ranges::all_of(shard.nodes, &NodeRecord::is_voter);
  throttle_.record_sample(sample_commit_duration(is_copying), is_copying);
  const uint64_t max_rate = settings_.host_bytes_per_second / count_competing_copies(map_, shard);
  log_.set_learner_snapshot_rate(
      static_cast<uint64_t>(throttle_.get_share() * static_cast<double>(max_rate)));
}

// A spare removes its own record when it joins, unless its process ends before it has sent that.
// A member that has only moved to a spare's former address is not that spare.
void ShardRepairer::remove_used_spares(const ShardRecord& shard) {
  for (const NodeRecord& node : shard.nodes) {
    if (const SpareRecord* spare = node.is_serving ? map_.find_spare_at(node.address) : nullptr;
        spare != nullptr && (spare->node.id == node.id || spare->claimant_id == shard.id)) {
      map_.merge_spare_removal(spare->id);
    }
  }
}

// The claim has the shard's format version, so a spare that could not read the log drops it.
void ShardRepairer::send_claim(const ShardRecord& shard, const SpareRecord& spare) {
  const GossipMessage::SpareClaim claim{spare.id, shard, log_.get_shard_time()};
  ByteBuffer message;
  append_versioned_value(message, GossipMessage{map_.get_cluster_id(), claim},
                         log_.get_format_version());
  peers_.send_message(spare.node.address.get_peer_endpoint(), PeerChannel::kGossip,
                      message.get_view());
}

Status ShardRepairer::claim_spare(const ShardRecord& shard,
                                  std::span<const SpareRecord* const> spares) {
  const MonotonicTime now = log_.get_running_time();
  if (pending_claim_.spare_id && now >= pending_claim_.deadline) {
    silent_spare_ids_.insert(std::exchange(pending_claim_, {}).spare_id);
  }
  const auto spare = std::ranges::find_if(
      spares, [&](const SpareRecord* record) { return !silent_spare_ids_.contains(record->id); });
  if (spare == spares.end()) {
    send_claim(shard, *spares[retry_count_++ % spares.size()]);
    return make_error("no eligible spare answers; check their processes, versions and clocks");
  }
  if (pending_claim_.spare_id != (*spare)->id) {
    pending_claim_ = {(*spare)->id, now + kClaimReplyTimeout};
  }
  send_claim(shard, **spare);
  return {};
}

Result<std::vector<const SpareRecord*>> ShardRepairer::list_spares(const ShardRecord& shard,
                                                                   NodeId old_id,
                                                                   ZoneRule zone_rule) const {
  return rank_spares(map_, {shard, old_id, keyspace_.get_memory_usage().served_bytes,
                            log_.get_shard_memory_limits().get_serving_bytes(), zone_rule});
}

Result<const NodeRecord*> ShardRepairer::start_replacement(
    const ShardRecord& shard, NodeId old_id, std::span<const SpareRecord* const> spares) {
  const auto granting = std::ranges::find(spares, granting_spare_id_, &SpareRecord::id);
  if (granting == spares.end()) {
    SLOTKV_RETURN_IF_ERROR(claim_spare(shard, spares));
    return static_cast<const NodeRecord*>(nullptr);
  }
  const NodeRecord& node = (*granting)->node;
  SLOTKV_RETURN_IF_ERROR(log_.start_repair(old_id, node.id, node.address));
  ++statistics_.repairs.started_count;
  return &node;
}

Status ShardRepairer::replace_voter(const ShardRecord& shard, const NodeRecord& voter) {
  const MonotonicTime now = log_.get_running_time();
  const HostNames answering_hosts = prober_.list_answering_hosts(shard, now);
  const bool may_leave_zone = !voter.get_zone().empty() &&
                              get_down_duration(voter.id) >= kZoneDelayFactor * settings_.delay &&
                              kZoneRepairsFeature.is_enabled(log_.get_format_version());
  const bool is_zone_lost = may_leave_zone && is_zone_down(map_, answering_hosts, voter.get_zone());
  const HostCounts hosts =
      count_down_hosts(map_, answering_hosts, is_zone_lost ? voter.get_zone() : "");
  const bool exceeds_limit = hosts.exceeds_limit(settings_.max_down_percent);
  if (may_leave_zone) {
    prober_.send_probes(shard, now);  // Also renews the answers of a zone that is not lost.
  }
  SLOTKV_ASSIGN_OR_RETURN(
      const std::vector<const SpareRecord*> spares,
      list_spares(shard, voter.id, is_zone_lost ? ZoneRule::kMayShareZone : ZoneRule::kDefault));
  if (exceeds_limit && !may_leave_zone) {
    prober_.send_probes(shard, now);
  }
  if ((exceeds_limit || is_zone_lost) && !prober_.is_complete(now)) {
    return {};
  }
  if (exceeds_limit) {
    return make_error(
        "{} of {} hosts are down, which exceeds repair-max-down-percent={} and suggests a "
        "partition",
        hosts.down_count, hosts.host_count, settings_.max_down_percent);
  }
  SLOTKV_ASSIGN_OR_RETURN(const NodeRecord* node, start_replacement(shard, voter.id, spares));
  if (node != nullptr) {
    log_warning("repair: replacing {} with the spare {}, because it has been down for {} ms",
                format_node(voter), format_node(*node), get_down_duration(voter.id) / 1ms);
    if (is_zone_lost) {
      keyspace_.set_record(kSharedZoneRecordName,
                           spans_zones(shard, voter.id) ? "" : kSingleZoneValue);
      update_zone_rule();
    }
  }
  return {};
}

// This leader has published no map, and can store no record. So it goes by the voter's
// silence, and keeps the shard in two zones. The shard is stopped, so no partition is made worse.
Status ShardRepairer::restore_second_zone(const ShardRecord& shard, const ZoneWait& wait) {
  const NodeRecord* voter = shard.find_node(wait.voter_id);
  const NodeRecord* own_node = shard.find_node(log_.get_node_id());
  if (!settings_.is_enabled || voter == nullptr || own_node == nullptr ||
      wait.voter_silence < settings_.delay || wait.learner_silence < get_learner_timeout()) {
    return {};
  }
  SLOTKV_ASSIGN_OR_RETURN(std::vector<const SpareRecord*> spares,
                          list_spares(shard, voter->id, ZoneRule::kMayShareZone));
  std::erase_if(spares, [&](const SpareRecord* spare) {
    return spare->node.get_zone() == own_node->get_zone();
  });
  if (spares.empty()) {
    return make_error("cannot replace {}: no eligible spare is outside zone {}",
                      format_node(*voter), own_node->get_zone());
  }
  const Result<const NodeRecord*> node = start_replacement(shard, voter->id, spares);
  if (!node) {
    // The learner of an earlier term answers no claim once it has restarted.
    if (const SpareRecord& spare = *spares.front(); spare.claimant_id == shard.id) {
      SLOTKV_RETURN_IF_ERROR(log_.start_repair(voter->id, spare.node.id, spare.node.address));
    }
    return node.get_error();
  }
  if (*node != nullptr) {
    log_warning("repair: replacing {} with the spare {}, because the shard waits for a second zone",
                format_node(*voter), format_node(**node));
  }
  return {};
}

Duration ShardRepairer::get_learner_timeout() const {
  return std::clamp(settings_.delay, kMinLearnerTimeout, kMaxLearnerTimeout);
}

// Without an eligible spare that answers, no repair is due: the zone may still be down.
void ShardRepairer::leave_shared_zone(const ShardRecord& shard) {
  const Membership& membership = log_.get_committed_membership();
  const auto is_current = [&](const NodeRecord& node) {
    return node.is_up() && membership.has_voter(node.id);
  };
  if (shard.nodes.size() != membership.count_voters() ||
      !std::ranges::all_of(shard.nodes, is_current)) {
    return;
  }
  const auto voter = std::ranges::find_if(shard.nodes, [&](const NodeRecord& node) {
    return node.id != log_.get_node_id() &&
           std::ranges::count(shard.nodes, node.get_zone(), &NodeRecord::get_zone) > 1;
  });
  if (voter == shard.nodes.end()) {
    keyspace_.delete_record(kSharedZoneRecordName);
  } else if (const auto spares = list_spares(shard, voter->id, ZoneRule::kNeedsOwnZone)) {
    if (const auto node = start_replacement(shard, voter->id, *spares); node && *node != nullptr) {
      log_warning("repair: replacing {} with the spare {}, because it shares zone {}",
                  format_node(*voter), format_node(**node), voter->get_zone());
    }
  }
}

// The renewed claim carries the shard's record, which tells the spare that it may join.
void ShardRepairer::supervise_replacement(const ShardRecord& shard,
                                          const MemberReplacement& replacement, bool may_cancel) {
  const NodeRecord* learner = shard.find_node(replacement.new_id);
  if (!replacement.is_automatic || replacement.is_swapping || learner == nullptr) {
    return;
  }
  const Duration down_duration = get_down_duration(learner->id);
  const SpareRecord* spare = map_.find_spare_at(learner->address);
  if (may_cancel && down_duration >= get_learner_timeout() && log_.remove_member(learner->id)) {
    log_warning("repair: canceled, because the spare {} has been down for {} ms",
                format_node(*learner), down_duration / 1ms);
  } else if (spare != nullptr) {
    send_claim(shard, *spare);
  }
}

Status ShardRepairer::advance_repair(const ShardRecord& shard) {
  const Membership& membership = log_.get_committed_membership();
  if (membership.replacement) {
    supervise_replacement(shard, *membership.replacement, /*may_cancel=*/true);
    return {};
  }
  const auto voter = std::ranges::find_if(shard.nodes, [&](const NodeRecord& node) {
    return node.is_down && membership.has_voter(node.id) &&
           get_down_duration(node.id) >= settings_.delay;
  });
  // Learners mean that an operator or an uncommitted entry is changing the membership.
  const bool can_repair =
      settings_.is_enabled && log_.list_members().size() == membership.count_voters();
  if (can_repair && voter == shard.nodes.end() &&
      keyspace_.get_records().contains(kSharedZoneRecordName)) {
    leave_shared_zone(shard);
    return {};
  }
  if (voter == shard.nodes.end() || !can_repair) {
    pending_claim_ = {};
    silent_spare_ids_.clear();
    return {};
  }
  if (const Status status = replace_voter(shard, *voter); !status) {
    return make_error("cannot replace {}: {}", format_node(*voter), status.get_error().message);
  }
  return {};
}

void ShardRepairer::run_timers(bool is_confirmed_primary) {
  if (observed_repair_ != log_.get_committed_membership().replacement) [[unlikely]] {
    record_outcome(is_confirmed_primary);
  }
  const bool is_due = log_.get_running_time() >= next_run_time_;
  if (is_due && is_confirmed_primary && log_.is_second_zone_waived()) {
    keyspace_.set_record(kSharedZoneRecordName, kSingleZoneValue);
  }
  // A node that has just loaded its state can be elected before the next run.
  if (is_due || log_.get_serving_role() == ServingRole::kUnavailable) {
    update_zone_rule();
  }
  if (!is_due) [[likely]] {
    return;
  }
  next_run_time_ = log_.get_running_time() + kRunInterval;
  const ShardRecord* shard = map_.find_shard(log_.get_shard_id());
  if (shard == nullptr) {
    return;
  }
  check_own_membership(*shard);
  update_down_times(*shard);
  Status status;
  if (is_confirmed_primary) {
    pace_copy(*shard);
    remove_used_spares(*shard);
    end_zone_waiver(*shard);
    status = advance_repair(*shard);
  } else if (const std::optional<ZoneWait> wait = log_.describe_zone_wait()) {
    log_.set_learner_snapshot_rate(0);  // No client waits for the link.
    status = restore_second_zone(*shard, *wait);
  } else if (observed_repair_ && log_.get_serving_role() == ServingRole::kPrimary) {
    // The confirmation can need the spare's answer as a member, and it joins only under a claim.
    supervise_replacement(*shard, *observed_repair_, /*may_cancel=*/false);
  }
  granting_spare_id_ = {};
  if (status) {
    problem_.clear();
  } else if (std::exchange(problem_, status.get_error().message) != problem_) {
    log_warning("repair: {}", problem_);
    ++statistics_.repairs.blocked_count;
  }
}

}  // namespace slotkv
