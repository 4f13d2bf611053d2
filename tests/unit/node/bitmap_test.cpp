#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class BitmapTest : public ShardTest {
 protected:
  Command make_addition(size_t element_count) const {
    Command command{"PFADD", key};
    for (size_t element = 0; element < element_count; ++element) {
      command.push_back(std::to_string(element));
    }
    return command;
  }
};

TEST_F(BitmapTest, RollbackRestoresBytesAndCardinality) {
  // Small and sparse, large and sparse, about to become dense, and dense.
  for (const size_t element_count : {10, 1000, 1600, 5000}) {
    ASSERT_EQ(client.run_command(make_addition(element_count)), "1");
    const std::vector<Command> reads{{"MGET", key, other_key}, {"PFCOUNT", key}};
    const std::string expected = client.run_transaction(reads);

    EXPECT_THAT(client.run_transaction({{"PFADD", key, "x"},
                                        make_addition(element_count + 300),
                                        {"PFCOUNT", key},
                                        {"PFMERGE", other_key, key},
                                        {"SETBIT", other_key, "200000", "1"},
                                        {"BITFIELD", other_key, "INCRBY", "i9", "500", "1"},
                                        {"BITOP", "OR", other_key, other_key, key},
                                        {"INCR", key}}),
                StartsWith("-EXECABORT Transaction rolled back: command 8 "));

    EXPECT_TRUE(client.run_transaction(reads) == expected) << element_count;
  }
}

TEST_F(BitmapTest, ReplicaCountsEachVersionInTransactionsAndScripts) {
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  for (const size_t element_count : {10, 1000, 1200, 5000, 6000}) {
    ASSERT_EQ(client.run_command(make_addition(element_count)), "1");
    const std::string expected = client.run_command({"PFCOUNT", key, other_key});
    world.run_for(50ms);

    EXPECT_EQ(replica_client.run_transaction({{"PFCOUNT", key}}), format_text("[{}]", expected));
    EXPECT_EQ(
        replica_client.run_command({"EVAL_RO", "return redis.call('PFCOUNT', KEYS[1])", "1", key}),
        expected);
  }
}

TEST_F(BitmapTest, OnlyChangesAndStoresAbortAWatchingTransaction) {
  ASSERT_EQ(client.run_command(make_addition(5000)), "1");
  for (const auto& [command, is_write] :
       std::vector<std::pair<Command, bool>>{{{"PFCOUNT", key}, false},
                                             {{"PFADD", key, "1"}, false},
                                             {{"SETBIT", key, "0", "0"}, false},
                                             {{"BITFIELD", key, "INCRBY", "u8", "0", "0"}, false},
                                             {{"PFMERGE", key}, true},
                                             {{"BITOP", "OR", key, key}, true},
                                             {{"SETBIT", key, "0", "1"}, true}}) {
    ASSERT_EQ(client.run_command({"WATCH", key}), "OK");
    client.run_command(command);
    EXPECT_EQ(client.run_transaction({{"PING"}}), is_write ? "nil" : "[PONG]") << command[0];
  }
}

}  // namespace
}  // namespace slotkv::simulation
