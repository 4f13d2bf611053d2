#include "node/reply_gatherer.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

// A batch of the first tick is still uncommitted at the second.
class ReplyGathererTest : public testing::Test {
 protected:
  static constexpr MonotonicTime kFirstTime{1h};
  static constexpr MonotonicTime kSecondTime = kFirstTime + 2ms;

  ReplyGathererTest() {
    gatherer.record_tick(kFirstTime, 2ms, MonotonicTime::max());
    gatherer.record_tick(kSecondTime, 2ms, kFirstTime);
  }

  ReplyGatherer gatherer;
};

TEST_F(ReplyGathererTest, LastCommitOfATickDoesNotWaitForTheNextTick) {
  EXPECT_TRUE(gatherer.is_commit_expected(kFirstTime));
  EXPECT_FALSE(gatherer.is_commit_expected(kSecondTime));
  gatherer.record_send(kSecondTime);
  EXPECT_TRUE(gatherer.is_commit_expected(kSecondTime));
  EXPECT_FALSE(gatherer.is_commit_expected(MonotonicTime::max()));
}

TEST_F(ReplyGathererTest, SendAtTheDeadlineDoesNotDelayTheRestOfItsTick) {
  gatherer.record_replies(kFirstTime + 500us);
  gatherer.record_replies(kSecondTime);
  EXPECT_EQ(gatherer.get_deadline(), kSecondTime + 500us);
  gatherer.record_send(kFirstTime);
  EXPECT_FALSE(gatherer.has_replies());
  EXPECT_FALSE(gatherer.is_commit_expected(kSecondTime));
}

TEST_F(ReplyGathererTest, SlowShardIsNotAwaited) {
  gatherer.record_tick(kSecondTime + 2ms, 2ms, kFirstTime);
  EXPECT_FALSE(gatherer.is_commit_expected(kFirstTime));
}

}  // namespace
}  // namespace slotkv
