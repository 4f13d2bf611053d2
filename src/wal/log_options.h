#pragma once

#include <cstdint>
#include <functional>

#include "util/byte_size.h"
#include "util/clock.h"
#include "wal/disk_request.h"

namespace slotkv {

struct LogOptions {
  Durability durability = Durability::kFsync;
  // Each segment is twice as large as its predecessor, so a node without data uses little disk.
  uint64_t min_segment_bytes = 256 * kKiB;
  uint64_t max_segment_bytes = 32 * kMiB;
  // Superseded segments of more than half the maximum size that are kept for reuse, besides as many
  // as the log is shorter than at its recent peak.
  size_t max_recycled_segment_count = 16;
  // From this mean size of batches on, a new segment is not prewritten: the zeros would cost more
  // than the metadata commits that they save (journal/large-values.md).
  uint64_t min_large_batch_bytes = 512 * kKiB;
  // The same while log writes queue in the device, whose bandwidth the zeros would take from them
  // (journal/disk-tail.md).
  uint64_t min_congested_batch_bytes = 24 * kKiB;
  // The zeros that one step of prewriting writes, unless batches are larger. Large steps cost less
  // CPU time, but a log write may have to wait for one.
  uint64_t min_prewrite_step_bytes = 256 * kKiB;
  // Nodes export their entries once the log exceeds this share of what their partitions need.
  uint64_t max_log_percent = 200;
  // Whether other threads read the files while their contents are loaded, which gains a third of
  // the time (journal/restart-time.md). Off by default, because a simulated disk is not
  // thread-safe.
  bool reads_ahead = false;
  // The free space of the log's file system, which limits the size of new segments.
  std::function<uint64_t()> read_free_bytes = [] { return UINT64_MAX; };
  // Times log writes and the prewriting of segments.
  std::function<MonotonicTime()> read_clock = [] { return MonotonicTime{}; };
};

}  // namespace slotkv
