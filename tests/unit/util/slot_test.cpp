#include "util/slot.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(SlotTest, ComputesCrc16OfTheKey) {
  EXPECT_EQ(compute_slot("123456789").value, 0x31c3);  // The check value of CRC-16/XMODEM.
  EXPECT_EQ(compute_slot("foo").value, 12182);
  EXPECT_EQ(compute_slot("").value, 0);
}

TEST(SlotTest, HashesOnlyTheFirstNonEmptyTag) {
  EXPECT_EQ(compute_slot("cart:{foo}:{bar}"), compute_slot("foo"));
  EXPECT_EQ(compute_slot("a{{foo}}"), compute_slot("{foo"));
  EXPECT_NE(compute_slot("{}{foo}"), compute_slot("foo"));
  EXPECT_NE(compute_slot("{foo"), compute_slot("foo"));
}

TEST(SlotTest, ParsesOnlySlotsInRange) {
  EXPECT_EQ(parse_slot("0"), Slot{0});
  EXPECT_EQ(parse_slot("16383"), Slot{16383});
  for (const char* text : {"16384", "-1", "65536", "", "1x"}) {
    EXPECT_EQ(parse_slot(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace slotkv
