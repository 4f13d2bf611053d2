#pragma once

// Joins the events of an archive's streams into those of the cluster.

#include "cli/backup/archive_index.h"

namespace slotkv::cli {

// One command or import on all the shards that it has reached.
struct ClusterEvent {
  ArchiveEventKind kind = ArchiveEventKind::kFlush;
  std::string name;
  uint64_t command_id = 0;                  // See FlushRecord.
  UnixTime time;                            // The earliest of `shard_times`.
  std::map<ShardId, UnixTime> shard_times;  // Of the first part on each shard.

  std::string describe_kind() const;
};

// Ascending by time. Omits an event that began before the streams.
std::vector<ClusterEvent> list_cluster_events(const ArchiveIndex& index);

}  // namespace slotkv::cli
