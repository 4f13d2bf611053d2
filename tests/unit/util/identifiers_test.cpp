#include "util/identifiers.h"

#include <gtest/gtest.h>

#include "util/text.h"

namespace slotkv {
namespace {

TEST(IdentifiersTest, RoundTripsThroughFortyDigits) {
  for (const uint64_t value : {uint64_t{0}, uint64_t{0xabc}, UINT64_MAX}) {
    const std::string text = format_identifier(value);
    EXPECT_EQ(text.size(), 40);
    EXPECT_EQ(parse_identifier(text), value);
    EXPECT_EQ(parse_identifier(to_upper_case(text)), value);
  }
}

TEST(IdentifiersTest, RejectsMistypedAndTruncatedText) {
  const std::string text = format_identifier(0x123456789abcdef0);
  for (size_t index = 0; index < text.size(); ++index) {
    std::string mistyped = text;
    mistyped[index] = text[index] == '0' ? '1' : '0';
    EXPECT_EQ(parse_identifier(mistyped), std::nullopt) << mistyped;
    EXPECT_EQ(parse_identifier(text.substr(0, index)), std::nullopt) << index;
  }
}

}  // namespace
}  // namespace slotkv
