#pragma once

#include <string>
#include <vector>

#include "simulation/history.h"

namespace slotkv::simulation {

// Returns the violations in `history`, each starting with the promise that it breaks.
std::vector<std::string> check_history(const History& history);

}  // namespace slotkv::simulation
