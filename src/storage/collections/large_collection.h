#pragma once

#include "storage/collections/entry_sequence.h"
#include "storage/collections/item_tree.h"
#include "storage/table/entry_table.h"

namespace slotkv {

// A collection that exceeds the packed encoding. A list is an ItemTree. Otherwise each element is a
// string entry in a table, and a sorted set also keeps its elements in a sequence.
//
// The fields of a hash that have a deadline are marked in the table, and are in the sequence by
// ascending (deadline, name).
class LargeCollection {
 public:
  LargeCollection(StorageContext& context, ValueType type)
      : table_(context),
        sequence_(context.allocator),
        items_(context.allocator),
        hasher_(context.hasher),
        type_(type) {}

  size_t count_elements() const {
    return is_item_sequence(type_) ? items_.count_items() : table_.count_entries();
  }
  size_t get_memory_bytes() const;
  const EntryTable& get_table() const { return table_; }
  const EntrySequence& get_sequence() const { return sequence_; }

  // For hashes, sets and sorted sets.
  const Entry* find_element(std::string_view name) const;
  // Starts loading what find_element will read for the name of each of `elements`.
  void prefetch_elements(std::span<const CollectionElement> elements) const;
  // Makes `element`, which may be null, the element called `name`. Returns the old one, which the
  // caller frees, or null.
  Entry* exchange_element(std::string_view name, Entry* element);
  // Replaces the element that equals `copy`, and returns it. The memory usage does not change.
  Entry* relink_element(Entry* copy);
  void compact_index(uint64_t position) { table_.compact_index(position); }
  void reserve_elements(size_t count) { table_.reserve_entries(count); }

  // For sorted sets. Returns the number of members ranked before `element`.
  size_t find_rank(CollectionElement element) const;

  // For lists.
  ItemTree& get_items() { return items_; }
  const ItemTree& get_items() const { return items_; }

  // The number of elements that have an index: all of a list or sorted set, and expiring fields.
  size_t count_ordered_elements() const { return items_.count_items() + sequence_.count_entries(); }
  // Moves the tree nodes at `index` out of partly used slabs. Returns the next index to pass.
  size_t compact_nodes(size_t index) {
    return is_item_sequence(type_) ? items_.compact_node(index) : sequence_.compact_nodes(index);
  }

  // Frees a bounded part of the structure and moves its elements to `elements`. Returns the amount
  // of work, or zero if nothing was left. Only this function and destruction may follow. The
  // items of a list must have been extracted.
  size_t drain_elements(std::vector<Entry*>& elements);

  // Returns whether a recount agrees with the counters, and the table with the sequence.
  bool is_consistent() const;

 private:
  bool is_ranked(const Entry* element) const {
    return element != nullptr &&
           (type_ == ValueType::kSortedSet || element->get_deadline() != kNoDeadline);
  }
  // Returns the index at which an element that is_ranked belongs in the sequence.
  size_t find_sequence_index(const Entry& element) const;
  // The same for an element that is in the sequence.
  size_t find_stored_index(const Entry& element) const;
  Entry* put_element(Entry* element, uint64_t hash);

  EntryTable table_;
  EntrySequence sequence_;
  ItemTree items_;
  KeyHasher hasher_;
  ValueType type_;
};

// Returns the number of elements of a packed or large collection.
size_t count_collection_elements(const Entry& entry);

}  // namespace slotkv
