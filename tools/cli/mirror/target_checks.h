#pragma once

// Decides from a target's identity what the holder of a mirror's directory may do to it.

#include "cli/mirror/mirror_state.h"

namespace slotkv::cli {

// Whether the target has refused all other writers since the mirror of `state` has claimed it.
bool holds_fence(const MirrorState& state, const TargetIdentity& identity);
// Whether the target still has all writes that it had acknowledged when `state` was stored.
bool has_acknowledged_writes(const MirrorState& state, const TargetIdentity& identity);
// Returns the number of the newest position of which the target has a part.
uint64_t find_max_position_number(const TargetIdentity& identity);
// Fails unless `promote` may take the next step of `state.stage`. If `is_mirror_running`, the
// target can be ahead of `state`.
Status check_promotable(const MirrorState& state, const TargetIdentity& identity,
                        bool is_mirror_running = false);

}  // namespace slotkv::cli
