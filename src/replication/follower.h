#pragma once

#include <optional>

#include "health/disk_health_monitor.h"
#include "health/observer_clock.h"
#include "replication/barrier_tracker.h"
#include "replication/disk_budget.h"
#include "replication/lag_tracker.h"
#include "replication/local_log.h"
#include "replication/replication_config.h"
#include "replication/shard_clock.h"
#include "replication/shard_messenger.h"

namespace slotkv {

// What a member reports to its leader, which limits the shard's writes accordingly.
struct MemberResources {
  MemoryLimits memory_limits;
  bool is_copier_backlogged = false;
  NodeProfile profile;
};

// Accepts the leader's entries and acknowledges them, with at most one reply per iteration.
class RaftFollower {
 public:
  RaftFollower(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
               ShardMessenger& messenger, ShardClock& shard_clock,
               const DiskHealthMonitor& disk_health, const MemberResources& resources,
               const MembershipEvidence& evidence, DiskBudget& budget)
      : config_(config),
        clock_(clock),
        log_(log),
        messenger_(messenger),
        shard_clock_(shard_clock),
        disk_health_(disk_health),
        resources_(resources),
        evidence_(evidence),
        budget_(budget) {}

  // The leader of the present term. Null if unknown or presumed dead.
  const ShardPeer* find_leader() const;
  // Presumes the leader dead until its next message.
  void suspect_leader() { session_.is_leader_alive = false; }
  Duration get_leader_silence() const {
    return session_.activity_time ? clock_.get_time() - *session_.activity_time : Duration::max();
  }
  // Whether the state includes all that its leader had committed replica_read_timeout ago.
  bool is_current() const;
  // The same for every leader and by both local clocks. Otherwise a read needs a barrier.
  bool is_lag_proven() const;
  // A former leader's time may have stood still, so it serves no read until it follows another.
  void reset_lag() { lag_ = {}; }
  // Entries from another node may have replaced those that matched the leader's.
  void reset_match() { session_.match_index = session_.reported_index = {}; }

  LogIndex get_trim_index() const { return trim_index_; }

  BarrierId request_barrier(BarrierKind kind);
  BarrierId get_completed_barrier(BarrierKind kind) const;
  void request_leadership();
  void request_reply() { session_.needs_reply = true; }

  // For both, the message's term must be the present one.
  void handle_append(const Endpoint& sender, const AppendRequest& request,
                     ReplicationMessage& message, bool is_serving);
  void handle_read_index(const ReadIndexReply& reply);
  // The leader is alive but its heartbeats are delayed, so it gets replies without them.
  void handle_leader_activity();
  void flush_output(bool is_serving);

 private:
  // What is valid for one term only.
  struct LeaderSession {
    Term term;
    ShardPeer leader;
    bool is_leader_alive = false;
    std::optional<MonotonicTime> activity_time;
    Duration round_trip{};  // As the leader last measured it.
    MonotonicTime last_reply_time;
    MonotonicTime next_profile_time = MonotonicTime::min();
    ExchangeId exchange_id;
    LogIndex match_index;  // In memory.
    LogIndex reported_index;
    QuorumRound round;
    uint64_t address_digest = 0;
    std::optional<MonotonicTime> send_time;
    bool is_rejected = false;
    bool needs_reply = false;
    bool is_read_index_available = false;  // The leader has answered the recent requests for it.
    MonotonicTime read_index_request_time;
    MonotonicTime leadership_request_deadline = MonotonicTime::min();
  };

  void begin_session(const Endpoint& sender, const ReplicationHeader& header);
  void accept_entries(const AppendRequest& request, std::span<LogEntry> entries, bool is_serving);
  void track_lag(const AppendRequest& request, bool knows_incarnation);
  void complete_barriers();
  void request_read_index(bool is_serving);
  std::optional<NodeProfile> take_due_profile();

  const ReplicationConfig& config_;
  const ObserverClock& clock_;
  LocalLog& log_;
  ShardMessenger& messenger_;
  ShardClock& shard_clock_;
  const DiskHealthMonitor& disk_health_;
  const MemberResources& resources_;
  const MembershipEvidence& evidence_;
  DiskBudget& budget_;
  LeaderSession session_;
  LogIndex trim_index_;     // No member needs the entries through this index.
  BarrierId last_barrier_;  // Of either kind.
  BarrierTracker read_index_barriers_;
  BarrierTracker entry_barriers_;
  LagTracker lag_;  // On the machine's clocks, because the state also ages during a pause.
};

}  // namespace slotkv
