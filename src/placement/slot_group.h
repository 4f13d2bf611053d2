#pragma once

#include <span>
#include <string>

#include "util/slot_set.h"

namespace slotkv {

inline constexpr size_t kMaxGroupNameBytes = 128;

// Slots that always have one owner. Part of the disk and peer formats.
struct SlotGroup {
  std::string name;
  SlotSet slots;

  bool is_valid() const { return !name.empty() && !slots.is_empty(); }
  friend bool operator==(const SlotGroup&, const SlotGroup&) = default;
};

// Returns the slots of comma-separated hash tags, each with or without its braces: "a,{b}".
Result<SlotSet> parse_tag_slots(std::string_view text);

// Fails if `group` has an invalid name, or shares its name or a slot with a different one of
// `existing_groups`.
Status check_new_group(std::span<const SlotGroup> existing_groups, const SlotGroup& group);

// Fails, naming the group, if `moving_slots` includes some but not all slots of one of `groups`.
Status check_moves_whole_groups(std::span<const SlotGroup> groups, const SlotSet& moving_slots);

}  // namespace slotkv
