#pragma once

// Checks that inspect the nodes' state directly.

#include "simulation/history.h"

namespace slotkv::simulation {

// Records in `history` who owned the workload's slots when and which clock tolerances applied.
// Reports two owners of one epoch and two primaries of one term.
void observe_cluster(Cluster& cluster, History& history);

// Succeeds if every member serves the same state as its primary, each slot has exactly one owner on
// which all cluster maps agree, and no transfer holds any resource.
Status check_convergence(Cluster& cluster);
// Fails unless each shard of the converged `cluster` has three voters and no learner.
Status check_repairs_finished(const Cluster& cluster);

// Succeeds if the slots of `group` have had the same sequence of owners.
Status check_common_owners(const History& history, const KeyGroup& group);

}  // namespace slotkv::simulation
