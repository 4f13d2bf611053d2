#pragma once

#include <map>
#include <set>

#include "simulation/recovery_coordinator.h"

namespace slotkv::simulation {

// Runs the command that a waiting node names, which must lose nothing. A shard of three voters
// gets none unless one of its nodes has lost data or moved since all its members last served: it
// must recover by itself.
class RecoveryOperator final : public Actor {
 public:
  explicit RecoveryOperator(Cluster& cluster) : Actor(cluster, Duration::max()) {}

  // Call it when a machine of the shard loses data or moves.
  void record_damage(ShardId shard_id) { damaged_shard_ids_.insert(shard_id); }

 private:
  void run_step() override;
  void assist_node(Machine& machine);
  void join_if_split(const Shard& shard);
  bool is_healthy(const Shard& shard);
  const Membership& find_newest_membership(const Machine& machine) const;

  std::set<ShardId> damaged_shard_ids_;
  std::map<ShardId, Command> seed_commands_;
  std::optional<RecoveryCoordinator> coordinator_;  // From the first forced recovery on.
};

}  // namespace slotkv::simulation
