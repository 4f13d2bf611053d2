#pragma once

#include <algorithm>
#include <optional>

#include "replication/replication_context.h"
#include "replication/snapshot_sender.h"

namespace slotkv {

// The leader's side of replication to one member. Entries are pipelined within a window. No timer
// retransmits them: after a loss the member rejects the next message, a heartbeat at the latest,
// and the stream rewinds to the member's log or falls back to a snapshot.
class AppendStream {
 public:
  AppendStream(ReplicationContext& context, const Member& member);

  const ShardPeer& get_peer() const { return peer_; }
  LogIndex get_match_index() const { return match_index_; }
  QuorumRound get_acknowledged_round() const { return acknowledged_round_; }
  // The latest reply of the member's present incarnation.
  const std::optional<AppendReply>& get_last_reply() const { return last_reply_; }
  Duration get_silence() const { return context_.now - last_reply_time_; }
  // The election timeout of this node, raised if round trips to the member are slow.
  Duration get_timeout() const;
  bool is_responsive() const { return !is_disconnected_ && get_silence() < get_timeout(); }
  bool is_serving() const { return is_responsive() && last_reply_ && last_reply_->is_serving; }
  bool is_replicating() const { return has_common_position_ && is_responsive(); }
  // Whether the member is writing entries, but is more than two windows behind the commit index.
  bool is_lagging() const;
  bool is_sending_snapshot() const { return snapshot_.has_value(); }
  // The member needs the entries after this index.
  LogIndex get_resume_index() const { return resume_index_; }
  // The index that the log must reach for the member's barrier.
  LogIndex get_barrier_index() const { return barrier_index_; }
  // The member waits to apply the committed entry at `index`, so nothing before it is delayed.
  void set_read_index(LogIndex index) { read_index_ = index; }

  // Returns false if the reply was outdated and ignored.
  bool handle_reply(IncarnationId incarnation, const AppendReply& reply);
  // The next entry completes `barrier`, so the shard time must be confirmed.
  void grant_barrier(BarrierId barrier);
  void handle_snapshot_reply(const SnapshotReply& reply);
  // Unless `incarnation` is the known one, forgets what the member has acknowledged, and ignores
  // every reply to a message that was sent before this call.
  void handle_incarnation(IncarnationId incarnation);
  void handle_disconnect();
  void record_contact() { last_reply_time_ = context_.now; }
  // Since when the member has owed an acknowledgement without giving one. Absent if it owes none.
  std::optional<MonotonicTime> get_wait_start_time() const { return wait_start_time_; }
  // A stream that is not eager coalesces entries and rounds for several coalescing intervals, and
  // from `hedge_time` on for one.
  void set_eager(bool is_eager, MonotonicTime hedge_time) {
    is_eager_ = is_eager;
    hedge_time_ = hedge_time;
  }
  void request_heartbeat() { needs_heartbeat_ = true; }

  // Sends at most one AppendRequest.
  void flush_output(bool is_established, bool should_campaign);
  MonotonicTime get_next_wakeup() const;

 private:
  void rewind_stream(const AppendReply& reply);
  void advance_snapshot();
  bool can_send_entries() const;
  MonotonicTime schedule_commit_notification();
  MonotonicTime compute_send_time();
  void send_request(bool is_established, bool should_campaign);
  bool needs_round() const;
  void update_wait_start_time();
  bool is_barrier_waiting() const {
    return std::max(barrier_index_, read_index_) > sent_commit_index_;
  }

  ReplicationContext& context_;
  ShardPeer peer_;
  ExchangeId stream_id_;
  ExchangeId first_valid_stream_id_;
  LogIndex sent_index_;
  LogIndex window_index_;  // The entries in (window_index_, sent_index_] are in flight.
  LogIndex match_index_;
  LogIndex resume_index_;
  LogIndex sent_commit_index_;
  MonotonicTime commit_notification_time_ = MonotonicTime::max();
  QuorumRound sent_round_;
  QuorumRound acknowledged_round_;
  BarrierId barrier_;
  LogIndex barrier_index_;
  LogIndex read_index_;
  std::optional<AppendReply> last_reply_;
  MonotonicTime last_reply_time_;
  Duration smoothed_round_trip_{};
  bool has_common_position_ = true;  // Presumed until a rejection shows otherwise.
  MonotonicTime last_send_time_;
  MonotonicTime next_send_time_;
  MonotonicTime hedge_time_;
  std::optional<MonotonicTime> wait_start_time_;
  bool is_eager_ = true;
  bool is_clock_confirmed_ = false;
  bool is_link_shared_ = false;
  bool is_disconnected_ = false;
  bool needs_heartbeat_ = true;
  std::optional<SnapshotSender> snapshot_;
  RetryBackoff snapshot_backoff_ = kSnapshotBackoff;
};

}  // namespace slotkv
