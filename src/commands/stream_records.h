#pragma once

// The control records that a continuous backup stream has besides the shard's data. Their structs
// are part of the disk format.

#include <optional>
#include <string_view>

#include "storage/effects/effect.h"
#include "util/slot_set.h"
#include "wal/log_entry.h"

namespace slotkv {

// A *mark* follows the copy of the keys, and then each log entry that has changed the shard. It
// sets this record to the shard time of that state as i64 Unix ms. In a detailed or resumable
// stream, the encoded MarkDetails follow.
inline constexpr std::string_view kBackupMarkName = "mark";

struct MarkDetails {
  // An instant between the arrival of the entry's requests and their replies. A node gives it on
  // its monotonic clock, and a follower stores it on a clock that all its shards share.
  MonotonicTime commit_time;
  // A stream can resume here. Absent for a mark inside an entry, which precedes a flush.
  std::optional<LogPosition> position;
};

struct StreamMark {
  UnixTime time;
  std::optional<MarkDetails> details;
};

void append_stream_mark(const StreamMark& mark, ByteBuffer& output);
std::optional<StreamMark> decode_stream_mark(const Effect& effect);

// Each flush sets this record to a FlushRecord before it deletes a key. In format version 4, only a
// flush that deletes keys one by one sets it, to an empty value, and deletes it again.
inline constexpr std::string_view kFlushRecordName = "flush";

struct FlushRecord {
  uint64_t command_id = 0;  // Equal for all parts of a proxy's command. Otherwise zero.
  UnixTime time;
  // In the payload of the log entry, of the command, transaction or script that flushes.
  uint64_t unit_offset = 0;
};

std::optional<FlushRecord> decode_flush_record(const Effect& effect);

// While this record exists, every member keeps a ChangeHistory for the streams that may resume.
inline constexpr std::string_view kRetainedChangesRecordName = "retained-changes";

// The third element of a reply to BACKUP READ on a stream with MarkDetails, if that has caught up.
struct StreamShardState {
  bool is_drained = false;  // The shard has no slot and no outcome of a transaction.
  // Its slots that have no data: they are reserved, or a forced recovery has lost their handoff.
  SlotSet lost_slots;
};

}  // namespace slotkv
