#pragma once

// Ends the streams of all shards at one instant of the archive's clock. A write that was
// acknowledged before another was sent has the earlier commit time, whatever the shard clocks show.

#include "cli/backup/causal_cut.h"

namespace slotkv::cli {

// The commit times around the batches of a ShardTimeline. A stream of format version 4 has none.
struct CommitBounds {
  std::optional<MonotonicTime> initial_time;  // Of the last write before the batches.
  std::optional<MonotonicTime> next_time;     // Of the first write after them, or earlier.
  bool has_recent_copy = false;  // The batches start with the stream, and not earlier by choice.
  bool ends_at_event = false;    // See RestorePoint::Source.
};

// Removes the batches that have committed after a write that no timeline has. If shards end at an
// event, they keep all batches, and the others end with the last of them. Without commit times,
// those end at `end_time`. Fails if a recent copy includes such a batch.
Status truncate_to_common_instant(std::map<ShardId, ShardTimeline>& timelines,
                                  const std::map<ShardId, CommitBounds>& bounds, UnixTime end_time);

}  // namespace slotkv::cli
