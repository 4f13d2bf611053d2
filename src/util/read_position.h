#pragma once

#include <compare>
#include <cstdint>

#include "util/recovery_epoch.h"

namespace slotkv {

// A committed prefix of one shard's log. A forced recovery can shorten the log, so a position
// covers only those of its own recovery epoch.
struct ReadPosition {
  static constexpr int kIndexBits = 64 - kEpochSequenceBits;

  uint64_t value = 0;

  bool covers(ReadPosition other) const {
    return other.value == 0 ||
           (value >= other.value && value >> kIndexBits == other.value >> kIndexBits);
  }
  friend auto operator<=>(ReadPosition, ReadPosition) = default;
};

// No replica covers it, so each asks its primary.
inline constexpr ReadPosition kUnknownReadPosition{UINT64_MAX};

constexpr ReadPosition make_read_position(RecoveryEpoch epoch, uint64_t commit_index) {
  return {epoch.value << ReadPosition::kIndexBits | commit_index};
}

}  // namespace slotkv
