#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulation/feature_set.h"
#include "simulation/server_coverage.h"
#include "util/clock.h"

namespace slotkv::simulation {

// How much a run has exercised.
struct Coverage {
  uint64_t succeeded_operation_count = 0;
  uint64_t refused_operation_count = 0;
  uint64_t unknown_operation_count = 0;
  uint64_t proxied_operation_count = 0;  // Of those that succeeded.
  uint64_t cross_shard_transaction_count = 0;
  uint64_t slot_handoff_count = 0;
  uint64_t published_import_count = 0;
  uint64_t rolled_back_import_count = 0;
  uint64_t fault_count = 0;
  uint64_t scan_count = 0;
  uint64_t delivered_job_count = 0;
  uint64_t delivered_message_count = 0;
  uint64_t replacement_count = 0;
  uint64_t repair_count = 0;  // Completed by the processes that run at the end.
  uint64_t forced_recovery_count = 0;
  uint64_t upgraded_shard_count = 0;
  ServerCoverage servers;  // Of the shared ones.
  Duration longest_single_fault_outage{};

  Coverage& operator+=(const Coverage& other);
};

struct ScenarioResult {
  std::vector<std::string> violations;
  Coverage coverage;
  uint64_t trace_digest = 0;
};

// Runs a cluster under load and faults, heals it, and checks its history and its final state. The
// seed chooses the cluster's size and settings, the features that `selection` leaves open, and
// every event.
ScenarioResult run_scenario(uint64_t seed, const FeatureSelection& selection = {},
                            bool prints_log = false);

}  // namespace slotkv::simulation
