#pragma once

#include <concepts>

#include "util/slot_set.h"

namespace slotkv {

// Returns those of `slots` that satisfy `predicate`.
SlotSet filter_slots(const SlotSet& slots, const std::predicate<Slot> auto& predicate) {
  SlotSet selected_slots;
  for (const Slot slot : slots.list_slots()) {
    if (predicate(slot)) {
      selected_slots.insert_slot(slot);
    }
  }
  return selected_slots;
}

SlotSet filter_all_slots(const std::predicate<Slot> auto& predicate) {
  return filter_slots({{kAllSlots}}, predicate);
}

inline SlotSet intersect_slots(const SlotSet& first, const SlotSet& second) {
  SlotSet difference = first;
  difference.erase_set(second);
  SlotSet intersection = first;
  intersection.erase_set(difference);
  return intersection;
}

}  // namespace slotkv
