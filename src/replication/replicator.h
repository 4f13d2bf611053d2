#pragma once

#include <algorithm>
#include <optional>

#include "health/failure_detector.h"
#include "health/observer_clock.h"
#include "replication/follower_progress.h"
#include "replication/lag_limiter.h"
#include "replication/local_log.h"
#include "replication/replication_config.h"
#include "replication/shard_clock.h"
#include "replication/shard_messenger.h"

namespace slotkv {

// What a leader tells every member.
struct LeaderStatus {
  QuorumRound last_round;  // The latest round that this node began, in any term.
  LogIndex trim_index;     // No member needs the entries through this index.
  bool is_established = false;
  uint64_t requested_log_bytes = 0;  // See LogSpaceArbiter.
};

// The leader's side of replication to one member. Entries are pipelined within a window. No timer
// retransmits them: after a loss the member rejects the next message, a heartbeat at the latest,
// and the replicator rewinds to the member's log or falls back to a snapshot.
class Replicator {
 public:
  Replicator(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
             ShardMessenger& messenger, const ShardClock& shard_clock, const LeaderStatus& leader,
             const Member& member);

  const ShardPeer& get_peer() const { return peer_; }
  LogIndex get_match_index() const { return match_index_; }
  // The end of the entries in flight, or the match index if the state allows none.
  LogIndex get_sent_index() const;
  QuorumRound get_acknowledged_round() const { return acknowledged_round_; }
  // The latest reply of the member's present incarnation.
  const std::optional<AppendReply>& get_last_reply() const { return last_reply_; }
  const std::optional<NodeProfile>& get_profile() const { return profile_; }
  const FailureDetector& get_detector() const { return detector_; }
  // See PeerSender. As of the last heartbeat.
  bool is_link_shared() const { return is_link_shared_; }
  bool is_responsive() const { return detector_.is_responsive(); }
  bool is_serving() const { return is_responsive() && last_reply_ && last_reply_->is_serving; }
  // Whether the member answers, and stores the entries that it gets.
  bool can_acknowledge() const {
    return is_responsive() && last_reply_ && last_reply_->is_disk_healthy;
  }
  // Whether it could also store a vote, or the epoch of a member that has restarted.
  bool is_usable() const { return can_acknowledge() && !last_reply_->has_directory_fault; }
  bool has_disk_fault() const { return disk_fault_time_.has_value(); }
  // Whether it has been silent, or has reported an unhealthy disk, for a response timeout, or has
  // reported a fault of its data directory.
  bool has_failed() const;
  bool is_replicating() const {
    return std::holds_alternative<ReplicateState>(progress_) && is_responsive();
  }
  bool is_disk_space_critical() const { return last_reply_ && last_reply_->is_disk_space_critical; }
  bool has_limited_space() const { return last_reply_ && last_reply_->log_space; }
  // What the member accepts after the leader's log.
  LogSpace get_log_space() const { return get_log_space_after(log_.get_last().index); }
  // Whether its next entry exceeds that.
  bool lacks_space() const { return count_excess_entry_bytes() > 0; }
  // Whether the member is writing entries, but is more than two windows behind the commit index, or
  // its LagLimiter is exceeded.
  bool is_lagging() const;
  // What may follow the leader's log, so that a slow voter stays close.
  uint64_t get_lag_capacity() const {
    return lag_limiter_.get_capacity(log_.get_entries().get_last_offset());
  }
  // The size of the entries that are sent and not yet durable on the member.
  size_t count_inflight_bytes() const;
  bool is_sending_snapshot() const { return std::holds_alternative<SnapshotState>(progress_); }
  // The member needs the entries after this index.
  LogIndex get_resume_index() const { return resume_index_; }
  // The index that the log must reach for the member's barrier.
  LogIndex get_barrier_index() const { return barrier_index_; }
  // The member waits to apply the entry at `index`, so nothing before it is delayed.
  void set_read_index(LogIndex index) { read_index_ = std::max(read_index_, index); }

