#include "cli/backup/cluster_events.h"

#include <numeric>
#include <ranges>
#include <set>

namespace slotkv::cli {
namespace {

// A client that sends FLUSHALL to each primary reaches all of them within this time.
constexpr Milliseconds kMaxFlushSpread = 1s;

struct ShardEvent {
  UnixTime time;
  ShardId shard_id;
  ArchiveEventKind kind;
  std::string_view name;
  uint64_t command_id;
  bool precedes_stream;

  friend auto operator<=>(const ShardEvent&, const ShardEvent&) = default;
};

// Two streams of a shard can have the same event. A copy shows the time of the last flush, which
// may be in a gap, but not that of an import.
std::set<ShardEvent> list_shard_events(const ArchiveIndex& index) {
  UnixTime oldest_time = UnixTime::max();
  for (const ArchivedStream& stream : index.streams) {
    oldest_time = std::min(oldest_time, stream.times.start);
  }
  std::set<ShardEvent> events;
  for (const ArchivedStream& stream : index.streams) {
    for (const auto& [kind, name, time, mark_count, command_id] : stream.events) {
      const bool is_import = kind == ArchiveEventKind::kImport;
      if (is_import || mark_count > 0 || time >= oldest_time) {
        events.insert(
            {time, stream.shard_id, kind, name, command_id, is_import && mark_count == 0});
      }
    }
  }
  return events;
}

// Takes flushes of one shard each, ascending by time. Joins neighbors from the closest pair on,
// unless the result would have a shard twice or last too long.
std::vector<ClusterEvent> join_flushes(std::vector<ClusterEvent> flushes) {
  std::vector<size_t> indexes(flushes.empty() ? 0 : flushes.size() - 1);
  std::iota(indexes.begin(), indexes.end(), 1);
  std::ranges::stable_sort(
      indexes, {}, [&](size_t index) { return flushes[index].time - flushes[index - 1].time; });
  std::map<size_t, ClusterEvent> events;  // By the index of their first flush.
  for (size_t index = 0; index < flushes.size(); ++index) {
    events.emplace(index, std::move(flushes[index]));
  }
  for (const size_t index : indexes) {
    const auto later = events.find(index);
    ClusterEvent& earlier = std::prev(later)->second;
    if (std::ranges::all_of(later->second.shard_times, [&](const auto& part) {
          return !earlier.shard_times.contains(part.first) &&
                 part.second - earlier.time <= kMaxFlushSpread;
        })) {
      earlier.shard_times.merge(later->second.shard_times);
      events.erase(later);
    }
  }
  const auto values = std::views::values(events);
  return {values.begin(), values.end()};
}

}  // namespace

std::string ClusterEvent::describe_kind() const {
  return kind == ArchiveEventKind::kFlush ? "FLUSHALL"
                                          : format_text("import '{}'", sanitize_text(name));
}

std::vector<ClusterEvent> list_cluster_events(const ArchiveIndex& index) {
  std::vector<ClusterEvent> anonymous_flushes;
  // Empty for an import that began before the streams.
  std::map<std::pair<std::string_view, uint64_t>, std::optional<ClusterEvent>> identified_events;
  for (const auto& [time, shard_id, kind, name, command_id, precedes_stream] :
       list_shard_events(index)) {
    ClusterEvent part{kind, std::string(name), command_id, time, {{shard_id, time}}};
    if (kind == ArchiveEventKind::kFlush && command_id == 0) {
      anonymous_flushes.push_back(std::move(part));
      continue;
    }
    const auto [event, is_new] = identified_events.try_emplace({name, command_id});
    if (!precedes_stream && is_new) {
      event->second = std::move(part);
    } else if (std::optional<ClusterEvent>& earlier = event->second; !precedes_stream && earlier) {
      earlier->shard_times.try_emplace(shard_id, time);
    }
  }
  std::vector<ClusterEvent> events = join_flushes(std::move(anonymous_flushes));
  for (auto& [identity, event] : identified_events) {
    if (event) {
      events.push_back(*std::move(event));
    }
  }
  std::ranges::stable_sort(events, {}, &ClusterEvent::time);
  return events;
}

}  // namespace slotkv::cli
