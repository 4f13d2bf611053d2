#pragma once

#include <cstdint>
#include <string_view>

namespace slotkv {

// See placement/recovery_planner.h.
enum class RecoveryState : uint8_t {
  kCurrent,     // The log has lost nothing since the shard was founded or last committed a plan.
  kAwaitsPlan,  // After a forced recovery. The shard neither serves nor migrates.
  // The last plan has skipped shards. The shard serves, but does not migrate.
  kAwaitsSkippedShards,
};

// The value of unavailable_reason in kAwaitsPlan.
inline constexpr std::string_view kAwaitsPlanReason =
    "waiting for a slot plan after a forced recovery; run `slotkv cluster recover`, with "
    "--skip-other-shards if a shard cannot return";

}  // namespace slotkv
