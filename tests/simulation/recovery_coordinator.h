#pragma once

#include "placement/recovery_planner.h"
#include "simulation/actor.h"

namespace slotkv::simulation {

struct CoordinatorOptions {
  bool skips_other_shards = false;
  bool accepts_data_loss = false;
  bool drops_copies = false;
  double interruption_probability = 0;  // Of abandoning a plan before each command.
};

// Plays the part of `slotkv cluster recover` that follows the forced quorums: whenever a primary
// awaits a plan, it collects reports, runs plan_recovery, and sends both rounds. Its commands go to
// one shard at a time, so migrations and faults interleave with them.
class RecoveryCoordinator final : public Actor {
 public:
  explicit RecoveryCoordinator(Cluster& cluster, CoordinatorOptions initial_options = {})
      : Actor(cluster, Duration::max()), options(initial_options) {}

  const RecoveryPlan& get_last_plan() const { return plan_; }

  CoordinatorOptions options;

 private:
  struct Request {
    ShardId shard_id;
    Command command;
  };

  void run_step() override;
  void fetch_report(size_t shard_index);
  void run_plan();
  // Stops at the first error.
  void send_requests();

  bool is_unfinished_ = false;  // The last reports needed a plan, or some were missing.
  ClusterMap map_;
  std::vector<SlotReport> reports_;
  RecoveryPlan plan_;
  std::deque<Request> requests_;
};

}  // namespace slotkv::simulation
