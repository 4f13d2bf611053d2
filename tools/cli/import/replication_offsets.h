#pragma once

#include <map>

#include "util/slot_set.h"

namespace slotkv::cli {

// Offsets in the streams of source shards, by replication ID.
using ReplicationOffsets = std::map<std::string, int64_t>;

// What earlier runs have published.
struct FinishedSlots {
  SlotSet slots;
  ReplicationOffsets drained_offsets;  // Empty without --follow.
};

}  // namespace slotkv::cli
