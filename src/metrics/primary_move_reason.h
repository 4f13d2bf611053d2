#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace slotkv {

enum class PrimaryMoveReason : uint8_t { kBalance, kSlowHost, kDrain, kSlowClock, kFailedDisk };

// Indexed by PrimaryMoveReason.
inline constexpr auto kPrimaryMoveReasonNames =
    std::to_array<std::string_view>({"balance", "slow_host", "drain", "slow_clock", "failed_disk"});

// The leadership transfers that a node has started by itself, indexed by PrimaryMoveReason.
using PrimaryMoveCounts = std::array<uint64_t, kPrimaryMoveReasonNames.size()>;

}  // namespace slotkv
