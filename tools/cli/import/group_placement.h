#pragma once

#include "cli/cluster/cluster_client.h"
#include "cli/cluster/slot_groups.h"
#include "cli/import/command_spool.h"

namespace slotkv::cli {

// Chooses a shard for each of a backup's `groups` that has none of `pinned_slots`, by the memory
// that the shards will use once `spool` is imported.
Result<std::vector<OwnedSlotGroup>> plan_restored_groups(ClusterClient& cluster,
                                                         const CommandSpool& spool,
                                                         std::vector<SlotGroup> groups,
                                                         const SlotSet& pinned_slots);

// Returns `slots_by_owner` with each of its slots that is in one of `groups` at that group's owner.
std::map<ShardId, SlotSet> apply_group_owners(const std::map<ShardId, SlotSet>& slots_by_owner,
                                              const std::vector<OwnedSlotGroup>& groups);

}  // namespace slotkv::cli
