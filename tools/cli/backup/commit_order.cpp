#include "cli/backup/commit_order.h"

#include "cli/cluster/node_state.h"
#include "cli/console.h"

namespace slotkv::cli {
namespace {

// Returns nothing if an event has no commit time.
std::optional<MonotonicTime> find_common_instant(const std::map<ShardId, CommitBounds>& bounds) {
  MonotonicTime instant = MonotonicTime::max();
  std::optional<MonotonicTime> event_instant;
  for (const auto& [shard_id, shard] : bounds) {
    if (!shard.ends_at_event) {
      instant = std::min(instant, shard.next_time.value_or(instant));
    } else if (shard.next_time) {
      event_instant = std::max(event_instant, shard.next_time);
    } else {
      return std::nullopt;
    }
  }
  return std::min(instant, event_instant.value_or(instant));
}

}  // namespace

Status truncate_to_common_instant(std::map<ShardId, ShardTimeline>& timelines,
                                  const std::map<ShardId, CommitBounds>& bounds,
                                  UnixTime end_time) {
  std::optional<MonotonicTime> instant = find_common_instant(bounds);
  for (const auto& [shard_id, shard] : bounds) {
    if (!instant || shard.ends_at_event || shard.initial_time <= instant) {
      continue;
    }
    const std::string message = format_text(
        "the clock of shard {} is far behind another's, so it has writes that follow ones which "
        "the other lacks",
        abbreviate_id(shard_id));
    if (shard.has_recent_copy) {
      return make_error("{}. Choose a later time", message);
    }
    print_warning("{}", message);  // No time of the backup may be better.
    instant.reset();
  }
  for (auto& [shard_id, timeline] : timelines) {
    const auto is_excluded = [&](const StreamBatch& batch) {
      return instant && batch.commit_time ? *batch.commit_time >= *instant : batch.time > end_time;
    };
    if (auto& batches = timeline.batches; !bounds.at(shard_id).ends_at_event) {
      batches.erase(std::ranges::find_if(batches, is_excluded), batches.end());
    }
  }
  return {};
}

}  // namespace slotkv::cli
