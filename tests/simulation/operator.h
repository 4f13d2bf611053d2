#pragma once

#include "simulation/actor.h"
#include "simulation/history.h"

namespace slotkv::simulation {

// Sends administrative commands: migrations, CLUSTER SETSLOT, failovers and checkpoints.
// It inspects the nodes to choose commands that are likely to apply.
class Operator final : public Actor {
 public:
  Operator(Cluster& cluster, Duration end_time, const std::vector<KeyGroup>& groups,
           bool sends_setslot);

 private:
  struct Action {
    void (Operator::*run)();
    uint64_t weight;
  };

  void run_step() override;
  void migrate_group();
  void cancel_migrations();
  void send_setslot();
  void start_failover();
  void start_checkpoint();

  const std::vector<KeyGroup>& groups_;
  std::vector<Action> actions_;
};

}  // namespace slotkv::simulation
