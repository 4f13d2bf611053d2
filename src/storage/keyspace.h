#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/effects/copier_registry.h"
#include "storage/effects/effect.h"
#include "storage/expiry/import_times.h"
#include "storage/key_event.h"
#include "storage/keyspace_state.h"
#include "storage/merge_conflicts.h"
#include "storage/slot_key.h"
#include "storage/slot_status.h"
#include "storage/table/key_prefetcher.h"
#include "util/byte_size.h"
#include "util/clock.h"
#include "util/result.h"
#include "util/slot_set.h"

namespace slotkv {

struct ElementRun;
struct TransactionChange;

// Allocated bytes, including table and allocator overhead.
struct MemoryUsage {
  uint64_t served_bytes = 0;
  uint64_t retained_bytes = 0;
  uint64_t staged_bytes = 0;
  uint64_t dropped_staged_bytes = 0;  // Dropped staging areas that are not freed yet.
  uint64_t dropped_served_bytes = 0;  // Removed data that is not freed yet, and prepared merges.

  uint64_t get_total_bytes() const {
    return served_bytes + retained_bytes + staged_bytes + dropped_staged_bytes +
           dropped_served_bytes;
  }
};

struct ExpiryCounts {
  uint64_t key_count = 0;
  uint64_t field_count = 0;
};

// A position in the open batch.
struct Savepoint {
  size_t effect_bytes = 0;
  size_t undo_count = 0;
};

// Bounds what one command or transaction adds to a log entry, which must fit in one peer message.
inline constexpr size_t kMaxUnitEffectBytes = 256 * kMiB;

inline Error make_effect_limit_error() {
  return make_error("ERR the changes exceed the limit of {} bytes", kMaxUnitEffectBytes);
}

// The whole replicated state of a shard: served keys, staging areas, slot statuses and control
// records. Performs no I/O and is not thread-safe.
//
// A primary changes it speculatively, through KeyWriter and the primitives below. Each primitive
// adds a redo effect and an undo record to the open batch. A replica only calls apply_effects.
class Keyspace {
 public:
  explicit Keyspace(uint64_t hash_seed, PrefaultHandler prefault_handler = {});
  Keyspace(const Keyspace&) = delete;
  Keyspace& operator=(const Keyspace&) = delete;
  ~Keyspace();

  // The keyspace must be empty.
  void set_hash_seed(uint64_t hash_seed);
  const KeyHasher& get_hasher() const { return state_.context.hasher; }
  const SlotStatus& get_slot_status(Slot slot) const { return state_.tables.get_slot_status(slot); }
  // Equals get_slot_status(slot).state, with fewer cache misses.
  SlotState get_slot_state(Slot slot) const { return state_.tables.get_slot_state(slot); }
  size_t count_slots(SlotState state) const { return state_.tables.count_slots(state); }
  // Control records: small named values in which the upper layers keep their replicated state.
  const RecordMap& get_records() const { return state_.records; }

  // The queues are no replicated state. Each change of a served key signals its queue.
  KeyWaitQueues& get_wait_queues() const { return state_.wait_queues; }

