#include "replication/append_stream.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr int kRoundTripsPerTimeout = 4;
constexpr int kRoundTripSmoothing = 8;
constexpr int kMaxTimeoutMultiplier = 8;
constexpr Duration kMaxConfirmedClockLag = 100ms;
// Beyond this size, the cost of a message is negligible beside that of its bytes.
constexpr size_t kMaxCoalescedBytes = 128 * kKiB;
constexpr int kMaxCoalescedIntervalCount = 4;

}  // namespace

AppendStream::AppendStream(ReplicationContext& context, const Member& member)
    : context_(context),
      peer_{member.id, member.address.get_peer_endpoint()},
      stream_id_(context.allocate_exchange_id()),
      first_valid_stream_id_(stream_id_),
      sent_index_(context.log.get_last().index),
      window_index_(sent_index_),
      resume_index_(context.log.get_entries().get_base().index),
      last_reply_time_(context.now) {}

Duration AppendStream::get_timeout() const {
  const ReplicationConfig& config = context_.config;
  return std::clamp(config.heartbeat_interval + kRoundTripsPerTimeout * smoothed_round_trip_,
                    config.election_timeout, kMaxTimeoutMultiplier * config.election_timeout) +
         context_.timeout_extension;
}

bool AppendStream::is_lagging() const {
  const MemoryLog& entries = context_.log.get_entries();
  const LogIndex commit_index = context_.log.get_commit().index;
  return window_index_ >= entries.get_base().index && window_index_ < commit_index &&
         entries.count_bytes(window_index_, commit_index) >
             2 * context_.config.max_inflight_bytes &&
         is_replicating() && last_reply_ && last_reply_->is_disk_healthy;
}

void AppendStream::handle_incarnation(IncarnationId incarnation) {
  needs_heartbeat_ = true;
  if (incarnation == peer_.incarnation) {
    return;
  }
  peer_.incarnation = incarnation;
  stream_id_ = first_valid_stream_id_ = context_.allocate_exchange_id();
  match_index_ = {};
  barrier_ = {};
  is_clock_confirmed_ = false;
  last_reply_.reset();
  snapshot_.reset();
  snapshot_backoff_.clear_failures();
}

void AppendStream::handle_disconnect() {
  // One immediate attempt reconnects to a live member. A dead one then gets only heartbeats.
  needs_heartbeat_ = needs_heartbeat_ || !is_disconnected_;
  is_disconnected_ = true;
}

bool AppendStream::handle_reply(IncarnationId incarnation, const AppendReply& reply) {
  const LogIndex last_index = context_.log.get_last().index;
  if (reply.stream_id < first_valid_stream_id_ || reply.match_index > last_index) {
    return false;
  }
  if (peer_.incarnation && peer_.incarnation != incarnation) {
    handle_incarnation(incarnation);
    return false;
  }
  peer_.incarnation = incarnation;
  last_reply_ = reply;
  last_reply_time_ = context_.now;
  is_disconnected_ = false;
  is_clock_confirmed_ = context_.clock.is_confirmed() &&
                        context_.clock.get_time() - reply.shard_time <= kMaxConfirmedClockLag;
  if (reply.send_time) {
    const Duration sample =
        std::clamp(context_.reading.monotonic - *reply.send_time, {}, get_timeout());
    smoothed_round_trip_ += (sample - smoothed_round_trip_) / kRoundTripSmoothing;
  }
  if (reply.round > acknowledged_round_ || reply.match_index > match_index_) {
    wait_start_time_.reset();
  }
  acknowledged_round_ = std::max(acknowledged_round_, reply.round);
  match_index_ = std::max(match_index_, reply.match_index);
  resume_index_ = std::max(resume_index_, match_index_);
  window_index_ = std::max(window_index_, reply.match_index);
  sent_index_ = std::max(sent_index_, window_index_);
  update_wait_start_time();
  if (reply.stream_id == stream_id_) {
    if (reply.is_rejected && !snapshot_) {
      rewind_stream(reply);
    } else if (!reply.is_rejected && reply.send_time) {
      has_common_position_ = true;
    }
  }
  return true;
}

void AppendStream::grant_barrier(BarrierId barrier) {
  if (barrier > barrier_) {
    barrier_ = barrier;
    barrier_index_ = context_.log.get_last().index + 1;
  }
}

// A log that ends in a conflict still matches at its commit position, so one step suffices.
void AppendStream::rewind_stream(const AppendReply& reply) {
  const MemoryLog& entries = context_.log.get_entries();
  const LogPosition common = entries.contains(reply.last) ? reply.last : reply.commit;
  stream_id_ = context_.allocate_exchange_id();
  if (reply.has_state && entries.contains(common)) {
    sent_index_ = resume_index_ = common.index;
    window_index_ = std::min(common.index, reply.durable_index);
    has_common_position_ = needs_heartbeat_ = true;
    return;
  }
  // Heartbeats now name the base. A member that has it accepts them and refuses the snapshot.
  sent_index_ = window_index_ = {};
  has_common_position_ = false;
  if (reply.is_disk_healthy && context_.now >= snapshot_backoff_.get_retry_time()) {
    snapshot_.emplace(context_, peer_, reply.commit);
  }
}

void AppendStream::handle_snapshot_reply(const SnapshotReply& reply) {
  if (snapshot_) {
    snapshot_->handle_reply(reply);
  }
}

