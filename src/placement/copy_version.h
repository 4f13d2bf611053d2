#pragma once

// The order of a slot's copies (journal/copy-order.md). Part of the disk and peer formats.

#include <cstdint>
#include <vector>

#include "topology/map_records.h"

namespace slotkv {

// A position in the log of a slot's owner. Raft's election rule makes a log with a greater position
// contain every committed entry of a log with a smaller one.
struct OwnerPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  friend auto operator<=>(const OwnerPosition&, const OwnerPosition&) = default;
};

// The point in their owner's history at which some slots were copied. The version of each slot is
// the pair of its epoch and `position`. Format version 3 stored neither.
struct CopyVersion {
  std::vector<AssignedRange> assignments;
  OwnerPosition position;
};

}  // namespace slotkv
