#include "replication/replicated_log.h"

#include "replication/membership_change.h"
#include "replication/raft_node.h"
#include "replication/suspension.h"

namespace slotkv {
namespace {

Status require_primary(const RaftNode& node) {
  if (node.get_serving_role() != ServingRole::kPrimary) {
    return make_error("ERR this node is not the primary of its shard");
  }
  return {};
}

}  // namespace

ReplicatedLog::ReplicatedLog(const ReplicationConfig& config, NodeAddress address,
                             StateMachine& state_machine, PeerSender& peers, DiskQueue& disk,
                             ClockReading now, uint64_t random_seed)
    : node_(std::make_unique<RaftNode>(config, std::move(address), state_machine, peers, disk, now,
                                       random_seed)) {}

ReplicatedLog::~ReplicatedLog() = default;

Status ReplicatedLog::load_checkpoint_chunk(std::string_view chunk) {
  node_->get_checkpoint_output().record_loaded_chunk(chunk.size());
  return node_->get_log().apply_snapshot_chunk(chunk);
}

Status ReplicatedLog::load_checkpoint_metadata(const CheckpointMetadata& metadata) {
  node_->get_checkpoint_output().record_loaded_index(metadata.position.index);
  return node_->get_log().install_snapshot(metadata);
}

Status ReplicatedLog::load_entry(LogEntry entry) {
  LocalLog& log = node_->get_log();
  if (!log.has_state() || !is_valid_successor(log.get_last(), entry)) {
    return make_error("the log entry at index={} is malformed or cannot follow index={}",
                      entry.get_position().index.value, log.get_last().index.value);
  }
  SLOTKV_RETURN_IF_ERROR(log.load_entry(std::move(entry)));
  // Until a leader says what the other members need, as much as allowed is kept for them.
  log.trim_entries(LogIndex{}, node_->get_config().max_backlog_bytes);
  return {};
}

void ReplicatedLog::finish_loading(const HardState& hard_state, DiskTrust trust) {
  loading_shard_id_ = {};
  if (const auto* spare = std::get_if<SpareMember>(&hard_state.lifecycle)) {
    loaded_spare_state_ = spare->state;
  }
  node_->finish_loading(hard_state, trust);
}

void ReplicatedLog::set_time(ClockReading now) { node_->set_time(now); }

void ReplicatedLog::set_timeout_extension(Duration extension) {
  node_->get_clock().set_timeout_extension(extension);
}

void ReplicatedLog::set_loop_delays(const LoopDelays& delays) {
  node_->get_health().set_loop_delays(delays);
}

void ReplicatedLog::set_health_policy(const HealthPolicy& policy) {
  node_->get_health().set_policy(policy);
}

void ReplicatedLog::set_placement_advice(PlacementAdvice advice) {
  node_->get_health().set_advice(std::move(advice));
}

bool ReplicatedLog::is_member_slow(NodeId id) const {
  return node_->get_health().get_detector().is_slow(id);
}

const PrimaryMoveCounts& ReplicatedLog::get_primary_move_counts() const {
  return node_->get_health().get_move_counts();
}

bool ReplicatedLog::was_term_requested() const { return node_->was_term_requested(); }

void ReplicatedLog::handle_message(const Endpoint& sender, std::string_view message) {
  if (std::optional<ReplicationMessage> decoded = decode_replication_message(message)) {
    node_->handle_message(sender, *decoded);
  }
}

void ReplicatedLog::flush_commit_output() { node_->flush_commit_output(); }

bool ReplicatedLog::needs_full_flush() const { return node_->needs_full_flush(); }

uint64_t ReplicatedLog::get_end_offset() const {
  return node_->get_log().get_entries().get_last_offset();
}

void ReplicatedLog::handle_peer_disconnect(const Endpoint& peer) {
  node_->handle_peer_disconnect(peer);
}

void ReplicatedLog::handle_peer_busy(const Endpoint& peer) { node_->handle_peer_busy(peer); }

void ReplicatedLog::handle_snapshot_progress(const Endpoint& peer) {
  node_->handle_snapshot_progress(peer);
}

void ReplicatedLog::handle_peer_progress(const Endpoint& peer) {
  node_->handle_peer_progress(peer);
}

void ReplicatedLog::handle_disk_completion(const DiskCompletion& completion) {
  node_->handle_disk_completion(completion);
}

void ReplicatedLog::run_timers() { node_->run_timers(); }

void ReplicatedLog::flush_output() { node_->flush_output(); }

MonotonicTime ReplicatedLog::get_next_wakeup() const { return node_->get_next_wakeup(); }

MonotonicTime ReplicatedLog::get_running_time() const { return node_->get_clock().get_time(); }

MonotonicTime ReplicatedLog::compute_wakeup(MonotonicTime deadline) const {
  return node_->get_clock().compute_wakeup(deadline);
}

uint64_t ReplicatedLog::get_memory_bytes() const {
  return node_->get_log().get_entries().get_memory_bytes();
}

const DurationHistogram& ReplicatedLog::get_sync_durations() const {
  return node_->get_log().get_writer().get_write_durations();
}

void ReplicatedLog::collect_disk_problems(std::vector<HealthProblem>& problems) const {
  node_->get_disk().collect_problems(problems);
}

bool ReplicatedLog::is_disk_healthy() const { return node_->get_disk_health().is_healthy(); }

uint64_t ReplicatedLog::get_proposal_capacity() const {
  const RaftLeader* leader = node_->find_leader();
  return std::min(get_max_proposal_capacity(),
                  leader != nullptr ? leader->get_window_capacity() : UINT64_MAX);
}

uint64_t ReplicatedLog::get_max_proposal_capacity() const {
  if (!is_time_confirmed() || are_proposals_paused_) {
    return 0;
  }
  const RaftLeader* leader = node_->find_leader();
  const uint64_t max_bytes = node_->get_config().max_uncommitted_bytes;
  return leader != nullptr
             ? std::min(subtract_saturating(max_bytes, leader->count_uncommitted_bytes()),
                        leader->get_space_arbiter().compute_entry_credit())
             : max_bytes;
}

bool ReplicatedLog::has_backlogged_member() const {
  const RaftLeader* leader = node_->find_leader();
  return leader != nullptr && leader->has_backlogged_member();
}

void ReplicatedLog::sample_disk_space(uint64_t min_free_bytes) {
  if (node_->get_disk_budget().is_sample_due()) [[unlikely]] {
    if (const std::optional<uint64_t> byte_count = node_->read_free_disk_bytes()) {
      record_free_disk_bytes(*byte_count, min_free_bytes);
    }
  }
}

void ReplicatedLog::record_free_disk_bytes(uint64_t byte_count, uint64_t min_free_bytes) {
  node_->record_free_disk_bytes(byte_count, min_free_bytes);
}

bool ReplicatedLog::is_disk_space_low() const { return node_->get_disk_budget().is_low(); }

bool ReplicatedLog::needs_low_disk() const {
  const RaftLeader* leader = node_->find_leader();
  return leader != nullptr && leader->needs_low_disk();
}

uint64_t ReplicatedLog::get_write_credit() const {
  const RaftLeader* leader = node_->find_leader();
  if (leader == nullptr) {
    return UINT64_MAX;
  }
  return leader->needs_low_disk() ? 0 : leader->get_space_arbiter().compute_write_credit();
}

LogSpaceVerdict ReplicatedLog::request_log_space(uint64_t byte_count) {
  RaftLeader& leader = *node_->find_leader();
  return leader.needs_low_disk() ? LogSpaceVerdict::kRefused
                                 : leader.get_space_arbiter().request_bytes(byte_count);
}

bool ReplicatedLog::is_awaiting_log_space() const {
  const RaftLeader* leader = node_->find_leader();
  return leader != nullptr && leader->get_space_arbiter().get_requested_bytes() > 0;
}

void ReplicatedLog::set_copier_backlogged(bool is_backlogged) {
  node_->get_resources().is_copier_backlogged = is_backlogged;
}

bool ReplicatedLog::has_lagging_member() const {
  const RaftLeader* leader = node_->find_leader();
  return leader != nullptr && leader->has_lagging_member();
}

LogPosition ReplicatedLog::propose_effects(std::string_view effects) {
  SLOTKV_CHECK(get_serving_role() == ServingRole::kPrimary);
  node_->get_log().append_proposal(node_->get_log().make_effects_entry(get_shard_time(), effects));
  return node_->get_log().get_last();
}

void ReplicatedLog::expedite_next_entry() {
  node_->find_leader()->expedite_entry(get_last_position().index + 1);
}

QuorumRound ReplicatedLog::request_quorum_round() {
  RaftLeader* leader = node_->find_leader();
  SLOTKV_CHECK(leader != nullptr);
  return leader->request_round();
}

QuorumRound ReplicatedLog::get_confirmed_round() const {
  const RaftLeader* leader = node_->find_leader();
  return leader != nullptr ? leader->get_confirmed_round() : QuorumRound{};
}

BarrierId ReplicatedLog::request_barrier(BarrierKind kind) {
  return node_->get_follower().request_barrier(kind);
}

Duration ReplicatedLog::get_primary_silence() const {
  return node_->get_follower().get_leader_silence();
}

bool ReplicatedLog::is_lag_proven() const { return node_->get_follower().is_lag_proven(); }

BarrierId ReplicatedLog::get_completed_barrier(BarrierKind kind) const {
  return node_->get_follower().get_completed_barrier(kind);
}

Status ReplicatedLog::bootstrap_shard(ShardId shard_id, std::vector<Member> members,
                                      std::string_view effects) {
  return prepare_shard(get_node_id(), shard_id, std::move(members), effects);
}

Status ReplicatedLog::prepare_shard(NodeId founder_id, ShardId shard_id,
                                    std::vector<Member> members, std::string_view effects) {
  return node_->request_bootstrap(shard_id, founder_id, std::move(members), effects);
}

bool ReplicatedLog::is_awaiting_founder() const { return node_->is_awaiting_founder(); }

Status ReplicatedLog::transfer_leadership(NodeId successor) {
  return node_->request_leadership_transfer(successor);
}

Status ReplicatedLog::add_learner(NodeId id, const NodeAddress& address) {
  SLOTKV_RETURN_IF_ERROR(require_primary(*node_));
  return request_learner_addition(*node_->find_leader(), id, address);
}

Status ReplicatedLog::promote_learner(NodeId id) {
  SLOTKV_RETURN_IF_ERROR(require_primary(*node_));
  return request_learner_promotion(*node_->find_leader(), id);
}

Status ReplicatedLog::remove_surplus_member(NodeId id, size_t min_voter_count) {
  SLOTKV_RETURN_IF_ERROR(require_primary(*node_));
  if (id == get_node_id()) {
    return make_error("ERR the primary cannot remove itself: transfer leadership first");
  }
  return request_member_removal(*node_->find_leader(), id, min_voter_count);
}

Status ReplicatedLog::replace_member(NodeId old_id, NodeId new_id, const NodeAddress& address) {
  SLOTKV_RETURN_IF_ERROR(require_primary(*node_));
  return request_member_replacement(*node_->find_leader(), old_id, new_id, address,
                                    /*is_automatic=*/false);
}

Status ReplicatedLog::start_repair(NodeId old_id, NodeId new_id, const NodeAddress& address) {
  return request_member_replacement(*node_->find_leader(), old_id, new_id, address,
                                    /*is_automatic=*/true);
}

Status ReplicatedLog::force_recovery(ForcedRecovery request) {
  return node_->request_forced_recovery(std::move(request));
}

void ReplicatedLog::set_learner_snapshot_rate(uint64_t bytes_per_second) {
  node_->set_learner_snapshot_rate(bytes_per_second);
}

void ReplicatedLog::store_spare_state(std::string state) {
  node_->store_spare_state(std::move(state));
}

bool ReplicatedLog::is_spare_state_durable() const {
  return node_->get_log().get_writer().is_hard_state_durable();
}

void ReplicatedLog::set_join_restriction(JoinRestriction restriction) {
  node_->set_join_restriction(restriction);
}

void ReplicatedLog::set_membership_evidence(MembershipEvidence evidence) {
  node_->set_membership_evidence(evidence);
}

bool ReplicatedLog::has_suspendable_voter() const {
  const RaftLeader* leader = node_->find_leader();
  return leader != nullptr && find_suspendable_voter(*leader, node_->get_log());
}

void ReplicatedLog::suspend_voter(std::vector<SuspensionWitness> witnesses) {
  if (RaftLeader* leader = node_->find_leader()) {
    request_suspension(*leader, node_->get_log(), std::move(witnesses));
  }
}

void ReplicatedLog::renew_suspension(std::vector<SuspensionWitness> witnesses) {
  if (RaftLeader* leader = node_->find_leader()) {
    slotkv::renew_suspension(*leader, node_->get_log(), std::move(witnesses));
  }
}

const Suspension* ReplicatedLog::find_suspension() const {
  return node_->get_log().find_suspension();
}

std::vector<SurvivorProposal> ReplicatedLog::list_survivor_proposals() const {
  return node_->list_survivor_proposals();
}

void ReplicatedLog::merge_survivor_decisions(const Suspension& suspension,
                                             const SurvivorDecisions& decisions) {
  node_->get_log().merge_survivor_decisions(suspension, decisions);
}

void ReplicatedLog::request_clean_stop() { node_->request_clean_stop(); }

bool ReplicatedLog::is_recording_clean_stop() const {
  return node_->is_stopped() && !node_->get_log().get_writer().is_hard_state_durable() &&
         is_disk_healthy();
}

void ReplicatedLog::query_member_at(NodeId id, const Endpoint& endpoint) {
  node_->query_member_at(id, endpoint);
}

void ReplicatedLog::request_checkpoint() { node_->get_checkpointer().request_checkpoint(); }

void ReplicatedLog::set_directory_fault(bool has_fault) { node_->set_directory_fault(has_fault); }

void ReplicatedLog::set_profile(const NodeProfile& profile) {
  node_->get_resources().profile = profile;
}

void ReplicatedLog::set_other_zone_members(std::vector<NodeId> ids) {
  SecondZoneRule& rule = node_->get_zone_rule();
  rule.is_waived &= !ids.empty();
  if (!ids.empty()) {
    rule.own_zone = node_->get_resources().profile.zone;
  }
  rule.other_zone_ids = std::move(ids);
}

std::optional<ZoneWait> ReplicatedLog::describe_zone_wait() const {
  const RaftLeader* leader = node_->find_leader();
  return leader != nullptr && node_->get_membership_evidence().is_confirmed
             ? leader->describe_zone_wait()
             : std::nullopt;
}

Status ReplicatedLog::stage_replacement(NodeId old_id, NodeId new_id, const NodeAddress& address) {
  if (!describe_zone_wait()) {
    return make_error("ERR this node is no confirmed leader that waits for a second zone");
  }
  return request_member_replacement(*node_->find_leader(), old_id, new_id, address,
                                    /*is_automatic=*/false);
}

bool ReplicatedLog::is_second_zone_waived() const { return node_->get_zone_rule().is_waived; }

void ReplicatedLog::set_memory_limits(const MemoryLimits& limits, bool are_cluster_wide) {
  are_memory_limits_cluster_wide_ = are_cluster_wide;
  node_->get_resources().memory_limits = limits;
}

ServingRole ReplicatedLog::get_serving_role() const { return node_->get_serving_role(); }

std::string ReplicatedLog::describe_unavailability() const {
  return node_->describe_unavailability();
}

NodeId ReplicatedLog::get_node_id() const { return node_->get_node_id(); }

ShardId ReplicatedLog::get_shard_id() const {
  return node_->is_configured() ? node_->get_log().get_hard_state().shard_id : loading_shard_id_;
}

Term ReplicatedLog::get_term() const { return node_->get_log().get_term(); }

bool ReplicatedLog::is_founding_process() const { return node_->is_founding_process(); }

bool ReplicatedLog::is_forcing_recovery() const { return node_->is_forcing_recovery(); }

std::vector<Member> ReplicatedLog::list_members() const { return node_->get_log().list_members(); }

const Member* ReplicatedLog::find_primary() const { return node_->find_primary(); }

const Membership& ReplicatedLog::get_committed_membership() const {
  return node_->get_log().get_committed_membership();
}

std::vector<MemberProgress> ReplicatedLog::list_member_progress() const {
  const RaftLeader* leader = node_->find_leader();
  if (leader == nullptr) {
    return {};
  }
  std::vector<MemberProgress> members = leader->list_member_progress();
  for (MemberProgress& progress : members) {
    if (progress.member.id == get_node_id()) {
      progress.profile = node_->get_resources().profile;
    }
  }
  return members;
}

MemoryLimits ReplicatedLog::get_shard_memory_limits() const {
  const RaftLeader* leader = node_->find_leader();
  const MemoryLimits& local_limits = node_->get_resources().memory_limits;
  return leader != nullptr && !are_memory_limits_cluster_wide_
             ? leader->compute_memory_limits(local_limits)
             : local_limits;
}

LogPosition ReplicatedLog::get_last_position() const { return node_->get_log().get_last(); }

LogIndex ReplicatedLog::get_commit_index() const { return node_->get_log().get_commit().index; }

LogIndex ReplicatedLog::get_checkpoint_index() const {
  return node_->get_checkpoint_output().get_active_index();
}

void ReplicatedLog::discard_node(std::string_view removal_record) {
  node_->discard_node(removal_record);
}

std::optional<std::string_view> ReplicatedLog::find_removal_record() const {
  return node_->find_removal_record();
}

UnixTime ReplicatedLog::get_shard_time() const { return node_->get_shard_clock().get_time(); }

bool ReplicatedLog::is_time_confirmed() const { return node_->get_shard_clock().is_confirmed(); }

std::optional<UnixTime> ReplicatedLog::compute_max_primary_time() const {
  return node_->get_shard_clock().compute_upper_bound();
}

bool ReplicatedLog::is_time_estimate_recent() const {
  return node_->get_shard_clock().is_estimate_recent();
}

UnixTime ReplicatedLog::get_reported_primary_time() const {
  return node_->get_shard_clock().get_lower_bound();
}

ClockHealth ReplicatedLog::get_clock_health() const {
  return node_->get_shard_clock().get_health();
}

UnixTime ReplicatedLog::get_state_time() const { return node_->get_log().get_state_time(); }

}  // namespace slotkv
