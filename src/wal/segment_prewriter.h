#pragma once

#include <cstdint>

#include "wal/file_system.h"
#include "wal/log_options.h"

namespace slotkv {

// Fills a new segment with zeros in steps, in proportion to the use of its predecessor. A group
// commit then waits for at most one step, and the device sees no burst (journal/disk-tail.md).
class SegmentPrewriter {
 public:
  // A `byte_count` of zero prewrites nothing.
  SegmentPrewriter(const LogOptions& options, uint64_t byte_count, uint64_t mean_batch_bytes);

  // Writes the steps that are due once `used_fraction` of the preceding segment is used, and syncs
  // `file` after the last one.
  Status write_due_zeros(File& file, double used_fraction);
  // The least `used_fraction` at which the next step is due. The first is always due.
  double get_due_fraction() const;
  // On a saturated disk this becomes true early. The log then appends to the rest of the segment.
  bool is_finished() const;

  // The `used_fraction` at which the prewriting of `byte_count` bytes should start.
  static double compute_start_fraction(const LogOptions& options, uint64_t byte_count);

 private:
  const LogOptions& options_;
  uint64_t byte_count_;
  uint64_t step_bytes_;
  uint64_t offset_ = 0;
  Duration excess_time_{};
};

}  // namespace slotkv
