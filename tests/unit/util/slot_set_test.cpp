#include "util/slot_set.h"

#include <gtest/gtest.h>

#include <set>

#include "util/random.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

TEST(SlotSetTest, MergesOverlappingAndAdjacentRanges) {
  const SlotSet slots = *parse_slot_set("20-30,5,0-4,25-40,16383");
  EXPECT_EQ(format_slot_set(slots), "0-5,20-40,16383");
  EXPECT_EQ(format_slot_set(slots, " "), "0-5 20-40 16383");
  EXPECT_EQ(slots.count_slots(), 28);
}

TEST(SlotSetTest, DetectsOverlap) {
  const SlotSet slots = *parse_slot_set("10-20,40-50");
  EXPECT_TRUE(slots.overlaps(*parse_slot_set("0,50-60")));
  EXPECT_FALSE(slots.overlaps(*parse_slot_set("0-9,21-39,51")));
  EXPECT_FALSE(slots.overlaps({}));
}

TEST(SlotSetTest, RejectsMalformedText) {
  for (const char* text : {"", "1,", "-1", "1-", "1-2-3", "0-16384", "a"}) {
    EXPECT_FALSE(parse_slot_set(text)) << text;
  }
  EXPECT_EQ(parse_slot_set("1,9-3").get_error().message,
            "'9-3' is not a slot or an ascending range of slots from 0 to 16383");
}

TEST(SlotSetTest, IsInvalidWithAdjacentOrUnorderedRanges) {
  EXPECT_FALSE((SlotSet{{{Slot{0}, Slot{1}}, {Slot{2}, Slot{3}}}}).is_valid());
  EXPECT_FALSE((SlotSet{{{Slot{5}, Slot{6}}, {Slot{0}, Slot{1}}}}).is_valid());
}

TEST(SlotSetTest, AgreesWithSetOfSlots) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Random random(seed);
    SlotSet slots;
    std::set<Slot> expected;
    for (int range_index = 0; range_index < 20; ++range_index) {
      const size_t first = random.draw_below(100);
      const size_t last = first + random.draw_below(8);
      slots.insert_range({make_slot(first), make_slot(last)});
      for (size_t index = first; index <= last; ++index) {
        expected.insert(make_slot(index));
      }
    }
    ASSERT_TRUE(slots.is_valid());
    ASSERT_EQ(slots.list_slots(), std::vector(expected.begin(), expected.end()));
    for (size_t index = 0; index < 110; ++index) {
      ASSERT_EQ(slots.contains(make_slot(index)), expected.contains(make_slot(index)));
    }
  }
}

TEST(SlotSetTest, DifferenceAndIntersectionAgreeWithFilters) {
  Random random(1);
  const auto draw_slots = [&] {
    return filter_slots(*parse_slot_set("0-15,16368-16383"),
                        [&](Slot) { return random.draw_below(3) > 0; });
  };
  for (int index = 0; index < 1000; ++index) {
    const SlotSet first = draw_slots();
    const SlotSet second = draw_slots();
    SlotSet difference = first;
    difference.erase_set(second);
    ASSERT_EQ(difference, filter_slots(first, [&](Slot slot) { return !second.contains(slot); }));
    ASSERT_EQ(intersect_slots(first, second),
              filter_slots(first, [&](Slot slot) { return second.contains(slot); }));
  }
}

}  // namespace
}  // namespace slotkv
