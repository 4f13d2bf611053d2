// The parts of cross-shard requests that need no cluster.

#include "proxy/cross_shard/transaction_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>

#include "proxy/cross_shard/hot_key_sketch.h"
#include "proxy/cross_shard/key_order.h"
#include "transaction/part_protocol.h"
#include "util/random.h"

namespace slotkv {
namespace {

using Commands = std::vector<std::vector<std::string_view>>;

// The first character of a key is the index of its shard. Shard 1 decides.
TransactionPlan create_plan(const Commands& commands) {
  RequestList requests;
  for (const auto& arguments : commands) {
    std::ranges::copy(arguments, std::back_inserter(requests.get_argument_sink()));
    requests.finish_request(KeyHasher(0));
  }
  std::vector<KeyPlacement> placements;
  for (const SlotKey& key : requests.get_all_keys()) {
    placements.push_back({static_cast<ShardIndex>(key.get_name().front() - '0')});
  }
  return {requests, placements, 1};
}

void expect_part(const TransactionPlan::Part& part, const Commands& commands,
                 std::string_view exports = "") {
  ByteBuffer expected;
  for (const auto& arguments : commands) {
    append_part_command(expected, arguments);
  }
  EXPECT_EQ(part.commands.get_view(), expected.get_view());
  std::string actual_exports;
  for (const TransactionPlan::ExportedKey& key : part.exported_keys) {
    actual_exports += key.name + (key.may_write ? ":write " : ":read ");
  }
  EXPECT_EQ(actual_exports, exports);
}

std::string merge_replies(const TransactionPlan& plan, std::vector<std::string_view> replies) {
  ByteBuffer output;
  plan.merge_replies(replies, output);
  return std::string(output.get_view());
}

TEST(TransactionPlanTest, IndependentCommandsRunOnTheirShards) {
  const TransactionPlan plan = create_plan(
      {{"MSET", "2a", "x", "1a", "y", "2a", "z"}, {"PING"}, {"RENAME", "3a", "3b"}, {"GET", "2a"}});
  ASSERT_EQ(plan.get_parts().size(), 3);
  expect_part(plan.get_parts()[0], {{"MSET", "1a", "y"}, {"PING"}});
  expect_part(plan.get_parts()[1], {{"MSET", "2a", "x", "2a", "z"}, {"GET", "2a"}});
  expect_part(plan.get_parts()[2], {{"RENAME", "3a", "3b"}});
  EXPECT_EQ(plan.find_command_index(1, 1), 3);
  EXPECT_EQ(plan.find_command_index(0, 1), 1);
  EXPECT_FALSE(plan.has_all_commands_through(1, 0));
  EXPECT_EQ(merge_replies(plan, {"+OK\r\n+PONG\r\n", "+OK\r\n$1\r\nz\r\n", "+OK\r\n"}),
            "+OK\r\n+PONG\r\n+OK\r\n$1\r\nz\r\n");
}

TEST(TransactionPlanTest, ExportsEveryKeyThatIsConnectedToAnotherShard) {
  const TransactionPlan plan = create_plan({{"SUNION", "2c", "2a"},
                                            {"SMOVE", "2a", "1a", "member"},
                                            {"EXISTS", "2a", "2b"},
                                            {"INCR", "2b"}});
  ASSERT_EQ(plan.get_parts().size(), 2);
  expect_part(plan.get_parts()[0],
              {{"SUNION", "2c", "2a"}, {"SMOVE", "2a", "1a", "member"}, {"EXISTS", "2a"}});
  expect_part(plan.get_parts()[1], {{"EXISTS", "2b"}, {"INCR", "2b"}}, "2c:read 2a:write ");
}

TEST(TransactionPlanTest, MergesRepliesInTheOrderOfTheKeys) {
  const TransactionPlan plan = create_plan({{"MGET", "2a", "1a", "2b"},
                                            {"DEL", "1a", "2a", "2b"},
                                            {"XREAD", "STREAMS", "2a", "1a", "1b", "0", "0", "0"}});
  EXPECT_EQ(merge_replies(plan, {"*1\r\n$1\r\ny\r\n:1\r\n*1\r\n*2\r\n$2\r\n1b\r\n+b\r\n",
                                 "*2\r\n$1\r\nx\r\n$-1\r\n:2\r\n*1\r\n*2\r\n$2\r\n2a\r\n+a\r\n"}),
            "*3\r\n$1\r\nx\r\n$1\r\ny\r\n$-1\r\n:3\r\n"
            "*2\r\n*2\r\n$2\r\n2a\r\n+a\r\n*2\r\n$2\r\n1b\r\n+b\r\n");
}

TEST(TransactionPlanTest, StreamReadHasItsOptionsOnceForEachShard) {
  const TransactionPlan plan = create_plan(
      {{"XREADGROUP", "GROUP", "g", "c", "STREAMS", "1a", "2a", "1b", "3a", "1", "2", "3", "4"}});
  expect_part(plan.get_parts()[0],
              {{"XREADGROUP", "GROUP", "g", "c", "STREAMS", "1a", "1b", "1", "3"}});
  expect_part(plan.get_parts()[1], {{"XREADGROUP", "GROUP", "g", "c", "STREAMS", "2a", "2"}});
  EXPECT_EQ(merge_replies(plan, {"%2\r\n$2\r\n1a\r\n+a\r\n$2\r\n1b\r\n+b\r\n",
                                 "%1\r\n$2\r\n2a\r\n+c\r\n", "_\r\n"}),
            "%3\r\n$2\r\n1a\r\n+a\r\n$2\r\n2a\r\n+c\r\n$2\r\n1b\r\n+b\r\n");
  EXPECT_EQ(merge_replies(plan, {"*-1\r\n", "*-1\r\n", "*-1\r\n"}), "*-1\r\n");
}

TEST(HotKeySketchTest, FindsTheMostFrequentKeyAndFollowsAChange) {
  HotKeySketch sketch;
  Random random(1);
  EXPECT_EQ(sketch.record_transaction(std::array{random(), random()}), std::nullopt);
  for (int change_count = 0; change_count < 4; ++change_count) {
    const uint64_t hot_hash = random();
    const uint64_t warm_hash = random();
    for (int index = 0; index < 20000; ++index) {
      sketch.record_transaction(std::array{random(), hot_hash, index % 2 ? warm_hash : random()});
    }
    EXPECT_EQ(sketch.record_transaction(std::array{warm_hash, hot_hash}), hot_hash);
    EXPECT_TRUE(sketch.is_hot(warm_hash));
    EXPECT_FALSE(sketch.is_hot(random()));
  }
}

// See README.md#known-issues.
TEST(HotKeySketchTest, ProxiesSelectTheSameDeciderIfOnlyOneGetsListings) {
  constexpr std::array<uint64_t, 2> kCounterHashes = {1, 2};
  HotKeySketch listing_sketch;
  HotKeySketch other_sketch;
  for (int index = 0; index < 1000; ++index) {
    listing_sketch.record_transaction(kCounterHashes);
    other_sketch.record_transaction(kCounterHashes);
    if (index % 20 == 0) {
      listing_sketch.record_pinned_decider(kCounterHashes.back());
    }
  }
  const std::optional<uint64_t> decider_hash = listing_sketch.record_transaction(kCounterHashes);
  ASSERT_EQ(decider_hash, kCounterHashes.back());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(other_sketch.record_transaction(kCounterHashes), decider_hash),
                          "decider_hash");
}

// Each function adds one use, and returns the prefix and then the single predecessors.
class KeyOrderTest : public testing::Test {
 protected:
  using Numbers = std::vector<uint64_t>;
  static constexpr uint64_t kKeyHash = 1234567;
  static constexpr uint16_t kShardIndex = 1;