void AppendStream::advance_snapshot() {
  snapshot_->flush_output();
  const SnapshotOutcome outcome = snapshot_->get_outcome();
  // Until the member has discarded its state, it may turn out to have the base.
  const bool is_accepted = last_reply_ && !last_reply_->has_state;
  resume_index_ =
      std::max(resume_index_, is_accepted ? snapshot_->get_resume_index()
                                          : context_.log.get_entries().get_base().index);
  if (snapshot_->record_outcome(snapshot_backoff_)) {
    snapshot_.reset();
    stream_id_ = context_.allocate_exchange_id();
    // After a failure, the first periodic heartbeat after the backoff starts another attempt.
    needs_heartbeat_ = needs_heartbeat_ || outcome == SnapshotOutcome::kInstalled;
  }
}

bool AppendStream::can_send_entries() const {
  const MemoryLog& entries = context_.log.get_entries();
  return sent_index_ < entries.get_last().index && is_replicating() &&
         window_index_ >= entries.get_base().index &&
         entries.count_bytes(window_index_, sent_index_) < context_.config.max_inflight_bytes;
}

bool AppendStream::needs_round() const {
  return sent_round_ < context_.last_round && is_responsive() &&
         (context_.log.get_latest_membership().has_voter(peer_.id) ||
          context_.log.get_committed_membership().has_voter(peer_.id));
}

void AppendStream::update_wait_start_time() {
  if (!wait_start_time_ && (match_index_ < sent_index_ || acknowledged_round_ < sent_round_)) {
    wait_start_time_ = context_.now;
  }
}

MonotonicTime AppendStream::schedule_commit_notification() {
  const LogIndex commit_index = std::min(context_.log.get_commit().index, sent_index_);
  if (commit_index <= sent_commit_index_ || !is_replicating()) {
    return MonotonicTime::max();
  }
  const Duration delay =
      is_barrier_waiting() ? Duration{} : context_.config.commit_notification_delay;
  commit_notification_time_ = std::min(commit_notification_time_, context_.now + delay);
  return commit_notification_time_;
}

MonotonicTime AppendStream::compute_send_time() {
  const bool has_entries = can_send_entries();
  if (!has_entries && !needs_round()) {
    return schedule_commit_notification();
  }
  const MemoryLog& entries = context_.log.get_entries();
  const bool is_urgent =
      is_eager_ || is_barrier_waiting() ||
      (has_entries && entries.count_bytes(sent_index_, entries.get_last().index) >=
                          std::min(kMaxCoalescedBytes, context_.config.max_append_bytes));
  const Duration interval = context_.config.coalescing_interval;
  return is_urgent ? context_.now
                   : std::clamp(hedge_time_, last_send_time_ + interval,
                                last_send_time_ + kMaxCoalescedIntervalCount * interval);
}

void AppendStream::flush_output(bool is_established, bool should_campaign) {
  if (std::exchange(is_link_shared_, context_.is_link_shared(peer_)) && !is_link_shared_)
      [[unlikely]] {
    needs_heartbeat_ = true;  // The member rejects it if an agent has lost the last requests.
  }
  if (snapshot_) {
    advance_snapshot();
  }
  next_send_time_ = compute_send_time();
  if (needs_heartbeat_ || context_.now >= next_send_time_) {
    send_request(is_established, should_campaign);
    next_send_time_ = compute_send_time();
  }
}

void AppendStream::send_request(bool is_established, bool should_campaign) {
  const bool has_entries = can_send_entries();
  // A round that travels with entries is answered by their acknowledgement.
  const bool needs_reply = needs_heartbeat_ || (!has_entries && needs_round());
  const MemoryLog& entries = context_.log.get_entries();
  const LogIndex previous = std::max(sent_index_, entries.get_base().index);
  const AppendRequest request{
      .stream_id = stream_id_,
      .previous = entries.get_position(previous),
      .commit_index = context_.log.get_commit().index,
      .trim_index = context_.trim_index,
      .round = context_.last_round,
      .shard_time = context_.clock.get_time(),
      .election_timeout = get_timeout(),
      .send_time = needs_reply ? std::optional(context_.reading.monotonic) : std::nullopt,
      .barrier = barrier_,
      .barrier_index = barrier_index_,
      .is_clock_confirmed = is_clock_confirmed_,
      .is_established = is_established,
      .should_campaign = should_campaign,
      .clock_echo = needs_heartbeat_ ? context_.clock.make_echo(peer_.id, peer_.incarnation.value)
                                     : std::nullopt};
  if (has_entries) {
    const size_t window_bytes =
        context_.config.max_inflight_bytes - entries.count_bytes(window_index_, previous);
    sent_index_ =
        entries.find_batch_end(previous, std::min(window_bytes, context_.config.max_append_bytes));
  }
  context_.send_entries(peer_, request, previous, sent_index_);
  sent_round_ = request.round;
  sent_commit_index_ = std::min(request.commit_index, sent_index_);
  commit_notification_time_ = MonotonicTime::max();
  last_send_time_ = context_.now;
  needs_heartbeat_ = false;
  update_wait_start_time();
}

MonotonicTime AppendStream::get_next_wakeup() const {
  return std::min(next_send_time_, snapshot_ ? snapshot_->get_next_wakeup() : MonotonicTime::max());
}

}  // namespace slotkv
