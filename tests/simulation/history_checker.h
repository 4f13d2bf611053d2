#pragma once

#include <string>
#include <vector>

#include "simulation/history.h"

namespace slotkv::simulation {

// Returns the violations in `history`, each starting with the promise that it breaks. Shard time
// may differ from true time by `clock_tolerance`.
std::vector<std::string> check_history(const History& history, Duration clock_tolerance);

}  // namespace slotkv::simulation
