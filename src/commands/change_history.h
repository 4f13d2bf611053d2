#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "wal/log_entry.h"

namespace slotkv {

// The latest committed log entries, which continuous backup streams read. It shares their bytes
// with the log, and holds none unless a stream needs them or may resume from them.
class ChangeHistory {
 public:
  struct Change {
    LogEntry entry;
    // See MarkDetails. Known if this process has proposed the entry, or has recorded its receipt.
    std::optional<MonotonicTime> commit_time;
  };

  struct AppendOptions {
    bool is_own_proposal = false;
    bool is_retained = false;  // Keeps the entries that all open streams have read.
    size_t max_bytes = 0;      // Large entries that an open stream needs may exceed it.
  };

  explicit ChangeHistory(std::function<MonotonicTime()> read_clock)
      : read_clock_(std::move(read_clock)) {}

  // See StateMachine::record_receipt.
  void record_receipt(std::span<const LogEntry> entries, UnixTime shard_time);
  // Takes every committed entry, in index order.
  void append_entry(const LogEntry& entry, const AppendOptions& options);
  // Discards all entries. The next one follows `base`.
  void reset_to(LogPosition base);
  // Some open stream has read no entry after `index`.
  void add_reader(LogIndex index) { reader_index_ = std::min(reader_index_, index); }
  void clear_readers() { reader_index_ = kNoReaderIndex; }

  LogIndex get_last_index() const { return base_.index + changes_.size(); }
  // Whether `position` is committed, and all later committed entries are present.
  bool can_continue_after(LogPosition position) const;
  // Requires that the entry at `index` is present.
  const Change& get_change(LogIndex index) const { return changes_.at(index - base_.index - 1); }
  // The memory of both this and the log, which are suffixes of the same entries.
  uint64_t measure_with_log(uint64_t log_bytes) const { return std::max(byte_count_, log_bytes); }

 private:
  static constexpr LogIndex kNoReaderIndex{UINT64_MAX};

  std::optional<MonotonicTime> take_receipt_time(LogPosition position);
  bool must_drop_first_entry(const AppendOptions& options) const;
  void count_entry(const LogEntry& entry, int change);

  std::function<MonotonicTime()> read_clock_;
  std::deque<Change> changes_;
  std::map<LogPosition, MonotonicTime> receipt_times_;  // Of uncommitted entries.
  LogPosition base_;                                    // Of the entry before `changes_`.
  LogIndex reader_index_ = kNoReaderIndex;
  uint64_t byte_count_ = 0;
  uint64_t large_entry_bytes_ = 0;
};

}  // namespace slotkv
