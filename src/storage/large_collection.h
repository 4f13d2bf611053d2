#pragma once

#include "storage/entry_sequence.h"
#include "storage/entry_table.h"

namespace slotkv {

// A collection that exceeds the packed encoding. Each element is a string entry. Hashes and sets
// keep them in a table, lists in a sequence, and sorted sets in both. Functions that remove an
// element return it, and the caller frees it.
class LargeCollection {
 public:
  LargeCollection(StorageContext& context, ValueType type)
      : table_(context), sequence_(context.allocator), hasher_(context.hasher), type_(type) {}

  size_t count_elements() const {
    return type_ == ValueType::kList ? sequence_.count_entries() : table_.count_entries();
  }
  size_t get_memory_bytes() const;
  const EntryTable& get_table() const { return table_; }
  const EntrySequence& get_sequence() const { return sequence_; }

  // For hashes, sets and sorted sets.
  const Entry* find_element(std::string_view name) const;
  // Starts loading what find_element will read for each of `names`.
  void prefetch_elements(std::span<const std::string_view> names) const;
  // Makes `element`, which may be null, the element called `name`. Returns the old one, or null.
  Entry* exchange_element(std::string_view name, Entry* element);

  // For sorted sets. Returns the number of members ranked before `element`.
  size_t find_rank(CollectionElement element) const;

  // For lists.
  void insert_item(size_t index, Entry* item);
  Entry* erase_item(size_t index);

  // Frees a bounded part of the structure and moves its elements to `elements`. Returns the amount
  // of work, or zero if nothing was left. Only this function and destruction may follow.
  size_t drain_elements(std::vector<Entry*>& elements);

  // Returns whether a recount agrees with the counters, and the table with the sequence.
  bool is_consistent() const;

 private:
  EntryTable table_;
  EntrySequence sequence_;
  KeyHasher hasher_;
  size_t list_item_bytes_ = 0;
  ValueType type_;
};

// Returns the number of elements of a packed or large collection.
size_t count_collection_elements(const Entry& entry);

}  // namespace slotkv
