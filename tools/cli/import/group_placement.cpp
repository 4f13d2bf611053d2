#include "cli/import/group_placement.h"

#include "cli/rebalance/slot_usage.h"

namespace slotkv::cli {

Result<std::vector<OwnedSlotGroup>> plan_restored_groups(ClusterClient& cluster,
                                                         const CommandSpool& spool,
                                                         std::vector<SlotGroup> groups,
                                                         const SlotSet& pinned_slots) {
  std::erase_if(groups, [&](const SlotGroup& group) { return group.slots.overlaps(pinned_slots); });
  std::vector<OwnedSlotGroup> planned_groups;
  if (groups.empty()) {
    return planned_groups;
  }
  SlotSet grouped_slots;
  std::vector<SlotSet> slot_sets;
  for (const SlotGroup& group : groups) {
    grouped_slots.insert_set(group.slots);
    slot_sets.push_back(group.slots);
  }
  SLOTKV_ASSIGN_OR_RETURN(
      RebalanceInput input,
      measure_slot_usage(cluster, BalanceMetric::kMemory, /*sample_duration=*/{}, grouped_slots));
  input.groups = std::move(slot_sets);
  for (size_t index = 0; index < kSlotCount; ++index) {
    // The slot's present keys may be the imported ones.
    uint64_t& weight = input.slots[index].weight;
    weight = std::max(weight, spool.estimate_staged_bytes(make_slot(index)));
  }
  const std::vector<ShardId> owners = plan_group_owners(input);
  planned_groups.reserve(groups.size());
  for (size_t index = 0; index < groups.size(); ++index) {
    planned_groups.push_back({std::move(groups[index]), owners[index]});
  }
  return planned_groups;
}

std::map<ShardId, SlotSet> apply_group_owners(const std::map<ShardId, SlotSet>& slots_by_owner,
                                              const std::vector<OwnedSlotGroup>& groups) {
  std::vector<ShardId> group_owners(kSlotCount);
  for (const OwnedSlotGroup& group : groups) {
    for (const Slot slot : group.slots.list_slots()) {
      group_owners[slot.value] = group.owner;
    }
  }
  std::map<ShardId, SlotSet> planned_slots;
  for (const auto& [owner, slots] : slots_by_owner) {
    for (const Slot slot : slots.list_slots()) {
      planned_slots[group_owners[slot.value] ? group_owners[slot.value] : owner].insert_slot(slot);
    }
  }
  return planned_slots;
}

}  // namespace slotkv::cli
