#pragma once

#include <array>
#include <bitset>
#include <list>
#include <map>
#include <memory>
#include <ranges>
#include <vector>

#include "storage/expiry/expiry_forecast.h"
#include "storage/slot_status.h"
#include "storage/table/pattern_index.h"
#include "storage/table/prepared_merge.h"
#include "storage/table/slot_summary_tree.h"

namespace slotkv {

struct TableId {
  Slot slot;
  StagingId staging_id;  // Zero for the served table.

  friend auto operator<=>(const TableId&, const TableId&) = default;
};

// The slot statuses and the served and staged tables, with the counters and the summary tree
// derived from them. A table exists only while it holds keys. Records neither effects nor undo
// records.
//
// Expiry marks and forecasts cache the result of the expiry predicate and are not part of the
// replicated state, so the functions that change them are const.
class TableStore {
 public:
  explicit TableStore(StorageContext& context) : context_(context) {}

  const SlotStatus& get_slot_status(Slot slot) const { return statuses_[slot.value]; }
  SlotState get_slot_state(Slot slot) const { return states_[slot.value]; }
  size_t count_slots(SlotState state) const { return slot_counts_[static_cast<size_t>(state)]; }
  void set_slot_status(Slot slot, const SlotStatus& status);
  // Changes only the result of get_slot_state.
  void override_slot_state(Slot slot, SlotState state) { states_[slot.value] = state; }
  std::vector<Slot> take_changed_slots();
  bool has_changed_slots() const { return !changed_slots_.empty(); }

  EntryTable* find_served_table(Slot slot) const { return served_tables_[slot.value]; }
  EntryTable* find_table(TableId id) const {
    return id.staging_id ? find_staged_table(id) : find_served_table(id.slot);
  }
  Entry* find_entry(StagingId staging_id, const SlotKey& key) const {
    const EntryTable* table = find_table({key.get_slot(), staging_id});
    return table == nullptr ? nullptr : table->find_entry(key.get_name(), key.get_hash());
  }
  void prefetch_slot(Slot slot) const {
    prefetch_line(static_cast<const void*>(&served_tables_[slot.value]));
    prefetch_line(&states_[slot.value]);
  }
  std::vector<TableId> list_staged_tables() const;
  std::vector<Slot> list_staged_slots(StagingId staging_id) const;
  // Returns the staged table of id.slot with the next higher staging ID.
  std::optional<TableId> find_next_staged_table(TableId id) const;

  const KeyCounters& get_served_counters() const { return served_counters_; }
  KeyCounters get_staging_counters(StagingId staging_id) const;
  uint64_t get_staged_bytes() const { return staged_bytes_; }  // Excludes retained areas.
  uint64_t get_retained_bytes() const { return retained_bytes_; }
  const SlotSummaryTree& get_summary_tree() const { return summary_tree_; }
  SlotSummary summarize_slot(Slot slot) const;

  // Calls `modify` with the table, which is created before and destroyed after the call as needed.
  // It may change only `key`, and only exchange_entry may add, replace or remove an entry.
  template <typename Function>
  void modify_table(TableId id, std::string_view key, uint64_t hash, const Function& modify) {
    EntryTable* table = find_table(id);
    if (table == nullptr) [[unlikely]] {
      table = context_.allocator.create_object<EntryTable>(context_);
      attach_table(id, table);
    }
    const KeyCounters old_counters = table->get_counters();
    const SlotSummary old_summary = summarize_table(*table);
    const bool has_derived_indexes = !prepared_merges_.empty() || !forecasts_.empty();
    if (has_derived_indexes) [[unlikely]] {
      remove_from_derived_indexes(id, key, hash);
    }
    modify(*table);
    if (has_derived_indexes) [[unlikely]] {
      add_to_derived_indexes(id, key, hash);
    }
    update_counters(id.staging_id, old_counters, table->get_counters());
    if (table->count_entries() == 0) [[unlikely]] {
      context_.allocator.destroy_object(detach_table(id));
    } else if (!id.staging_id && summarize_table(*table) != old_summary) {
      update_summary(id.slot);
    }
  }
  // Makes `entry`, which may be null, the entry of `key`. Returns the old one, or null.
  Entry* exchange_entry(TableId id, std::string_view key, uint64_t hash, Entry* entry);

  // Both transfer ownership. Null stands for an absent table.
  void attach_table(TableId id, EntryTable* table);
  EntryTable* detach_table(TableId id);
  // Moves the staged table `id` into its empty slot, and keeps the merges whose base it is.
  void serve_staged_table(TableId id);

  // Moves the EntryTable object of `id` if that helps to empty a slab. Returns find_table(id).
  EntryTable* compact_table(TableId id);

  // Advances the merge of the staged table `id` with its slot's table in `base_id`. See
  // PreparedMerge::index_next_keys. Detaching either table discards the merge.
  bool prepare_merge(TableId id, StagingId base_id, MergePolicy policy, size_t& step_count);
  // Returns a small table that has each key which both inputs of that merge have, or null.
  const EntryTable* find_conflict_candidates(TableId id, StagingId base_id) const;
  // Completes that merge, if it was started. The caller must then replace both of its inputs.
  std::optional<MergedTables> take_merged_tables(TableId id, MergePolicy policy, UnixTime now);
  uint64_t get_prepared_merge_bytes() const { return prepared_merge_bytes_; }

