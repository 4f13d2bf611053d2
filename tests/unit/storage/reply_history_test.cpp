#include "storage/reply_history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace slotkv {
namespace {

class ReplyHistoryTest : public testing::Test {
 protected:
  void commit_entry(uint64_t term = 1) {
    history.seal_proposal(term);
    history.confirm_proposal(++last_index, time);
  }
  std::optional<std::string> find_reply(uint64_t write_id, uint64_t min_index = 0) const {
    return history.find_replies({&write_id, 1}, min_index).at(0);
  }

  ReplyHistory history;
  uint64_t last_index = 0;
  UnixTime time = make_unix_time(1'000'000);
};

TEST_F(ReplyHistoryTest, ReplicaHasTheRepliesOfAppliedEntries) {
  history.add_write(1, 7, ":1\r\n");
  ReplyHistory replica;
  replica.append_entry(1, time, history.seal_proposal(1));
  EXPECT_THAT(replica.find_replies(std::vector<uint64_t>{8, 7}, 0),
              testing::ElementsAre(std::nullopt, ":1\r\n"));
}

TEST_F(ReplyHistoryTest, ProposalCountsUntilItIsRolledBack) {
  history.add_write(1, 7, ":1\r\n");
  history.seal_proposal(1);
  EXPECT_EQ(find_reply(7), ":1\r\n");
  history.roll_back_proposals();
  EXPECT_EQ(find_reply(7), std::nullopt);
}

TEST_F(ReplyHistoryTest, UnchangingWriteIsLoggedOnlyInItsTerm) {
  history.add_unchanging_write(1, 7, ":0\r\n");
  commit_entry(1);
  history.add_unchanging_write(1, 8, ":0\r\n");
  commit_entry(3);
  EXPECT_EQ(find_reply(7), ":0\r\n");
  EXPECT_EQ(find_reply(8), std::nullopt);
}

TEST_F(ReplyHistoryTest, OldWriteBecomesUnknown) {
  history.add_write(1, 7, ":1\r\n");
  commit_entry();
  time += 31s;
  commit_entry();
  EXPECT_EQ(find_reply(7), "");
  EXPECT_EQ(find_reply(8, /*min_index=*/1), std::nullopt);
}

TEST_F(ReplyHistoryTest, OverflowMakesTheOldestWritesUnknown) {
  const std::string reply(ReplyHistory::kMaxReplyBytes, 'x');
  while (last_index < 2 * ReplyHistory::kMaxBytes / reply.size()) {
    history.add_write(1, last_index + 1, reply);
    commit_entry();
  }
  EXPECT_EQ(find_reply(1), "");
  EXPECT_EQ(find_reply(last_index), reply);
}

TEST_F(ReplyHistoryTest, SkippedEntriesMakeEarlierWritesUnknown) {
  history.append_entry(10, time, {});
  EXPECT_EQ(find_reply(7, /*min_index=*/8), "");
  EXPECT_EQ(find_reply(7, /*min_index=*/9), std::nullopt);
}

TEST_F(ReplyHistoryTest, LargeRepliesEvictOnlyEachOther) {
  history.add_write(1, 1, ":1\r\n");
  commit_entry();
  const std::string reply(kMiB, 'x');
  while (last_index < 2 * ReplyHistory::kMaxLargeBytes / reply.size()) {
    history.add_write(1, last_index + 1, reply);
    commit_entry();
  }
  EXPECT_EQ(find_reply(1), ":1\r\n");
  EXPECT_EQ(find_reply(2), "");
  EXPECT_TRUE(find_reply(last_index) == reply);
  EXPECT_EQ(find_reply(last_index + 1), std::nullopt);
}

TEST_F(ReplyHistoryTest, KeepsNoMoreThanItsCapacityAfterAClear) {
  constexpr size_t kCapacity = kMiB;
  history.set_capacity(kCapacity);
  history.clear();
  for (const size_t reply_bytes : {kKiB, 16 * kKiB}) {
    const uint64_t min_index = last_index;
    const size_t reply_count = 2 * kCapacity / reply_bytes;
    const std::string reply(reply_bytes, 'x');
    while (last_index < min_index + reply_count) {
      history.add_write(1, last_index + 1, reply);
      commit_entry();
    }
    EXPECT_EQ(find_reply(last_index - reply_count / 2, min_index), "");
    EXPECT_TRUE(find_reply(last_index, min_index) == reply);
  }
}

}  // namespace
}  // namespace slotkv
