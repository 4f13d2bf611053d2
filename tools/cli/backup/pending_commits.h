#pragma once

// Completes the cross-shard transactions that a decider had committed at a backup's cut, and that a
// participant had not applied yet. All other prepares are left out of the backup.

#include <map>
#include <memory>
#include <set>
#include <string>

#include "storage/keyspace.h"

namespace slotkv::cli {

// The result of EffectSpool::build_control_state for each shard, at one cut.
using ControlStates = std::map<ShardId, std::unique_ptr<Keyspace>>;

// Returns the deciders of unresolved prepares that are not among `states`.
std::set<ShardId> list_missing_deciders(const ControlStates& states);

// Returns the effects that the participant would apply for the outcomes in all outboxes.
std::string collect_pending_effects(const ControlStates& states, ShardId participant_id);

}  // namespace slotkv::cli
