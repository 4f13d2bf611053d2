#pragma once

#include <array>

#include "storage/table_store.h"

namespace slotkv {

// Loads what the lookups of many keys will touch. Reaching one entry takes a chain of dependent
// cache misses: table, segment, bucket, entry. Walking all chains level by level overlaps them.
//
// The tables must not change between add_key and finish_keys.
class KeyPrefetcher {
 public:
  explicit KeyPrefetcher(const TableStore& tables) : tables_(tables) {}

  // Any slot is valid.
  void add_key(const SlotKey& key, bool is_write, StagingId staging_id = {}) {
    const EntryTable* table = tables_.find_table({key.get_slot(), staging_id});
    if (table == nullptr) {
      return;
    }
    table->prefetch_header();
    if (is_write) {
      table->prefetch_counters();
      tables_.get_summary_tree().prefetch_path(key.get_slot());
    }
    lookups_[lookup_count_] = {table, key.get_hash()};
    if (++lookup_count_ == lookups_.size()) [[unlikely]] {
      finish_keys();
    }
  }

  // Walks the remaining levels for the keys that were added since the last call.
  void finish_keys() {
    const std::span lookups(lookups_.data(), std::exchange(lookup_count_, 0));
    for (const auto [table, hash] : lookups) {
      table->prefetch_segment(hash);
    }
    for (const auto [table, hash] : lookups) {
      prefetch_line(&table->get_home_bucket(hash));
    }
    for (const auto [table, hash] : lookups) {
      table->get_home_bucket(hash).prefetch_match(hash);
    }
  }

 private:
  struct Lookup {
    const EntryTable* table;
    uint64_t hash;
  };

  const TableStore& tables_;
  size_t lookup_count_ = 0;
  std::array<Lookup, 128> lookups_{};
};

}  // namespace slotkv