  // Ensures that every marked key is expired at `now`, which may precede that of earlier calls.
  void validate_marks(UnixTime now) const {
    if (now < latest_marked_deadline_) [[unlikely]] {
      clear_marks();
    }
  }
  // Both mark served keys that are expired at `now`. The first returns whether it has marked all of
  // them.
  bool mark_expired_keys(UnixTime now, size_t max_step_count) const;
  void mark_expired_keys_in_slot(UnixTime now, Slot slot) const;
  // See EntryTable::collect_due_hashes.
  void collect_due_hashes(UnixTime now, Slot slot, size_t min_size,
                          std::vector<const Entry*>& entries) const {
    if (EntryTable* table = find_served_table(slot); table->has_due_fields()) {
      table->collect_due_hashes(now, min_size, entries);
      update_summary(slot);
    }
  }
  // At or after the deadline of every marked key.
  UnixTime get_latest_marked_deadline() const { return latest_marked_deadline_; }
  // Draws uniformly among the served keys. There must be an unmarked one.
  const Entry* sample_unmarked_entry(Random& random) const;

  void begin_forecast(const ExpiryBurst& burst);
  // Discards the forecasts that end before `now`, and builds the others by about `max_step_count`
  // steps. Returns whether work remains.
  bool advance_forecasts(UnixTime now, size_t max_step_count);
  // Returns a complete forecast for `now`, or null if there is none or no unmarked key is due.
  ExpiryForecast* find_forecast(UnixTime now) const;

  PatternIndexCache& get_pattern_indexes() const { return pattern_indexes_; }

 private:
  static SlotSummary summarize_table(const EntryTable& table) {
    return {table.count_unmarked_entries(),
            table.count_marked_entries() + (table.has_due_fields() ? 1 : 0),
            table.get_deadline_bound()};
  }

  EntryTable* find_staged_table(TableId id) const;
  // Prepared merges and forecasts follow each change of a key.
  void remove_from_derived_indexes(TableId id, std::string_view key, uint64_t hash);
  void add_to_derived_indexes(TableId id, std::string_view key, uint64_t hash);
  void adjust_forecasts(TableId id, std::string_view key, uint64_t hash, int delta);
  void link_table(TableId id, EntryTable& table);
  void set_served_table(Slot slot, EntryTable* table);
  using MergeMap = std::map<TableId, PreparedMerge>;
  std::ranges::subrange<MergeMap::iterator> find_merges(Slot slot);
  // Calls `change`, and charges what it allocates or frees to the prepared merges.
  template <typename Function>
  void change_merges(const Function& change);
  // Both apply to the prepared merges of which the table `id` is an input.
  void update_merges(TableId id, const std::function<void(PreparedMerge&)>& update);
  void discard_merges(TableId id);
  void update_counters(StagingId staging_id, const KeyCounters& removed, const KeyCounters& added) {
    if (staging_id) {
      update_staging_counters(staging_id, removed, added);
    } else {
      served_counters_ -= removed;
      served_counters_ += added;
    }
  }
  void update_staging_counters(StagingId staging_id, KeyCounters removed, KeyCounters added);
  void update_summary(Slot slot) const { summary_tree_.set_summary(slot, summarize_slot(slot)); }
  void prefetch_due_keys(std::span<const Slot> slots, UnixTime now) const;
  void mark_slot(Slot slot, ExpiryMarkPass& pass) const;
  void clear_marks() const;

  StorageContext& context_;

  std::vector<SlotStatus> statuses_{kSlotCount};
  std::vector<SlotState> states_{kSlotCount};         // A copy that is small enough to stay cached.
  std::array<size_t, 4> slot_counts_ = {kSlotCount};  // Indexed by SlotState.
  std::vector<Slot> changed_slots_;
  std::vector<bool> is_slot_changed_ = std::vector<bool>(kSlotCount);

  std::vector<EntryTable*> served_tables_{kSlotCount};
  KeyCounters served_counters_;
  uint64_t retained_bytes_ = 0;
  mutable SlotSummaryTree summary_tree_;
  mutable UnixTime latest_marked_deadline_ = UnixTime::min();
  mutable std::list<ExpiryForecast> forecasts_;
  mutable PatternIndexCache pattern_indexes_{served_tables_};

  using StagedTables = std::map<StagingId, EntryTable*>;
  // By slot, and null for one without staged tables. Empty until first used.
  std::vector<std::unique_ptr<StagedTables>> staged_tables_;
  struct StagedSlots {
    std::bitset<kSlotCount> has_table;
    size_t table_count = 0;
  };
  std::map<StagingId, StagedSlots> staged_slots_;
  std::map<StagingId, KeyCounters> staging_counters_;
  uint64_t staged_bytes_ = 0;

  MergeMap prepared_merges_;  // By staged table.
  uint64_t prepared_merge_bytes_ = 0;
};

}  // namespace slotkv