  // Returns false if the reply was outdated and ignored.
  bool handle_reply(IncarnationId incarnation, const AppendReply& reply);
  // The next entry completes `barrier`, so the shard time must be confirmed.
  void grant_barrier(BarrierId barrier);
  void handle_snapshot_reply(const SnapshotReply& reply);
  // Unless `incarnation` is the known one, forgets what the member has acknowledged, and ignores
  // every reply to a message that was sent before this call.
  void handle_incarnation(IncarnationId incarnation);
  // Forgets what the member has acknowledged under an earlier address epoch than its latest.
  void discard_outdated_acknowledgements();
  void handle_disconnect();
  void record_activity() { detector_.record_activity(); }
  // Since when the member has owed an acknowledgement without giving one. Absent if it owes none.
  std::optional<MonotonicTime> get_wait_start_time() const { return wait_start_time_; }
  // A replicator that is not eager coalesces entries and rounds for several coalescing intervals,
  // and from `hedge_time` on for one.
  void set_eager(bool is_eager, MonotonicTime hedge_time) {
    is_eager_ = is_eager;
    hedge_time_ = hedge_time;
  }
  void request_heartbeat() { needs_heartbeat_ = true; }
  // A paused member gets no entries or snapshot, so that its own checkpoint fits on its disk.
  void set_paused(bool is_paused);
  bool is_paused() const { return is_paused_; }
  // While `is_throttled`, only the entries wait.
  void set_throttled(bool is_throttled) { is_throttled_ = is_throttled; }

  // Sends at most one AppendRequest.
  void flush_output(bool should_campaign);
  MonotonicTime get_next_wakeup() const;

 private:
  // The first two conditions of has_failed.
  bool has_stopped_storing() const;
  SnapshotSender* find_snapshot_sender() const;
  LogSpace get_log_space_after(LogIndex index) const;
  // Returns the size of the next entry if the member has no space for it, or else zero.
  uint64_t count_excess_entry_bytes() const;
  uint64_t get_requested_log_bytes() const;
  bool should_replace_state(const AppendReply& reply) const;
  void update_progress(const AppendReply& reply);
  void record_lag(LogIndex old_index, LogIndex new_index);
  void rewind_replicator(const AppendReply& reply);
  void advance_snapshot(SnapshotSender& sender);
  bool can_send_entries() const;
  size_t get_max_inflight_bytes() const;
  MonotonicTime schedule_commit_notification();
  MonotonicTime compute_paced_send_time() const;
  MonotonicTime compute_send_time();
  void send_request(bool should_campaign);
  bool needs_round() const;
  void update_wait_start_time();
  bool is_barrier_waiting() const {
    return std::max(barrier_index_, read_index_) > sent_commit_index_;
  }

  const ReplicationConfig& config_;
  const ObserverClock& clock_;
  LocalLog& log_;
  ShardMessenger& messenger_;
  const ShardClock& shard_clock_;
  const LeaderStatus& leader_;
  ShardPeer peer_;
  ExchangeId exchange_id_;
  ExchangeId first_valid_exchange_id_;
  FailureDetector detector_;
  // Starts as a ReplicateState at the end of the log, until a rejection shows otherwise.
  FollowerProgress progress_;
  LogIndex match_index_;
  LogIndex resume_index_;
  AddressEpoch address_epoch_;  // Under which the member has acknowledged.
  uint64_t address_digest_ = 0;
  LogIndex sent_commit_index_;
  MonotonicTime commit_notification_time_ = MonotonicTime::max();
  QuorumRound sent_round_;
  QuorumRound acknowledged_round_;
  BarrierId barrier_;
  LogIndex barrier_index_;
  LogIndex read_index_;
  std::optional<AppendReply> last_reply_;
  std::optional<NodeProfile> profile_;            // The last one that the member has reported.
  std::optional<MonotonicTime> disk_fault_time_;  // Since then, no reply had a healthy disk.
  MonotonicTime last_send_time_;
  MonotonicTime next_send_time_;
  MonotonicTime hedge_time_;
  std::optional<MonotonicTime> wait_start_time_;
  uint64_t sent_requested_bytes_ = 0;
  bool is_paused_ = false;
  bool is_throttled_ = false;
  bool is_eager_ = true;
  bool is_link_shared_ = false;
  bool needs_heartbeat_ = true;
  LagLimiter lag_limiter_{clock_.get_time(), config_.max_inflight_bytes / 4};
  RetryBackoff snapshot_backoff_ = kSnapshotBackoff;
};

}  // namespace slotkv
