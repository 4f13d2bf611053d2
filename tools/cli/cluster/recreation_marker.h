#pragma once

#include "topology/cluster_map.h"

namespace slotkv::cli {

// `shard recreate` adds at least this to the highest slot epoch. It exceeds the epoch of every
// handoff that only the lost shard has heard of.
inline constexpr uint64_t kSubstituteEpochStep = uint64_t{1} << 40;

// Two counters of a map that `shard recreate` increases together. A forced recovery can increase
// only the first, and `remove-shard` only the second. The field order is a disk format.
struct RecreationMarker {
  uint64_t epoch_step_count = 0;
  uint64_t removed_shard_count = 0;

  bool follows_recreation(const RecreationMarker& earlier) const {
    return epoch_step_count > earlier.epoch_step_count &&
           removed_shard_count > earlier.removed_shard_count;
  }
};

inline RecreationMarker compute_recreation_marker(const ClusterMap& map) {
  SlotEpoch epoch;
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    epoch = std::max(epoch, map.get_assignment(make_slot(slot)).epoch);
  }
  return {epoch.value / kSubstituteEpochStep, map.get_removed_shard_ids().size()};
}

}  // namespace slotkv::cli
