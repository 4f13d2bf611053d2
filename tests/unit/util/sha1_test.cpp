#include "util/sha1.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(Sha1Test, MatchesTheStandardTestVector) {
  EXPECT_EQ(compute_sha1("abc"), "a9993e364706816aba3e25717850c26c9cd0d89d");
}

}  // namespace
}  // namespace slotkv
