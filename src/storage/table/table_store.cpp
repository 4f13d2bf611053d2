#include "storage/table/table_store.h"

#include <boost/container/static_vector.hpp>

#include "util/check.h"

namespace slotkv {
namespace {

// Both tables must be of one slot.
bool is_merge_input(TableId id, TableId staged_id, const PreparedMerge& merge) {
  return id == staged_id || id.staging_id == merge.get_base_id();
}

}  // namespace

void TableStore::set_slot_status(Slot slot, const SlotStatus& status) {
  --slot_counts_[static_cast<size_t>(statuses_[slot.value].state)];
  ++slot_counts_[static_cast<size_t>(status.state)];
  statuses_[slot.value] = status;
  states_[slot.value] = status.state;
  update_summary(slot);
  if (!is_slot_changed_[slot.value]) {
    is_slot_changed_[slot.value] = true;
    changed_slots_.push_back(slot);
  }
}

std::vector<Slot> TableStore::take_changed_slots() {
  for (const Slot slot : changed_slots_) {
    is_slot_changed_[slot.value] = false;
  }
  return std::exchange(changed_slots_, {});
}

EntryTable* TableStore::find_staged_table(TableId id) const {
  if (staged_tables_.empty() || !staged_tables_[id.slot.value]) {
    return nullptr;
  }
  const auto& tables = *staged_tables_[id.slot.value];
  const auto iterator = tables.find(id.staging_id);
  return iterator == tables.end() ? nullptr : iterator->second;
}

std::optional<TableId> TableStore::find_next_staged_table(TableId id) const {
  if (staged_tables_.empty() || !staged_tables_[id.slot.value]) {
    return std::nullopt;
  }
  const auto& tables = *staged_tables_[id.slot.value];
  const auto iterator = tables.upper_bound(id.staging_id);
  return iterator == tables.end() ? std::nullopt : std::optional(TableId{id.slot, iterator->first});
}

std::vector<TableId> TableStore::list_staged_tables() const {
  std::vector<TableId> ids;
  for (size_t index = 0; index < staged_tables_.size(); ++index) {
    if (!staged_tables_[index]) {
      continue;
    }
    for (const auto& [staging_id, table] : *staged_tables_[index]) {
      ids.push_back({make_slot(index), staging_id});
    }
  }
  return ids;
}

std::vector<Slot> TableStore::list_staged_slots(StagingId staging_id) const {
  std::vector<Slot> slots;
  if (const auto staged = staged_slots_.find(staging_id); staged != staged_slots_.end()) {
    for (size_t index = 0; slots.size() < staged->second.table_count; ++index) {
      if (staged->second.has_table[index]) {
        slots.push_back(make_slot(index));
      }
    }
  }
  return slots;
}

KeyCounters TableStore::get_staging_counters(StagingId staging_id) const {
  const auto iterator = staging_counters_.find(staging_id);
  return iterator == staging_counters_.end() ? KeyCounters{} : iterator->second;
}

void TableStore::update_staging_counters(StagingId staging_id, KeyCounters removed,
                                         KeyCounters added) {
  (is_retained(staging_id) ? retained_bytes_ : staged_bytes_) +=
      added.memory_bytes - removed.memory_bytes;
  KeyCounters& counters = staging_counters_[staging_id];
  counters -= removed;
  counters += added;
  if (counters.memory_bytes == 0) {
    staging_counters_.erase(staging_id);
  }
}

SlotSummary TableStore::summarize_slot(Slot slot) const {
  const EntryTable* table = find_served_table(slot);
  SlotSummary summary = table == nullptr ? SlotSummary{} : summarize_table(*table);
  if (summary.reclaimable_key_count > 0 && get_slot_state(slot) != SlotState::kStable) {
    summary.reclaimable_key_count = 0;
  }
  return summary;
}

Entry* TableStore::exchange_entry(TableId id, std::string_view key, uint64_t hash, Entry* entry) {
  Entry* old_entry = nullptr;
  modify_table(id, key, hash, [&](EntryTable& table) {
    old_entry = entry != nullptr ? table.put_entry(entry, hash) : table.erase_entry(key, hash);
  });
  if (!pattern_indexes_.is_empty() && !id.staging_id) [[unlikely]] {
    pattern_indexes_.replace_entry(id.slot, key, old_entry, entry);
  }
  return old_entry;
}

void TableStore::remove_from_derived_indexes(TableId id, std::string_view key, uint64_t hash) {
  update_merges(id, [&](PreparedMerge& merge) { merge.remove_key(key, hash); });
  adjust_forecasts(id, key, hash, -1);
}

void TableStore::add_to_derived_indexes(TableId id, std::string_view key, uint64_t hash) {
  update_merges(id, [&](PreparedMerge& merge) { merge.index_key(key, hash); });
  adjust_forecasts(id, key, hash, 1);
}

void TableStore::adjust_forecasts(TableId id, std::string_view key, uint64_t hash, int delta) {
  if (id.staging_id) {
    return;
  }
  for (ExpiryForecast& forecast : forecasts_) {
    forecast.adjust_key(id.slot, key, hash, delta);
  }
}

void TableStore::set_served_table(Slot slot, EntryTable* table) {
  const auto has_keys = [](const EntryTable* other) {
    return other != nullptr && other->count_entries() > 0;
  };
  if (has_keys(find_served_table(slot)) || has_keys(table)) {
    pattern_indexes_.reset_slot(slot);
  }
  served_tables_[slot.value] = table;
  update_summary(slot);
  for (ExpiryForecast& forecast : forecasts_) {
    forecast.reset_slot(slot);
  }
}

void TableStore::attach_table(TableId id, EntryTable* table) {
  SLOTKV_CHECK(find_table(id) == nullptr);
  if (table == nullptr) {
    return;
  }
  if (table->count_entries() == 0) {
    update_merges(id, [table](PreparedMerge& merge) { merge.handle_base_created(*table); });
  } else {
    discard_merges(id);
  }
  link_table(id, *table);
}

void TableStore::link_table(TableId id, EntryTable& table) {
  if (table.count_marked_entries() > 0) {
    table.clear_marks();  // validate_marks has not covered the table while it was detached.
  }
  update_counters(id.staging_id, {}, table.get_counters());
  if (id.staging_id) {
    staged_tables_.resize(kSlotCount);
    std::unique_ptr<StagedTables>& tables = staged_tables_[id.slot.value];
    if (!tables) {
      tables = std::make_unique<StagedTables>();
    }
    tables->emplace(id.staging_id, &table);
    StagedSlots& staged = staged_slots_[id.staging_id];
    staged.has_table.set(id.slot.value);
    ++staged.table_count;
  } else {
    set_served_table(id.slot, &table);
  }
}

EntryTable* TableStore::detach_table(TableId id) {
  EntryTable* table = find_table(id);
  if (table == nullptr) {
    return nullptr;
  }
  discard_merges(id);
  update_counters(id.staging_id, table->get_counters(), {});
  if (id.staging_id) {
    std::unique_ptr<StagedTables>& tables = staged_tables_[id.slot.value];
    tables->erase(id.staging_id);
    if (tables->empty()) {
      tables.reset();
    }
    StagedSlots& staged = staged_slots_.at(id.staging_id);
    staged.has_table.reset(id.slot.value);
    if (--staged.table_count == 0) {
      staged_slots_.erase(id.staging_id);
    }
  } else {
    set_served_table(id.slot, nullptr);
  }
  return table;
}

void TableStore::serve_staged_table(TableId id) {
  SLOTKV_CHECK(find_served_table(id.slot) == nullptr);
  for (auto& [staged_id, merge] : find_merges(id.slot)) {
    if (merge.get_base_id() == id.staging_id) {
      merge.handle_base_published();
    }
  }
  link_table({id.slot}, *detach_table(id));
}

EntryTable* TableStore::compact_table(TableId id) {
  EntryTable* table = find_table(id);
  if (table == nullptr || !find_merges(id.slot).empty()) {  // A merge refers to its inputs.
    return table;
  }
  EntryTable*& link = id.staging_id ? staged_tables_[id.slot.value]->at(id.staging_id)
                                    : served_tables_[id.slot.value];
  return link = context_.allocator.compact_object(table);
}

std::ranges::subrange<TableStore::MergeMap::iterator> TableStore::find_merges(Slot slot) {
  return {prepared_merges_.lower_bound({slot}),
          prepared_merges_.upper_bound({slot, StagingId{UINT64_MAX}})};
}

template <typename Function>
void TableStore::change_merges(const Function& change) {
  const uint64_t old_bytes = context_.allocator.get_allocated_bytes();
  change();
  prepared_merge_bytes_ += context_.allocator.get_allocated_bytes() - old_bytes;
}

void TableStore::update_merges(TableId id, const std::function<void(PreparedMerge&)>& update) {
  change_merges([&] {
    for (auto& [staged_id, merge] : find_merges(id.slot)) {
      if (is_merge_input(id, staged_id, merge)) {
        update(merge);
      }
    }
  });
}

void TableStore::discard_merges(TableId id) {
  change_merges([&] {
    const auto merges = find_merges(id.slot);
    for (auto merge = merges.begin(); merge != merges.end();) {
      merge = is_merge_input(id, merge->first, merge->second) ? prepared_merges_.erase(merge)
                                                              : std::next(merge);
    }
  });
}

bool TableStore::prepare_merge(TableId id, StagingId base_id, MergePolicy policy,
                               size_t& step_count) {
  SLOTKV_CHECK(base_id != id.staging_id);
  const EntryTable* base = find_table({id.slot, base_id});
  const EntryTable* staged = find_staged_table(id);
  bool is_complete = true;
  if (staged != nullptr && (base != nullptr || base_id)) {
    change_merges([&] {
      if (const auto merge = prepared_merges_.find(id);
          merge != prepared_merges_.end() && merge->second.get_base_id() != base_id) {
        prepared_merges_.erase(merge);
      }
      is_complete = prepared_merges_.try_emplace(id, context_, base_id, base, *staged, policy)
                        .first->second.index_next_keys(step_count);
    });
  }
  return is_complete;
}

const EntryTable* TableStore::find_conflict_candidates(TableId id, StagingId base_id) const {
  const EntryTable* base = find_table({id.slot, base_id});
  const EntryTable* staged = find_table(id);
  if (base == nullptr || staged == nullptr) {
    return nullptr;
  }
  if (const auto merge = prepared_merges_.find(id); merge != prepared_merges_.end() &&
                                                    merge->second.get_base_id() == base_id &&
                                                    merge->second.is_complete()) {
    return merge->second.get_common_keys();
  }
  return base->count_entries() < staged->count_entries() ? base : staged;
}

std::optional<MergedTables> TableStore::take_merged_tables(TableId id, MergePolicy policy,
                                                           UnixTime now) {
  const auto merge = prepared_merges_.find(id);
  if (merge == prepared_merges_.end() || merge->second.get_base_id() ||
      merge->second.get_policy() != policy) {
    return std::nullopt;
  }
  mark_expired_keys_in_slot(now, id.slot);
  MergedTables tables;
  change_merges([&] { tables = merge->second.take_tables(now); });
  for (const EntryTable* table : tables.list_tables()) {
    prepared_merge_bytes_ -= table != nullptr ? table->measure_index_bytes() : 0;
  }
  discard_merges(id);
  return tables;
}

void TableStore::mark_slot(Slot slot, ExpiryMarkPass& pass) const {
  find_served_table(slot)->mark_expired_entries(pass);
  latest_marked_deadline_ = std::max(latest_marked_deadline_, pass.latest_marked_deadline);
  update_summary(slot);
}

// Reaching one due key takes a chain of dependent cache misses. Walking many slots level by level
// overlaps their chains.
void TableStore::prefetch_due_keys(std::span<const Slot> slots, UnixTime now) const {
  for (const Slot slot : slots) {
    prefetch_line(find_served_table(slot));
    find_served_table(slot)->prefetch_counters();
  }
  for (const ExpiryLevel level :
       {ExpiryLevel::kGroupBounds, ExpiryLevel::kBuckets, ExpiryLevel::kEntries}) {
    for (const Slot slot : slots) {
      find_served_table(slot)->prefetch_due_segments(now, level);
    }
  }
}

bool TableStore::mark_expired_keys(UnixTime now, size_t max_step_count) const {
  const auto is_due = [now](const SlotSummary& summary) {
    return is_bound_due(summary.deadline_bound, now);
  };
  ExpiryMarkPass pass{.now = now, .max_step_count = max_step_count};
  while (is_due(summary_tree_.get_total()) && pass.has_budget()) {
    boost::container::static_vector<Slot, 16> slots;
    for (auto slot = summary_tree_.find_next_slot(0, is_due);
         slot && slots.size() < slots.capacity();
         slot = summary_tree_.find_next_slot(slot->value + 1, is_due)) {
      slots.push_back(*slot);
    }
    prefetch_due_keys({slots.data(), slots.size()}, now);
    for (const Slot slot : slots) {
      mark_slot(slot, pass);
    }
  }
  return !is_due(summary_tree_.get_total());
}

void TableStore::mark_expired_keys_in_slot(UnixTime now, Slot slot) const {
  if (is_bound_due(summary_tree_.get_summary(slot).deadline_bound, now)) {
    ExpiryMarkPass pass{.now = now};
    mark_slot(slot, pass);
  }
}

const Entry* TableStore::sample_unmarked_entry(Random& random) const {
  const uint64_t rank = random.draw_below(summary_tree_.get_total().unmarked_key_count);
  return find_served_table(summary_tree_.find_slot_by_rank(rank))->sample_unmarked_entry(random);
}

void TableStore::begin_forecast(const ExpiryBurst& burst) {
  forecasts_.emplace_back(context_.hasher, served_tables_, burst);
}

bool TableStore::advance_forecasts(UnixTime now, size_t max_step_count) {
  forecasts_.remove_if(
      [now](const ExpiryForecast& forecast) { return forecast.get_burst().last_time < now; });
  return !std::ranges::all_of(forecasts_, [max_step_count](ExpiryForecast& forecast) {
    return forecast.index_next_keys(max_step_count);
  });
}

ExpiryForecast* TableStore::find_forecast(UnixTime now) const {
  constexpr uint64_t kMaxUnindexedKeyCount = 131'072;  // About 2 ms of work.
  if (!is_bound_due(summary_tree_.get_total().deadline_bound, now)) {
    return nullptr;
  }
  for (ExpiryForecast& forecast : forecasts_) {
    if (forecast.get_burst().first_time <= now && now <= forecast.get_burst().last_time &&
        served_counters_.key_count - forecast.count_indexed_keys() <= kMaxUnindexedKeyCount) {
      forecast.index_next_keys(SIZE_MAX);
      return &forecast;
    }
  }
  return nullptr;
}

void TableStore::clear_marks() const {
  latest_marked_deadline_ = UnixTime::min();
  for (size_t index = 0; summary_tree_.get_total().unmarked_key_count < served_counters_.key_count;
       ++index) {
    EntryTable* table = served_tables_[index];
    if (table != nullptr && table->count_marked_entries() > 0) {
      table->clear_marks();
      update_summary(make_slot(index));
    }
  }
}

}  // namespace slotkv
