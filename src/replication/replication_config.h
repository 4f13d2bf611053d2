#pragma once

#include <algorithm>
#include <cstddef>

#include "health/response_timeout.h"
#include "util/byte_size.h"
#include "util/clock.h"
#include "util/format_version.h"

namespace slotkv {

struct ReplicationConfig {
  Duration heartbeat_interval = 50ms;
  // Lower bound of the silence that starts an election. Slow round trips raise it.
  Duration election_timeout = 300ms;
  // A replica stops serving reads after this long without contact with a primary.
  Duration replica_read_timeout = 5s;
  // A disk is unhealthy while a log write takes this long.
  Duration disk_stall_timeout = 1s;
  // How long a new commit index waits for a message to carry it before it is sent alone.
  Duration commit_notification_delay = 2ms;
  // The least time between small messages to a member outside the fastest quorum. It is also the
  // most that a commit waits if that quorum becomes slow. See journal/second-replica.md.
  Duration coalescing_interval = 1ms;

  // Entries sent to one member and not yet durable there. One entry may exceed it.
  size_t max_inflight_bytes = 8 * kMiB;
  // Entries in one message. One entry may exceed it.
  size_t max_append_bytes = kMiB;
  size_t max_uncommitted_bytes = 32 * kMiB;
  // Log kept in memory for members that are behind. Beyond it they receive a snapshot.
  size_t max_backlog_bytes = 128 * kMiB;
  // A checkpoint starts once the log exceeds both this size and that of the last checkpoint.
  size_t checkpoint_log_bytes = 256 * kMiB;
  size_t snapshot_chunk_bytes = 256 * kKiB;
  // For a snapshot to a learner, without the writes that it forwards. Zero means no limit.
  uint64_t learner_snapshot_bytes_per_second = 0;
  // Files that were kept for reuse are removed after this long with hardly any writes.
  Duration unused_file_timeout = 300s;
  // Of a shard that this node founds, and the highest to which it raises one. Tests of upgrades
  // lower it.
  FormatVersion initial_format_version = kLatestFormatVersion;

  Duration get_response_timeout() const { return std::max(election_timeout, kMinResponseTimeout); }
};

}  // namespace slotkv
