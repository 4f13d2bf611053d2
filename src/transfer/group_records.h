#pragma once

// The slot groups of a shard, each in one control record. The shard owns all their slots.

#include "placement/slot_group.h"
#include "storage/keyspace.h"

namespace slotkv {

// Returns the groups that include one of `slots`, in the order of their first slots.
std::vector<SlotGroup> read_slot_groups(const Keyspace& keyspace,
                                        const SlotSet& slots = {{kAllSlots}});
void write_slot_group(Keyspace& keyspace, const SlotGroup& group);
// Deletes and returns the groups that include one of `slots`.
std::vector<SlotGroup> extract_slot_groups(Keyspace& keyspace, const SlotSet& slots);

}  // namespace slotkv
