#pragma once

#include <deque>

#include "simulation/cluster.h"

namespace slotkv::simulation {

// Sends a write to the present primary of `shard` every 50 ms, each on its own connection, until
// one is acknowledged. Returns false after `timeout`.
inline bool wait_for_write(Cluster& cluster, const Shard& shard, Duration timeout) {
  World& world = cluster.get_world();
  std::deque<BlockingClient> clients;
  const auto has_acknowledgement = [&] {
    return std::any_of(clients.begin(), clients.end(), [](BlockingClient& client) {
      return client.has_reply() && client.receive_text() == "OK";
    });
  };
  for (const Duration deadline = world.get_elapsed() + timeout; world.get_elapsed() < deadline;) {
    if (Machine* primary = Cluster::find_primary(shard)) {
      clients.emplace_back(world, *primary)
          .send_command({"SET", get_hash_tag(shard.pinned_slot), "1"});
    }
    if (world.run_until(has_acknowledgement,
                        std::min<Duration>(50ms, deadline - world.get_elapsed()))) {
      return true;
    }
  }
  return false;
}

}  // namespace slotkv::simulation
