#include "util/byte_size.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(ByteSizeTest, ParsesDecimalAndBinaryUnits) {
  EXPECT_EQ(*parse_byte_size("17"), 17);
  EXPECT_EQ(*parse_byte_size("17b"), 17);
  EXPECT_EQ(*parse_byte_size("2k"), 2000);
  EXPECT_EQ(*parse_byte_size("2KB"), 2048);
  EXPECT_EQ(*parse_byte_size("3m"), 3'000'000);
  EXPECT_EQ(*parse_byte_size("8Gb"), 8 * kGiB);
}

TEST(ByteSizeTest, RejectsMalformedAndOverflowingSizes) {
  for (const char* text : {"", "mb", "-1", "1.5gb", "1 mb", "1tb", "17179869184gb"}) {
    EXPECT_FALSE(parse_byte_size(text)) << text;
  }
}

TEST(ByteSizeTest, FormatsWithLargestUnit) {
  EXPECT_EQ(format_byte_size(1023), "1023B");
  EXPECT_EQ(format_byte_size(1024), "1.00K");
  EXPECT_EQ(format_byte_size(3 * kMiB / 2), "1.50M");
  EXPECT_EQ(format_byte_size(2048 * kGiB), "2048.00G");
}

}  // namespace
}  // namespace slotkv
