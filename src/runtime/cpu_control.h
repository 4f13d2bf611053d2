#pragma once

#include <ctime>
#include <vector>

#include "agent/agent_memory.h"

namespace slotkv {

Duration read_cpu_time(clockid_t clock_id);

// Returns the idle time of each core since the boot, indexed by its number.
std::vector<Duration> read_core_idle_times();

// Confines one thread to a part of the cores that it was given, at its start or later from outside.
class CoreConfinement {
 public:
  const CoreSet& read_permitted_cores();
  // The thread may use all its cores if `cores` has none of them.
  void confine_thread(const CoreSet& cores);

 private:
  CoreSet permitted_cores_;
  CoreSet assigned_cores_;
};

}  // namespace slotkv
