#pragma once

#include <algorithm>
#include <cstdint>

#include "util/byte_size.h"

namespace slotkv {

// What a set of nodes needs from their file system, in bytes. See docs/internals/disk-space.md.
struct DiskDemand {
  uint64_t node_count = 0;
  uint64_t state_bytes = 0;
  uint64_t log_bytes = 0;  // What a checkpoint of each node would release.
  // By how much their next checkpoints exceed their present ones, and the largest rest of one.
  uint64_t growth_bytes = 0;
  uint64_t max_checkpoint_bytes = 0;
  uint64_t pending_bytes = 0;   // Entries and parts of open files that have yet to be written.
  uint64_t replaced_bytes = 0;  // The checkpoints that the open files supersede.
  uint64_t reserved_bytes = 0;  // For large entries that a primary has announced.
  uint64_t copied_bytes = 0;    // A running total of checkpoint data, which shows progress.

  void add_demand(const DiskDemand& other) {
    node_count += other.node_count;
    state_bytes += other.state_bytes;
    log_bytes += other.log_bytes;
    growth_bytes += other.growth_bytes;
    max_checkpoint_bytes = std::max(max_checkpoint_bytes, other.max_checkpoint_bytes);
    pending_bytes += other.pending_bytes;
    replaced_bytes += other.replaced_bytes;
    reserved_bytes += other.reserved_bytes;
    copied_bytes += other.copied_bytes;
  }

  // The free space with which the pending writes, and then all checkpoints in turn, fit.
  uint64_t compute_reserve() const {
    return pending_bytes + growth_bytes + subtract_saturating(max_checkpoint_bytes, replaced_bytes);
  }
};

// What a node's last sample of the free space means for the export of its entries.
struct ExportAdvice {
  bool is_space_scarce = false;  // Then the oldest segment must be released, however short the log.
  bool prefers_export = false;   // To a checkpoint, which would release too little or cannot run.
  bool fits_at_stop = true;      // Beside the exports of all other nodes, and the reserve.
  uint64_t available_bytes = UINT64_MAX;  // The free space less the pending writes.
};

}  // namespace slotkv