  // All of these take constant time.
  MemoryUsage get_memory_usage() const {
    return {.served_bytes = get_served_counters().memory_bytes,
            .retained_bytes = state_.tables.get_retained_bytes(),
            .staged_bytes = state_.tables.get_staged_bytes(),
            .dropped_staged_bytes = state_.undo_log.get_dropped_staged_bytes(),
            .dropped_served_bytes = state_.undo_log.get_dropped_served_bytes() +
                                    state_.tables.get_prepared_merge_bytes()};
  }
  // The served and the retained keys, which share the serving memory.
  uint64_t get_data_bytes() const {
    return get_served_counters().memory_bytes + state_.tables.get_retained_bytes();
  }
  // Resident memory in addition to get_memory_usage: the free blocks of partly used slabs.
  uint64_t get_fragmented_bytes() const { return state_.context.allocator.get_fragmented_bytes(); }
  // The part of that which compaction can remove.
  uint64_t get_free_block_bytes() const { return state_.context.allocator.get_free_block_bytes(); }
  uint64_t get_prepared_merge_bytes() const { return state_.tables.get_prepared_merge_bytes(); }
  // Also in addition to get_memory_usage: the undo records, without the data that they hold.
  uint64_t get_undo_record_bytes() const { return state_.undo_log.get_record_bytes(); }
  // What unconfirmed writes keep for a rollback, except data that the import budget covers.
  uint64_t get_undo_bytes() const {
    const UndoLog& log = state_.undo_log;
    return subtract_saturating(log.get_undo_bytes(),
                               log.get_retained_staged_bytes() + log.get_relocation_bytes());
  }
  KeyCounters get_served_counters() const { return state_.tables.get_served_counters(); }
  KeyCounters get_slot_counters(Slot slot, StagingId staging_id = {}) const;
  KeyCounters get_staging_counters(StagingId staging_id) const {
    return state_.tables.get_staging_counters(staging_id);
  }

  KeyPrefetcher make_prefetcher() const { return KeyPrefetcher(state_.tables); }

  // Primitives.

  // Changing a slot to kAbsent or kReserved drops its served keys in constant time.
  void set_slot_status(Slot slot, const SlotStatus& status);
  // Moves the keys that `slot` has in `source_id` to the area `retained_id`, in constant time. If
  // `source_id` is zero, the caller must then make the slot kAbsent.
  void retain_slot(Slot slot, StagingId source_id, StagingId retained_id);
  // Moves the staged keys of the stable `slot` into the served keyspace, in time proportional to
  // the smaller side unless prepare_publication has completed. A served key that is expired at
  // `now` never wins. Adds the staged keys that lose to `conflicts`, unless that is null.
  void publish_staged_slot(StagingId staging_id, Slot slot, MergePolicy policy, UnixTime now,
                           MergeConflicts* conflicts = nullptr);
  // Adds to `conflicts` the staged keys of `slot` that have the name of a live served key, or of a
  // live key of a nonzero `base_id`. Takes as long as publish_staged_slot, and changes nothing.
  void find_conflicts(StagingId staging_id, Slot slot, StagingId base_id, UnixTime now,
                      MergeConflicts& conflicts) const;
  // Deletes the staged keys of `slots` that are expired at `now` and have the name of a live served
  // key, or of a live key of a nonzero `base_id`. Returns false if it has stopped because the open
  // batch exceeds `max_effect_bytes`.
  bool delete_expired_replacements(StagingId staging_id, const SlotSet& slots, UnixTime now,
                                   size_t max_effect_bytes = SIZE_MAX, StagingId base_id = {});
  void drop_staging(StagingId staging_id);
  void set_record(std::string_view name, std::string_view value);
  void delete_record(std::string_view name);
  // Deletes up to `max_key_count` expired keys of stable slots, and about as many expired fields.
  // Unless `slots` is null, only in those. Returns whether more may be due in any slot.
  bool reclaim_expired_keys(UnixTime now, size_t max_key_count, const SlotSet* slots = nullptr);
  // The changes that KeyWriters have made since the last reclaim_expired_keys.
  uint64_t get_recent_write_count() const { return recent_write_count_; }
  // The hash fields that reclaim_expired_keys has deleted since the last call.
  uint64_t take_reclaimed_field_count() { return std::exchange(reclaimed_field_count_, 0); }
  // Counts what the open batch's last effects have deleted by setting a deadline in the past.
  void count_forced_expiries(ExpiryCounts counts) {
    forced_expiries_.emplace_back(open_effects_.size(), counts);
  }
  // Returns the sum of those that were not rolled back. It must precede seal_batch.
  ExpiryCounts take_forced_expiry_counts();
  // Returns whether a served key or field that is not known to be expired may be expired at `time`.
  bool may_expire_keys_by(UnixTime time) const {
    return is_bound_due(state_.tables.get_summary_tree().get_total().deadline_bound, time);
  }