  Numbers add_circuit_read(uint64_t number) {
    return add_use({number, /*is_repeatable=*/true}, &KeyOrder::add_circuit_use, kKeyHash);
  }
  Numbers add_circuit_write(uint64_t number) {
    return add_use({number}, &KeyOrder::add_circuit_use, kKeyHash);
  }
  Numbers add_remote_use(uint64_t number, uint16_t sharing_decider = 0,
                         uint64_t key_hash = kKeyHash) {
    return add_use({number}, &KeyOrder::add_remote_use, key_hash, sharing_decider);
  }
  Numbers add_remote_part(uint64_t number, uint16_t shard_index = kShardIndex) {
    return add_use({number}, &KeyOrder::add_remote_part, shard_index);
  }
  Numbers add_whole_shard_use(uint64_t number, bool is_repeatable = false) {
    return add_use({number, is_repeatable}, &KeyOrder::add_whole_shard_use, kShardIndex);
  }

  KeyOrder order;

 private:
  template <typename Function, typename... Values>
  Numbers add_use(KeyOrder::User user, Function function, Values... values) {
    (order.*function)(user, values...);
    Numbers numbers(user.predecessors.singles.begin(), user.predecessors.singles.end());
    std::ranges::sort(numbers);
    numbers.insert(numbers.begin(), user.predecessors.prefix_end);
    return numbers;
  }
};

TEST_F(KeyOrderTest, OnlyRemoteUsesWait) {
  EXPECT_EQ(add_circuit_write(1), Numbers{0});
  EXPECT_EQ(add_circuit_write(2), Numbers{0});
  EXPECT_EQ(add_remote_use(3, /*sharing_decider=*/1), Numbers{2});
  EXPECT_EQ(add_remote_use(4, /*sharing_decider=*/1), Numbers{2});
  EXPECT_EQ(add_remote_use(5, /*sharing_decider=*/2), Numbers{4});
  EXPECT_EQ(add_circuit_write(6), Numbers{5});
  EXPECT_EQ(add_remote_use(7, /*sharing_decider=*/2), Numbers{6});
  EXPECT_EQ(add_remote_use(8, /*sharing_decider=*/0, kKeyHash + 1), Numbers{0});
}

TEST_F(KeyOrderTest, NeitherASharedNorARepeatableUseIsAwaitedAlone) {
  add_circuit_read(1);
  EXPECT_EQ(add_remote_use(2), Numbers{1});
  EXPECT_EQ(add_remote_use(3), (Numbers{0, 2}));
  EXPECT_EQ(add_circuit_read(4), (Numbers{0, 3}));
  EXPECT_EQ(add_remote_use(5), Numbers{4});
  EXPECT_EQ(add_remote_use(6, /*sharing_decider=*/1), Numbers{5});
  EXPECT_EQ(add_circuit_read(7), Numbers{6});
  add_circuit_write(8);
  EXPECT_EQ(add_remote_use(9), (Numbers{7, 8}));
  add_remote_use(10, /*sharing_decider=*/1);
  EXPECT_EQ(add_remote_use(11), Numbers{10});
}

TEST_F(KeyOrderTest, WholeShardUsesAndRemotePartsAwaitOnlyEachOther) {
  add_remote_part(1);
  add_remote_part(2, kShardIndex + 1);
  add_remote_part(3);
  EXPECT_EQ(add_whole_shard_use(4), (Numbers{0, 1, 3}));
  EXPECT_EQ(add_whole_shard_use(5), (Numbers{0, 1, 3}));
  EXPECT_EQ(add_remote_part(6), (Numbers{0, 4, 5}));
  EXPECT_EQ(add_remote_part(7, kShardIndex + 1), Numbers{0});
  add_whole_shard_use(8, /*is_repeatable=*/true);
  EXPECT_EQ(add_remote_part(9), Numbers{8});
}

TEST_F(KeyOrderTest, PrefixCoversTheEarliestOfManyPredecessors) {
  for (uint64_t number = 1; number <= 10; ++number) {
    add_remote_part(number);
  }
  EXPECT_EQ(add_whole_shard_use(11), (Numbers{4, 5, 6, 7, 8, 9, 10}));
}

TEST(PredecessorsTest, MergeKeepsEachUnansweredPredecessorOnce) {
  using testing::ElementsAre;
  using testing::FieldsAre;
  Predecessors predecessors{.prefix_end = 1, .singles = {3}};
  predecessors.merge({.singles = {3}}, /*first_unanswered_number=*/1);
  EXPECT_THAT(predecessors, FieldsAre(1, ElementsAre(3)));
  predecessors.merge({.prefix_end = 2, .singles = {4, 5}}, /*first_unanswered_number=*/5);
  EXPECT_THAT(predecessors, FieldsAre(2, ElementsAre(3, 5)));
}

TEST_F(KeyOrderTest, RemovalKeepsEachUnansweredUse) {
  std::map<uint64_t, uint64_t> last_numbers;  // By key hash.
  Random random(1);
  uint64_t first_unanswered_number = 1;
  for (uint64_t number = 1; number < 100'000; ++number) {
    if (random.draw_below(100) == 0) {
      first_unanswered_number += random.draw_below(number - first_unanswered_number + 1);
    }
    order.remove_answered_uses(first_unanswered_number, number);
    const uint64_t key_hash = random.draw_below(1000);
    const uint64_t expected_predecessor = std::exchange(last_numbers[key_hash], number);
    ASSERT_EQ(std::max(add_remote_use(number, /*sharing_decider=*/0, key_hash).back(),
                       first_unanswered_number - 1),
              std::max(expected_predecessor, first_unanswered_number - 1));
  }
}

}  // namespace
}  // namespace slotkv
