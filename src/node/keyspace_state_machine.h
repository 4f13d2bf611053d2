#pragma once

#include <functional>

#include "node/commit_pipeline.h"
#include "replication/state_machine.h"
#include "storage/keyspace.h"
#include "wal/disk_request.h"

namespace slotkv {

// Equal for all processes of a shard, so that they order keys alike and accept each other's scan
// cursors. Without `cluster_secret`, nobody can choose keys that collide.
uint64_t derive_hash_seed(std::string_view cluster_secret, ShardId shard_id);

// Presents the keyspace to the replicated log, and tells the commit pipeline what the log decides.
class KeyspaceStateMachine : public StateMachine {
 public:
  // `get_hash_seed` is called before the first change of an empty keyspace.
  KeyspaceStateMachine(const ReplicationConfig& config, Durability durability, Keyspace& keyspace,
                       CommitPipeline& pipeline, std::function<uint64_t()> get_hash_seed)
      : config_(config),
        durability_(durability),
        keyspace_(keyspace),
        pipeline_(pipeline),
        get_hash_seed_(std::move(get_hash_seed)) {}

  void confirm_proposal(const LogEntry& entry) override;
  Status apply_entry(const LogEntry& entry) override;
  bool requires_sync(const LogEntry& entry) const override;
  bool has_handoff(const LogEntry& entry) const override;
  void discard_replies() override { pipeline_.handle_skipped_entries(); }
  void roll_back_proposals() override;
  uint64_t get_state_bytes() const override;
  std::unique_ptr<SnapshotSource> open_snapshot() override;
  void clear_state() override;
  Status apply_snapshot_chunk(std::string_view chunk) override;
  void finish_snapshot(LogPosition position) override {
    has_skipped_entry_ |= std::exchange(applied_position_, position) != position;
    has_snapshot_event_ |= std::exchange(is_replacing_state_, false);
  }

  // The committed entries that may have notifications. The caller delivers and removes them.
  std::vector<LogEntry>& get_notifying_entries() { return notifying_entries_; }
  LogPosition get_applied_position() const { return applied_position_; }
  // Whether, since the last call, that position has passed an entry whose notifications are lost.
  bool take_skip_flag() { return std::exchange(has_skipped_entry_, false); }
  // Whether a snapshot has begun or ended to replace the state since the last call. It carries no
  // notifications, also of the entries that commit meanwhile.
  bool take_snapshot_flag() { return std::exchange(has_snapshot_event_, false); }
  // Notifications are ignored unless their entry is at least as late as one of these calls.
  void enable_notifications_from(UnixTime time) {
    min_notification_time_ = std::min(min_notification_time_, time);
  }
  // The last term in which this process has proposed a notification.
  Term get_own_term() const { return own_term_; }
  // Follows each proposal.
  void handle_proposal(LogPosition position) {
    if (keyspace_.take_notification_flag()) [[unlikely]] {
      notifying_proposals_.push_back(position);
      own_term_ = position.term;
    }
  }

 private:
  Status apply_effects(std::string_view effects);
  void advance_position(LogPosition position);

  const ReplicationConfig& config_;
  Durability durability_;
  Keyspace& keyspace_;
  CommitPipeline& pipeline_;
  std::function<uint64_t()> get_hash_seed_;
  bool has_hash_seed_ = false;
  UnixTime min_notification_time_ = UnixTime::max();
  LogPosition applied_position_;
  bool has_skipped_entry_ = false;
  bool is_replacing_state_ = false;
  bool has_snapshot_event_ = false;
  Term own_term_;
  std::deque<LogPosition> notifying_proposals_;
  std::vector<LogEntry> notifying_entries_;
};

}  // namespace slotkv
