#pragma once

#include "simulation/actor.h"

namespace slotkv::simulation {

// Reads keys on every node just after the primary has reported them as expired, and reports a node
// that still returns one. Random reads rarely fall within a message delay of a deadline.
class ExpiryProbe final : public Actor {
 public:
  using Actor::Actor;

 private:
  void run_step() override;
  void read_on_primary(const Shard& shard, const std::string& key);
  void read_on_all_nodes(const Shard& shard, const std::string& key);

  size_t key_count_ = 0;
};

}  // namespace slotkv::simulation
