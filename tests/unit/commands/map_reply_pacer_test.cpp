#include "commands/cluster/map_reply_pacer.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

constexpr MonotonicTime kStartTime{1s};

TEST(MapReplyPacerTest, PausesAfterASlowReplyForAsLongAsItsIterationTook) {
  MapReplyPacer pacer;
  ASSERT_TRUE(pacer.admit_reply(kStartTime));
  pacer.record_reply(2ms);
  EXPECT_FALSE(pacer.admit_reply(kStartTime));
  EXPECT_FALSE(pacer.admit_reply(kStartTime + 6ms));
  EXPECT_FALSE(pacer.admit_reply(kStartTime + 11ms));
  EXPECT_TRUE(pacer.admit_reply(kStartTime + 12ms));
}

TEST(MapReplyPacerTest, AdmitsFrequentFastRepliesAndOccasionalSlowOnes) {
  for (const auto& [interval, write_time] : {std::pair(1ms, 100us), std::pair(40ms, 5000us)}) {
    MapReplyPacer pacer;
    for (int index = 0; index < 100; ++index) {
      ASSERT_TRUE(pacer.admit_reply(kStartTime + index * interval));
      pacer.record_reply(write_time);
    }
  }
}

}  // namespace
}  // namespace slotkv
