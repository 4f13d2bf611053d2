#pragma once

#include "cli/import/import_context.h"
#include "cli/import/target_cluster.h"

namespace slotkv::cli {

inline constexpr std::string_view kConflictAdvice =
    "--replace overwrites the target's keys, and --merge keeps them";

// Fails if the target has a spooled key of `slots`. That lets a run without --replace and --merge
// fail before it publishes a slot or pauses its source. Each commit checks its keys again, so this
// skips the slots whose owner does not answer.
Status check_no_key_conflicts(const ImportContext& context, TargetCluster& target,
                              const SlotSet& slots);

}  // namespace slotkv::cli
