#include "config/secret_stretching.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

// The expected bytes are those of Python's hashlib.scrypt with n=16384, r=8 and p=2.
TEST(SecretStretchingTest, ResultIsScryptOfTheLatestSecret) {
  const std::string first = stretch_secret("secret");
  EXPECT_EQ(first.substr(0, 8), std::string_view("\x40\x81\x0a\x0d\x70\x45\x58\xe2", 8));
  EXPECT_NE(stretch_secret("other"), first);
  EXPECT_EQ(stretch_secret("secret"), first);
  EXPECT_EQ(stretch_secret(""), "");
}

}  // namespace
}  // namespace slotkv
