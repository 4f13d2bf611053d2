#pragma once

#include <vector>

#include "storage/effects/undo_log.h"

namespace slotkv {

// Moves the blocks of served and staged tables, with all parts of their values, out of partly used
// slabs, so that those become empty and serve any size class. Without concurrent writes, one pass
// leaves at most one partly used slab in each size class. Changes no replicated state.
class Compactor {
 public:
  Compactor(StorageContext& context, TableStore& tables, UndoLog& undo_log)
      : context_(context), tables_(tables), undo_log_(undo_log) {}

  // Examines about `max_step_count` keys, elements or nodes. Starts a pass once free blocks reach
  // `threshold_bytes`. Returns whether another call may gain memory.
  bool compact_tables(uint64_t threshold_bytes, size_t max_step_count);

 private:
  // The progress within a large collection.
  struct CollectionCursor {
    // Recognizes the collection under any key. Never dereferenced.
    const LargeCollection* address = nullptr;
    uint64_t table_position = 0;
    size_t node_index = 0;
  };

  bool has_steps() const { return remaining_step_count_ > 0; }
  void consume_steps(size_t step_count) {
    remaining_step_count_ -= std::min(remaining_step_count_, step_count);
  }
  void advance_pass();
  void compact_next_keys(EntryTable& table);
  // Returns false if the steps ran out first.
  bool compact_collection(Entry& entry);
  // Replaces `entry` with a copy if that helps to empty a slab, and returns the present entry.
  // `relink` makes its argument take the position of the equal entry, and returns that one.
  template <typename Function>
  Entry& compact_entry(const Entry& entry, const Function& relink);

  StorageContext& context_;
  TableStore& tables_;
  UndoLog& undo_log_;
  size_t remaining_step_count_ = 0;

  std::optional<TableId> table_id_;  // Present during a pass.
  uint64_t position_ = 0;
  uint64_t min_collection_hash_ = 0;  // The table's collections with a lower hash are finished.
  CollectionCursor interrupted_collection_;
  uint64_t initial_free_block_bytes_ = 0;  // Of the pass.

  std::vector<const Entry*> entries_;  // Kept for its capacity.
};

}  // namespace slotkv
