#pragma once

#include <set>

#include "commands/change_history.h"
#include "commands/stream_records.h"

namespace slotkv {

// The part of a continuous backup stream that follows its copy: the effects of the committed
// entries after a log position, with marks.
class ChangeReader {
 public:
  // One instant on both of a primary's clocks.
  struct Clocks {
    MonotonicTime monotonic_time;
    UnixTime shard_time;
  };

  // The entry at `position` may be uncommitted. Only marks `with_details` allow a resumption.
  ChangeReader(LogPosition position, bool with_details)
      : position_(position), with_details_(with_details) {}

  // Of the last entry that was read whole.
  LogPosition get_position() const { return position_; }
  Status check_history(const ChangeHistory& history) const;
  bool is_caught_up(const ChangeHistory& history) const {
    return position_.index >= history.get_last_index();
  }

  // Appends whole effects until `output` has `target_bytes`. Requires check_history.
  void read_changes(const ChangeHistory& history, const Clocks& now, size_t target_bytes,
                    ByteBuffer& output);
  void append_mark(UnixTime time, const MarkDetails& details, ByteBuffer& output);

 private:
  // Returns whether the end of `payload` was reached.
  bool read_payload(std::string_view payload, const StreamMark& inner_mark, size_t target_bytes,
                    ByteBuffer& output);

  LogPosition position_;
  bool with_details_;
  // The next three describe the entry after `position_`.
  size_t payload_offset_ = 0;
  std::set<size_t> flush_offsets_;  // See FlushRecord::unit_offset.
  bool has_unmarked_effects_ = false;
};

}  // namespace slotkv
