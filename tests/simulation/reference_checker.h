#pragma once

#include "simulation/history.h"

namespace slotkv::simulation {

// Replays the writes of the table-driven `group` on a ReferenceKeyspace, at the times in its time
// journal, and compares every reply. Checks that no key changed between a WATCH and its successful
// EXEC. `reads[version]` are the reads that saw `version` writes. Fails at the first violation.
Status check_against_reference(const KeyGroup& group, std::string_view time_journal,
                               std::span<const Operation* const> writes,
                               std::span<const std::vector<const Operation*>> reads,
                               Duration clock_tolerance);

}  // namespace slotkv::simulation
