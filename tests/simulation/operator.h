#pragma once

#include <set>

#include "simulation/actor.h"
#include "simulation/history.h"

namespace slotkv::simulation {

// Sends administrative commands: migrations, manual slot moves, failovers and checkpoints.
// It inspects the nodes to choose commands that are likely to apply.
class Operator final : public Actor {
 public:
  Operator(Cluster& cluster, Duration end_time, const std::vector<KeyGroup>& groups,
           bool moves_slots_manually);

  // Rolls back the manual slot moves that are still waiting for their next step.
  void cancel_manual_moves();

 private:
  struct Action {
    void (Operator::*run)();
    uint64_t weight;
  };

  void run_step() override;
  void migrate_group();
  void cancel_migrations();
  void step_manual_move();
  void start_failover();
  void start_checkpoint();

  const std::vector<KeyGroup>& groups_;
  std::vector<Action> actions_;
  std::set<Slot> manual_slots_;
};

}  // namespace slotkv::simulation
