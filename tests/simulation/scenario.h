#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace slotkv::simulation {

// How much a run has exercised.
struct Coverage {
  uint64_t succeeded_operation_count = 0;
  uint64_t refused_operation_count = 0;
  uint64_t unknown_operation_count = 0;
  uint64_t slot_handoff_count = 0;
  uint64_t published_import_count = 0;
  uint64_t rolled_back_import_count = 0;
  uint64_t fault_count = 0;

  Coverage& operator+=(const Coverage& other);
};

struct ScenarioResult {
  std::vector<std::string> violations;
  Coverage coverage;
  uint64_t trace_digest = 0;
};

// Runs a cluster under load and faults, heals it, and checks its history and its final state. The
// seed chooses the cluster's size and settings, the kinds of faults, and every event.
ScenarioResult run_scenario(uint64_t seed, bool prints_log = false);

}  // namespace slotkv::simulation
