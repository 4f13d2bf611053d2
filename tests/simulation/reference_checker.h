#pragma once

#include "simulation/history.h"

namespace slotkv::simulation {

// Replays the writes of the table-driven `group` on a ReferenceKeyspace, at the times in its time
// journal, and compares every reply. Checks that no key changed between a WATCH and its successful
// EXEC. `reads[version]` are the reads that saw `version` writes. Fails at the first violation.
Status check_against_reference(const History& history, const KeyGroup& group,
                               std::span<const Operation* const> writes,
                               std::span<const std::vector<const Operation*>> reads);

}  // namespace slotkv::simulation
