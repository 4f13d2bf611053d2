#include <optional>

#include "storage/effects/mutation.h"
#include "storage/transaction_table.h"

namespace slotkv {
namespace {

void drop_table(KeyspaceState& state, TableId id) {
  if (EntryTable* table = state.tables.detach_table(id)) {
    state.undo_log.record_action([&state, id, table] { state.tables.attach_table(id, table); });
    state.undo_log.retire_object(id.staging_id, table);
  }
}

void set_slot_status(KeyspaceState& state, Slot slot, const SlotStatus& status) {
  if (!can_hold_keys(status.state)) {
    drop_table(state, {slot});
    state.watches.signal_slot(slot, nullptr);
    state.wait_queues.signal_slot(slot);
  }
  state.undo_log.record_action([&state, slot, old_status = state.tables.get_slot_status(slot)] {
    state.tables.set_slot_status(slot, old_status);
  });
  state.tables.set_slot_status(slot, status);
}

void move_table(TableStore& tables, TableId source_id, TableId destination_id) {
  tables.attach_table(destination_id, tables.detach_table(source_id));
}

bool retain_slot(KeyspaceState& state, const Effect& effect) {
  const TableId source_id{effect.slot, StagingId{effect.index}};
  const TableId retained_id{effect.slot, effect.staging_id};
  if (state.tables.find_table(retained_id) != nullptr) {
    return false;
  }
  move_table(state.tables, source_id, retained_id);
  state.undo_log.record_action(
      [&state, source_id, retained_id] { move_table(state.tables, retained_id, source_id); });
  return true;
}

void drop_staging(KeyspaceState& state, StagingId staging_id) {
  for (const Slot slot : state.tables.list_staged_slots(staging_id)) {
    drop_table(state, {slot, staging_id});
  }
}

void drop_slot_tables(KeyspaceState& state, Slot slot) {
  for (std::optional id = TableId{slot}; id; id = state.tables.find_next_staged_table(*id)) {
    drop_table(state, *id);
  }
}

// Sets or deletes a control record, and returns its old value.
std::optional<std::string> exchange_record(KeyspaceState& state, const std::string& name,
                                           std::optional<std::string> value) {
  state.changed_records.insert(name);
  const RecordMap::node_type old_node = state.records.extract(name);
  if (value) {
    state.records.emplace(name, std::move(*value));
  }
  return old_node ? std::optional(std::move(old_node.mapped())) : std::nullopt;
}

void write_record(KeyspaceState& state, std::string name, std::optional<std::string> value) {
  std::optional<std::string> old_value = exchange_record(state, name, std::move(value));
  state.undo_log.record_action([&state, name = std::move(name), old_value = std::move(old_value)] {
    exchange_record(state, name, old_value);
  });
}

// Publishes a staged table: merges the smaller of the staged and the served table, the source, into
// the other, the target, and serves the result.
class TableMerge {
 public:
  TableMerge(KeyspaceState& state, const Effect& effect)
      : state_(state),
        source_id_{effect.slot},
        target_id_{effect.slot, effect.staging_id},
        policy_(effect.policy),
        now_(effect.time) {}

  void merge_tables(MergeConflicts* conflicts) {
    if (state_.tables.find_table(source_id_) == nullptr) {
      return state_.tables.serve_staged_table(target_id_);
    }
    EntryTable* source = state_.tables.detach_table(source_id_);
    EntryTable* target = state_.tables.detach_table(target_id_);
    if (source->count_entries() > target->count_entries()) {
      std::swap(source, target);
      std::swap(source_id_, target_id_);
    }
    source_entries_.reserve(source->count_entries());
    for (size_t index = 0; source->drain_segment(source_entries_);) {
      for (; index < source_entries_.size(); ++index) {
        merge_entry(source_entries_[index], *target, conflicts);
      }
    }
    state_.context.allocator.destroy_object(source);
    state_.tables.attach_table({target_id_.slot}, target);
  }

  void undo_merge() const {
    EntryTable* target = state_.tables.detach_table({target_id_.slot});
    for (Entry* entry : displaced_entries_) {
      target->put_entry(entry, hash_entry(*entry));
    }
    for (Entry* entry : source_entries_) {
      const uint64_t hash = hash_entry(*entry);
      if (target->find_entry(entry->get_key(), hash) == entry) {
        target->erase_entry(entry->get_key(), hash);
      }
      state_.tables.exchange_entry(source_id_, entry->get_key(), hash, entry);
    }
    state_.tables.attach_table(target_id_, target);
  }

 private:
  uint64_t hash_entry(const Entry& entry) const {
    return state_.context.hasher.hash_bytes(entry.get_key());
  }

  void merge_entry(Entry* entry, EntryTable& target, MergeConflicts* conflicts) {
    const uint64_t hash = hash_entry(*entry);
    Entry* existing = target.put_entry(entry, hash);
    if (existing == nullptr) {
      return;
    }
    const bool is_source_staged = static_cast<bool>(source_id_.staging_id);
    const bool does_staged_win =
        replaces_served_key(policy_, *(is_source_staged ? existing : entry), now_);
    if (!does_staged_win && conflicts != nullptr) {
      ++conflicts->key_count;
      conflicts->add_sample(entry->get_key());
    }
    if (does_staged_win == is_source_staged) {
      displaced_entries_.push_back(existing);
      state_.undo_log.retire_object(target_id_.staging_id, existing);
    } else {
      target.put_entry(existing, hash);
      state_.undo_log.retire_object(source_id_.staging_id, entry);
    }
  }

