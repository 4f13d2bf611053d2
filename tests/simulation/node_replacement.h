#pragma once

#include "simulation/actor.h"

namespace slotkv::simulation {

// An operator's program that replaces one of a shard's founders with its spare machine, starting at
// a random time. It may die after any command.
class NodeReplacement final : public Actor {
 public:
  // With `uses_separate_steps` it sends ADDLEARNER, REMOVEMEMBER and PROMOTELEARNER, between which
  // the shard tolerates no fault. Otherwise it sends REPLACEMEMBER.
  NodeReplacement(Cluster& cluster, Duration end_time, const Shard& shard,
                  bool uses_separate_steps);

  // Fails while a REPLACEMEMBER is unfinished. The primary must finish it without this program.
  Status check_completion() const;
  bool has_replaced_node() const;

 private:
  void run_step() override;
  Command select_command(const Membership& membership) const;

  const Shard& shard_;
  bool uses_separate_steps_;
  Machine& old_machine_;
  Machine& new_machine_;
  NodeId old_id_;
  Duration start_time_;
};

}  // namespace slotkv::simulation
