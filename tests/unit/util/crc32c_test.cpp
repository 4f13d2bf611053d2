#include "util/crc32c.h"

#include <gtest/gtest.h>

#include <string>

namespace slotkv {
namespace {

TEST(Crc32cTest, MatchesStandardCheckValue) { EXPECT_EQ(compute_crc32c("123456789"), 0xe3069283); }

TEST(Crc32cTest, PortableImplementationAgreesForEverySize) {
  for (std::string bytes; bytes.size() < 5000;
       bytes.push_back(static_cast<char>(bytes.size() * 37 % 251))) {
    EXPECT_EQ(compute_crc32c(bytes), compute_portable_crc32c(bytes)) << bytes.size();
  }
}

}  // namespace
}  // namespace slotkv
