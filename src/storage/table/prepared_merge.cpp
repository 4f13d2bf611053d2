#include "storage/table/prepared_merge.h"

namespace slotkv {

PreparedMerge::~PreparedMerge() {
  for (EntryTable* table : tables_.list_tables()) {
    if (table != nullptr) {
      context_.allocator.destroy_object(table);
    }
  }
}

bool PreparedMerge::index_next_keys(size_t& step_count) {
  std::vector<const Entry*> entries;
  while (std::min(base_position_, staged_position_) < kEndTablePosition) {
    if (step_count == 0) {
      return false;
    }
    // Advancing both cursors together keeps the current segments of all tables in the cache.
    const bool is_base_next = base_position_ <= staged_position_;
    uint64_t& position = is_base_next ? base_position_ : staged_position_;
    const EntryTable& table = is_base_next ? *base_ : staged_;
    entries.clear();
    position = table.scan_entries(position, step_count, MarkedEntries::kInclude, entries);
    for (const Entry* entry : entries) {
      index_key(entry->get_key(), context_.hasher.hash_bytes(entry->get_key()));
    }
    step_count -= std::min(step_count, entries.size());
  }
  return true;
}

void PreparedMerge::remove_key(std::string_view key, uint64_t hash) {
  for (EntryTable* table : tables_.list_tables()) {
    if (table != nullptr) {
      table->erase_entry(key, hash);
    }
  }
}

void PreparedMerge::index_key(std::string_view key, uint64_t hash, UnixTime now) {
  Entry* served = base_ == nullptr ? nullptr : base_->find_entry(key, hash);
  Entry* staged = staged_.find_entry(key, hash);
  if (staged != nullptr &&
      (served == nullptr || policy_ == MergePolicy::kReplaceLiveKeys || served->is_expired(now))) {
    put_entry(tables_.published, staged, hash);
    put_entry(tables_.replaced_served, served, hash);
  } else {
    put_entry(tables_.published, served, hash);
    put_entry(tables_.rejected_staged, staged, hash);
  }
}

void PreparedMerge::put_entry(EntryTable*& table, Entry* entry, uint64_t hash) {
  if (entry == nullptr) {
    return;
  }
  if (table == nullptr) {
    table = context_.allocator.create_object<EntryTable>(context_);
  }
  table->put_entry(entry, hash);
}

MergedTables PreparedMerge::take_tables(UnixTime now) {
  size_t step_count = SIZE_MAX;
  index_next_keys(step_count);
  if (tables_.rejected_staged != nullptr) {
    std::vector<const Entry*> entries;  // Either set has the rejected keys that have now won.
    if (tables_.rejected_staged->count_entries() < base_->count_marked_entries()) {
      tables_.rejected_staged->visit_entries(
          [&](const Entry& entry) { entries.push_back(&entry); });
    } else {
      base_->collect_marked_entries(SIZE_MAX, entries);
    }
    for (const Entry* entry : entries) {
      const uint64_t hash = context_.hasher.hash_bytes(entry->get_key());
      if (tables_.rejected_staged->erase_entry(entry->get_key(), hash) != nullptr) {
        index_key(entry->get_key(), hash, now);
      }
    }
  }
  return std::exchange(tables_, {});
}

}  // namespace slotkv
