#pragma once

#include <map>

#include "simulation/fault_injector.h"
#include "simulation/liveness_probe.h"

namespace slotkv::simulation {

// Decides when and where each of the enabled faults occurs, and when nodes are upgraded.
//
// Without a liveness probe, faults overlap. With one, the next fault waits until the last has ended
// and every voter and slot serves again.
class FaultScheduler final : public Actor {
 public:
  FaultScheduler(Cluster& cluster, Duration end_time, const FeatureSet& features,
                 FaultInjector& injector, LivenessProbe* probe);

  size_t count_faults() const { return fault_count_; }

 private:
  struct WeightedFault {
    FaultInjector::Fault fault;
    uint64_t weight = 0;
  };

  void run_step() override;
  bool has_recovered();
  // Injects `fault` into a primary that is moving slots, or else, after the last poll, anywhere.
  void inject_during_transfer(const FaultInjector::Fault& fault, int remaining_poll_count);
  void inject_fault(const FaultInjector::Fault& fault, Machine& machine);

  FaultInjector& injector_;
  LivenessProbe* probe_;
  Duration max_interval_;
  std::vector<WeightedFault> faults_;
  std::vector<Machine*> outdated_machines_;
  size_t fault_count_ = 0;
};

}  // namespace slotkv::simulation
