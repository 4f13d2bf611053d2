#pragma once

#include "simulation/actor.h"

namespace slotkv::simulation {

// Runs CLUSTER RECOVER where a shard of fewer than three voters waits because its only voter with a
// log has rebooted. That must lose nothing. A shard of three voters must recover by itself.
class SoleLogOperator final : public Actor {
 public:
  explicit SoleLogOperator(Cluster& cluster) : Actor(cluster, Duration::max()) {}

 private:
  void run_step() override;
  void recover_shard(Machine& machine);
};

}  // namespace slotkv::simulation
