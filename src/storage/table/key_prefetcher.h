#pragma once

#include <array>

#include "storage/table/table_store.h"

namespace slotkv {

// Loads what the lookups of many keys will touch. Reaching one entry takes a chain of dependent
// cache misses: slot, table, segment, bucket, entry. Walking the chains in step overlaps them.
//
// The tables must not change between add_key and finish_keys.
class KeyPrefetcher {
 public:
  explicit KeyPrefetcher(const TableStore& tables) : tables_(tables) {}

  // Any slot is valid.
  void add_key(const SlotKey& key, bool is_write, StagingId staging_id = {}) {
    tables_.prefetch_slot(key.get_slot());
    lookups_[lookup_count_] = {key.get_hash(), staging_id, key.get_slot(), is_write};
    if (++lookup_count_ == lookups_.size()) [[unlikely]] {
      finish_keys();
    }
  }

  // Walks the remaining levels for the keys that were added since the last call.
  void finish_keys();

 private:
  struct Lookup {
    uint64_t hash = 0;
    StagingId staging_id;
    Slot slot;
    bool is_write = false;
    const EntryTable* table = nullptr;
    const TableBucket* bucket = nullptr;
  };

  // Drops the lookups without a table.
  std::span<Lookup> prefetch_tables();

  const TableStore& tables_;
  size_t lookup_count_ = 0;
  std::array<Lookup, 128> lookups_{};
};

}  // namespace slotkv
