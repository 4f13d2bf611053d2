#pragma once

#include <string>
#include <vector>

#include "simulation/history.h"

namespace slotkv::simulation {

// How far shard time may be from true time.
struct ClockTolerance {
  Duration ahead = 100ms;
  Duration behind = 100ms;
};

// Returns the violations in `history`, each starting with the promise that it breaks.
std::vector<std::string> check_history(const History& history, ClockTolerance clock_tolerance);

}  // namespace slotkv::simulation
