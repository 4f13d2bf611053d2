#include "wal/entry_sequencer.h"

#include <algorithm>

namespace slotkv {

EntrySequencer::EntrySequencer(const DirectoryState& state, EntryHandler handle_entry)
    : handle_entry_(std::move(handle_entry)),
      last_position_(state.checkpoint ? state.checkpoint->position : LogPosition{}),
      checkpoint_write_count_(state.checkpoint_write_count) {}

Status EntrySequencer::add_write(std::vector<LogEntry>& entries, uint64_t write_count) {
  const LogIndex first_index = entries.front().get_position().index;
  const LogIndex last_index = last_position_.index + held_entries_.size();
  if (first_index > last_index + 1 || !are_consecutive(entries)) {
    return make_error("the write at index {} leaves a gap after index {}", first_index.value,
                      last_index.value)
        .with_code(ErrorCode::kCorruption);
  }
  if (last_position_.index > checkpoint_index_ && first_index <= last_position_.index) {
    return make_error("the write at index {} replaces committed entries", first_index.value)
        .with_code(ErrorCode::kCorruption);
  }
  while (!held_entries_.empty() && held_entries_.back().get_position().index >= first_index) {
    held_entries_.pop_back();
  }
  const LogEntryHeader last = entries.back().get_header();
  for (LogEntry& entry : entries) {
    if (entry.get_position().index > checkpoint_index_) {
      held_entries_.push_back(std::move(entry));
    }
  }
  // An entry that commits itself may have been written without ever taking effect.
  const bool is_commit_final =
      last.commit_index < last.position.index && write_count >= checkpoint_write_count_;
  return is_commit_final ? deliver_held_entries(std::min(last.commit_index, first_index - 1))
                         : Status();
}

Status EntrySequencer::finish_log(uint64_t write_count) {
  if (write_count < checkpoint_write_count_) {
    // Writes that precede the checkpoint are lost. They may have replaced the surviving entries.
    held_entries_.clear();
  }
  return deliver_held_entries(LogIndex{UINT64_MAX});
}

Status EntrySequencer::deliver_entry(LogEntry entry) {
  last_position_ = entry.get_position();
  if (const Status status = handle_entry_(std::move(entry)); !status) {
    return make_error("cannot load log entry {}: {}", last_position_.index.value,
                      status.get_error().message);
  }
  return {};
}

Status EntrySequencer::deliver_held_entries(LogIndex last_index) {
  for (; !held_entries_.empty() && held_entries_.front().get_position().index <= last_index;
       held_entries_.pop_front()) {
    SLOTKV_RETURN_IF_ERROR(deliver_entry(std::move(held_entries_.front())));
  }
  return {};
}

}  // namespace slotkv
