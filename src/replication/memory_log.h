#pragma once

#include <cstdint>
#include <deque>

#include "wal/log_entry.h"

namespace slotkv {

// The suffix of the log that is in memory: the entries after the base position.
class MemoryLog {
 public:
  LogPosition get_base() const { return base_; }
  LogPosition get_last() const { return last_; }

  // Requires base < `index` <= last.
  const LogEntry& get_entry(LogIndex index) const { return get_record(index).entry; }
  // These two require base <= `index` <= last.
  LogPosition get_position(LogIndex index) const;
  // The total size of the entries through `index`, from an arbitrary origin.
  uint64_t get_end_offset(LogIndex index) const;
  uint64_t get_last_offset() const { return last_offset_; }

  // Whether `position` is the base or that of an entry.
  bool contains(LogPosition position) const;
  // The size of the entries in (`previous`, `last`].
  uint64_t count_bytes(LogIndex previous, LogIndex last) const;
  // The last index of a batch after `previous` that has at most `max_bytes`, or else one entry.
  LogIndex find_batch_end(LogIndex previous, uint64_t max_bytes) const;
  // Includes the bookkeeping of each entry.
  uint64_t get_memory_bytes() const;

  void append_entry(LogEntry entry);
  void truncate_after(LogIndex index);
  void drop_first_entry();
  void reset_to(LogPosition base);

 private:
  struct Record {
    LogEntry entry;
    uint64_t end_offset = 0;
  };

  const Record& get_record(LogIndex index) const;

  std::deque<Record> records_;
  LogPosition base_;
  LogPosition last_;
  uint64_t base_offset_ = 0;
  uint64_t last_offset_ = 0;
};

}  // namespace slotkv