  KeyspaceState& state_;
  TableId source_id_;
  TableId target_id_;
  MergePolicy policy_;
  UnixTime now_;
  std::vector<Entry*> source_entries_;
  std::vector<Entry*> displaced_entries_;  // Target entries that a source entry replaced.
};

// Detaches the table `id`, whose entries a prepared merge has taken over. `removed_entries` may be
// null.
void retire_merge_input(KeyspaceState& state, TableId id, EntryTable* removed_entries) {
  EntryTable* table = state.tables.detach_table(id);
  state.undo_log.record_action([&state, id, table, removed_entries] {
    if (removed_entries != nullptr) {
      state.context.allocator.destroy_object(removed_entries);
    }
    table->recount_entries();  // An undone write can leave a large value with another capacity.
    state.tables.attach_table(id, table);
  });
  state.undo_log.retire_index(id.staging_id, table);
  if (removed_entries != nullptr) {
    state.undo_log.retire_object(id.staging_id, removed_entries);
  }
}

void publish_merged_tables(KeyspaceState& state, TableId staged_id, const MergedTables& tables) {
  const TableId served_id{staged_id.slot};
  retire_merge_input(state, served_id, tables.replaced_served);
  retire_merge_input(state, staged_id, tables.rejected_staged);
  state.tables.attach_table(served_id, tables.published);
  state.undo_log.record_action([&state, served_id] {
    state.context.allocator.destroy_object(state.tables.detach_table(served_id));
  });
}

// Reads only as many entries as `conflicts` has space for.
void add_conflicts(const EntryTable& rejected_staged, MergeConflicts& conflicts) {
  conflicts.key_count += rejected_staged.count_entries();
  for (uint64_t position = 0; position < kEndTablePosition && conflicts.needs_samples();) {
    std::vector<const Entry*> entries;
    position = rejected_staged.scan_entries(position, MergeConflicts::kMaxSampleCount,
                                            MarkedEntries::kInclude, entries);
    for (const Entry* entry : entries) {
      conflicts.add_sample(entry->get_key());
    }
  }
}

void publish_staged_slot(KeyspaceState& state, const Effect& effect, MergeConflicts* conflicts) {
  const TableId id{effect.slot, effect.staging_id};
  if (const EntryTable* staged_table = state.tables.find_table(id)) {
    state.watches.signal_slot(effect.slot, staged_table);
    if (const auto tables = state.tables.take_merged_tables(id, effect.policy, effect.time)) {
      if (tables->rejected_staged != nullptr && conflicts != nullptr) {
        add_conflicts(*tables->rejected_staged, *conflicts);
      }
      return publish_merged_tables(state, id, *tables);
    }
    TableMerge merge(state, effect);
    merge.merge_tables(conflicts);
    state.undo_log.record_action([merge = std::move(merge)] { merge.undo_merge(); });
  }
}

}  // namespace

MutationOutcome apply_structural_effect(KeyspaceState& state, const Effect& effect,
                                        MergeConflicts* conflicts) {
  switch (effect.kind) {
    case EffectKind::kSetSlotStatus:
      set_slot_status(state, effect.slot, effect.status);
      break;
    case EffectKind::kPublishStagedSlot:
      if (state.tables.get_slot_state(effect.slot) != SlotState::kStable) {
        return MutationOutcome::kInapplicable;
      }
      publish_staged_slot(state, effect, conflicts);
      state.wait_queues.signal_slot(effect.slot);
      break;
    case EffectKind::kRetainSlot:
      return retain_slot(state, effect) ? MutationOutcome::kApplied
                                        : MutationOutcome::kInapplicable;
    case EffectKind::kDropStagedSlot:
      drop_table(state, {effect.slot, effect.staging_id});
      break;
    case EffectKind::kDropStaging:
      drop_staging(state, effect.staging_id);
      break;
    case EffectKind::kDropSlotTables:
      drop_slot_tables(state, effect.slot);
      break;
    case EffectKind::kDeleteAllKeys:
      for (size_t index = 0; state.tables.get_served_counters().key_count > 0; ++index) {
        drop_table(state, {make_slot(index)});
      }
      state.wait_queues.signal_all_keys();
      break;
    case EffectKind::kSetRecord:
      write_record(state, std::string(effect.name), std::string(effect.value));
      break;
    case EffectKind::kDeleteRecord:
      write_record(state, std::string(effect.name), std::nullopt);
      break;
    case EffectKind::kChangeTransactions:
      return state.transactions->apply_change(effect.value) ? MutationOutcome::kApplied
                                                            : MutationOutcome::kInapplicable;
    case EffectKind::kKeyEvent:
    case EffectKind::kMessage:
    case EffectKind::kShardMessage:
    case EffectKind::kMessageOrder:
      state.has_new_notifications = true;
      break;
    case EffectKind::kReplies:
      state.applied_replies = effect.value;
      break;
    default:
      return MutationOutcome::kInapplicable;
  }
  return MutationOutcome::kApplied;
}

}  // namespace slotkv
