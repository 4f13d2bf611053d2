#pragma once

#include <cstdint>

namespace slotkv {

// How much log a member's disk accepts after its last entry. Part of the peer format. The defaults
// are those of a disk with ample space.
struct LogSpace {
  uint64_t write_bytes = UINT64_MAX;      // For writes that add data.
  uint64_t catch_up_bytes = UINT64_MAX;   // For all entries. It includes `write_bytes`.
  uint64_t max_write_bytes = UINT64_MAX;  // The most that `write_bytes` can reach on request.
  // These two decide whether a smaller snapshot can replace a state that has no room.
  uint64_t available_bytes = UINT64_MAX;
  uint64_t state_bytes = 0;
  bool is_reclaiming = false;  // Checkpoints are about to free space.
  // They advance and free so much, that writers should wait even if the quorum has space.
  bool is_worth_awaiting = false;
};

enum class LogSpaceVerdict : uint8_t { kGranted, kPending, kRefused };

}  // namespace slotkv
