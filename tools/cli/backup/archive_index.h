#pragma once

// The directory of a continuous backup, an *archive*, has one file for each stream of a shard, and
// an index. Only what the index lists is durable and restorable. The structs that it contains are
// part of the disk format.

#include <filesystem>
#include <map>

#include "util/clock.h"
#include "util/identifiers.h"
#include "wal/file_system.h"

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
  ArchiveEventKind kind = ArchiveEventKind::kFlush;
  std::string name;  // Of an import. The jobs of one `slotkv import` have the same.
  UnixTime time;
  // The marks of the stream that precede the event. Zero for the last import before the stream.
  uint64_t mark_count = 0;

  bool is_valid() const { return kind <= ArchiveEventKind::kImport; }
};

// A copy of one shard, and the writes of the same primary that follow it.
struct ArchivedStream {
  uint64_t id = 0;  // Random.
  ShardId shard_id;
  bool has_recovered = false;                         // The shard has had a forced recovery.
  TimeRange times{UnixTime::max(), UnixTime::min()};  // Empty until the copy is whole.
  uint64_t file_bytes = 0;
  std::vector<StreamEvent> events;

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

// One command or import on all the shards that it has reached.
struct ClusterEvent {
  ArchiveEventKind kind = ArchiveEventKind::kFlush;
  std::string name;
  UnixTime time;  // The earliest of `shard_times`.
  std::map<ShardId, UnixTime> shard_times;

  std::string describe_kind() const;
};

bool has_archive_index(const std::filesystem::path& directory);
bool is_stream_file_name(std::string_view name);
Result<ArchiveIndex> read_archive_index(const std::filesystem::path& directory);
// Atomic and durable.
Status write_archive_index(FileSystem& directory, const ArchiveIndex& index);

// Ascending and disjoint.
std::vector<TimeRange> list_restorable_ranges(const ArchiveIndex& index);
// Names the shards for which `gap` is not restorable.
std::string describe_gap(const ArchiveIndex& index, TimeRange gap);
// Ascending by time. Omits an import that began before the streams.
std::vector<ClusterEvent> list_cluster_events(const ArchiveIndex& index);

}  // namespace slotkv::cli
