#pragma once

#include <cstdint>

#include "util/identifiers.h"

namespace slotkv {

enum class SlotState : uint8_t {
  kAbsent,     // Another shard owns the slot.
  kStable,     // Owned, readable and writable.
  kMigrating,  // Owned and readable. The storage primitives refuse to change its keys.
  kReserved,   // Owned and empty. Nothing is served until an import commits.
};

constexpr bool can_hold_keys(SlotState state) {
  return state == SlotState::kStable || state == SlotState::kMigrating;
}

// What this shard's log says about a slot.
struct SlotStatus {
  SlotState state = SlotState::kAbsent;
  SlotEpoch epoch;  // Zero if this shard has never owned the slot.
  ShardId owner;    // The owner at `epoch`: this shard, or the shard that received the slot.

  friend bool operator==(const SlotStatus&, const SlotStatus&) = default;
};

// Names a staging area: keys of any slots that no command on the served keyspace can reach, and
// that never expire. An area exists while it holds keys. The zero value names the served keyspace.
using StagingId = Identifier<struct StagingIdTag>;

// A staging area with this bit in its ID holds retained keys: those of slots that the shard has
// given up and may not delete yet. They occupy serving memory, and not the import budget.
inline constexpr uint64_t kRetainedStagingBit = uint64_t{1} << 63;

constexpr bool is_retained(StagingId id) { return (id.value & kRetainedStagingBit) != 0; }

}  // namespace slotkv
