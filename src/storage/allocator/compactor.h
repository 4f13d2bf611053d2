#pragma once

#include <vector>

#include "storage/effects/undo_log.h"

namespace slotkv {

// Moves inline entries and string buffers out of partly used slabs, so that those become empty and
// serve any size class. One pass over the served tables leaves each slab full or empty, unless it
// holds a staged key or another part of a large value, which never move. Changes no replicated
// state.
class Compactor {
 public:
  Compactor(StorageContext& context, TableStore& tables, UndoLog& undo_log)
      : context_(context), tables_(tables), undo_log_(undo_log) {}

  // Examines about `max_step_count` keys. Starts a pass once fragmentation exceeds
  // get_unmovable_bytes by `threshold_bytes`. Returns whether work may remain.
  bool compact_entries(uint64_t threshold_bytes, size_t max_step_count);
  // The free blocks that a whole pass has failed to remove, and the tails of slabs.
  uint64_t get_unmovable_bytes() const {
    return unmovable_bytes_ + context_.allocator.get_slab_tail_bytes();
  }

 private:
  // Returns the number of examined keys.
  size_t compact_next_segment(TableId id, EntryTable& table);

  StorageContext& context_;
  TableStore& tables_;
  UndoLog& undo_log_;
  size_t slot_index_ = kSlotCount;  // Below kSlotCount during a pass.
  uint64_t position_ = 0;
  uint64_t unmovable_bytes_ = 0;
  // The extremes during the current pass.
  uint64_t min_fragmented_bytes_ = 0;
  uint64_t max_fragmented_bytes_ = 0;
  std::vector<const Entry*> entries_;  // Kept for its capacity.
};

}  // namespace slotkv
