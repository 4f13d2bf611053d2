#pragma once

#include <functional>

#include "commands/change_history.h"
#include "node/commit_pipeline.h"
#include "pubsub/feed_history.h"
#include "replication/state_machine.h"
#include "storage/keyspace.h"
#include "storage/reply_history.h"
#include "wal/disk_request.h"

namespace slotkv {

// Equal for all processes with `cluster_secret`, so that they order keys alike and accept each
// other's scan cursors. Nobody else can choose keys that collide. If it is empty, only `shard_id`
// keeps the result from being a public constant.
uint64_t derive_hash_seed(std::string_view cluster_secret, ShardId shard_id);

// Presents the keyspace to the replicated log, and tells the commit pipeline what the log decides.
class KeyspaceStateMachine : public StateMachine {
 public:
  // `get_hash_seed` is called before the first change of an empty keyspace.
  KeyspaceStateMachine(const ReplicationConfig& config, Durability durability, Keyspace& keyspace,
                       CommitPipeline& pipeline, TrackingTable& tracking_table,
                       std::function<uint64_t()> get_hash_seed,
                       std::function<MonotonicTime()> read_clock)
      : config_(config),
        durability_(durability),
        keyspace_(keyspace),
        pipeline_(pipeline),
        tracking_table_(tracking_table),
        get_hash_seed_(std::move(get_hash_seed)),
        changes_(std::move(read_clock)) {}

  void confirm_proposal(const LogEntry& entry) override;
  Status apply_entry(const LogEntry& entry) override;
  void prepare_for_entry() override;
  void record_receipt(std::span<const LogEntry> entries, UnixTime shard_time) override;
  bool requires_sync(const LogEntry& entry) const override;
  void discard_replies() override { pipeline_.handle_skipped_entries(); }
  void roll_back_proposals() override;
  uint64_t get_state_bytes() const override;
  std::unique_ptr<SnapshotSource> open_snapshot() override;
  void clear_state() override;
  Status apply_snapshot_chunk(std::string_view chunk) override;
  void finish_snapshot(LogPosition position) override {
    history_.skip_to(position);
    tracking_table_.invalidate_all_clients();
    replies_.skip_to(position.index.value);
    changes_.reset_to(position);
  }

  // `handler` is called between two entries if the first has released a lock that a request awaits.
  void set_unlock_handler(std::function<void()> handler) { unlock_handler_ = std::move(handler); }
  FeedHistory& get_history() { return history_; }
  ReplyHistory& get_replies() { return replies_; }
  ChangeHistory& get_changes() { return changes_; }
  // Follows each proposal.
  void handle_proposal(LogPosition position) {
    if (keyspace_.take_notification_flag()) [[unlikely]] {
      notifying_proposals_.push_back(position);
    }
  }

 private:
  Status apply_effects(std::string_view effects);
  void record_change(const LogEntry& entry, bool is_own_proposal);

  const ReplicationConfig& config_;
  Durability durability_;
  Keyspace& keyspace_;
  CommitPipeline& pipeline_;
  TrackingTable& tracking_table_;
  std::function<uint64_t()> get_hash_seed_;
  std::function<void()> unlock_handler_;
  bool has_hash_seed_ = false;
  std::deque<LogPosition> notifying_proposals_;
  FeedHistory history_;
  ReplyHistory replies_;
  ChangeHistory changes_;
};

}  // namespace slotkv
