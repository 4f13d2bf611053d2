#include "util/text.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(TextTest, ParsesOnlyCanonicalIntegers) {
  EXPECT_EQ(parse_int64("0"), 0);
  EXPECT_EQ(parse_int64("9223372036854775807"), INT64_MAX);
  EXPECT_EQ(parse_int64("-9223372036854775808"), INT64_MIN);
  for (const char* text :
       {"", "-", "-0", "-01", "01", "+1", " 1", "1 ", "1.0", "9223372036854775808"}) {
    EXPECT_EQ(parse_int64(text), std::nullopt) << text;
  }
}

TEST(TextTest, ChangesCaseOfAsciiLettersOnly) {
  EXPECT_EQ(to_lower_case("@AZ[\xc4"), "@az[\xc4");
  EXPECT_EQ(to_upper_case("`az{\xe4"), "`AZ{\xe4");
  EXPECT_TRUE(equals_ignoring_case("No-Touch", "nO-tOUCH"));
  EXPECT_FALSE(equals_ignoring_case("[", "{"));
  EXPECT_FALSE(equals_ignoring_case("get", "gets"));
}

TEST(TextTest, SanitizesControlBytesAndLength) {
  EXPECT_EQ(sanitize_text("a\r\n\x1b\x7fz"), "a    z");
  EXPECT_EQ(sanitize_text("abcdef", 3), "abc");
}

}  // namespace
}  // namespace slotkv
