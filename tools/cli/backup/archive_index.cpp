#include "cli/backup/archive_index.h"

#include <fmt/ranges.h>

#include <boost/icl/interval_set.hpp>
#include <set>

#include "cli/backup/checked_file.h"
#include "cli/backup/restore_time.h"
#include "cli/cluster/node_state.h"

namespace slotkv::cli {
namespace {

// The index is this, the u32 checksum of the rest, and an encoded ArchiveIndex.
constexpr CheckedFile kArchiveIndexFile{kArchiveIndexName, "SLOTKVA1"};
constexpr std::string_view kStreamFilePrefix = "stream-";
// One FLUSHALL reaches all shards within this time.
constexpr Milliseconds kMaxFlushSpread = 1s;

using TimeSet = boost::icl::interval_set<int64_t>;  // Of Unix milliseconds.

TimeSet::interval_type make_interval(TimeRange range) {
  return TimeSet::interval_type::closed(to_unix_ms(range.start), to_unix_ms(range.end));
}

// The times at which each shard is required and has no stream.
std::map<ShardId, TimeSet> find_missing_times(const ArchiveIndex& index) {
  std::map<ShardId, TimeSet> missing_times;
  for (const ArchivedShard& shard : index.shards) {
    missing_times[shard.id] += make_interval(shard.required_times);
  }
  for (const ArchivedStream& stream : index.streams) {
    missing_times[stream.shard_id] -= make_interval(stream.times);
  }
  return missing_times;
}

}  // namespace

std::string ArchivedStream::get_file_name() const {
  return format_text("{}{:016x}-{:016x}", kStreamFilePrefix, shard_id.value, id);
}

std::string ClusterEvent::describe_kind() const {
  return kind == ArchiveEventKind::kFlush ? "FLUSHALL"
                                          : format_text("import '{}'", sanitize_text(name));
}

bool has_archive_index(const std::filesystem::path& directory) {
  std::error_code ignored_error;
  return std::filesystem::exists(directory / kArchiveIndexName, ignored_error);
}

bool is_stream_file_name(std::string_view name) {
  return name.starts_with(kStreamFilePrefix) &&
         name.size() == ArchivedStream{}.get_file_name().size();
}

Result<ArchiveIndex> read_archive_index(const std::filesystem::path& directory) {
  return kArchiveIndexFile.read_value<ArchiveIndex>(directory, "a continuous backup");
}

Status write_archive_index(FileSystem& directory, const ArchiveIndex& index) {
  return kArchiveIndexFile.write_value(directory, index);
}

std::vector<TimeRange> list_restorable_ranges(const ArchiveIndex& index) {
  TimeSet times;
  for (const ArchivedStream& stream : index.streams) {
    times += make_interval(stream.times);
  }
  for (const auto& [shard_id, missing_times] : find_missing_times(index)) {
    times -= missing_times;
  }
  std::vector<TimeRange> ranges;
  for (const auto& interval : times) {
    ranges.push_back(
        {make_unix_time(boost::icl::first(interval)), make_unix_time(boost::icl::last(interval))});
  }
  return ranges;
}

std::string describe_gap(const ArchiveIndex& index, TimeRange gap) {
  std::vector<std::string> names;
  for (const auto& [shard_id, missing_times] : find_missing_times(index)) {
    if (boost::icl::intersects(missing_times, make_interval(gap))) {
      names.push_back(abbreviate_id(shard_id));
    }
  }
  return format_text("gap from {} to {}, without shards {}", describe_restore_time(gap.start),
                     describe_restore_time(gap.end), fmt::join(names, ", "));
}

std::vector<ClusterEvent> list_cluster_events(const ArchiveIndex& index) {
  // Two streams of a shard can have the same event.
  std::set<std::tuple<UnixTime, ShardId, ArchiveEventKind, std::string_view, bool>> shard_events;
  for (const ArchivedStream& stream : index.streams) {
    for (const StreamEvent& event : stream.events) {
      shard_events.emplace(event.time, stream.shard_id, event.kind, event.name,
                           event.mark_count == 0);
    }
  }
  std::vector<ClusterEvent> events;
  std::map<std::pair<ArchiveEventKind, std::string_view>, std::vector<size_t>> indexes_by_name;
  std::set<std::string_view> earlier_import_names;
  for (const auto& [time, shard_id, kind, name, precedes_stream] : shard_events) {
    std::vector<size_t>& indexes = indexes_by_name[{kind, name}];
    if (precedes_stream && indexes.empty()) {
      earlier_import_names.insert(name);
    }
    if (precedes_stream || earlier_import_names.contains(name)) {
      continue;
    }
    if (kind == ArchiveEventKind::kFlush) {
      std::erase_if(indexes,
                    [&](size_t other) { return time - events[other].time > kMaxFlushSpread; });
    }
    auto position = std::ranges::find_if(indexes, [&](size_t other) {
      return kind == ArchiveEventKind::kImport || !events[other].shard_times.contains(shard_id);
    });
    if (position == indexes.end()) {
      position = indexes.insert(position, events.size());
      events.push_back({kind, std::string(name), time});
    }
    events[*position].shard_times.try_emplace(shard_id, time);
  }
  return events;
}

}  // namespace slotkv::cli
