#pragma once

#include "cli/mirror/target_identity.h"

namespace slotkv::cli {

// Restricts `limits` to what the primary of `slots` accepts. `info` is its reply to INFO.
void apply_version_limits(std::string_view info, const SlotSet& slots, TargetLimits& limits);

}  // namespace slotkv::cli
