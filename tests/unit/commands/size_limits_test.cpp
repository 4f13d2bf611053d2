#include "commands/data/size_limits.h"

#include <sstream>

#include "commands/command_context.h"
#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

class SizeLimitsTest : public KeyspaceFixture {
 protected:
  // Leaves the reply in `output`, and returns whether it has stayed within `max_reply_bytes`.
  bool run_command(const std::string& line, size_t max_reply_bytes = SIZE_MAX) {
    std::istringstream stream(line);
    const std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
    const std::vector<std::string_view> arguments(words.begin(), words.end());
    std::vector<SlotKey> keys;
    const CommandSpec* command = resolve_command(arguments, keyspace.get_hasher(), keys);
    output = {};
    ReplyWriter reply(output, RespVersion::kResp3, max_reply_bytes);
    if (const auto* handler = std::get_if<ReadHandler>(&command->handler)) {
      ReadContext context{{arguments, keys, kStartTime, random}, writer};
      (*handler)(context, reply);
    } else {
      WriteContext context{{arguments, keys, kStartTime, random}, writer};
      std::get<WriteHandler>(command->handler)(context, reply);
    }
    return !reply.has_overflowed();
  }

  void create_collections() {
    for (size_t index = 0; index < 10'000; ++index) {
      const std::string name = format_text("{:0100}", index);
      writer.set_hash_field(make_key("hash"), name, name);
      writer.add_set_member(make_key("set"), name);
      writer.set_sorted_set_score(make_key("sorted"), name, static_cast<double>(index));
      writer.insert_list_item(make_key("list"), index, name);
      writer.insert_list_item(make_key("repeated"), index, "item");
    }
  }

  Random random{1};
  ByteBuffer output;
};

TEST_F(SizeLimitsTest, OversizedReplyIsRefusedBeforeItIsBuilt) {
  create_collections();
  for (const std::string line :
       {"DUMP hash", "DUMP set", "DUMP sorted", "DUMP list", "HGETALL hash", "HKEYS hash",
        "HVALS hash", "SMEMBERS set", "SUNION set set", "ZUNION 2 set sorted", "LRANGE list 0 -1",
        "ZRANGE sorted 0 -1 WITHSCORES"}) {
    SCOPED_TRACE(line);
    ASSERT_TRUE(run_command(line));
    const size_t reply_bytes = output.size();
    EXPECT_TRUE(run_command(line, reply_bytes));
    EXPECT_EQ(output.size(), reply_bytes);
    EXPECT_FALSE(run_command(line, reply_bytes * 8 / 10));
    EXPECT_LT(output.capacity(), kKiB);
  }
}

TEST_F(SizeLimitsTest, IntegersCountTowardTheReplyLimit) {
  create_collections();
  EXPECT_FALSE(run_command("LPOS repeated item COUNT 0", kKiB));
  EXPECT_LT(output.size(), 2 * kKiB);
}

TEST_F(SizeLimitsTest, RangeRemovalSpansSeveralGroups) {
  create_collections();
  run_command("ZREMRANGEBYRANK sorted 1 9998");
  const SortedSetView set = writer.find_key(make_key("sorted"))->get_sorted_set();
  ASSERT_EQ(set.count_members(), 2);
  EXPECT_EQ(set.get_member(0).score, 0);
  EXPECT_EQ(set.get_member(1).score, 9999);
}

TEST_F(SizeLimitsTest, UnionEndsAtTheElementLimit) {
  for (size_t index = 0; index <= kMaxCollectedElementCount; ++index) {
    writer.add_set_member(make_key(index % 2 == 0 ? "even" : "odd"), std::to_string(index));
    if (index % 1024 == 0) {
      commit_batch(keyspace);
    }
  }
  std::string line = "SUNION odd";
  for (int count = 0; count < 100'000; ++count) {  // A scan of each would take hours.
    line += " even";
  }

  run_command(line);

  EXPECT_EQ(output.get_view(),
            "-ERR the result exceeds the limit of 8388608 elements (max-command-elements)\r\n");
}

TEST_F(SizeLimitsTest, CollectingTooManyMatchesFails) {
  const SlotKey key = make_key("list");
  for (size_t index = 0; index <= kMaxCollectedElementCount; ++index) {
    writer.insert_list_item(key, index, "x");
    if (index % 1024 == 0) {
      commit_batch(keyspace);
    }
  }
  for (const std::string line : {"LPOS list x COUNT 0", "LREM list 0 x"}) {
    run_command(line);
    EXPECT_EQ(output.get_view(),
              "-ERR the result exceeds the limit of 8388608 elements (max-command-elements)\r\n");
  }
  run_command("LREM list 100000 x");
  EXPECT_EQ(output.get_view(), ":100000\r\n");
  EXPECT_LT(keyspace.get_undo_record_bytes(), kKiB);
}

}  // namespace
}  // namespace slotkv
