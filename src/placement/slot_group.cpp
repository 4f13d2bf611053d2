#include "placement/slot_group.h"

#include <algorithm>
#include <ranges>

#include "util/text.h"

namespace slotkv {

Result<SlotSet> parse_tag_slots(std::string_view text) {
  SlotSet slots;
  for (const auto item : std::views::split(text, ',')) {
    const std::string_view tag(item.begin(), item.end());
    // A space after a comma would silently select another slot.
    if (tag.empty() || tag == "{}" || tag.front() == ' ' || tag.back() == ' ') {
      return make_error("hash tag '{}' is empty, or has an outer space without braces",
                        sanitize_text(tag));
    }
    slots.insert_slot(compute_slot(tag));
  }
  if (slots.is_empty()) {
    return Error{"the list of hash tags is empty"};
  }
  return slots;
}

Status check_new_group(std::span<const SlotGroup> existing_groups, const SlotGroup& group) {
  const auto is_space_or_control = [](unsigned char byte) { return byte <= ' ' || byte == 0x7f; };
  if (group.name.empty() || group.name.size() > kMaxGroupNameBytes ||
      std::ranges::any_of(group.name, is_space_or_control)) {
    return make_error(
        "a slot group's name must have 1 to {} bytes, without spaces or control characters",
        kMaxGroupNameBytes);
  }
  for (const SlotGroup& existing : existing_groups) {
    if (existing != group &&
        (existing.name == group.name || existing.slots.overlaps(group.slots))) {
      return make_error(
          "slot group '{}' already has slots {}: groups cannot share a name or a slot",
          existing.name, sanitize_text(format_slot_set(existing.slots)));
    }
  }
  return {};
}

Status check_moves_whole_groups(std::span<const SlotGroup> groups, const SlotSet& moving_slots) {
  for (const SlotGroup& group : groups) {
    if (!group.slots.overlaps(moving_slots)) {
      continue;
    }
    SlotSet remaining_slots = group.slots;
    remaining_slots.erase_set(moving_slots);
    if (!remaining_slots.is_empty()) {
      return make_error("slot group '{}' moves only as a whole, but slots {} would stay",
                        group.name, sanitize_text(format_slot_set(remaining_slots)));
    }
  }
  return {};
}

}  // namespace slotkv
