#pragma once

#include <map>

#include "simulation/actor.h"

namespace slotkv::simulation {

// Runs the command that a waiting node names, which must lose nothing. A shard of three voters
// gets none unless one of its nodes has lost data or moved: it must recover by itself.
class RecoveryOperator final : public Actor {
 public:
  RecoveryOperator(Cluster& cluster, const std::map<ShardId, const Machine*>& data_losses)
      : Actor(cluster, Duration::max()), data_losses_(data_losses) {}

 private:
  void run_step() override;
  void assist_node(Machine& machine);
  const Membership& find_newest_membership(const Machine& machine) const;

  const std::map<ShardId, const Machine*>& data_losses_;
};

}  // namespace slotkv::simulation
