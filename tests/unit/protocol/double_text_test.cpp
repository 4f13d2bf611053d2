#include "protocol/double_text.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <string>

#include "util/random.h"

namespace slotkv {
namespace {

TEST(DoubleTextTest, UsesValkeyNotation) {
  for (const char* text :
       {"0", "-0", "3", "-0.25", "inf", "-inf", "4611686018427387904", "9223372036854776000",
        "-9223372036854776000", "1e+19", "1.2e+20", "0.000001", "1e-7", "0.0012345678",
        "1.2345678e-4", "1.7976931348623157e+308"}) {
    EXPECT_EQ(DoubleText(std::strtod(text, nullptr)).get_view(), text);
  }
}

TEST(DoubleTextTest, RoundTripsRandomValues) {
  for (uint64_t seed = 0; seed < 200'000; ++seed) {
    const auto value = std::bit_cast<double>(Random(seed)());
    const std::string text(DoubleText(value).get_view());
    ASSERT_TRUE(std::isnan(value) || std::strtod(text.c_str(), nullptr) == value)
        << "seed=" << seed << " text=" << text;
  }
}

}  // namespace
}  // namespace slotkv
