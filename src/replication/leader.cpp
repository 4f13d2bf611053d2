#include "replication/leader.h"

#include <algorithm>

#include "replication/quorum.h"
#include "util/log.h"

namespace slotkv {
namespace {

// A term whose first entry is older than this, as after an outage, starts with a second one.
constexpr Duration kMaxFirstEntryAge = 1s;
// A member's memory limits bind the shard through a short pause, but not once it is down.
constexpr Duration kMemoryLimitLifetime = 2s;
constexpr Duration kLogProbeInterval = 1s;

NodeId get_member_id(const Replicator& replicator) { return replicator.get_peer().id; }

Impairment get_space_impairment(bool is_disk_space_critical) {
  return is_disk_space_critical ? Impairment::kCriticalDiskSpace : Impairment::kNone;
}

}  // namespace

RaftLeader::RaftLeader(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
                       ShardMessenger& messenger, ShardClock& shard_clock,
                       DiskHealthMonitor& disk_health, HealthExchange& health, DiskBudget& budget,
                       const SecondZoneRule& zone_rule, QuorumRound last_round)
    : config_(config),
      clock_(clock),
      log_(log),
      messenger_(messenger),
      shard_clock_(shard_clock),
      disk_health_(disk_health),
      health_(health),
      zone_rule_(zone_rule),
      budget_(budget),
      heartbeat_time_(clock_.get_time() + config_.heartbeat_interval),
      first_index_(log_.get_last().index + 1),
      status_{.last_round = last_round},
      commit_window_(clock_.get_time(),
                     log_.get_entries().get_end_offset(log_.get_commit().index)) {
  disk_health_.begin_term();
  shard_clock_.advance_to(log_.get_last_time());
  shard_clock_.begin_leading();
  update_replicators();
  update_trim_index();
  append_empty_entry();
}

Replicator* RaftLeader::find_replicator(NodeId id) {
  const auto replicator = std::ranges::find(replicators_, id, get_member_id);
  return replicator == replicators_.end() ? nullptr : &*replicator;
}

const Replicator& RaftLeader::get_replicator(NodeId id) const {
  const auto replicator = std::ranges::find(replicators_, id, get_member_id);
  SLOTKV_CHECK(replicator != replicators_.end());
  return *replicator;
}

// A removed member keeps its replicator while it answers, until it knows of its removal.
void RaftLeader::update_replicators() {
  const Membership& committed = log_.get_committed_membership();
  replicators_.remove_if([&](const Replicator& replicator) {
    const NodeId id = get_member_id(replicator);
    const Member* logged_member = log_.find_member(id);
    if (const Member* member =
            logged_member != nullptr ? logged_member : get_target_membership().find_member(id)) {
      return member->address.get_peer_endpoint() != replicator.get_peer().endpoint;
    }
    const std::optional<AppendReply>& reply = replicator.get_last_reply();
    return !replicator.is_responsive() || (reply && reply->commit >= committed.position);
  });
  for (const Membership* membership :
       {&committed, &log_.get_latest_membership(), &get_target_membership()}) {
    for (const Member& member : membership->members) {
      if (member.id != log_.get_node_id() && find_replicator(member.id) == nullptr) {
        replicators_.emplace_back(config_, clock_, log_, messenger_, shard_clock_, status_, member);
      }
    }
  }
}

std::string_view RaftLeader::describe_unavailability() const {
  if (status_.is_established) {
    return "transferring leadership";
  }
  if (is_waiting_for_zone()) {
    return kWaitingForZoneReason;
  }
  return is_waiting_for_clocks_ ? "elected, and waiting until the wall clocks of two members agree"
                                : "elected, and waiting for the first commit of its term";
}

bool RaftLeader::is_sole_voter() const {
  return log_.get_committed_membership().count_voters() == 1;
}

// A snapshot of speculative state completes only when that state commits. If its recipient is
// needed for that commit, stepping down rolls the state back, and the next term can send it.
bool RaftLeader::has_active_quorum() const {
  if (clock_wait_start_time_ && shard_clock_.is_disputed() &&
      clock_.get_time() - *clock_wait_start_time_ >=
          2 * clock_.extend_timeout(config_.get_response_timeout())) {
    return false;
  }
  const bool has_waiting_snapshot =
      log_.has_proposals() && std::ranges::any_of(replicators_, &Replicator::is_sending_snapshot);
  return has_quorum(log_, [&](NodeId id) {
    if (id == log_.get_node_id()) {
      return true;
    }
    const Replicator& replicator = get_replicator(id);
    return !replicator.get_detector().is_down() &&
           !(has_waiting_snapshot &&
             (replicator.is_sending_snapshot() || replicator.has_disk_fault()));
  });
}

Status RaftLeader::check_write_progress() {
  record_log_progress();
  if (status_.is_established && disk_health_.is_commit_stalled()) {
    return make_error("no quorum of disks completes its writes");
  }
  if (!status_.is_established && !disk_health_.is_healthy() && is_behind_quorum()) {
    return make_error("its first log write has failed or stalled");
  }
  return {};
}

LogIndex RaftLeader::compute_remote_quorum_index() const {
  return compute_majority_value(log_.get_committed_membership(), [&](NodeId id) {
    return id == log_.get_node_id() ? LogIndex{} : get_replicator(id).get_match_index();
  });
}

LogIndex RaftLeader::compute_majority_index() const {
  return compute_majority_value(log_.get_committed_membership(), [&](NodeId id) {
    return id == log_.get_node_id() ? log_.get_writer().get_durable_index()
                                    : get_replicator(id).get_match_index();
  });
}

void RaftLeader::sample_majority_index() {
  if (clock_.get_time() >= next_majority_sample_time_) {
    next_majority_sample_time_ = clock_.get_time() + config_.get_response_timeout() / 4;
    previous_majority_index_ = std::exchange(latest_majority_index_, compute_majority_index());
  }
}

// A restart of a member lowers the present index below the sample.
bool RaftLeader::is_behind_majority(NodeId id) const {
  return id != log_.get_node_id() &&
         get_replicator(id).get_match_index() <
             std::min(previous_majority_index_, compute_majority_index());
}

bool RaftLeader::is_behind_quorum() const {
  return compute_remote_quorum_index() > log_.get_writer().get_durable_index();
}

uint64_t RaftLeader::count_uncommitted_bytes() const {
  return log_.get_entries().count_bytes(log_.get_commit().index, log_.get_last().index);
}

uint64_t RaftLeader::get_window_capacity() const {
  uint64_t capacity = subtract_saturating(commit_window_.get_limit(), count_uncommitted_bytes());
  for (const Replicator& replicator : replicators_) {
    capacity = std::min(capacity, replicator.get_lag_capacity());
  }
  return capacity;
}

bool RaftLeader::has_backlogged_member() const {
  if (count_uncommitted_bytes() >= commit_window_.get_heavy_writer_limit()) {
    return true;
  }
  return std::ranges::any_of(replicators_, [this](const Replicator& replicator) {
    // After another voter's failure, every commit would wait until this one has caught up.
    if (replicator.is_lagging() &&
        log_.get_committed_membership().has_voter(get_member_id(replicator))) {
      return true;
    }
    const std::optional<AppendReply>& reply = replicator.get_last_reply();
    return reply && reply->is_copier_backlogged && reply->is_disk_healthy &&
           replicator.is_serving();
  });
}

bool RaftLeader::needs_low_disk() const {
  const bool is_own_disk_low = budget_.is_low();
  const auto is_low = [](const Replicator& replicator) {
    return replicator.get_last_reply() && replicator.get_last_reply()->is_disk_space_low;
  };
  if (!is_own_disk_low && std::ranges::none_of(replicators_, is_low)) [[likely]] {
    return false;
  }
  return !has_quorum(log_, [&](NodeId id) {
    if (id == log_.get_node_id()) {
      return !is_own_disk_low;
    }
    const Replicator& replicator = get_replicator(id);
    return replicator.is_responsive() && !is_low(replicator);
  });
}

// The shard must not write at the pace of this node's checkpoints while the others have space.
bool RaftLeader::is_disk_space_critical() const {
  return budget_.is_critical() ||
         (budget_.is_margin_reached() && budget_.is_low() && !needs_low_disk());
}

void RaftLeader::update_disk_space() {
  status_.requested_log_bytes = space_arbiter_.get_requested_bytes();
  budget_.request_log_bytes(status_.requested_log_bytes);
  for (Replicator& replicator : replicators_) {
    replicator.set_paused(replicator.is_disk_space_critical() && can_pause_member(replicator));
    replicator.set_throttled(
        replicator.lacks_space() &&
        (replicator.get_log_space().is_reclaiming || can_pause_member(replicator)));
  }
}

// If the others lack space too, writes that add data are refused, and a member in sync gets few
// entries. The backlog of one that is behind would still fill its disk.
bool RaftLeader::can_pause_member(const Replicator& member) const {
  const bool is_behind =
      member.is_paused() || !member.is_serving() ||
      (member.lacks_space() && member.get_sent_index() < log_.get_commit().index);
  return has_quorum(log_, [&](NodeId id) {
    if (id == log_.get_node_id()) {
      return is_behind || !budget_.is_critical();
    }
    const Replicator& other = get_replicator(id);
    return &other != &member && !other.is_paused() && other.is_serving() &&
           other.get_last_reply()->is_disk_healthy &&
           (is_behind || !(other.is_disk_space_critical() || other.lacks_space()));
  });
}

bool RaftLeader::is_waiting_for_snapshot() const {
  return !is_established() && std::ranges::any_of(replicators_, &Replicator::is_sending_snapshot);
}

bool RaftLeader::has_lagging_member() const {
  return std::ranges::any_of(replicators_, &Replicator::is_lagging);
}

bool RaftLeader::is_member_serving(NodeId id) const {
  return id == log_.get_node_id() ||
         (log_.find_member(id) != nullptr && get_replicator(id).is_serving());
}

MemberHealth RaftLeader::get_member_health(NodeId id) const {
  if (id != log_.get_node_id() && !get_replicator(id).is_responsive()) {
    return MemberHealth::kDown;
  }
  return health_.get_detector().is_slow(id) ? MemberHealth::kSlow : MemberHealth::kHealthy;
}

void RaftLeader::record_member_health() {
  for (const Member& member : log_.get_committed_membership().members) {
    const HealthChange change{get_member_health(member.id), clock_.get_time()};
    HealthChange& last_change = health_changes_.try_emplace(member.id, change).first->second;
    last_change = last_change.health == change.health ? last_change : change;
  }
}

std::vector<MemberProgress> RaftLeader::list_member_progress() const {
  std::vector<MemberProgress> progress;
  for (const Member& member : log_.get_committed_membership().members) {
    if (member.id == log_.get_node_id()) {
      progress.push_back({member, log_.get_writer().get_durable_index(), true});
    } else {
      const Replicator& replicator = get_replicator(member.id);
      progress.push_back({member, replicator.get_match_index(), replicator.is_serving(),
                          replicator.get_detector().get_silence(), replicator.get_profile()});
    }
    progress.back().health = get_member_health(member.id);
    if (const auto change = health_changes_.find(member.id);
        change != health_changes_.end() && change->second.health == progress.back().health) {
      progress.back().health_duration = clock_.get_time() - change->second.time;
    }
  }
  return progress;
}

MemoryLimits RaftLeader::compute_memory_limits(const MemoryLimits& local_limits) const {
  uint64_t serving_bytes = local_limits.get_serving_bytes();
  uint64_t import_bytes = local_limits.import_budget_bytes;
  for (const Replicator& replicator : replicators_) {
    const std::optional<AppendReply>& reply = replicator.get_last_reply();
    if (reply && replicator.get_detector().get_silence() < kMemoryLimitLifetime) {
      serving_bytes = std::min(serving_bytes, reply->memory_limits.get_serving_bytes());
      import_bytes = std::min(import_bytes, reply->memory_limits.import_budget_bytes);
    }
  }
  return {serving_bytes + import_bytes, import_bytes};
}

QuorumRound RaftLeader::request_round() {
  is_round_requested_ = true;
  return status_.last_round + 1;
}

void RaftLeader::update_confirmed_round() {
  if (shard_clock_.is_pause_suspected()) [[unlikely]] {
    return;
  }
  const QuorumRound round = compute_quorum_value(log_, [&](NodeId id) {
    return id == log_.get_node_id() ? status_.last_round
                                    : get_replicator(id).get_acknowledged_round();
  });
  confirmed_round_ = std::clamp(round, confirmed_round_, status_.last_round);
}

bool RaftLeader::is_in_other_zone(const Replicator& replicator) const {
  const std::optional<NodeProfile>& profile = replicator.get_profile();
  return std::ranges::count(zone_rule_.other_zone_ids, get_member_id(replicator)) > 0 ||
         (profile && profile->zone != zone_rule_.own_zone);
}

// The learner of a replacement counts, so that it can replace the only voter of another zone.
std::optional<LogIndex> RaftLeader::compute_other_zone_index() const {
  if (zone_rule_.other_zone_ids.empty() || zone_rule_.is_waived) [[likely]] {
    return std::nullopt;
  }
  const std::optional<MemberReplacement>& replacement = get_target_membership().replacement;
  bool has_other_zone_voter = false;
  LogIndex index;
  for (const Replicator& replicator : replicators_) {
    const NodeId id = get_member_id(replicator);
    const bool is_voter = log_.get_committed_membership().has_voter(id);
    if ((is_voter || (replacement && replacement->new_id == id)) && is_in_other_zone(replicator)) {
      has_other_zone_voter = has_other_zone_voter || is_voter;
      index = std::max(index, replicator.get_match_index());
    }
  }
  return has_other_zone_voter ? std::optional(index) : std::nullopt;
}

std::optional<ZoneWait> RaftLeader::describe_zone_wait() const {
  if (!is_waiting_for_zone()) [[likely]] {
    return std::nullopt;
  }
  const std::optional<MemberReplacement>& replacement = get_target_membership().replacement;
  ZoneWait wait;
  for (const Replicator& replicator : replicators_) {
    const NodeId id = get_member_id(replicator);
    const Duration silence = replicator.get_detector().get_silence();
    if (replacement && replacement->new_id == id) {
      wait.learner_silence = silence;
    } else if (log_.get_committed_membership().has_voter(id) && is_in_other_zone(replicator) &&
               silence < wait.voter_silence) {
      wait.voter_id = id;
      wait.voter_silence = silence;
    }
  }
  return wait;
}

bool RaftLeader::is_waiting_for_zone() const {
  return !status_.is_established &&
         compute_other_zone_index().value_or(first_index_) < first_index_;
}

void RaftLeader::advance_commit() {
  const LogIndex durable_index = log_.get_writer().get_durable_index();
  const LogIndex quorum_index = compute_quorum_value(log_, [&](NodeId id) {
    return id == log_.get_node_id() ? durable_index : get_replicator(id).get_match_index();
  });
  const LogIndex index =
      std::min({durable_index, quorum_index, compute_other_zone_index().value_or(quorum_index)});
  if (index >= first_index_ && !shard_clock_.is_pause_suspected()) {
    log_.commit_through(index);
  }
}

void RaftLeader::handle_reply(const ReplicationHeader& header, const AppendReply& reply) {
  Replicator* replicator = find_replicator(header.sender_id);
  if (replicator == nullptr) {
    return;
  }
  if (const uint64_t digest = log_.get_addresses().get_digest();
      std::exchange(address_digest_, digest) != digest) [[unlikely]] {
    std::ranges::for_each(replicators_, &Replicator::discard_outdated_acknowledgements);
  }
  const LogIndex old_match_index = replicator->get_match_index();
  if (!replicator->handle_reply(header.sender_incarnation, reply)) {
    return;
  }
  // After the faster replica fails, the next commit waits until the slower one has caught up.
  // A replica that receives a large entry sends replies that have no other cause.
  const bool is_receiving_entry = !reply.send_time && !reply.is_rejected && reply.is_disk_healthy &&
                                  reply.last.index == old_match_index &&
                                  old_match_index <= log_.get_commit().index;
  if (is_receiving_entry ||
      old_match_index < std::min(reply.match_index, log_.get_commit().index)) {
    disk_health_.postpone_commit_stall();
  }
  // A member without a state accepts no snapshot older than the state that it had.
  if (reply.commit.index < first_index_) {
    log_.adopt_commit(reply.commit);
  }
  record_clock_sample(header, reply);
  if (shard_clock_.is_confirmed()) {
    replicator->grant_barrier(reply.barrier);
  }
  advance_commit();
  update_confirmed_round();
  const Replicator& fastest = replicators_.front();
  if (replicator->get_match_index() > fastest.get_match_index() ||
      replicator->get_acknowledged_round() > fastest.get_acknowledged_round()) {
    replicators_.splice(replicators_.begin(), replicators_,
                        std::ranges::find(replicators_, header.sender_id, get_member_id));
  }
  if (reply.requests_leadership && is_serving() && is_eligible_successor(*replicator)) {
    requested_successor_id_ = header.sender_id;
  }
}

void RaftLeader::record_clock_sample(const ReplicationHeader& header, const AppendReply& reply) {
  shard_clock_.record_wall_time(header.sender_id, reply.wall_time);
  if (!reply.send_time || !reply.clock_report) {
    if (shard_clock_.is_sample_overdue(header.sender_id, reply.wall_time)) [[unlikely]] {
      heartbeat_time_ = clock_.get_time();
    }
    return;
  }
  shard_clock_.record_sample({.member_id = header.sender_id,
                              .origin_id = header.sender_incarnation.value,
                              .wall_time = reply.wall_time,
                              .report = *reply.clock_report,
                              .request_time = *reply.send_time,
                              .receive_time = clock_.get_reading().monotonic},
                             [this](NodeId id) { return is_clock_witness(id); });
}

// The two members of a replacement can share a host, and must not outvote the others with its
// clock.
bool RaftLeader::is_clock_witness(NodeId id) const {
  const Membership& membership = log_.get_committed_membership();
  const std::optional<MemberReplacement>& replacement = membership.replacement;
  const bool replaces_this_node =
      replacement && replacement->old_id == log_.get_node_id() && replacement->new_id == id;
  return membership.count_voters() < 3 || (membership.has_voter(id) && !replaces_this_node);
}

// The sender and this node were both in this term after the barrier was requested. If they are a
// quorum, no later leader existed then, so this node's commit position covers every earlier commit.
void RaftLeader::handle_read_index_request(const ShardPeer& sender,
                                           const ReadIndexRequest& request) {
  Replicator* replicator = find_replicator(sender.id);
  const auto is_in_term = [&](NodeId id) { return id == log_.get_node_id() || id == sender.id; };
  if (replicator == nullptr || !status_.is_established || !has_quorum(log_, is_in_term)) {
    return;
  }
  if (request.wall_time) {
    shard_clock_.record_wall_time(sender.id, *request.wall_time);
  }
  if (!shard_clock_.is_confirmed()) [[unlikely]] {
    std::erase_if(deferred_read_indexes_,
                  [&](const auto& deferred) { return deferred.first.id == sender.id; });
    deferred_read_indexes_.emplace_back(sender, ReadIndexRequest{request.barrier});
    return;
  }
  const LogPosition commit = log_.get_commit();
  replicator->set_read_index(commit.index);
  messenger_.send_message(sender, ReadIndexReply{request.barrier, commit, shard_clock_.get_time()});
}

void RaftLeader::handle_disconnect(const Endpoint& endpoint) {
  for (Replicator& replicator : replicators_) {
    if (replicator.get_peer().endpoint == endpoint) {
      replicator.handle_disconnect();
    }
  }
}

void RaftLeader::handle_busy_member(const Endpoint& endpoint) {
  for (Replicator& replicator : replicators_) {
    if (replicator.get_peer().endpoint != endpoint) {
      continue;
    }
    replicator.record_activity();
    disk_health_.postpone_commit_stall();
  }
}

const Membership& RaftLeader::get_target_membership() const {
  return requested_membership_ ? *requested_membership_ : log_.get_latest_membership();
}

Status RaftLeader::request_membership(Membership membership) {
  if (membership == get_target_membership()) {
    return {};
  }
  SLOTKV_RETURN_IF_ERROR(validate_members(membership.members));
  if (is_changing_membership() && !is_waiting_for_zone()) {
    return make_error("ERR another membership change is in progress");
  }
  const auto keeps_role = [&](const Member& member) {
    return member.is_voter == log_.get_committed_membership().has_voter(member.id);
  };
  std::optional<Suspension>& suspension = membership.suspension;
  if (suspension &&
      (membership.count_voters() != 3 || !membership.has_voter(suspension->voter_id))) {
    suspension.reset();
  } else if (suspension && !std::ranges::all_of(membership.members, keeps_role)) {
    suspension->id = log_.get_last();  // The survivor of the former voters may be the replaced one.
  }
  requested_membership_ = std::move(membership);
  update_replicators();
  return {};
}

bool RaftLeader::is_eligible_successor(const Replicator& replicator) const {
  const NodeId id = get_member_id(replicator);
  return log_.get_committed_membership().has_voter(id) &&
         log_.get_latest_membership().has_voter(id) && replicator.is_serving() &&
         replicator.is_usable();
}

std::vector<SuccessorCandidate> RaftLeader::list_successor_candidates() const {
  std::vector<SuccessorCandidate> candidates;
  for (const Replicator& replicator : replicators_) {
    if (is_eligible_successor(replicator)) {
      candidates.push_back(
          {.id = get_member_id(replicator),
           .impairment = std::max(health_.get_impairment(get_member_id(replicator)),
                                  get_space_impairment(replicator.is_disk_space_critical())),
           .is_caught_up = replicator.get_match_index() >= selection_commit_index_ &&
                           !health_.get_detector().has_bad_samples(get_member_id(replicator)),
           .match_index = replicator.get_match_index().value});
    }
  }
  return candidates;
}

Status RaftLeader::request_leadership_transfer(NodeId successor_id) {
  if (leadership_transfer_) {
    if (successor_id && successor_id != leadership_transfer_->successor_id) {
      return make_error("ERR leadership is already being transferred to node {}",
                        format_identifier(leadership_transfer_->successor_id));
    }
    return {};
  }
  if (successor_id == log_.get_node_id()) {
    return {};
  }
  const std::vector<SuccessorCandidate> candidates = list_successor_candidates();
  const SuccessorCandidate* best = select_successor(candidates, health_.get_advice());
  const Replicator* replicator =
      find_replicator(successor_id || best == nullptr ? successor_id : best->id);
  if (replicator == nullptr || !is_eligible_successor(*replicator)) {
    return successor_id ? make_error("ERR node {} is not a healthy voter of this shard",
                                     format_identifier(successor_id))
                        : make_error("ERR this shard has no other healthy voter");
  }
  requested_successor_id_ = get_member_id(*replicator);
  return {};
}

void RaftLeader::record_log_progress() {
  disk_health_.record_progress(log_.get_last().index.value, log_.get_commit().index.value);
  commit_window_.record_progress(clock_.get_time(),
                                 log_.get_entries().get_end_offset(log_.get_commit().index),
                                 log_.get_commit().index < log_.get_last().index);
}

// Another member must have written what this node could not. Otherwise its disk is no better.
bool RaftLeader::has_failed_disk() const {
  if (!disk_health_.has_failed_write()) [[likely]] {
    return false;
  }
  return std::ranges::any_of(replicators_, [this](const Replicator& replicator) {
    return is_eligible_successor(replicator) &&
           replicator.get_match_index() > log_.get_writer().get_durable_index();
  });
}

bool RaftLeader::must_leave_at_once() const {
  return has_failed_disk() || health_.get_detector().is_still_slow(log_.get_node_id());
}

// A replica's unfinished write is a sample by itself. Beside one of this node, the replicas must
// write too, to show that they do not share the stall. Whether a voter with a directory fault is
// suspended can depend on its log, which an idle shard does not test.
bool RaftLeader::needs_disk_probe() const {
  const SlowMemberDetector& detector = health_.get_detector();
  const auto has_untested_log = [&](const Replicator& replicator) {
    return replicator.can_acknowledge() && !replicator.is_usable() &&
           log_.find_suspension() == nullptr &&
           shard_clock_.get_time() - log_.get_last_time() >= kLogProbeInterval;
  };
  return detector.is_disk_suspected(log_.get_node_id()) ||
         std::ranges::any_of(replicators_, [&](const Replicator& replicator) {
           return replicator.get_match_index() == log_.get_last().index &&
                  (detector.is_disk_suspected(get_member_id(replicator)) ||
                   has_untested_log(replicator));
         });
}

Impairment RaftLeader::get_own_impairment() const {
  // With a fault of its directory, this node cannot vote for its successor.
  if (has_failed_disk() || (disk_health_.has_directory_fault() &&
                            has_quorum(log_, [&](NodeId id) { return is_member_usable(id); }))) {
    return Impairment::kFailedDisk;
  }
  return shard_clock_.is_too_slow_to_lead()
             ? Impairment::kSlowClock
             : std::max(health_.get_impairment(log_.get_node_id(), /*is_primary=*/true),
                        get_space_impairment(is_disk_space_critical()));
}

void RaftLeader::check_primary_selection() {
  const std::optional<PrimaryMove> move =
      select_primary_move(get_own_impairment(), list_successor_candidates(), health_.get_advice());
  if (!move || leadership_transfer_ || requested_successor_id_ ||
      clock_.get_time() < move_backoff_.get_retry_time()) {
    return;
  }
  log_warning("moving the primary to {}: reason={}",
              format_endpoint(log_.find_member(move->successor_id)->address.get_client_endpoint()),
              kPrimaryMoveReasonNames[static_cast<size_t>(move->reason)]);
  health_.count_move(move->reason);
  move_backoff_.record_failure(clock_.get_time());  // A success ends this term.
  requested_successor_id_ = move->successor_id;
}

void RaftLeader::advance_leadership_transfer() {
  if (const NodeId id = std::exchange(requested_successor_id_, {}); id && !leadership_transfer_) {
    log_info("transferring leadership to node {}", format_identifier(id));
    leadership_transfer_ =
        LeadershipTransfer{id, clock_.get_time() + 2 * config_.get_response_timeout()};
  }
  if (!leadership_transfer_) {
    return;
  }
  Replicator* replicator = find_replicator(leadership_transfer_->successor_id);
  if (replicator == nullptr || !is_eligible_successor(*replicator) ||
      clock_.get_time() >= leadership_transfer_->deadline) {
    log_warning("node {} did not take over leadership",
                format_identifier(leadership_transfer_->successor_id));
    leadership_transfer_.reset();
    return;
  }
  // On a working host, every held reply is released first, so no client sees an unknown outcome.
  const LogIndex last_index = log_.get_last().index;
  const bool is_drained =
      log_.get_commit().index == last_index && confirmed_round_ == status_.last_round;
  if (!leadership_transfer_->is_successor_ready && replicator->get_match_index() == last_index &&
      (is_drained || must_leave_at_once())) {
    leadership_transfer_->is_successor_ready = true;
    replicator->request_heartbeat();
  }
}

// If the time is unconfirmed, asks the members for their clocks and then resumes what
// waited.
void RaftLeader::confirm_shard_time() {
  ShardClock& clock = shard_clock_;
  if (!clock.is_confirmed() && is_sole_voter()) {
    clock.confirm_locally();
  }
  if (!clock.is_confirmed()) {
    if (status_.is_established && !clock_wait_start_time_) {
      clock_wait_start_time_ = heartbeat_time_ = clock_.get_time();
    }
    return;
  }
  if (std::exchange(clock_wait_start_time_, std::nullopt) && is_serving()) {
    for (Replicator& replicator : replicators_) {
      if (const std::optional<AppendReply>& reply = replicator.get_last_reply()) {
        replicator.grant_barrier(reply->barrier);
      }
    }
    append_empty_entry();  // Its commit wakes the waiting requests.
  }
  for (const auto& [sender, request] : std::exchange(deferred_read_indexes_, {})) {
    handle_read_index_request(sender, request);
  }
}

void RaftLeader::try_establish() {
  if (log_.get_commit().index < first_index_) {
    return;
  }
  if (log_.get_committed_membership().format_version < kMinPeerFormatVersion) [[unlikely]] {
    return raise_format_version();
  }
  if (!shard_clock_.is_confirmed()) {
    if (!std::exchange(is_waiting_for_clocks_, true)) {
      log_warning("{}", describe_unavailability());
    }
    return;
  }
  if (shard_clock_.get_time() - log_.get_last_time() > kMaxFirstEntryAge) {
    append_empty_entry();  // Replicas read at the time of their last entry.
  }
  status_.is_established = true;
  heartbeat_time_ = clock_.get_time();
  log_info("serving as the primary in term {}: commit_index={}", log_.get_term().value,
           log_.get_commit().index.value);
}

// The leaders of a server send their heartbeats together, so that the replies share one packet.
Duration RaftLeader::compute_heartbeat_delay() const {
  const Duration interval = config_.heartbeat_interval;
  return std::ranges::any_of(replicators_, &Replicator::is_link_shared)
             ? interval - clock_.get_reading().monotonic.time_since_epoch() % interval
             : interval;
}

void RaftLeader::run_timers() {
  confirm_shard_time();
  if (!status_.is_established) {
    try_establish();
  }
  if (is_heartbeat_due()) {
    heartbeat_time_ = clock_.get_time() + compute_heartbeat_delay();
    update_replicators();
    if (is_serving() && needs_disk_probe()) {
      append_empty_entry();
    }
    std::ranges::for_each(replicators_, &Replicator::request_heartbeat);
    record_member_health();
    sample_majority_index();
    is_selection_due_ = true;
  }
}

void RaftLeader::append_empty_entry() {
  recorded_commit_index_ = log_.get_commit().index;
  log_.append_entry(log_.make_effects_entry(shard_clock_.get_time(), {}));
}

void RaftLeader::raise_format_version() {
  const Membership& membership = log_.get_latest_membership();
  FormatVersion version = config_.initial_format_version;
  for (const Member& member : membership.members) {
    if (member.id != log_.get_node_id()) {
      version =
          std::min(version, messenger_.get_message_version(member.address.get_peer_endpoint()));
    }
  }
  if (version > membership.format_version && !log_.has_pending_membership()) {
    log_info("every member reads format version {}: enabling it", version);
    Membership upgraded = membership;
    upgraded.format_version = version;
    log_.append_membership(shard_clock_.get_time(), std::move(upgraded),
                           /*is_self_committing=*/false);
  }
}

void RaftLeader::append_required_entries() {
  if (requested_membership_) {
    log_.append_membership(shard_clock_.get_time(),
                           *std::exchange(requested_membership_, std::nullopt),
                           /*is_self_committing=*/false);
    log_info("changing the membership: member_count={} voter_count={} has_suspension={}",
             log_.get_latest_membership().members.size(),
             log_.get_latest_membership().count_voters(),
             log_.get_latest_membership().suspension.has_value());
    update_replicators();
  }
  if (log_.get_latest_membership().format_version < kLatestFormatVersion) [[unlikely]] {
    raise_format_version();
  }
  const bool has_barrier = std::ranges::any_of(replicators_, [&](const Replicator& replicator) {
    return replicator.get_barrier_index() > log_.get_last().index;
  });
  // A restarted node needs the former voters until its disk shows that the change is committed.
  if (has_barrier || log_.get_committed_membership().position.index > recorded_commit_index_) {
    append_empty_entry();
  }
}

// A member that needs entries which are already gone will get a snapshot, and retains nothing.
void RaftLeader::update_trim_index() {
  status_.trim_index = log_.get_commit().index;
  for (const Replicator& replicator : replicators_) {
    if (replicator.get_resume_index() >= log_.get_entries().get_base().index) {
      status_.trim_index = std::min(status_.trim_index, replicator.get_resume_index());
    }
  }
}

// The fastest voters that form a quorum with this node get every message at once. The others are
// not needed unless one of those keeps this node waiting for coalescing_interval.
void RaftLeader::flush_replicators() {
  const Membership& membership = log_.get_committed_membership();
  const bool needs_every_member =
      !is_serving() || log_.has_pending_membership() || !zone_rule_.other_zone_ids.empty();
  size_t missing_count = membership.count_voters() / 2;
  MonotonicTime hedge_time = MonotonicTime::max();
  for (Replicator& replicator : replicators_) {
    const bool is_in_quorum = missing_count > 0 && replicator.is_replicating() &&
                              membership.has_voter(get_member_id(replicator));
    missing_count -= is_in_quorum ? 1 : 0;
    replicator.set_eager(is_in_quorum || needs_every_member || replicator.is_link_shared(),
                         missing_count == 0 ? hedge_time : clock_.get_time());
    replicator.flush_output(leadership_transfer_ && leadership_transfer_->is_successor_ready &&
                            leadership_transfer_->successor_id == get_member_id(replicator));
    if (const auto start_time = replicator.get_wait_start_time(); is_in_quorum && start_time) {
      hedge_time = std::min(hedge_time, *start_time + config_.coalescing_interval);
    }
  }
}

void RaftLeader::flush_output() {
  if (std::exchange(is_round_requested_, false)) {
    ++status_.last_round;
    update_confirmed_round();
  }
  if (is_serving()) {
    append_required_entries();
  }
  record_log_progress();
  // A successor would not know the learner of a request that waits for a second zone.
  if ((is_selection_due_ && !requested_membership_) || must_leave_at_once()) {
    check_primary_selection();
  }
  if (std::exchange(is_selection_due_, false)) {
    selection_commit_index_ = log_.get_commit().index;
  }
  advance_leadership_transfer();
  update_disk_space();
  flush_replicators();
  update_trim_index();
}

MonotonicTime RaftLeader::get_next_wakeup() const {
  MonotonicTime wakeup = heartbeat_time_;
  for (const Replicator& replicator : replicators_) {
    wakeup = std::min(wakeup, replicator.get_next_wakeup());
  }
  return wakeup;
}

}  // namespace slotkv
