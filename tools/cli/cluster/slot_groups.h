#pragma once

#include "cli/cluster/cluster_client.h"
#include "placement/slot_group.h"

namespace slotkv::cli {

struct OwnedSlotGroup : SlotGroup {
  ShardId owner;
};

// Returns every group that exists throughout the call, even one that moves, ordered by name. Waits
// until the owner of each slot has answered, and refreshes the client's map.
Result<std::vector<OwnedSlotGroup>> fetch_slot_groups(ClusterClient& cluster);

}  // namespace slotkv::cli