  // Cross-shard transactions.

  // Only the table's unreplicated parts may be changed through the result.
  TransactionTable& get_transactions() const { return *state_.transactions; }
  // A primitive. `change` must be applicable.
  void change_transactions(const TransactionChange& change);
  // Applies notifications and effects on served keys as primitives. Returns false and changes
  // nothing if one is malformed or inapplicable, or if its slot is not stable.
  [[nodiscard]] bool execute_effects(std::string_view effects);
  // Appends effects that replace any value of `key` with its stored one, which may be absent or
  // expired. Returns false once `output` exceeds `max_output_bytes`.
  bool export_key(const SlotKey& key, size_t max_output_bytes, ByteBuffer& output) const;
  // Returns the served entry of `key`, even if it is expired, or null.
  const Entry* find_stored_entry(const SlotKey& key) const {
    return state_.tables.find_entry({}, key);
  }
  // While the absent `slot` is borrowed, get_slot_state reports it as stable, so that it can hold
  // copies of another shard's keys. All their changes must be rolled back before it is returned.
  void set_slot_borrowed(Slot slot, bool is_borrowed) {
    state_.tables.override_slot_state(slot, is_borrowed ? SlotState::kStable : SlotState::kAbsent);
  }

  // Notifications. They are effects of the open batch, so a rollback discards them.

  // Selects the events that are recorded.
  void set_event_classes(KeyEventFlags classes) { event_classes_ = classes; }
  KeyEventFlags get_event_classes() const { return event_classes_; }
  bool records_events(KeyEventFlags classes) const { return (event_classes_ & classes) != 0; }
  void record_event(KeyEvent event, std::string_view key) {
    if (records_events(get_event_spec(event).event_class)) [[unlikely]] {
      append_event(event, key);
    }
  }
  void record_notification(const Effect& effect);
  // Whether suppress_staged_expiries may have to delete many keys or fields at once.
  bool has_expiry_event_backlog(const SlotSet& slots, UnixTime now) const;
  // Precedes the publication of an import into `slots`. Its keys that are expired at `now` were
  // never visible, so their deletion is not announced. That of the served keys is announced first.
  // If those do not fit in the open batch, nothing is suppressed.
  // With `stores_times`, it also writes the record kImportTimesRecordName.
  void suppress_staged_expiries(const SlotSet& slots, UnixTime now, bool stores_times);
  // Must follow each change of that record.
  void load_import_times();
  // Replaces that call, and leaves a backlog to the reclaimer: it deletes the expired staged keys,
  // and announces only the expired keys that staged ones replace. Changes nothing and returns false
  // if those are too many, or if expired fields are involved.
  bool isolate_expiry_backlog(StagingId staging_id, const SlotSet& slots, UnixTime now);
  bool can_isolate_expiry_backlog(StagingId staging_id, const SlotSet& slots, UnixTime now) const;
  // Returns whether a notification was recorded or applied since the last call.
  bool take_notification_flag() { return std::exchange(state_.has_new_notifications, false); }
  // Adds the batch's one kReplies effect.
  void record_replies(std::string_view records) {
    encode_effect({.kind = EffectKind::kReplies, .value = records}, open_effects_);
  }
  // Returns the value of the kReplies effect that the last apply_effects has found in its argument.
  std::string_view get_applied_replies() const { return state_.applied_replies; }

  // Batches.

  Savepoint get_savepoint() const {
    return {open_effects_.size(), state_.undo_log.count_open_records()};
  }
  void roll_back_to(const Savepoint& savepoint);
  std::string_view get_open_effects() const { return open_effects_.get_view(); }
  // Closes the open batch, which may be empty, and forwards its effects to the open copiers.
  void seal_batch();
  // Discards the undo records of the oldest sealed batch.
  void confirm_oldest_batch() { state_.undo_log.confirm_oldest_batch(); }
  // Undoes every unconfirmed batch and breaks all open copiers.
  void roll_back_batches();

