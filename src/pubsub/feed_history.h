#pragma once

#include <deque>
#include <string>

#include "pubsub/feed_protocol.h"

namespace slotkv {

// The notifications of a member's latest committed entries. It has all of those after its start
// index.
class FeedHistory {
 public:
  struct Entry {
    LogIndex index;
    UnixTime shard_time;
    KeyEventFlags event_flags = 0;  // The member's setting when it applied the entry.
    uint64_t offset = 0;            // The bytes of all earlier entries.
    std::string effects;            // Also the removals of prepares. See prepare_markers.h.
  };
  using Iterator = std::deque<Entry>::const_iterator;

  // Takes each committed entry, in order. It restarts the history unless `entry` is the next one.
  void append_entry(const LogEntry& entry, bool has_notifications);
  // The log continues after `position`, as when a snapshot has replaced the state.
  void skip_to(LogPosition position);
  // Sets the event flags of the new entries. It must precede reading them.
  void stamp_entries(KeyEventFlags event_flags);
  bool has_unstamped_entries() const { return unstamped_count_ > 0; }
  // Each new entry evicts the oldest ones beyond this.
  void set_max_bytes(size_t max_bytes) { max_bytes_ = max_bytes; }
  // Evicts the oldest entries through `last_index`, until at most `max_bytes` remain.
  void evict_entries(size_t max_bytes, LogIndex last_index = LogIndex{UINT64_MAX});

  LogIndex get_start_index() const { return start_index_; }
  FeedCursor get_end_cursor() const { return make_feed_cursor(applied_position_); }
  // Of the entry at `index`, or of the nearest one that the history covers.
  Term find_term(LogIndex index) const;
  const std::deque<Entry>& get_entries() const { return entries_; }
  Iterator find_entry_after(LogIndex index) const;
  size_t count_bytes_after(LogIndex index) const;

 private:
  std::deque<Entry> entries_;
  size_t max_bytes_ = 32 * kMiB;
  uint64_t end_offset_ = 0;
  LogIndex start_index_;
  LogPosition applied_position_;
  std::vector<LogPosition> term_starts_{LogPosition{}};  // In log order.
  size_t unstamped_count_ = 0;
};

}  // namespace slotkv
