#include "replication/raft_node.h"

#include <algorithm>

#include "replication/membership_change.h"
#include "replication/suspension.h"
#include "util/log.h"

namespace slotkv {
namespace {

// The term of a shard's first two entries. It has no leader.
constexpr Term kBootstrapTerm{1};

}  // namespace

RaftNode::RaftNode(const ReplicationConfig& config, NodeAddress address,
                   StateMachine& state_machine, PeerSender& peers, DiskQueue& disk,
                   ClockReading now, uint64_t random_seed)
    : config_(config),
      random_(random_seed),
      clock_(now, config.heartbeat_interval),
      disk_health_(clock_, config.disk_stall_timeout, config.get_response_timeout()),
      disk_(disk, disk_health_),
      log_(state_machine, disk_),
      messenger_(log_, peers, address, IncarnationId{random_() | 1}),
      shard_clock_(now, config.heartbeat_interval),
      health_(clock_, log_, messenger_, disk_health_),
      address_(std::move(address)),
      initial_node_id_{std::max<uint64_t>(random_(), 1)},
      checkpoint_output_(log_, disk_),
      disk_budget_(clock_, log_, checkpoint_output_, disk_),
      checkpointer_(config_, clock_, log_, shard_clock_, checkpoint_output_, disk_budget_),
      snapshot_receiver_(config_, clock_, log_, messenger_, checkpoint_output_, checkpointer_,
                         disk_budget_),
      fetch_responder_(config_, clock_, log_, messenger_),
      election_(config_, clock_, log_, messenger_, disk_health_, random_),
      follower_(config_, clock_, log_, messenger_, shard_clock_, disk_health_, resources_,
                evidence_, disk_budget_) {}

void RaftNode::finish_loading(const HardState& hard_state, DiskTrust trust) {
  const bool is_log_empty = log_.get_commit().index == LogIndex{};
  if (is_log_empty) {
    log_.discard_loaded_data();
  }
  shard_clock_.advance_to(log_.get_last_time());
  const auto* spare = std::get_if<SpareMember>(&hard_state.lifecycle);
  is_spare_ = spare != nullptr && !spare->state.empty();
  // No shard starts before the first entries are durable, so one with a torn write never existed.
  const NodeId founder_id = hard_state.term == kBootstrapTerm ? hard_state.voted_for : NodeId{};
  if (!hard_state.shard_id || (is_log_empty && founder_id && hard_state.is_active())) {
    return;
  }
  is_awaiting_founder_ =
      founder_id && founder_id != hard_state.node_id && log_.get_last().term == kBootstrapTerm;
  is_configured_ = true;
  log_.get_writer().restore_hard_state(hard_state);
  for (const MemberAddress& moved : hard_state.moved_members) {
    log_.merge_address(moved);
  }
  // The log can hold the later epoch of another process.
  messenger_.set_held_epoch(hard_state.get_address_epoch());
  if (log_.get_last().term > hard_state.term) {
    log_.set_term(log_.get_last().term, hard_state.node_id);  // A damaged disk lost the term.
  }
  if (is_discarded()) {
    log_warning("{}", describe_unavailability());
  } else if (trust != DiskTrust::kVerified || !hard_state.is_active()) {
    const auto* recovering = std::get_if<RecoveringMember>(&hard_state.lifecycle);
    RecoveringMember state = recovering != nullptr ? *recovering : RecoveringMember{};
    state.is_damaged = state.is_damaged || trust == DiskTrust::kDamaged;
    start_recovery(state);
    if (const auto* stopped = std::get_if<StoppedMember>(&hard_state.lifecycle);
        stopped != nullptr && stopped->last == log_.get_last() && !recovery_->is_damaged()) {
      recovery_->set_clean_stop(stopped->stop);
    }
    recovery_->record_start();
    log_warning(
        "recovering because the data directory {}",
        recovery_->is_damaged() ? "has lost data" : "may be an old copy, as after a reboot");
  }
  if (!is_discarded()) {
    adopt_address_changes();
  }
}

void RaftNode::join_shard(ShardId shard_id) {
  log_info("joining shard {} as node {}", format_identifier(shard_id),
           format_identifier(initial_node_id_));
  log_.get_writer().modify_hard_state() = {shard_id, initial_node_id_};
  messenger_.set_held_epoch(AddressEpoch{});
  is_configured_ = true;
  recovery_.reset();
}

// This drops an adopted identity, which must not reach the disk before recovery confirms it.
void RaftNode::store_spare_state(std::string state) {
  SLOTKV_CHECK(!is_configured_);
  recovery_.reset();
  messenger_.set_held_epoch(std::nullopt);
  is_spare_ = !state.empty();
  log_.get_writer().modify_hard_state() = {.lifecycle = SpareMember{std::move(state)}};
}

Status RaftNode::request_bootstrap(ShardId shard_id, NodeId founder_id, std::vector<Member> members,
                                   std::string_view effects) {
  if (is_configured_ || bootstrap_request_) {
    const ShardId own_id =
        is_configured_ ? log_.get_hard_state().shard_id : bootstrap_request_->shard_id;
    if (own_id == shard_id) {
      return {};
    }
    return make_error("ERR this node already belongs to shard {}", format_identifier(own_id));
  }
  if (!shard_id) {
    return make_error("ERR the shard ID must not be zero");
  }
  if (log_.get_last().index != LogIndex{}) {
    return make_error("ERR the data directory holds data of another shard");
  }
  SLOTKV_RETURN_IF_ERROR(validate_members(members));
  if (!Membership{.members = members}.has_voter(initial_node_id_)) {
    return make_error("ERR the voters do not include this node, {} at {}",
                      format_identifier(initial_node_id_),
                      format_endpoint(address_.get_client_endpoint()));
  }
  bootstrap_request_ =
      BootstrapRequest{shard_id, founder_id, std::move(members), std::string(effects)};
  return {};
}

// The membership comes second and commits both entries, so no shard exists without its effects.
// Every member stores the same bytes. The vote names the founder, which alone campaigns.
void RaftNode::bootstrap_shard(BootstrapRequest request) {
  join_shard(request.shard_id);
  is_awaiting_founder_ = request.founder_id != initial_node_id_;
  log_.set_term(kBootstrapTerm, request.founder_id);
  log_.append_entry(log_.make_effects_entry(UnixTime{}, request.effects));
  log_.append_membership(
      UnixTime{},
      {.members = std::move(request.members), .format_version = config_.initial_format_version},
      /*is_self_committing=*/true);
}

Status RaftNode::request_leadership_transfer(NodeId successor_id) {
  if (leader_) {
    return leader_->request_leadership_transfer(successor_id);
  }
  if (successor_id != get_node_id()) {
    return make_error("ERR this node is not the primary of its shard");
  }
  if (get_serving_role() != ServingRole::kReplica || follower_.find_leader() == nullptr) {
    return make_error("ERR this node is not in sync with a primary");
  }
  if (!log_.get_committed_membership().has_voter(successor_id)) {
    return make_error("ERR this node is a learner and cannot become the primary");
  }
  if (const Impairment impairment = health_.get_impairment(successor_id);
      impairment != Impairment::kNone) {
    return make_error("ERR this node is {} and would not stay the primary",
                      impairment == Impairment::kDraining ? "draining" : "slow");
  }
  requested_term_ = log_.get_term() + 1;
  follower_.request_leadership();
  return {};
}

Status RaftNode::request_forced_recovery(ForcedRecovery request) {
  if (leader_ && leader_->is_waiting_for_zone()) {
    log_warning("recovery was forced: one zone acknowledges writes until the repair has ended");
    zone_rule_.is_waived = true;
    return {};
  }
  if (!is_configured_ && !recovery_) {
    return make_error("ERR this node does not belong to a shard");
  }
  if (!leader_ && follower_.find_leader() == nullptr) {
    force_request_ = std::move(request);
    was_forced_ = true;
  } else if (!was_forced_) {
    return make_error("ERR the shard has a primary and needs no forced recovery");
  }
  return {};
}

void RaftNode::force_recovery(ForcedRecovery request) {
  is_awaiting_founder_ = false;
  if (!recovery_) {
    start_recovery({});
    messenger_.set_held_epoch(log_.get_address_epoch());
    is_recovery_optional_ = true;
  }
  election_.cancel_campaign();
  recovery_->request_forced_completion(std::move(request));
}

void RaftNode::leave_term(std::string_view reason) {
  if (leader_) {
    step_down(reason);
  }
  recovery_.reset();
  election_.cancel_campaign();
  follower_.suspect_leader();
  fetch_responder_.cancel_snapshots();
}

void RaftNode::record_clean_stop() {
  const ShardPeer* leader = follower_.find_leader();
  if (!recovery_ && log_.has_state() && leader != nullptr &&
      stop_witness_.has_replied(leader->incarnation) && forms_blocking_pair(log_, leader->id)) {
    log_info("a voter is down: {} will confirm this clean stop at the next start",
             format_endpoint(leader->endpoint));
    leave_term("it is stopping");
    log_.get_writer().modify_hard_state().lifecycle =
        StoppedMember{{messenger_.get_incarnation(), leader->incarnation}, log_.get_last()};
  }
}

void RaftNode::query_member_at(NodeId id, const Endpoint& endpoint) {
  if (is_configured_ && !is_inactive() && id != get_node_id()) {
    address_exchange_.request_addresses({id, endpoint});
  }
}

// If the shard knows this node at another address or under a later epoch, another process may have
// voted in its name. So the node continues as a new incarnation with an old disk.
void RaftNode::adopt_address_changes() {
  const bool has_moved = is_configured_ && address_exchange_.has_moved(address_);
  if (has_moved || messenger_.is_displaced()) {
    RecoveringMember state = recovery_ ? recovery_->get_state() : RecoveringMember{};
    state.has_moved = state.has_moved || has_moved;
    leave_term("the shard knows another process as this member");
    stop_witness_ = {};
    start_recovery(state);
    if (has_moved) {
      claim_epoch();
    } else {
      log_warning("recovering because another process has run as this member");
      messenger_.set_incarnation(IncarnationId{random_() | 1});
    }
    if (is_configured_) {
      recovery_->record_start();
    }
  }
  if (is_configured_ && log_.get_hard_state().moved_members != log_.get_addresses().get_members()) {
    log_.get_writer().modify_hard_state().moved_members = log_.get_addresses().get_members();
  }
}

void RaftNode::discard_node(std::string_view removal_record) {
  leave_term("it was discarded");
  log_.get_writer().modify_hard_state().lifecycle = DiscardedMember{std::string(removal_record)};
  log_warning("{}", describe_unavailability());
}

std::optional<std::string_view> RaftNode::find_removal_record() const {
  const auto* discarded = std::get_if<DiscardedMember>(&log_.get_hard_state().lifecycle);
  if (discarded == nullptr) [[likely]] {
    return std::nullopt;
  }
  return discarded->removal_record;
}

bool RaftNode::is_founding_process() const {
  return log_.get_node_id() == initial_node_id_ &&
         log_.get_committed_membership().position.term == kBootstrapTerm;
}

void RaftNode::step_down(std::string_view reason) {
  log_warning("no longer the primary of term {}: {}", log_.get_term().value, reason);
  const bool was_established = leader_->is_established();
  last_round_ = leader_->get_status().last_round;
  if (shard_clock_.has_missed_pause() ||
      (shard_clock_.is_pause_suspected() && shard_clock_.is_disputed())) {
    log_.discard_replies();  // A successor may commit their entries.
    if (was_established && log_.has_proposals()) {
      outdated_term_ = log_.get_term();
    }
  }
  leader_.reset();
  follower_.reset_lag();
  if (was_established) {
    log_.roll_back_proposals();
  }
  election_.handle_leader_contact(config_.get_response_timeout());
}

void RaftNode::handle_peer_disconnect(const Endpoint& peer) {
  const ShardPeer* leader = follower_.find_leader();
  if (leader_) {
    leader_->handle_disconnect(peer);
  } else if (leader != nullptr && leader->endpoint == peer) {
    log_warning("the link to the primary {} was reset", format_endpoint(peer));
    follower_.suspect_leader();
    election_.expire_timer();
  }
}

void RaftNode::handle_peer_progress(const Endpoint& peer) {
  const ShardPeer* leader = follower_.find_leader();
  if (leader != nullptr && leader->endpoint == peer) {
    follower_.handle_leader_activity();
    election_.handle_leader_activity();
  }
}

void RaftNode::handle_peer_busy(const Endpoint& peer) {
  health_.handle_busy_member(peer);
  if (leader_) {
    leader_->handle_busy_member(peer);
  } else {
    handle_peer_progress(peer);
  }
}

void RaftNode::handle_disk_completion(const DiskCompletion& completion) {
  disk_.record_completion(completion);
  if (completion.lane == DiskLane::kLog) {
    log_.handle_write_completion(completion, clock_.get_time());
    if (leader_) {
      leader_->advance_commit();
    }
  }
  checkpoint_output_.handle_completion(completion);
  if (get_serving_role() == ServingRole::kReplica) {
    follower_.flush_output(/*is_serving=*/true);  // The acknowledgement precedes the batch.
  }
}

// The leader may be waiting for the credit, and has then nothing to send that would get a reply.
void RaftNode::record_free_disk_bytes(uint64_t byte_count, uint64_t min_free_bytes) {
  if (!leader_ && follower_.find_leader() == nullptr) {
    disk_budget_.request_log_bytes(0);
  }
  const LogSpace old_space = disk_budget_.get_log_space().value_or(LogSpace{});
  disk_budget_.record_free_bytes(byte_count, min_free_bytes);
  checkpointer_.record_free_disk_bytes(byte_count);
  const LogSpace space = disk_budget_.get_log_space().value_or(LogSpace{});
  const uint64_t requested_bytes = disk_budget_.get_requested_bytes();
  if (!leader_ &&
      ((old_space.write_bytes < requested_bytes && space.write_bytes >= requested_bytes) ||
       (old_space.catch_up_bytes < requested_bytes && space.catch_up_bytes >= requested_bytes))) {
    follower_.request_reply();
  }
}

void RaftNode::start_recovery(RecoveringMember state) {
  is_recovery_optional_ = false;
  messenger_.set_held_epoch(std::nullopt);
  recovery_.emplace(config_, clock_, log_, messenger_, shard_clock_, evidence_, state,
                    [this] { claim_epoch(); });
}

// A new incarnation drops the replies to earlier probes.
void RaftNode::claim_epoch() {
  messenger_.set_incarnation(IncarnationId{random_() | 1});
  address_exchange_.claim_address(address_, random_);
}

void RaftNode::run_recovery() {
  recovery_->run_timers(follower_.find_leader() != nullptr);
  // Recovery stores an adopted identity once the other voters or an operator have confirmed it.
  is_configured_ = is_configured_ || !log_.get_hard_state().is_active();
  if (recovery_->is_complete()) {
    recovery_.reset();
    address_exchange_.clear_refusals();
  } else if (is_recovery_optional_ && is_probing() && !recovery_->has_force_request()) {
    recovery_.reset();  // The shard has a primary, and this node's log and votes are intact.
  }
}

void RaftNode::run_leader() {
  if (shard_clock_.has_missed_pause()) [[unlikely]] {
    return step_down("its clocks have missed a pause");
  }
  if (leader_->is_heartbeat_due()) {
    if (!leader_->has_active_quorum()) {
      step_down("no quorum acknowledges it");
      election_.expire_timer();  // Its pre-vote tells any follower that still hears it.
      return;
    }
    if (const Status status = leader_->check_write_progress(); !status) {
      step_down(status.get_error().message);
      return;
    }
  }
  leader_->run_timers();
}

// A new leader must keep an entry only because an earlier one may have committed it. These entries
// are of the directly preceding term, whose leader was this process, so none has.
void RaftNode::discard_outdated_entries() {
  if (outdated_term_ && *outdated_term_ + 1 == log_.get_term()) {
    log_warning(
        "discarding the writes that may have followed a pause: commit_index={} last_index={}",
        log_.get_commit().index.value, log_.get_last().index.value);
    log_.truncate_after(log_.get_commit().index);
  }
}

void RaftNode::run_timers() {
  if (std::exchange(is_clean_stop_requested_, false)) [[unlikely]] {
    record_clean_stop();
  }
  if (!is_inactive() &&
      (messenger_.is_displaced() || (is_configured_ && log_.take_address_change()))) [[unlikely]] {
    adopt_address_changes();
  }
  snapshot_receiver_.run_timers();
  if (const ShardPeer* leader = follower_.find_leader(); leader && election_.is_timer_expired()) {
    log_warning("the primary {} is silent", format_endpoint(leader->endpoint));
    follower_.suspect_leader();
  }
  if (recovery_) {
    run_recovery();
  }
  if (!recovery_ && !leader_ && !is_inactive()) {
    election_.run_timers();
    if (election_.has_won()) {
      election_.cancel_campaign();
      fetch_responder_.cancel_snapshots();
      discard_outdated_entries();
      leader_.emplace(config_, clock_, log_, messenger_, shard_clock_, disk_health_, health_,
                      disk_budget_, zone_rule_, last_round_);
    }
  }
  if (health_.is_sample_due() && !is_discarded()) {
    health_.take_sample(find_leader(), find_primary());
  }
  if (leader_) {
    run_leader();
    if (outdated_term_ == log_.get_term() && election_.is_eligible()) [[unlikely]] {
      election_.start_election();  // Any other successor would commit those proposals.
    }
  }
}

void RaftNode::flush_output() {
  has_unflushed_message_ = false;
  if (bootstrap_request_) {
    bootstrap_shard(*std::exchange(bootstrap_request_, std::nullopt));
  }
  if (force_request_) {
    force_recovery(*std::exchange(force_request_, std::nullopt));
  }
  if (leader_) {
    advance_replacement(*leader_, get_node_id(), evidence_);
    advance_suspension(*leader_, log_);
    leader_->flush_output();
  } else if (!is_inactive()) {
    if (recovery_) {
      recovery_->flush_output(follower_.find_leader() != nullptr);
    }
    follower_.flush_output(get_serving_role() == ServingRole::kReplica);
    election_.flush_output();
    fetch_responder_.flush_output();
    snapshot_receiver_.flush_output();
  } else {
    fetch_responder_.cancel_snapshots();  // Their timers would stay due.
  }
  log_.get_writer().submit_next_request(clock_.get_time());
  if (is_configured_) {
    // The log does not grow meanwhile, and a checkpoint would take CPU time from the snapshot.
    checkpointer_.set_suspended(leader_ && leader_->is_waiting_for_snapshot());
    checkpointer_.flush_output();
  }
  log_.trim_entries(leader_ ? leader_->get_status().trim_index : follower_.get_trim_index(),
                    config_.max_backlog_bytes);
}

void RaftNode::flush_commit_output() {
  if (!leader_) {
    follower_.flush_output(/*is_serving=*/true);
  }
  log_.get_writer().submit_early_request(clock_.get_time());
}

bool RaftNode::needs_full_flush() const {
  return leader_ || has_unflushed_message_ || !log_.get_writer().is_hard_state_durable() ||
         log_.get_writer().get_next_wakeup() != MonotonicTime::max() ||
         checkpoint_output_.get_phase() != CheckpointOutput::Phase::kClosed ||
         disk_budget_.is_tight() || disk_budget_.get_log_space();
}

MonotonicTime RaftNode::get_next_wakeup() const {
  return clock_.compute_wakeup(
      std::min({leader_ ? leader_->get_next_wakeup() : election_.get_next_wakeup(),
                recovery_ ? recovery_->get_next_wakeup() : MonotonicTime::max(),
                log_.get_writer().get_next_wakeup(), checkpointer_.get_next_wakeup(),
                is_discarded() ? MonotonicTime::max() : health_.get_next_wakeup(),
                fetch_responder_.get_next_wakeup()}));
}

ServingRole RaftNode::get_serving_role() const {
  if (leader_) {
    return leader_->is_serving() ? ServingRole::kPrimary : ServingRole::kUnavailable;
  }
  if (!is_configured_) {
    return ServingRole::kUnconfigured;
  }
  const bool can_serve = !recovery_ && !is_inactive() && log_.has_state() &&
                         follower_.is_current() && log_.find_member(log_.get_node_id()) != nullptr;
  return can_serve ? ServingRole::kReplica : ServingRole::kUnavailable;
}

std::string RaftNode::describe_unavailability() const {
  const ServingRole role = get_serving_role();
  if (role == ServingRole::kPrimary || role == ServingRole::kReplica) {
    return {};
  }
  if (is_discarded()) {
    return "this node was removed from the cluster; empty its data directory to reuse it";
  }
  if (is_stopped()) {
    return "this node is stopping";
  }
  if (is_awaiting_founder_) {
    return "waiting for the first primary of its new shard; if the command that creates the shard "
           "has ended, repeat it";
  }
  if (is_probing() && address_exchange_.is_refused()) {
    return "the data directory is a copy of a member that still runs elsewhere; stop this node, "
           "and empty its data directory to reuse it";
  }
  if (recovery_) {
    return "recovering: " + recovery_->get_status();
  }
  if (!is_configured_) {
    return "this node does not belong to a shard";
  }
  if (leader_) {
    return std::string(leader_->describe_unavailability());
  }
  if (!log_.has_state()) {
    return snapshot_receiver_.is_receiving() ? "receiving a snapshot" : "waiting for a snapshot";
  }
  if (log_.get_commit().index != LogIndex{} && log_.find_member(get_node_id()) == nullptr) {
    return "this node is not in its shard's membership";
  }
  if (follower_.find_leader() != nullptr) {
    return format_text("catching up with the primary: commit_index={}",
                       log_.get_commit().index.value);
  }
  if (const Suspension* suspension = log_.find_suspension()) {
    return format_text(
        "no primary is known: waiting for a quorum of voters, of which {} is suspended",
        format_endpoint(log_.find_member(suspension->voter_id)->address.get_client_endpoint()));
  }
  return "no primary is known: waiting for a quorum of voters";
}

NodeId RaftNode::select_survivor(const Membership& membership) const {
  const Suspension& suspension = *membership.suspension;
  if (find_decisions(log_.get_survivor_decisions(), suspension).count_decisions(suspension) ==
          suspension.witnesses.size() ||
      is_inactive() || follower_.find_leader() != nullptr || !election_.is_eligible()) {
    return {};
  }
  const bool is_probed = clock_.get_time() < probe_expiry_time_;
  if (leader_) {
    return select_leaders_survivor(*leader_, membership, is_probed);
  }
  return is_probed && membership.has_required_voter(get_node_id())
             ? get_node_id()
             : election_.select_survivor(membership);
}

std::vector<SurvivorProposal> RaftNode::list_survivor_proposals() const {
  if (recovery_) {
    return recovery_->list_survivor_proposals();
  }
  std::vector<SurvivorProposal> proposals;
  for (const Membership* membership :
       {&log_.get_latest_membership(), &log_.get_committed_membership()}) {
    if (membership->suspension &&
        (proposals.empty() || proposals.front().suspension.id != membership->suspension->id)) {
      proposals.push_back({*membership->suspension, select_survivor(*membership)});
    }
  }
  return proposals;
}

const Member* RaftNode::find_primary() const {
  if (leader_) {
    return log_.find_member(log_.get_node_id());
  }
  const ShardPeer* leader = follower_.find_leader();
  return leader != nullptr ? log_.find_member(leader->id) : nullptr;
}

}  // namespace slotkv
