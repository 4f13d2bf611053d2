#pragma once

#include "cli/mirror/mirror_state.h"
#include "cli/mirror/mirror_target.h"

namespace slotkv::cli {

// Makes the mirror of `state` the owner of the target's fence, unless that could destroy the keys
// of another writer. Stores `state`, without its position if the target may have changed.
Status claim_target(MirrorTarget& target, MirrorState& state, FileSystem& directory,
                    bool replaces_keys, Duration timeout);
// Gives the fence of a state of release 0.4.0 its owner. holds_fence must be true.
Status adopt_legacy_fence(MirrorTarget& target, const TargetIdentity& identity, MirrorState& state,
                          FileSystem& directory);

}  // namespace slotkv::cli