  bool has_open_copiers() const { return !copiers_.is_empty(); }
  // Reports a sealed batch of requests to the pacers of the open copiers.
  void pace_copiers(const BatchSample& batch) { copiers_.record_batch(batch); }
  void set_replica_backlogged(bool is_backlogged) {
    copiers_.set_replica_backlogged(is_backlogged);
  }
  // Whether a copier here or on a replica has fallen behind, so that heavy writers should wait.
  bool is_copier_backlogged() const { return copiers_.is_backlogged(); }
  // The total of the zeros that writes have added beyond the end of a string. No effect holds them,
  // but every receiver writes them. A rollback does not lower it.
  uint64_t get_padding_bytes() const { return padding_bytes_; }

  // Applies committed effects or a chunk of a whole-keyspace copier, without undo records. There
  // must be no unconfirmed batch. Malformed input fails, possibly after a prefix was applied.
  Status apply_effects(std::string_view effects);
  // While fragmentation takes the memory beyond `byte_count`, apply_effects also compacts.
  void set_max_memory_bytes(uint64_t byte_count) { max_memory_bytes_ = byte_count; }
  // Applies a chunk of a copier of `slots` to a staging area, as primitives of the open batch.
  // Fails and changes nothing if it is malformed or has a key outside `slots`, and with
  // kUnavailable once a string grows beyond `max_staged_bytes` for all staged and dropped keys.
  Status stage_effects(StagingId staging_id, const SlotSet& slots, std::string_view effects,
                       uint64_t max_staged_bytes = UINT64_MAX);
  // Returns to the initial state, without effects. Breaks open copiers and signals all watches.
  void clear();

  // Performs about `max_steps` steps of deferred freeing, each comparable to one key operation.
  // Returns whether work remains.
  bool run_maintenance(size_t max_steps) { return state_.undo_log.free_garbage(max_steps); }
  // Performs about `max_steps` steps of returning unused memory to the kernel, and of compaction
  // if that may gain `threshold_bytes`. The open batch must be empty. Returns
  // whether work may remain.
  bool compact_memory(uint64_t threshold_bytes, size_t max_steps);
  void discard_prefaulted_memory(MonotonicTime now) {
    state_.context.allocator.discard_prefaulted_chunks(now);
  }
  // Performs about `step_count` steps of a later publish_staged_slot in advance, without changing
  // replicated state, and subtracts them. Returns whether none remains. A nonzero `base_id` names
  // the staging area that will be published into the empty slot first.
  bool prepare_publication(StagingId staging_id, Slot slot, StagingId base_id, MergePolicy policy,
                           size_t& step_count) {
    return state_.tables.prepare_merge({slot, staging_id}, base_id, policy, step_count);
  }
  // Advances the expiry index toward `now` by about `max_steps` steps, without changing replicated
  // state, so that KeyReader::count_keys need not catch up. For replicas: reclaim_expired_keys
  // includes it. Returns whether work remains.
  bool mark_expired_keys(UnixTime now, size_t max_steps) const {
    // Coarse time steps give each pass enough keys to overlap their cache misses.
    return !state_.tables.mark_expired_keys(now - now.time_since_epoch() % 32ms, max_steps);
  }
  // Predicts mass expiries after `now`, and prepares for them by about `max_steps` steps, without
  // changing replicated state. Returns whether work remains.
  bool forecast_expiry(UnixTime now, size_t max_steps);
  // Makes forecast_expiry prepare for `burst`.
  void begin_forecast(const ExpiryBurst& burst) { state_.tables.begin_forecast(burst); }

  // Each returns what changed, by any means including rollback and clear, since its last call.
  std::vector<Slot> take_changed_slots() { return state_.tables.take_changed_slots(); }
  std::vector<std::string> take_changed_records();
  bool has_changed_slots() const { return state_.tables.has_changed_slots(); }
  bool has_changed_records() const { return !state_.changed_records.empty(); }

