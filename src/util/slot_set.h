#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "util/result.h"
#include "util/slot.h"

namespace slotkv {

// The slots from `first` through `last`.
struct SlotRange {
  Slot first;
  Slot last;

  bool is_valid() const { return first <= last; }
  size_t count_slots() const { return last.value - first.value + size_t{1}; }
  friend auto operator<=>(SlotRange, SlotRange) = default;
};

inline constexpr SlotRange kAllSlots{Slot{0}, make_slot(kSlotCount - 1)};

struct SlotSet {
  std::vector<SlotRange> ranges;  // Ascending. Neither overlapping nor adjacent.

  void insert_range(SlotRange range);
  void insert_slot(Slot slot) { insert_range({slot, slot}); }
  void insert_set(const SlotSet& other);
  void erase_set(const SlotSet& other);

  bool is_valid() const;
  bool is_empty() const { return ranges.empty(); }
  bool contains(Slot slot) const;
  bool overlaps(const SlotSet& other) const;
  size_t count_slots() const;
  std::vector<Slot> list_slots() const;
  friend bool operator==(const SlotSet&, const SlotSet&) = default;
};

// Parses a comma-separated list of slots and ranges, such as "0-299,512".
Result<SlotSet> parse_slot_set(std::string_view text);
std::string format_slot_set(const SlotSet& slots, std::string_view separator = ",");

}  // namespace slotkv
