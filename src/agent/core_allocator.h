#pragma once

#include <optional>
#include <span>

#include "agent/agent_memory.h"
#include "util/random.h"

namespace slotkv {

// Selects the few cores on which an agent and its lightly loaded nodes run. On one core they wake
// each other without interprocessor interrupts, and find their common code in its caches.
class CoreAllocator {
 public:
  explicit CoreAllocator(uint64_t random_seed) : random_(random_seed) {}

  // Loads are shares of one core. `core_loads` is indexed by core and includes `own_load`. The
  // result is empty if the machine is so busy that the kernel should balance everything.
  const CoreSet& select_cores(const CoreSet& permitted_cores, std::span<const double> core_loads,
                              double own_load);

 private:
  Random random_;
  CoreSet cores_;
};

struct CoreAssignment {
  double load = 0;  // A share of one core.
  std::optional<size_t> core;
};

// Gives each node one of `cores`, or none if there are none, so that the cores have similar loads.
// A node that moves loses its cached data, so nothing changes for a small gain.
void assign_cores(const CoreSet& cores, std::span<CoreAssignment> assignments);

}  // namespace slotkv
