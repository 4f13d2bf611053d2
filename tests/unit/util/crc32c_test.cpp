#include "util/crc32c.h"

#include <gtest/gtest.h>

#include <string>

namespace slotkv {
namespace {

TEST(Crc32cTest, MatchesStandardCheckValue) { EXPECT_EQ(compute_crc32c("123456789"), 0xe3069283); }

TEST(Crc32cTest, ImplementationsAgreeForEverySize) {
  for (std::string bytes; bytes.size() < 5000;
       bytes.push_back(static_cast<char>(bytes.size() * 37 % 251))) {
    const uint32_t expected = compute_crc32c(bytes, CrcInstructions::kPortable);
    ASSERT_EQ(compute_crc32c(bytes, CrcInstructions::kSse42), expected) << bytes.size();
    ASSERT_EQ(compute_crc32c(bytes, CrcInstructions::kAvx512), expected) << bytes.size();
  }
}

}  // namespace
}  // namespace slotkv
