#include "util/slot_set.h"

#include <algorithm>

namespace slotkv {
namespace {

bool overlaps_range(const std::vector<SlotRange>& ranges, SlotRange range) {
  const auto candidate = std::ranges::lower_bound(ranges, range.first, {}, &SlotRange::last);
  return candidate != ranges.end() && candidate->first <= range.last;
}

bool has_gap_between(SlotRange lower, SlotRange upper) {
  return lower.last.value + 1 < upper.first.value;
}

}  // namespace

void SlotSet::insert_range(SlotRange range) {
  const auto merged_begin = std::lower_bound(ranges.begin(), ranges.end(), range, has_gap_between);
  auto merged_end = merged_begin;
  for (; merged_end != ranges.end() && !has_gap_between(range, *merged_end); ++merged_end) {
    range = {std::min(range.first, merged_end->first), std::max(range.last, merged_end->last)};
  }
  ranges.insert(ranges.erase(merged_begin, merged_end), range);
}

void SlotSet::insert_set(const SlotSet& other) {
  for (const SlotRange range : other.ranges) {
    insert_range(range);
  }
}

void SlotSet::erase_set(const SlotSet& other) {
  std::vector<SlotRange> kept_ranges;
  for (const SlotRange range : ranges) {
    size_t first_index = range.first.value;
    for (auto erased = std::ranges::lower_bound(other.ranges, range.first, {}, &SlotRange::last);
         erased != other.ranges.end() && erased->first <= range.last; ++erased) {
      if (erased->first.value > first_index) {
        kept_ranges.push_back({make_slot(first_index), make_slot(erased->first.value - 1)});
      }
      first_index = erased->last.value + size_t{1};
    }
    if (first_index <= range.last.value) {
      kept_ranges.push_back({make_slot(first_index), range.last});
    }
  }
  ranges = std::move(kept_ranges);
}

bool SlotSet::is_valid() const {
  return std::ranges::adjacent_find(ranges, [](SlotRange lower, SlotRange upper) {
           return !has_gap_between(lower, upper);
         }) == ranges.end();
}

bool SlotSet::contains(Slot slot) const { return overlaps_range(ranges, {slot, slot}); }

bool SlotSet::overlaps(const SlotSet& other) const {
  return std::ranges::any_of(other.ranges,
                             [this](SlotRange range) { return overlaps_range(ranges, range); });
}

size_t SlotSet::count_slots() const {
  size_t slot_count = 0;
  for (const SlotRange range : ranges) {
    slot_count += range.count_slots();
  }
  return slot_count;
}

std::vector<Slot> SlotSet::list_slots() const {
  std::vector<Slot> slots;
  slots.reserve(count_slots());
  for (const SlotRange range : ranges) {
    for (size_t index = range.first.value; index <= range.last.value; ++index) {
      slots.push_back(make_slot(index));
    }
  }
  return slots;
}

Result<SlotSet> parse_slot_set(std::string_view text) {
  SlotSet slots;
  for (size_t offset = 0; offset <= text.size();) {
    const std::string_view item = text.substr(offset, text.find(',', offset) - offset);
    const size_t dash = item.find('-');
    const std::optional<Slot> first = parse_slot(item.substr(0, dash));
    const std::optional<Slot> last =
        dash == std::string_view::npos ? first : parse_slot(item.substr(dash + 1));
    if (!first || !last || *first > *last) {
      return make_error("'{}' is not a slot or an ascending range of slots from 0 to {}",
                        sanitize_text(item), kSlotCount - 1);
    }
    slots.insert_range({*first, *last});
    offset += item.size() + 1;
  }
  return slots;
}

std::string format_slot_set(const SlotSet& slots, std::string_view separator) {
  std::string text;
  for (const SlotRange range : slots.ranges) {
    text += text.empty() ? "" : separator;
    text += range.first == range.last ? format_text("{}", range.first.value)
                                      : format_text("{}-{}", range.first.value, range.last.value);
  }
  return text;
}

}  // namespace slotkv
