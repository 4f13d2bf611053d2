#include "replication/replicator.h"

#include <algorithm>

namespace slotkv {
namespace {

// Beyond this size, the cost of a message is negligible beside that of its bytes.
constexpr size_t kMaxCoalescedBytes = 128 * kKiB;
constexpr int kMaxCoalescedIntervalCount = 4;
constexpr int kMaxSmallMessagesPerRoundTrip = 16;

}  // namespace

Replicator::Replicator(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
                       ShardMessenger& messenger, const ShardClock& shard_clock,
                       const LeaderStatus& leader, const Member& member)
    : config_(config),
      clock_(clock),
      log_(log),
      messenger_(messenger),
      shard_clock_(shard_clock),
      leader_(leader),
      peer_{member.id, member.address.get_peer_endpoint()},
      exchange_id_(messenger_.allocate_exchange_id()),
      first_valid_exchange_id_(exchange_id_),
      detector_(clock, config.heartbeat_interval, config.election_timeout),
      progress_(ReplicateState{log.get_last().index, log.get_last().index}),
      resume_index_(log.get_entries().get_base().index),
      address_epoch_(log.get_addresses().get_epoch(member.id)) {}

LogIndex Replicator::get_sent_index() const {
  const auto* state = std::get_if<ReplicateState>(&progress_);
  return state != nullptr ? state->sent_index : match_index_;
}

SnapshotSender* Replicator::find_snapshot_sender() const {
  const auto* state = std::get_if<SnapshotState>(&progress_);
  return state != nullptr ? state->sender.get() : nullptr;
}

bool Replicator::has_stopped_storing() const {
  const Duration fault_duration = clock_.get_time() - disk_fault_time_.value_or(clock_.get_time());
  return std::max(detector_.get_silence(), fault_duration) >= detector_.get_response_timeout();
}

bool Replicator::has_failed() const {
  return has_stopped_storing() || (last_reply_ && last_reply_->has_directory_fault);
}

bool Replicator::is_lagging() const {
  const auto* state = std::get_if<ReplicateState>(&progress_);
  const MemoryLog& entries = log_.get_entries();
  const LogIndex commit_index = log_.get_commit().index;
  if (lag_limiter_.is_exceeded(entries.get_last_offset())) [[unlikely]] {
    return true;
  }
  return state != nullptr && state->window_index < commit_index &&
         state->window_index >= entries.get_base().index &&
         entries.count_bytes(state->window_index, commit_index) > 2 * config_.max_inflight_bytes &&
         can_acknowledge() && (!is_throttled_ || get_log_space().is_worth_awaiting);
}

LogSpace Replicator::get_log_space_after(LogIndex index) const {
  if (!has_limited_space()) [[likely]] {
    return {};
  }
  LogSpace space = *last_reply_->log_space;
  const MemoryLog& entries = log_.get_entries();
  const LogIndex known_index = entries.contains(last_reply_->last)
                                   ? last_reply_->last.index
                                   : std::max(match_index_, entries.get_base().index);
  const uint64_t used_bytes = known_index < index ? entries.count_bytes(known_index, index) : 0;
  space.write_bytes = subtract_saturating(space.write_bytes, used_bytes);
  space.catch_up_bytes = subtract_saturating(space.catch_up_bytes, used_bytes);
  return space;
}

uint64_t Replicator::count_excess_entry_bytes() const {
  const MemoryLog& entries = log_.get_entries();
  const LogIndex index = get_sent_index();
  if (!has_limited_space() || !is_replicating() || index < entries.get_base().index ||
      index >= entries.get_last().index) [[likely]] {
    return 0;
  }
  const uint64_t entry_bytes = entries.count_bytes(index, index + 1);
  return entry_bytes > get_log_space_after(index).catch_up_bytes ? entry_bytes : 0;
}

uint64_t Replicator::get_requested_log_bytes() const {
  return has_limited_space() ? std::max(leader_.requested_log_bytes, count_excess_entry_bytes())
                             : 0;
}

// A paused member gets no deletions either. It needs a snapshot if it has lost its state, or if
// only the smaller state of the leader fits on its disk.
bool Replicator::should_replace_state(const AppendReply& reply) const {
  if (!is_paused_ || !reply.log_space || !reply.is_disk_healthy || is_sending_snapshot() ||
      clock_.get_time() < snapshot_backoff_.get_retry_time()) [[likely]] {
    return false;
  }
  const LogSpace& space = *reply.log_space;
  const uint64_t state_bytes = log_.get_state_bytes();
  const bool has_shrunk = state_bytes < space.state_bytes - space.state_bytes / 8 &&
                          reply.last.index < log_.get_commit().index && !space.is_reclaiming;
  return state_bytes < space.available_bytes && (!reply.has_state || has_shrunk);
}

size_t Replicator::count_inflight_bytes() const {
  const auto* state = std::get_if<ReplicateState>(&progress_);
  const MemoryLog& entries = log_.get_entries();
  return state != nullptr && state->window_index >= entries.get_base().index
             ? entries.count_bytes(state->window_index, state->sent_index)
             : 0;
}

void Replicator::handle_incarnation(IncarnationId incarnation) {
  needs_heartbeat_ = true;
  if (incarnation == peer_.incarnation) {
    return;
  }
  peer_.incarnation = incarnation;
  exchange_id_ = first_valid_exchange_id_ = messenger_.allocate_exchange_id();
  match_index_ = {};
  barrier_ = {};
  last_reply_.reset();
  if (is_sending_snapshot()) {
    progress_ = ProbeState{};
  }
  snapshot_backoff_.clear_failures();
}

void Replicator::discard_outdated_acknowledgements() {
  const AddressEpoch epoch = log_.get_addresses().get_epoch(peer_.id);
  if (std::exchange(address_epoch_, epoch) != epoch) {
    match_index_ = {};
    acknowledged_round_ = {};
  }
}

void Replicator::handle_disconnect() {
  // One immediate attempt reconnects to a live member. A dead one then gets only heartbeats.
  needs_heartbeat_ = needs_heartbeat_ || !detector_.is_disconnected();
  detector_.record_disconnect();
}

bool Replicator::handle_reply(IncarnationId incarnation, const AppendReply& reply) {
  const LogIndex last_index = log_.get_last().index;
  if (reply.exchange_id < first_valid_exchange_id_ || reply.match_index > last_index) {
    return false;
  }
  if (peer_.incarnation && peer_.incarnation != incarnation) {
    handle_incarnation(incarnation);
    return false;
  }
  peer_.incarnation = incarnation;
  last_reply_ = reply;
  if (reply.is_disk_healthy) [[likely]] {
    disk_fault_time_.reset();
  } else if (!disk_fault_time_) {
    disk_fault_time_ = clock_.get_time();
  }
  // No decision may count on a paused member, just as on one whose log writes fail.
  last_reply_->is_disk_healthy =
      reply.is_disk_healthy && !(is_paused_ && reply.is_disk_space_critical);
  if (reply.profile) [[unlikely]] {
    profile_ = reply.profile;
  }
  if (!reply.moved_members.empty()) [[unlikely]] {
    address_digest_ = compute_address_digest(reply.moved_members);
  }
  detector_.record_message();
  if (reply.send_time) {
    detector_.record_round_trip(clock_.get_reading().monotonic - *reply.send_time);
  }
  if (reply.round > acknowledged_round_ || reply.match_index > match_index_) {
    wait_start_time_.reset();
  }
  acknowledged_round_ = std::max(acknowledged_round_, reply.round);
  match_index_ = std::max(match_index_, reply.match_index);
  resume_index_ = std::max(resume_index_, match_index_);
  update_progress(*last_reply_);
  if (should_replace_state(reply)) [[unlikely]] {
    exchange_id_ = messenger_.allocate_exchange_id();
    progress_ = SnapshotState{std::make_unique<SnapshotSender>(config_, clock_, log_, messenger_,
                                                               peer_, log_.get_commit())};
  }
  update_wait_start_time();
  return true;
}

void Replicator::update_progress(const AppendReply& reply) {
  const bool is_current = reply.exchange_id == exchange_id_ && !is_sending_snapshot();
  if (is_current && reply.is_rejected) {
    rewind_replicator(reply);
  } else if (auto* state = std::get_if<ReplicateState>(&progress_)) {
    record_lag(state->window_index, reply.match_index);
    state->window_index = std::max(state->window_index, reply.match_index);
    state->sent_index = std::max(state->sent_index, state->window_index);
  } else if (is_current && reply.send_time) {
    progress_ = ReplicateState{match_index_, match_index_};
  }
}

void Replicator::record_lag(LogIndex old_index, LogIndex new_index) {
  const MemoryLog& entries = log_.get_entries();
  if (new_index > old_index && old_index >= entries.get_base().index &&
      log_.get_committed_membership().has_voter(peer_.id)) {
    const LogIndex commit_index = std::max(log_.get_commit().index, new_index);
    lag_limiter_.record_progress(clock_.get_time(), entries.count_bytes(old_index, new_index),
                                 entries.count_bytes(new_index, commit_index),
                                 entries.get_last_offset());
  }
}

void Replicator::set_paused(bool is_paused) {
  // A member that accepts a snapshot discards its state, and can then write no checkpoint.
  if (is_paused && is_sending_snapshot() && last_reply_->has_state && !is_paused_) {
    exchange_id_ = messenger_.allocate_exchange_id();
    progress_ = ProbeState{};
  }
  is_paused_ = is_paused;
}

void Replicator::grant_barrier(BarrierId barrier) {
  if (barrier > barrier_) {
    barrier_ = barrier;
    barrier_index_ = log_.get_last().index + 1;
  }
}

// A log that ends in a conflict still matches at its commit position, so one step suffices.
void Replicator::rewind_replicator(const AppendReply& reply) {
  const MemoryLog& entries = log_.get_entries();
  const LogPosition common = entries.contains(reply.last) ? reply.last : reply.commit;
  exchange_id_ = messenger_.allocate_exchange_id();
  if (reply.has_state && entries.contains(common)) {
    progress_ = ReplicateState{.window_index = std::min(common.index, reply.durable_index),
                               .sent_index = common.index};
    resume_index_ = common.index;
    needs_heartbeat_ = true;
  } else if (reply.is_disk_healthy && clock_.get_time() >= snapshot_backoff_.get_retry_time()) {
    progress_ = SnapshotState{
        std::make_unique<SnapshotSender>(config_, clock_, log_, messenger_, peer_, reply.commit)};
  } else {
    progress_ = ProbeState{};
  }
}

void Replicator::handle_snapshot_reply(const SnapshotReply& reply) {
  if (auto* state = std::get_if<SnapshotState>(&progress_)) {
    state->sender->handle_reply(reply);
  }
}

void Replicator::advance_snapshot(SnapshotSender& sender) {
  sender.flush_output();
  // Until the member has discarded its state, it may turn out to have the base.
  const bool is_accepted = last_reply_ && !last_reply_->has_state;
  resume_index_ = std::max(
      resume_index_, is_accepted ? sender.get_resume_index() : log_.get_entries().get_base().index);
  if (sender.record_outcome(snapshot_backoff_)) {
    // A member that can take entries is probed at once. For any other, the first periodic heartbeat
    // after the backoff starts another attempt.
    needs_heartbeat_ = needs_heartbeat_ || sender.get_outcome() == SnapshotOutcome::kInstalled ||
                       (last_reply_ && !last_reply_->is_rejected);
    exchange_id_ = messenger_.allocate_exchange_id();
    progress_ = ProbeState{};
  }
}

bool Replicator::can_send_entries() const {
  const MemoryLog& entries = log_.get_entries();
  const auto* state = std::get_if<ReplicateState>(&progress_);
  return state != nullptr && state->sent_index < entries.get_last().index && is_responsive() &&
         !is_paused_ && !is_throttled_ && state->window_index >= entries.get_base().index &&
         entries.count_bytes(state->window_index, state->sent_index) < get_max_inflight_bytes();
}

// A member that is needed beyond its LogSpace must be able to report that it has begun to reclaim.
size_t Replicator::get_max_inflight_bytes() const {
  constexpr size_t kExcessWindowDivisor = 64;
  return lacks_space() ? std::max<size_t>(config_.max_inflight_bytes / kExcessWindowDivisor, 1)
                       : config_.max_inflight_bytes;
}

bool Replicator::needs_round() const {
  return sent_round_ < leader_.last_round && is_responsive() &&
         (log_.get_latest_membership().has_voter(peer_.id) ||
          log_.get_committed_membership().has_voter(peer_.id));
}

void Replicator::update_wait_start_time() {
  if (!wait_start_time_ && (match_index_ < get_sent_index() || acknowledged_round_ < sent_round_)) {
    wait_start_time_ = clock_.get_time();
  }
}

MonotonicTime Replicator::schedule_commit_notification() {
  const LogIndex commit_index = std::min(log_.get_commit().index, get_sent_index());
  if (commit_index <= sent_commit_index_ || !is_replicating()) {
    return MonotonicTime::max();
  }
  const Duration delay = is_barrier_waiting() ? Duration{} : config_.commit_notification_delay;
  commit_notification_time_ = std::min(commit_notification_time_, clock_.get_time() + delay);
  return commit_notification_time_;
}

// Congestion lengthens the round trip, and must get fewer packets rather than more hedges. A
// replicator with nothing in flight is not delayed, and a shared link is paced by the event loop.
MonotonicTime Replicator::compute_paced_send_time() const {
  return wait_start_time_ && !is_link_shared_
             ? last_send_time_ + detector_.get_smoothed_round_trip() / kMaxSmallMessagesPerRoundTrip
             : last_send_time_;
}

MonotonicTime Replicator::compute_send_time() {
  const bool has_entries = can_send_entries();
  if (!has_entries && !needs_round()) {
    return schedule_commit_notification();
  }
  const MemoryLog& entries = log_.get_entries();
  if (has_entries && entries.count_bytes(get_sent_index(), entries.get_last().index) >=
                         std::min(kMaxCoalescedBytes, config_.max_append_bytes)) {
    return clock_.get_time();
  }
  const Duration interval =
      is_eager_ || is_barrier_waiting() ? Duration{} : config_.coalescing_interval;
  return std::max(compute_paced_send_time(),
                  std::clamp(hedge_time_, last_send_time_ + interval,
                             last_send_time_ + kMaxCoalescedIntervalCount * interval));
}

void Replicator::flush_output(bool should_campaign) {
  if (SnapshotSender* sender = find_snapshot_sender()) {
    advance_snapshot(*sender);
  }
  if (lag_limiter_.has_limit() && has_stopped_storing()) [[unlikely]] {
    lag_limiter_.clear_limit();
  }
  lag_limiter_.update_limit(clock_.get_time(), log_.get_entries().get_last_offset());
  next_send_time_ = compute_send_time();
  needs_heartbeat_ = needs_heartbeat_ || get_requested_log_bytes() > sent_requested_bytes_;
  if (needs_heartbeat_ || clock_.get_time() >= next_send_time_) {
    send_request(should_campaign);
    next_send_time_ = compute_send_time();
  }
}

void Replicator::send_request(bool should_campaign) {
  const bool has_entries = can_send_entries();
  // A round that travels with entries is answered by their acknowledgement.
  const bool needs_reply = needs_heartbeat_ || (!has_entries && needs_round());
  const MemoryLog& entries = log_.get_entries();
  const LogIndex previous = std::max(get_sent_index(), entries.get_base().index);
  AppendRequest request{
      .exchange_id = exchange_id_,
      .previous = entries.get_position(previous),
      .commit_index = log_.get_commit().index,
      .trim_index = leader_.trim_index,
      .round = leader_.last_round,
      .shard_time = shard_clock_.get_time(),
      .election_timeout = detector_.get_timeout(),
      .send_time = needs_reply ? std::optional(clock_.get_reading().monotonic) : std::nullopt,
      .barrier = barrier_,
      .barrier_index = barrier_index_,
      .is_established = leader_.is_established,
      .should_campaign = should_campaign,
      .clock_echo = needs_heartbeat_ ? shard_clock_.make_echo(peer_.id, peer_.incarnation.value)
                                     : std::nullopt,
      .is_time_disputed = shard_clock_.is_disputed(),
      .address_digest = address_digest_};
  if (has_entries) {
    auto& state = std::get<ReplicateState>(progress_);
    const size_t window_bytes =
        get_max_inflight_bytes() - entries.count_bytes(state.window_index, previous);
    const uint64_t space_bytes =
        lacks_space() ? UINT64_MAX : get_log_space_after(previous).catch_up_bytes;
    state.sent_index = entries.find_batch_end(
        previous, std::min({window_bytes, config_.max_append_bytes, space_bytes}));
  }
  request.requested_log_bytes = sent_requested_bytes_ = get_requested_log_bytes();
  messenger_.send_entries(peer_, request, previous, get_sent_index());
  sent_round_ = request.round;
  sent_commit_index_ = std::min(request.commit_index, get_sent_index());
  commit_notification_time_ = MonotonicTime::max();
  last_send_time_ = clock_.get_time();
  if (std::exchange(needs_heartbeat_, false)) {
    is_link_shared_ = messenger_.is_link_shared(peer_);
  }
  update_wait_start_time();
}

MonotonicTime Replicator::get_next_wakeup() const {
  const SnapshotSender* sender = find_snapshot_sender();
  return std::min(next_send_time_,
                  sender != nullptr ? sender->get_next_wakeup() : MonotonicTime::max());
}

}  // namespace slotkv
