#pragma once

#include "cli/mirror/mirror_target.h"

namespace slotkv::cli {

// Gives the target `state.libraries`. It changes or deletes another writer's library only with
// `state.replaces_libraries`. Returns a description of each library that it could not load, and
// fails if the target is unavailable. With `passes_fence`, the mirror must own the fence.
Result<std::vector<std::string>> copy_libraries(MirrorTarget& target, MirrorState& state,
                                                FileSystem& directory, bool passes_fence);

}  // namespace slotkv::cli
