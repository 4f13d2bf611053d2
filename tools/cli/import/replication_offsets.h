#pragma once

#include <map>
#include <optional>

#include "util/slot_set.h"

namespace slotkv::cli {

// The final state of a source shard.
struct DrainedOffset {
  int64_t offset = 0;
  std::optional<int64_t> write_call_count;  // See count_write_calls. Release 0.4.0 stored none.

  friend auto operator<=>(const DrainedOffset&, const DrainedOffset&) = default;
};

// By replication ID.
using ReplicationOffsets = std::map<std::string, DrainedOffset>;

// What earlier runs have published.
struct FinishedSlots {
  SlotSet slots;
  ReplicationOffsets drained_offsets;  // Empty without --follow.
};

}  // namespace slotkv::cli