  // For tests and diagnostics. Both take time proportional to the data.

  // Recounts every table and compares the result with the counters and the expiry index.
  Status verify_invariants() const;
  // Returns a digest of the replicated state that is independent of hash seed and encodings.
  uint64_t compute_digest() const;

 private:
  friend class KeyReader;
  friend class KeyWatch;
  friend class KeyWriter;
  friend class SlotCopier;

  // Each adds its effects to the open batch and applies them. The first returns whether that added
  // an element.
  bool execute_key_effect(const Effect& effect, const SlotKey& key);
  // Omits effects once the open batch exceeds `max_effect_bytes`. The caller must then roll back.
  void execute_element_run(const ElementRun& run, const SlotKey& key, size_t max_effect_bytes);
  void execute_structural_effect(const Effect& effect, MergeConflicts* conflicts = nullptr);

  [[gnu::noinline]] void append_event(KeyEvent event, std::string_view key);
  // Precedes the deletion or replacement of fields of `key`, of which the last expired at
  // `deadline`.
  void record_field_expiry(std::string_view key, UnixTime deadline);
  // Precedes the deletion or replacement of the served, expired `entry`.
  void record_expiry(const Entry& entry);
  void delete_expired_entry(const Entry& entry);
  bool is_locked(const Entry& entry) const;
  // The expired keys of `slots` whose deletion will record an event.
  uint64_t count_unannounced_expiries(const SlotSet& slots, UnixTime now) const;
  bool has_expired_while_staged(std::string_view key, UnixTime deadline) const;

  static constexpr size_t kBytesPerField = 256;
  // Each deletion logs its key and name, so long ones count as several fields.
  static size_t compute_field_weight(std::string_view key, std::string_view name) {
    return 1 + (key.size() + name.size()) / kBytesPerField;
  }
  // Each of `hashes` is live and has expired fields.
  void reclaim_expired_fields(std::span<const Entry* const> hashes, UnixTime now,
                              size_t max_field_count);
  void delete_hash_fields(const SlotKey& key, std::span<const CollectionElement> fields);

  uint64_t get_allocated_bytes() const { return state_.context.allocator.get_allocated_bytes(); }
  // Follows each mutation, with the allocated bytes before it. So memory grows only while there is
  // no garbage, and the writer that needs the memory spends the time to free it.
  void free_garbage_above(uint64_t allocated_bytes) {
    constexpr size_t kStepCount = 8;
    while (state_.undo_log.get_garbage_bytes() > 0 && get_allocated_bytes() > allocated_bytes)
        [[unlikely]] {
      state_.undo_log.free_garbage(kStepCount);
    }
  }
  // Performs up to `max_steps` steps of freeing and compaction, while max_memory_bytes_ needs them.
  void compact_excess_memory(size_t max_steps);

  Status stage_effect(const SlotSet& slots, const Effect& effect,
                      const std::optional<SlotKey>& key);

  KeyspaceState state_;
  uint64_t max_memory_bytes_ = UINT64_MAX;
  KeyPrefetcher replay_prefetcher_{state_.tables};
  ByteBuffer open_effects_;
  ByteBuffer encoded_change_;  // Kept for its capacity.
  KeyEventFlags event_classes_ = 0;
  CopierRegistry copiers_;
  ImportTimes import_times_;                     // See suppress_staged_expiries.
  std::vector<const Entry*> reclaimed_entries_;  // Kept for its capacity.
  uint64_t recent_write_count_ = 0;
  uint64_t padding_bytes_ = 0;
  size_t new_field_deadline_count_ = 0;  // Since the last reclaim_expired_keys.
  uint64_t reclaimed_field_count_ = 0;
  std::vector<std::pair<size_t, ExpiryCounts>> forced_expiries_;  // With their effects' end offset.
};

}  // namespace slotkv
