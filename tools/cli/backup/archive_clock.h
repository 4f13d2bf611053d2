#pragma once

#include "cli/backup/archive_index.h"
#include "cli/cluster/cluster_client.h"

namespace slotkv::cli {

// The archive's clock starts at Unix time, and neither steps nor stops while no follower runs.
// Returns its offset from the local monotonic clock. Waits until a shard of `index` has a primary.
Result<Duration> measure_archive_clock_offset(ClusterClient& cluster, const ArchiveIndex& index);

}  // namespace slotkv::cli
