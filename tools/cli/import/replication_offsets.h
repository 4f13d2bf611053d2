#pragma once

#include <map>

#include "util/slot_set.h"

namespace slotkv::cli {

// Offsets in the streams of source shards, by replication ID.
using ReplicationOffsets = std::map<std::string, int64_t>;

// What one earlier run has published on one target shard.
struct FinishedSlots {
  SlotSet slots;
  uint64_t key_count = 0;
  ReplicationOffsets drained_offsets;  // Empty without --follow.
};

}  // namespace slotkv::cli
