#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "wal/state_records.h"

namespace slotkv {

// Turns a node's log writes into the entries after its checkpoint. A later write can replace an
// uncommitted entry, so each is held back until another shows it to be committed, or the log ends.
class EntrySequencer {
 public:
  using EntryHandler = std::function<Status(LogEntry)>;

  EntrySequencer(const DirectoryState& state, EntryHandler handle_entry);

  // `write_count` includes this write. Moves from `entries`, which must not be empty.
  Status add_write(std::vector<LogEntry>& entries, uint64_t write_count);
  // Delivers the remaining entries of a log that has `write_count` writes.
  Status finish_log(uint64_t write_count);

  // Of the last delivered entry, or else of the checkpoint.
  LogPosition get_last_position() const { return last_position_; }
  // Delivers the successor of the last delivered entry.
  Status deliver_entry(LogEntry entry);

 private:
  Status deliver_held_entries(LogIndex last_index);

  EntryHandler handle_entry_;
  LogPosition last_position_;
  LogIndex checkpoint_index_ = last_position_.index;
  uint64_t checkpoint_write_count_;
  std::deque<LogEntry> held_entries_;  // Those after last_position_.
};

}  // namespace slotkv
