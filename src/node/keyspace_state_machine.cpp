#include "node/keyspace_state_machine.h"

#include "commands/stream_records.h"
#include "config/secret_stretching.h"
#include "storage/effects/slot_copier.h"
#include "storage/transaction_table.h"
#include "util/sha1.h"

namespace slotkv {
namespace {

class KeyspaceSnapshot : public SnapshotSource {
 public:
  KeyspaceSnapshot(Keyspace& keyspace, size_t max_backlog_bytes)
      : copier_(keyspace, max_backlog_bytes) {}

  void read_chunk(size_t target_bytes, ByteBuffer& chunk) override {
    copier_.read_chunk(target_bytes, chunk);
  }
  size_t get_catch_up_bytes() const override { return copier_.get_catch_up_bytes(); }
  bool is_caught_up() const override { return copier_.is_caught_up(); }
  Status get_status() const override { return copier_.get_status(); }

 private:
  SlotCopier copier_;
};

}  // namespace

uint64_t derive_hash_seed(std::string_view cluster_secret, ShardId shard_id) {
  const std::string salt = cluster_secret.empty() ? format_identifier(shard_id) : "cluster";
  return KeyHasher(0).hash_bytes(
      compute_sha1(format_text("hash seed {} {}", salt, stretch_secret(cluster_secret))));
}

Status KeyspaceStateMachine::apply_effects(std::string_view effects) {
  if (!std::exchange(has_hash_seed_, true)) [[unlikely]] {
    keyspace_.set_hash_seed(get_hash_seed_());
  }
  return keyspace_.apply_effects(effects);
}

void KeyspaceStateMachine::record_change(const LogEntry& entry, bool is_own_proposal) {
  changes_.append_entry(
      entry, {.is_own_proposal = is_own_proposal,
              .is_retained = keyspace_.get_records().contains(kRetainedChangesRecordName),
              .max_bytes = config_.max_backlog_bytes});
}

void KeyspaceStateMachine::record_receipt(std::span<const LogEntry> entries, UnixTime shard_time) {
  if (keyspace_.get_records().contains(kRetainedChangesRecordName)) [[unlikely]] {
    changes_.record_receipt(entries, shard_time);
  }
}

void KeyspaceStateMachine::confirm_proposal(const LogEntry& entry) {
  record_change(entry, /*is_own_proposal=*/true);
  keyspace_.confirm_oldest_batch();
  const bool has_notifications =
      !notifying_proposals_.empty() && notifying_proposals_.front() == entry.get_position();
  if (has_notifications) {
    notifying_proposals_.pop_front();
  }
  history_.append_entry(entry, has_notifications);
  tracking_table_.handle_committed_entry(entry);
  replies_.confirm_proposal(entry.get_position().index.value, entry.get_header().shard_time);
  pipeline_.handle_committed_entry(entry.get_position());
}

void KeyspaceStateMachine::prepare_for_entry() {
  if (keyspace_.get_transactions().get_wait_queues().has_signals() && unlock_handler_)
      [[unlikely]] {
    unlock_handler_();
  }
}

Status KeyspaceStateMachine::apply_entry(const LogEntry& entry) {
  pipeline_.handle_committed_entry(entry.get_position());
  const bool has_effects =
      entry.get_header().type == LogEntryType::kEffects && !entry.get_payload().empty();
  if (has_effects) {
    SLOTKV_RETURN_IF_ERROR(apply_effects(entry.get_payload()));
  }
  record_change(entry, /*is_own_proposal=*/false);
  tracking_table_.handle_committed_entry(entry);
  history_.append_entry(entry, has_effects && keyspace_.take_notification_flag());
  replies_.append_entry(entry.get_position().index.value, entry.get_header().shard_time,
                        has_effects ? keyspace_.get_applied_replies() : std::string_view());
  return {};
}

// Other shards act on slot states, control records, transactions and memberships, so no power loss
// may undo them.
bool KeyspaceStateMachine::requires_sync(const LogEntry& entry) const {
  if (durability_ == Durability::kFsync) {
    return false;
  }
  if (entry.get_header().type == LogEntryType::kMembership) {
    return true;
  }
  ByteReader reader(entry.get_payload());
  for (Effect effect; !reader.is_at_end() && decode_effect(reader, effect);) {
    if (effect.kind == EffectKind::kSetSlotStatus || effect.kind == EffectKind::kSetRecord ||
        effect.kind == EffectKind::kDeleteRecord ||
        effect.kind == EffectKind::kChangeTransactions) {
      return true;
    }
  }
  return false;
}

void KeyspaceStateMachine::roll_back_proposals() {
  keyspace_.roll_back_batches();
  notifying_proposals_.clear();
  tracking_table_.invalidate_all_clients();
  replies_.roll_back_proposals();
  pipeline_.handle_deposition();
}

uint64_t KeyspaceStateMachine::get_state_bytes() const {
  const MemoryUsage usage = keyspace_.get_memory_usage();
  return usage.served_bytes + usage.retained_bytes + usage.staged_bytes;
}

std::unique_ptr<SnapshotSource> KeyspaceStateMachine::open_snapshot() {
  return std::make_unique<KeyspaceSnapshot>(keyspace_, config_.max_backlog_bytes);
}

void KeyspaceStateMachine::clear_state() {
  keyspace_.clear();
  history_.evict_entries(/*max_bytes=*/0);  // The keyspace had the dependencies of these messages.
  replies_.clear();
  changes_.reset_to({});
  has_hash_seed_ = false;
  tracking_table_.invalidate_all_clients();
  pipeline_.handle_skipped_entries();
}

Status KeyspaceStateMachine::apply_snapshot_chunk(std::string_view chunk) {
  return apply_effects(chunk);
}

}  // namespace slotkv
