#pragma once

#include <cstdint>

#include "util/clock.h"

namespace slotkv {

// What a node's transfers need to know about the host agent during one loop iteration.
struct HostSharing {
  // The transfers of all nodes that share the agent's log. Zero unless this node is one of them.
  uint32_t transfer_count = 0;
  // A log entry of this iteration would need a sync of its own, which delays the next tick's.
  bool is_between_ticks = false;
  Duration tick_duration{};
};

}  // namespace slotkv
