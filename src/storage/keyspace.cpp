#include "storage/keyspace.h"

#include "storage/effects/mutation.h"
#include "storage/memory_budget.h"
#include "storage/publication_expiries.h"
#include "storage/transaction_table.h"

namespace slotkv {

KeyspaceState::KeyspaceState(uint64_t hash_seed)
    : context(hash_seed),
      burst_detector(tables, hash_seed),
      transactions(std::make_unique<TransactionTable>(context.hasher, undo_log)) {}

KeyspaceState::~KeyspaceState() = default;

Keyspace::Keyspace(uint64_t hash_seed, PrefaultHandler prefault_handler) : state_(hash_seed) {
  state_.context.allocator.set_prefault_handler(std::move(prefault_handler));
}

Keyspace::~Keyspace() {
  SLOTKV_CHECK(copiers_.is_empty());
  clear();
}

void Keyspace::set_hash_seed(uint64_t hash_seed) {
  SLOTKV_CHECK(get_served_counters().key_count == 0 && state_.tables.get_staged_bytes() == 0);
  state_.context.hasher = KeyHasher(hash_seed);
  state_.wait_queues.rehash_keys();
  state_.transactions->get_wait_queues().rehash_keys();
}

KeyCounters Keyspace::get_slot_counters(Slot slot, StagingId staging_id) const {
  const EntryTable* table = state_.tables.find_table({slot, staging_id});
  return table == nullptr ? KeyCounters{} : table->get_counters();
}

bool Keyspace::execute_key_effect(const Effect& effect, const SlotKey& key) {
  SLOTKV_CHECK(effect.staging_id || get_slot_state(key.get_slot()) == SlotState::kStable);
  encode_effect(effect, open_effects_);
  if (effect.kind == EffectKind::kWriteStringRange && effect.index >= kKiB && !effect.staging_id)
      [[unlikely]] {
    const Entry* entry = state_.tables.find_entry({}, key);
    padding_bytes_ +=
        subtract_saturating(effect.index, uint64_t{entry ? entry->get_string().size() : 0});
  }
  const uint64_t old_allocated_bytes = get_allocated_bytes();
  const MutationOutcome outcome = apply_key_effect(state_, effect, key);
  SLOTKV_CHECK(outcome != MutationOutcome::kInapplicable);
  free_garbage_above(old_allocated_bytes);
  return outcome == MutationOutcome::kAddedElement;
}

void Keyspace::execute_element_run(const ElementRun& run, const SlotKey& key,
                                   size_t max_effect_bytes) {
  SLOTKV_CHECK(run.effect.staging_id || get_slot_state(key.get_slot()) == SlotState::kStable);
  const size_t old_effect_bytes = open_effects_.size();
  encode_element_effects(run.effect, run.elements, max_effect_bytes, open_effects_);
  // Growing by doubling would take twice the page faults. Untouched capacity is not resident.
  if (run.effect.index == 0 && run.reserved_count > kMaxElementRunLength) {
    const size_t run_bytes = open_effects_.size() - old_effect_bytes;
    const size_t expected_bytes = run_bytes * (run.reserved_count / kMaxElementRunLength);
    open_effects_.prepare_append(
        std::min(expected_bytes + expected_bytes / 4, kMaxUnitEffectBytes));
  }
  const uint64_t old_allocated_bytes = get_allocated_bytes();
  SLOTKV_CHECK(apply_element_run(state_, run, key));
  free_garbage_above(old_allocated_bytes);
}

void Keyspace::execute_structural_effect(const Effect& effect, MergeConflicts* conflicts) {
  encode_effect(effect, open_effects_);
  SLOTKV_CHECK(apply_structural_effect(state_, effect, conflicts) == MutationOutcome::kApplied);
}

void Keyspace::set_slot_status(Slot slot, const SlotStatus& status) {
  execute_structural_effect({.kind = EffectKind::kSetSlotStatus, .slot = slot, .status = status});
}

void Keyspace::retain_slot(Slot slot, StagingId source_id, StagingId retained_id) {
  if (state_.tables.find_table({slot, source_id}) != nullptr) {
    execute_structural_effect({.kind = EffectKind::kRetainSlot,
                               .slot = slot,
                               .staging_id = retained_id,
                               .index = source_id.value});
  }
}

void Keyspace::publish_staged_slot(StagingId staging_id, Slot slot, MergePolicy policy,
                                   UnixTime now, MergeConflicts* conflicts) {
  if (state_.tables.find_table({slot, staging_id}) != nullptr) {
    const Effect effect{.kind = EffectKind::kPublishStagedSlot,
                        .policy = policy,
                        .slot = slot,
                        .staging_id = staging_id,
                        .time = now};
    copiers_.forward_open_effects(get_open_effects(), get_hasher());
    copiers_.prepare_publication(effect);
    execute_structural_effect(effect, conflicts);
    copiers_.forward_open_effects(get_open_effects(), get_hasher());
  }
}

void Keyspace::find_conflicts(StagingId staging_id, Slot slot, StagingId base_id, UnixTime now,
                              MergeConflicts& conflicts) const {
  const EntryTable* candidates =
      state_.tables.find_conflict_candidates({slot, staging_id}, base_id);
  if (candidates == nullptr) {
    return;
  }
  candidates->visit_entries([&](const Entry& entry) {
    const SlotKey key = get_hasher().make_key(entry.get_key());
    if (const Entry* base = state_.tables.find_entry(base_id, key);
        base != nullptr && !base->is_expired(now) &&
        state_.tables.find_entry(staging_id, key) != nullptr) {
      ++conflicts.key_count;
      conflicts.add_sample(key.get_name());
    }
  });
}

bool Keyspace::delete_expired_replacements(StagingId staging_id, const SlotSet& slots, UnixTime now,
                                           size_t max_effect_bytes, StagingId base_id) {
  for (const Slot slot : slots.list_slots()) {
    const EntryTable* staged_table = state_.tables.find_table({slot, staging_id});
    if (staged_table == nullptr || get_slot_counters(slot, base_id).key_count == 0) {
      continue;
    }
    std::vector<const Entry*> expired_entries;
    staged_table->collect_expired_entries(now, expired_entries);
    for (const Entry* staged : expired_entries) {
      const SlotKey key = get_hasher().make_key(staged->get_key());
      if (const Entry* served = state_.tables.find_entry(base_id, key);
          served == nullptr || served->is_expired(now)) {
        continue;
      }
      if (open_effects_.size() > max_effect_bytes) {
        return false;
      }
      execute_key_effect(
          {.kind = EffectKind::kDeleteKey, .staging_id = staging_id, .key = key.get_name()}, key);
    }
  }
  return true;
}

void Keyspace::drop_staging(StagingId staging_id) {
  if (get_staging_counters(staging_id).key_count > 0) {
    execute_structural_effect({.kind = EffectKind::kDropStaging, .staging_id = staging_id});
  }
}

void Keyspace::set_record(std::string_view name, std::string_view value) {
  execute_structural_effect({.kind = EffectKind::kSetRecord, .name = name, .value = value});
}

void Keyspace::delete_record(std::string_view name) {
  if (state_.records.contains(name)) {
    execute_structural_effect({.kind = EffectKind::kDeleteRecord, .name = name});
  }
}

void Keyspace::record_notification(const Effect& effect) {
  SLOTKV_CHECK(effect.is_notification());
  execute_structural_effect(effect);
}

void Keyspace::append_event(KeyEvent event, std::string_view key) {
  record_notification(
      {.kind = EffectKind::kKeyEvent, .key = key, .index = static_cast<uint64_t>(event)});
}

void Keyspace::record_expiry(const Entry& entry) {
  if (event_classes_ == 0 || has_expired_while_staged(entry.get_key(), entry.get_deadline())) {
    return;
  }
  if (entry.get_deadline() == entry.get_key_deadline()) {
    return record_event(KeyEvent::kExpired, entry.get_key());
  }
  record_event(KeyEvent::kHexpired, entry.get_key());
  record_event(KeyEvent::kDel, entry.get_key());
}

void Keyspace::record_field_expiry(std::string_view key, UnixTime deadline) {
  if (!has_expired_while_staged(key, deadline)) {
    record_event(KeyEvent::kHexpired, key);
  }
}

bool Keyspace::has_expired_while_staged(std::string_view key, UnixTime deadline) const {
  const auto entry =
      import_times_.empty() ? import_times_.end() : import_times_.find(compute_slot(key));
  return entry != import_times_.end() && deadline <= entry->second;
}

uint64_t Keyspace::count_unannounced_expiries(const SlotSet& slots, UnixTime now) const {
  if (!records_events(kExpiredEvents)) {
    return 0;
  }
  state_.tables.validate_marks(now);
  uint64_t key_count = 0;
  for (const Slot slot : slots.list_slots()) {
    state_.tables.mark_expired_keys_in_slot(now, slot);
    key_count += state_.tables.get_summary_tree().get_summary(slot).reclaimable_key_count;
  }
  return key_count;
}

// The number of due fields is unknown, but the reclaimer leaves none at the end of a backlog.
bool Keyspace::has_expiry_event_backlog(const SlotSet& slots, UnixTime now) const {
  const uint64_t key_count = count_unannounced_expiries(slots, now);
  return key_count > kMaxAnnouncedKeyCount ||
         (key_count > 0 && std::ranges::any_of(slots.list_slots(), [this](Slot slot) {
            const EntryTable* table = state_.tables.find_served_table(slot);
            return table != nullptr && table->has_due_fields();
          }));
}

void Keyspace::suppress_staged_expiries(const SlotSet& slots, UnixTime now, bool stores_times) {
  if (!records_events(kExpiredEvents)) {
    return;
  }
  constexpr size_t kKeysPerStep = 512;
  while (count_unannounced_expiries(slots, now) > 0) {
    if (open_effects_.size() >= kMaxUnitEffectBytes / 2 ||
        get_undo_bytes() >= kMaxUnitEffectBytes / 2) {
      return;
    }
    reclaim_expired_keys(now, kKeysPerStep, &slots);
  }
  for (const Slot slot : slots.list_slots()) {
    import_times_[slot] = now;
  }
  if (stores_times) {
    set_record(kImportTimesRecordName, encode_import_times(import_times_));
  }
}

void Keyspace::load_import_times() {
  const auto record = get_records().find(kImportTimesRecordName);
  import_times_ =
      record != get_records().end() ? decode_import_times(record->second) : ImportTimes();
}

ExpiryCounts Keyspace::take_forced_expiry_counts() {
  ExpiryCounts total;
  for (const auto& [offset, counts] : forced_expiries_) {
    total.key_count += counts.key_count;
    total.field_count += counts.field_count;
  }
  forced_expiries_.clear();
  return total;
}

bool Keyspace::isolate_expiry_backlog(StagingId staging_id, const SlotSet& slots, UnixTime now) {
  const auto expiries = find_publication_expiries(state_, staging_id, slots, now);
  if (!expiries) {
    return false;
  }
  for (const Entry* entry : expiries->served_entries) {
    delete_expired_entry(*entry);
  }
  for (const Entry* entry : expiries->staged_entries) {
    execute_key_effect(
        {.kind = EffectKind::kDeleteKey, .staging_id = staging_id, .key = entry->get_key()},
        get_hasher().make_key(entry->get_key()));
  }
  return true;
}

bool Keyspace::can_isolate_expiry_backlog(StagingId staging_id, const SlotSet& slots,
                                          UnixTime now) const {
  return find_publication_expiries(state_, staging_id, slots, now).has_value();
}

void Keyspace::delete_expired_entry(const Entry& entry) {
  record_expiry(entry);
  if (entry.get_deadline() != entry.get_key_deadline()) {
    reclaimed_field_count_ += HashView(entry).count_fields();
  }
  execute_key_effect({.kind = EffectKind::kDeleteKey, .key = entry.get_key()},
                     get_hasher().make_key(entry.get_key()));
}

bool Keyspace::reclaim_expired_keys(UnixTime now, size_t max_key_count, const SlotSet* slots) {
  constexpr size_t kMaxStepEffectBytes = kMaxUnitEffectBytes / 8;
  const SlotSummaryTree& summaries = state_.tables.get_summary_tree();
  const auto is_reclaimable = [](const SlotSummary& summary) {
    return summary.reclaimable_key_count > 0;
  };
  state_.tables.validate_marks(now);
  bool has_unmarked_keys = !state_.tables.mark_expired_keys(now, max_key_count);
  // Deleting as many fields again as were added lets a backlog shrink under a high write rate.
  const size_t extra_field_count =
      std::min(new_field_deadline_count_, kMaxStepEffectBytes / kBytesPerField);
  new_field_deadline_count_ -= extra_field_count;
  recent_write_count_ = 0;
  // The decider of a lock's holder may have committed before the deadline.
  const auto remove_locked_entries = [this](std::vector<const Entry*>& entries,
                                            size_t first_index) {
    const auto removed =
        std::ranges::remove_if(std::span(entries).subspan(first_index),
                               [this](const Entry* entry) { return is_locked(*entry); });
    entries.resize(entries.size() - removed.size());
    return removed.size();
  };
  std::vector<const Entry*> hashes;
  size_t slot_count = 0;
  size_t locked_count = 0;
  reclaimed_entries_.clear();
  for (std::optional<Slot> slot = summaries.find_next_slot(0, is_reclaimable);
       slot && reclaimed_entries_.size() < max_key_count &&
       slot_count < max_key_count + extra_field_count;
       slot = summaries.find_next_slot(slot->value + 1, is_reclaimable)) {
    if (slots != nullptr && !slots->contains(*slot)) {
      continue;
    }
    const size_t old_locked_count = locked_count;
    const size_t old_size = reclaimed_entries_.size();
    // Each repetition at least doubles the allowance for locked entries.
    for (size_t allowance = 0;;) {
      state_.tables.find_served_table(*slot)->collect_marked_entries(max_key_count + allowance,
                                                                     reclaimed_entries_);
      const bool is_truncated = reclaimed_entries_.size() == max_key_count + allowance;
      const size_t removed_count = remove_locked_entries(reclaimed_entries_, old_size);
      if (!is_truncated || removed_count <= allowance) {
        locked_count += removed_count;
        break;
      }
      reclaimed_entries_.resize(old_size);
      allowance = 2 * removed_count;
    }
    for (size_t removed_count = 1; removed_count > 0; locked_count += removed_count) {
      const size_t old_hash_count = hashes.size();
      state_.tables.collect_due_hashes(now, *slot, (max_key_count + 1) / 2 + extra_field_count,
                                       hashes);
      removed_count = remove_locked_entries(hashes, old_hash_count);
    }
    slot_count += locked_count == old_locked_count ? 1 : 0;
  }
  const size_t max_effect_bytes = open_effects_.size() + kMaxStepEffectBytes;
  for (const Entry* entry : reclaimed_entries_) {
    if (open_effects_.size() >= max_effect_bytes) {
      break;
    }
    SLOTKV_CHECK(entry->is_expired(now));
    delete_expired_entry(*entry);
  }
  if (!hashes.empty()) {
    reclaim_expired_fields(hashes, now, max_key_count + extra_field_count);
    has_unmarked_keys = !state_.tables.mark_expired_keys(now, max_key_count + hashes.size());
  }
  // Each step visits the locked keys again, so many of those are no reason for an early one.
  if (locked_count >= max_key_count && reclaimed_entries_.size() < max_key_count) [[unlikely]] {
    return has_unmarked_keys;
  }
  return has_unmarked_keys || is_reclaimable(summaries.get_total());
}

bool Keyspace::forecast_expiry(UnixTime now, size_t max_steps) {
  if (const std::optional<ExpiryBurst> burst = state_.burst_detector.detect_burst(now)) {
    begin_forecast(*burst);
  }
  return state_.tables.advance_forecasts(now, max_steps);
}

bool Keyspace::compact_memory(uint64_t threshold_bytes, size_t max_steps) {
  constexpr size_t kStepsPerDiscardedSlab = 64;
  while (max_steps > 0 && state_.context.allocator.discard_empty_slab()) {
    max_steps -= std::min(max_steps, kStepsPerDiscardedSlab);
  }
  return max_steps == 0 || state_.compactor.compact_tables(threshold_bytes, max_steps);
}

void Keyspace::compact_excess_memory(size_t max_steps) {
  constexpr size_t kSliceStepCount = 256;
  const auto has_excess = [this] {
    const uint64_t byte_count =
        subtract_saturating(get_free_block_bytes(), kMaxUnchargedFreeBlockBytes) +
        state_.context.allocator.get_surplus_slab_bytes();
    return byte_count > 0 && get_allocated_bytes() + byte_count > max_memory_bytes_;
  };
  while (max_steps > 0 && has_excess() &&
         (run_maintenance(kSliceStepCount) ||
          compact_memory(kMaxUnchargedFreeBlockBytes, kSliceStepCount))) {
    max_steps -= std::min(max_steps, kSliceStepCount);
  }
}

void Keyspace::roll_back_to(const Savepoint& savepoint) {
  SLOTKV_CHECK(savepoint.effect_bytes <= open_effects_.size());
  state_.undo_log.roll_back_open_batch(savepoint.undo_count);
  open_effects_.truncate_to(savepoint.effect_bytes);
  while (!forced_expiries_.empty() && forced_expiries_.back().first > savepoint.effect_bytes) {
    forced_expiries_.pop_back();
  }
  copiers_.truncate_open_batch(savepoint.effect_bytes);
}

void Keyspace::seal_batch() {
  constexpr size_t kMaxIdleCapacity = 4 * kMiB;
  copiers_.forward_open_effects(get_open_effects(), get_hasher());
  copiers_.close_open_batch();
  open_effects_.clear();
  forced_expiries_.clear();
  if (open_effects_.capacity() > kMaxIdleCapacity) {
    open_effects_.shrink_to_fit();
  }
  state_.undo_log.seal_batch();
}

void Keyspace::roll_back_batches() {
  if (state_.undo_log.count_sealed_batches() > 0 || !open_effects_.empty()) {
    state_.watches.signal_all_keys();
  }
  state_.undo_log.roll_back_batches();
  import_times_.clear();
  open_effects_.clear();
  copiers_.close_open_batch();
  copiers_.break_copiers("the node has lost its leadership or discarded its state");
}

void Keyspace::clear() {
  roll_back_batches();
  state_.watches.signal_all_keys();
  state_.undo_log.set_recording(false);
  for (size_t index = 0; index < kSlotCount; ++index) {
    const Slot slot = make_slot(index);
    apply_structural_effect(state_, {.kind = EffectKind::kDropSlotTables, .slot = slot});
    if (get_slot_status(slot) != SlotStatus{}) {
      state_.tables.set_slot_status(slot, {});
    }
  }
  for (const auto& [name, value] : std::exchange(state_.records, {})) {
    state_.changed_records.insert(name);
  }
  state_.transactions->clear();
  state_.undo_log.set_recording(true);
}

std::vector<std::string> Keyspace::take_changed_records() {
  std::vector<std::string> names(state_.changed_records.begin(), state_.changed_records.end());
  state_.changed_records.clear();
  return names;
}

}  // namespace slotkv
