#include "cli/backup/archive_index.h"

#include <fmt/ranges.h>

#include <boost/icl/interval_set.hpp>
#include <ranges>
#include <set>

#include "cli/backup/checked_file.h"
#include "cli/backup/restore_time.h"
#include "cli/cluster/node_state.h"
#include "util/mirror_names.h"

namespace slotkv::cli {
namespace {

// The index is this, the u32 checksum of the rest, and an encoded ArchiveIndex.
constexpr CheckedFile kArchiveIndexFile{kArchiveIndexName, "SLOTKVA1"};
constexpr std::string_view kStreamFilePrefix = "stream-";

using TimeSet = boost::icl::interval_set<int64_t>;  // Of Unix milliseconds.

TimeSet::interval_type make_interval(TimeRange range) {
  return TimeSet::interval_type::closed(to_unix_ms(range.start), to_unix_ms(range.end));
}

TimeSet find_incomplete_times(const ArchivedStream& stream) {
  TimeSet times;
  for (const RestorablePeriod& loss : stream.slot_losses) {
    if (loss.is_incomplete_standby()) {
      times += make_interval({std::max(loss.times.start, stream.times.start),
                              std::min(loss.times.end, stream.times.end)});
    }
  }
  return times;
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
  for (const ArchivedStream& stream : index.streams) {
    times -= find_incomplete_times(stream);
  }
  std::vector<TimeRange> ranges;
  for (const auto& interval : times) {
    ranges.push_back(
        {make_unix_time(boost::icl::first(interval)), make_unix_time(boost::icl::last(interval))});
  }
  return ranges;
}

std::vector<RestorablePeriod> list_restorable_periods(const ArchiveIndex& index) {
  std::vector<RestorablePeriod> losses;
  std::set<UnixTime> boundaries;  // Each starts a period.
  for (const ArchivedStream& stream : index.streams) {
    for (const RestorablePeriod& loss : stream.slot_losses) {
      const TimeRange times{std::max(loss.times.start, stream.times.start),
                            std::min(loss.times.end, stream.times.end)};
      losses.push_back({times, loss.lost_slots});
      boundaries.insert({times.start, times.end + 1ms});
    }
  }
  std::vector<RestorablePeriod> periods;
  for (const TimeRange& range : list_restorable_ranges(index)) {
    for (UnixTime start = range.start; start <= range.end; start = periods.back().times.end + 1ms) {
      const auto next = boundaries.upper_bound(start);
      RestorablePeriod period{
          {start, next == boundaries.end() ? range.end : std::min(range.end, *next - 1ms)}};
      for (const RestorablePeriod& loss : losses) {
        if (loss.times.contains(start)) {
          period.lost_slots.insert_set(loss.lost_slots);
        }
      }
      if (start > range.start && periods.back().lost_slots == period.lost_slots) {
        periods.back().times.end = period.times.end;
      } else {
        periods.push_back(std::move(period));
      }
    }
  }
  return periods;
}

std::optional<UnixTime> find_newest_time(const ArchiveIndex& index, const SlotSet& slots) {
  std::optional<UnixTime> time;
  for (const RestorablePeriod& period : list_restorable_periods(index)) {
    time = period.lost_slots.overlaps(slots) ? time : period.times.end;
  }
  return time;
}

std::vector<UnixTime> list_newest_slot_times(const ArchiveIndex& index) {
  const std::vector<RestorablePeriod> periods = list_restorable_periods(index);
  std::vector<UnixTime> times;
  SlotSet missing_slots{{kAllSlots}};
  for (const RestorablePeriod& period : periods | std::views::reverse) {
    SlotSet found_slots = missing_slots;
    found_slots.erase_set(period.lost_slots);
    if (!found_slots.is_empty()) {
      times.push_back(period.times.end);
      missing_slots.erase_set(found_slots);
    }
  }
  return times;
}

// Only restorable times count, so an outage deletes nothing, and neither does its end.
std::vector<TimeRange> list_retained_ranges(const ArchiveIndex& index) {
  const std::vector<TimeRange> ranges = list_restorable_ranges(index);
  const auto find_start_time = [&](UnixTime end_time) {
    Milliseconds remaining_duration = index.retention;
    for (const TimeRange& range : ranges | std::views::reverse) {
      remaining_duration -= std::max(std::min(range.end, end_time) - range.start, 0ms);
      if (remaining_duration <= 0ms) {
        return range.start - remaining_duration - kShardClockMargin;
      }
    }
    return UnixTime::min();
  };
  std::vector<TimeRange> retained_ranges{
      {find_start_time(ranges.empty() ? UnixTime::min() : ranges.back().end), UnixTime::max()}};
  for (const UnixTime time : list_newest_slot_times(index)) {
    retained_ranges.push_back({find_start_time(time), time});
  }
  return retained_ranges;
}

bool has_incomplete_time(const ArchiveIndex& index, TimeRange times) {
  return std::ranges::any_of(index.streams, [&](const ArchivedStream& stream) {
    return boost::icl::intersects(find_incomplete_times(stream), make_interval(times));
  });
}

bool is_superseded_incomplete_stream(const ArchiveIndex& index, const ArchivedStream& stream) {
  return boost::icl::contains(find_incomplete_times(stream), make_interval(stream.times)) &&
         std::ranges::any_of(index.streams, [&](const ArchivedStream& other) {
           return other.shard_id == stream.shard_id && other.times.contains(stream.times.end + 1ms);
         });
}

std::string describe_empty_archive(const ArchiveIndex& index) {
  return std::string(has_incomplete_time(index, {UnixTime{}, UnixTime::max()})
                         ? kIncompleteStandbyReason
                         : "the first copy is unfinished");
}

std::string describe_gap(const ArchiveIndex& index, TimeRange gap) {
  std::vector<std::string> names;
  for (const auto& [shard_id, missing_times] : find_missing_times(index)) {
    if (boost::icl::intersects(missing_times, make_interval(gap))) {
      names.push_back(abbreviate_id(shard_id));
    }
  }
  const std::string cause = has_incomplete_time(index, gap)
                                ? format_text("with {}=yes", kMirrorIncompleteSetting)
                                : format_text("without shards {}", fmt::join(names, ", "));
  return format_text("gap from {} to {}, {}", describe_restore_time(gap.start),
                     describe_restore_time(gap.end), cause);
}

}  // namespace slotkv::cli
