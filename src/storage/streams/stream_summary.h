#pragma once

#include <optional>

#include "storage/streams/stream_records.h"

namespace slotkv {

// The counters of a stream, from which a group's progress is derived by Valkey's rules.
struct StreamSummary {
  uint64_t length = 0;
  uint64_t added_count = 0;
  StreamId first_id;  // Of the first entry, or 0-0.
  StreamId last_id;   // The last generated ID, whose entry may have been removed.
  StreamId max_deleted_id;

  // Returns how many entries were ever added through `id`, or kUnknownReadCount.
  int64_t estimate_read_count(StreamId id) const;
  // Advances `group` past the next entry, which has `id`.
  void advance_group(GroupState& group, StreamId id) const;
  // Returns the number of entries that `group` has yet to deliver, if the counters determine it.
  std::optional<int64_t> compute_lag(const GroupState& group) const;

 private:
  // Returns whether `group.read_count` is known, and no deleted entry lies ahead of `group`.
  bool has_exact_read_count(const GroupState& group) const;
};

}  // namespace slotkv
