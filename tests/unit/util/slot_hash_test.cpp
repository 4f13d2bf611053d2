#include <gtest/gtest.h>

#include <boost/crc.hpp>

#include "util/random.h"
#include "util/slot.h"

namespace slotkv {
namespace {

TEST(SlotHashTest, MatchesBytewiseCrcForEveryKeySize) {
  Random random(1);
  for (std::string key; key.size() < 300;
       key += static_cast<char>('{' + 1 + random.draw_below(255))) {
    boost::crc_xmodem_t expected;
    expected.process_bytes(key.data(), key.size());
    ASSERT_EQ(compute_slot(key).value, expected.checksum() % kSlotCount) << "size=" << key.size();
  }
  EXPECT_EQ(compute_slot("123456789").value, 0x31c3);
}

TEST(SlotHashTest, HashesOnlyFirstTagUnlessItIsEmpty) {
  EXPECT_EQ(compute_slot("hold:{event}:{seat}"), compute_slot("event"));
  EXPECT_EQ(compute_slot("}a{{event}}"), compute_slot("{event"));
  EXPECT_NE(compute_slot("{}{event}"), compute_slot("event"));
}

}  // namespace
}  // namespace slotkv
