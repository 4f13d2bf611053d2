#pragma once

#include "simulation/actor.h"

namespace slotkv::simulation {

// Kills two nodes of a shard and runs CLUSTER RECOVER on the third. The two discarded nodes then
// restart with their data, usually behind a partition. Finally they rejoin with empty disks. The
// procedure continues after the other faults have ended.
class ForcedRecovery final : public Actor {
 public:
  // Whether `survivor` holds every acknowledged write, so that a recovery from it must lose none.
  static bool can_recover_from(const Shard& shard, const Machine& survivor);

  ForcedRecovery(Cluster& cluster, Machine& survivor);

  // The operator must keep the discarded nodes stopped until the recovery has taken effect.
  bool is_fenced(const Machine& machine) const;
  bool is_finished() const { return phase_ == Phase::kFinished; }

 private:
  enum class Phase : uint8_t { kRecovering, kRunningDiscardedNodes, kAddingNodes, kFinished };

  void run_step() override;
  void recover_survivor();
  void restart_discarded_nodes();
  void erase_machine(Machine& machine);
  void add_next_node();
  // Schedules the next step after the reply.
  void send_step_command(Machine& machine, const Command& command);

  Machine& survivor_;
  std::vector<Machine*> discarded_machines_;
  Phase phase_ = Phase::kRecovering;
};

}  // namespace slotkv::simulation
