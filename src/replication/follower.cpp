#include "replication/follower.h"

#include <algorithm>

#include "replication/quorum.h"
#include "util/log.h"

namespace slotkv {

const ShardPeer* RaftFollower::find_leader() const {
  return session_.is_leader_alive && session_.term == log_.get_term() ? &session_.leader : nullptr;
}

bool RaftFollower::is_current() const {
  return lag_.is_current(clock_.get_reading(), config_.replica_read_timeout);
}

bool RaftFollower::is_lag_proven() const {
  return lag_.is_lag_proven(clock_.get_reading(), config_.replica_read_timeout);
}

BarrierId RaftFollower::request_barrier(BarrierKind kind) {
  (kind == BarrierKind::kReadIndex ? read_index_barriers_ : entry_barriers_)
      .request_barrier(++last_barrier_);
  lag_.record_barrier_request(last_barrier_, clock_.get_reading());
  return last_barrier_;
}

BarrierId RaftFollower::get_completed_barrier(BarrierKind kind) const {
  return (kind == BarrierKind::kReadIndex ? read_index_barriers_ : entry_barriers_).get_completed();
}

void RaftFollower::request_leadership() {
  session_.leadership_request_deadline = clock_.get_time() + config_.get_response_timeout();
  session_.needs_reply = true;
}

void RaftFollower::begin_session(const Endpoint& sender, const ReplicationHeader& header) {
  log_info("following {} in term {}", format_endpoint(sender), header.term.value);
  session_ = {.term = header.term, .leader = {header.sender_id, sender, header.sender_incarnation}};
  read_index_barriers_.discard_grants();
  entry_barriers_.discard_grants();
  lag_.discard_targets();
}

void RaftFollower::handle_append(const Endpoint& sender, const AppendRequest& request,
                                 ReplicationMessage& message, bool is_serving) {
  if (session_.term != message.header.term) {
    begin_session(sender, message.header);
  }
  session_.is_leader_alive = true;
  session_.activity_time = clock_.get_time();
  if (request.clock_echo) {
    session_.round_trip = request.clock_echo->round_trip;
  }
  session_.round = std::max(session_.round, request.round);
  if (request.exchange_id > session_.exchange_id) {
    session_.exchange_id = request.exchange_id;
    session_.is_rejected = false;
  }
  if (request.send_time) {
    session_.send_time = request.send_time;
    session_.needs_reply = true;
  }
  session_.address_digest = request.address_digest;
  trim_index_ = request.trim_index;
  budget_.request_log_bytes(request.requested_log_bytes);

  accept_entries(request, message.entries, is_serving);
  const bool knows_incarnation =
      message.header.recipient_incarnation == messenger_.get_incarnation();
  if (request.is_established) {
    shard_clock_.follow_leader(request.shard_time,
                               knows_incarnation ? request.clock_echo : std::nullopt);
    track_lag(request, knows_incarnation);
  }
  if (request.is_time_disputed) [[unlikely]] {
    shard_clock_.follow_dispute();
  }
  shard_clock_.advance_to(log_.get_state_time());
  if (knows_incarnation) {
    entry_barriers_.record_grant(request.barrier, {session_.term, request.barrier_index});
  }
  complete_barriers();
}

void RaftFollower::handle_read_index(const ReadIndexReply& reply) {
  session_.is_read_index_available = true;
  shard_clock_.follow_leader(reply.shard_time, std::nullopt);
  shard_clock_.advance_to(log_.get_state_time());
  read_index_barriers_.record_grant(reply.barrier, reply.commit);
  complete_barriers();
}

void RaftFollower::complete_barriers() {
  entry_barriers_.complete_through(log_.get_commit());
  read_index_barriers_.complete_barrier(entry_barriers_.get_completed());
  read_index_barriers_.complete_through(log_.get_commit());
  lag_.record_completed_barrier(read_index_barriers_.get_completed());
}

// A request is never repeated. If it is lost, or the leader does not answer such requests, the
// barrier becomes a kLogEntry barrier, which every AppendReply repeats.
void RaftFollower::request_read_index(bool is_serving) {
  const BarrierId barrier = read_index_barriers_.get_requested();
  if (barrier <= read_index_barriers_.get_completed()) [[likely]] {
    return;
  }
  const Duration timeout = config_.heartbeat_interval +
                           2 * std::clamp(session_.round_trip, {}, config_.get_response_timeout());
  const bool has_timed_out = read_index_barriers_.is_awaiting_grant() &&
                             clock_.get_time() - session_.read_index_request_time >= timeout;
  if (has_timed_out || !is_serving) {
    session_.is_read_index_available = false;
  } else if (read_index_barriers_.needs_message()) {
    session_.read_index_request_time = clock_.get_time();
    messenger_.send_message(session_.leader, ReadIndexRequest{read_index_barriers_.report_barrier(),
                                                              clock_.get_reading().wall});
  }
  if (!session_.is_read_index_available) {
    entry_barriers_.request_barrier(barrier);
  }
}

void RaftFollower::handle_leader_activity() {
  session_.activity_time = clock_.get_time();
  if (clock_.get_time() - session_.last_reply_time >= config_.heartbeat_interval) {
    session_.needs_reply = true;
  }
}

void RaftFollower::accept_entries(const AppendRequest& request, std::span<LogEntry> entries,
                                  bool is_serving) {
  if (!entries.empty() && shard_clock_.is_synchronized()) {
    log_.record_receipt(entries, shard_clock_.get_time());
  }
  if (log_.merge_entries(request.previous, entries)) {
    session_.match_index = std::max(session_.match_index, request.previous.index + entries.size());
    if (is_serving) {
      // The disk writes the new entries while the committed ones are applied.
      log_.get_writer().submit_early_request(clock_.get_time());
    }
    log_.commit_through(std::min(request.commit_index, session_.match_index));
  } else if (request.exchange_id == session_.exchange_id) {
    session_.is_rejected = session_.needs_reply = true;
  }
}

// The sender led after the echoed reading, and this node was then in its term. If the two are a
// quorum, no later leader existed at that reading.
void RaftFollower::track_lag(const AppendRequest& request, bool knows_incarnation) {
  const Duration max_lag = config_.replica_read_timeout;
  if (request.clock_echo && knows_incarnation) {
    const bool is_quorum = has_quorum(
        log_, [&](NodeId id) { return id == log_.get_node_id() || id == session_.leader.id; });
    lag_.add_target({request.commit_index, request.clock_echo->reading, is_quorum}, max_lag);
  }
  lag_.record_applied_index(std::min(log_.get_commit().index, session_.match_index));
}

std::optional<NodeProfile> RaftFollower::take_due_profile() {
  if (clock_.get_time() < session_.next_profile_time) [[likely]] {
    return std::nullopt;
  }
  session_.next_profile_time = clock_.get_time() + config_.heartbeat_interval / 2;
  return resources_.profile;
}

void RaftFollower::flush_output(bool is_serving) {
  if (find_leader() == nullptr || !log_.get_writer().is_hard_state_durable()) {
    return;
  }
  request_read_index(is_serving);
  const LogIndex durable_index = log_.get_writer().get_durable_index();
  const LogIndex match_index = std::min(session_.match_index, durable_index);
  const bool is_due = session_.needs_reply || match_index > session_.reported_index ||
                      entry_barriers_.needs_message();
  if (!is_due) {
    return;
  }
  session_.needs_reply = false;
  session_.last_reply_time = clock_.get_time();
  session_.reported_index = std::max(session_.reported_index, match_index);
  const std::optional<ClockReport> clock_report =
      session_.send_time ? std::optional(shard_clock_.make_report()) : std::nullopt;
  const AppendReply reply{
      .exchange_id = session_.exchange_id,
      .is_rejected = std::exchange(session_.is_rejected, false),
      .match_index = match_index,
      .durable_index = durable_index,
      .last = log_.get_last(),
      .commit = log_.get_commit(),
      .round = session_.round,
      .send_time = std::exchange(session_.send_time, std::nullopt),
      .barrier = entry_barriers_.report_barrier(),
      .wall_time = clock_.get_reading().wall,
      .shard_time = shard_clock_.get_time(),
      .memory_limits = resources_.memory_limits,
      .has_state = log_.has_state(),
      .is_disk_healthy = disk_health_.is_healthy(),
      .is_serving = is_serving,
      .requests_leadership = clock_.get_time() < session_.leadership_request_deadline,
      .clock_report = clock_report,
      .is_copier_backlogged = resources_.is_copier_backlogged,
      .profile = take_due_profile(),
      .moved_members = session_.address_digest == log_.get_addresses().get_digest()
                           ? std::vector<MemberAddress>{}
                           : log_.get_addresses().get_members(),
      .is_disk_space_low = budget_.is_low(),
      .is_disk_space_critical = budget_.is_critical(),
      .log_space = budget_.get_log_space(),
      .is_unconfirmed = !evidence_.is_confirmed,
      .has_directory_fault = disk_health_.has_directory_fault()};
  messenger_.send_message(session_.leader, reply);
}

}  // namespace slotkv
