#pragma once

// The directory of a continuous backup, an *archive*, has one file for each stream of a shard, and
// an index. Only what the index lists is durable and restorable. The structs that it contains are
// part of the disk format.

#include <filesystem>
#include <map>

#include "util/clock.h"
#include "util/identifiers.h"
#include "util/slot_set.h"
#include "wal/file_system.h"
#include "wal/log_entry.h"

namespace slotkv::cli {

inline constexpr const char* kArchiveIndexName = "archive-index";

// A restore must be able to leave out the writes that depend on a later write of another shard. So
// it uses a stream only from this long after its first mark, and for this long after its shard was
// removed. Twice the difference that the shard clocks have while the hosts' clocks are correct.
inline constexpr Milliseconds kShardClockMargin = 260ms;

// Includes both ends.
struct TimeRange {
  UnixTime start;
  UnixTime end;

  bool contains(UnixTime time) const { return start <= time && time <= end; }
};

enum class ArchiveEventKind : uint8_t { kFlush, kImport };

struct StreamEvent {
  static constexpr size_t kVersion4FieldCount = 4;

  ArchiveEventKind kind = ArchiveEventKind::kFlush;
  std::string name;  // Of an import. The jobs of one `slotkv import` have the same.
  UnixTime time;
  // The marks of the stream that precede the event. Zero for one that the copy includes.
  uint64_t mark_count = 0;
  uint64_t command_id = 0;  // See FlushRecord.

  bool is_valid() const { return kind <= ArchiveEventKind::kImport; }
};

// Times at which some slots have no data. See StreamShardState::lost_slots.
struct RestorablePeriod {
  TimeRange times;
  SlotSet lost_slots;

  // In ArchivedStream::slot_losses: the shard has kMirrorIncompleteSetting, so no slot is
  // restorable.
  bool is_incomplete_standby() const { return lost_slots.is_empty(); }
};

// A copy of one shard, and the writes that follow it.
struct ArchivedStream {
  static constexpr size_t kVersion4FieldCount = 6;

  uint64_t id = 0;  // Random.
  ShardId shard_id;
  bool has_recovered = false;                         // The shard has had a forced recovery.
  TimeRange times{UnixTime::max(), UnixTime::min()};  // Empty until the copy is whole.
  uint64_t file_bytes = 0;
  std::vector<StreamEvent> events;
  // Of the last log entry in the file. Absent if the stream cannot be resumed.
  std::optional<LogPosition> position;
  uint64_t mark_count = 0;
  uint64_t copy_bytes = 0;  // About the size of the file at the first mark.
  // On the archive's clock, which the marks share. Each later write has committed after this time.
  MonotonicTime end_commit_time;
  // They may extend beyond `times`. Those of either value of is_incomplete_standby are ascending.
  std::vector<RestorablePeriod> slot_losses;

  bool is_restorable() const { return times.start <= times.end; }
  std::string get_file_name() const;
};

struct ArchivedShard {
  ShardId id;
  TimeRange required_times;  // A restore to one of these needs a stream of the shard.
};

struct ArchiveIndex {
  ClusterId cluster_id;
  Milliseconds retention = std::chrono::days(1);
  std::vector<ArchivedShard> shards;
  std::vector<ArchivedStream> streams;
};

bool has_archive_index(const std::filesystem::path& directory);
bool is_stream_file_name(std::string_view name);
Result<ArchiveIndex> read_archive_index(const std::filesystem::path& directory);
// Atomic and durable.
Status write_archive_index(FileSystem& directory, const ArchiveIndex& index);

// Ascending and disjoint.
std::vector<TimeRange> list_restorable_ranges(const ArchiveIndex& index);
// The same times, divided where the lost slots change.
std::vector<RestorablePeriod> list_restorable_periods(const ArchiveIndex& index);
// Returns the newest restorable time at which none of `slots` is lost.
std::optional<UnixTime> find_newest_time(const ArchiveIndex& index, const SlotSet& slots);
// Returns the newest restorable time of each slot that has one, without repetitions. Descending.
std::vector<UnixTime> list_newest_slot_times(const ArchiveIndex& index);
// Returns the times whose streams the retention keeps. The first range has no end.
std::vector<TimeRange> list_retained_ranges(const ArchiveIndex& index);
// Whether a standby may have had only part of a mirror's position at one of `times`.
bool has_incomplete_time(const ArchiveIndex& index, TimeRange times);
// Whether that is so throughout `stream`, and another stream continues its shard.
bool is_superseded_incomplete_stream(const ArchiveIndex& index, const ArchivedStream& stream);
// Says why `index` has no restorable time.
std::string describe_empty_archive(const ArchiveIndex& index);
// Names the shards or the setting for which `gap` is not restorable.
std::string describe_gap(const ArchiveIndex& index, TimeRange gap);

}  // namespace slotkv::cli
