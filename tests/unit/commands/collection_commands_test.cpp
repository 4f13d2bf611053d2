#include "commands/command_errors.h"
#include "unit/commands/data_command_fixture.h"

namespace slotkv {
namespace {

using CollectionCommandsTest = DataCommandTest;

TEST_F(CollectionCommandsTest, HashExistsUntilItsLastFieldIsDeleted) {
  EXPECT_EQ(run_command("HSET cart a 1 b 2 a 3"), "2");
  EXPECT_EQ(run_command("HSETNX cart a 4"), "0");
  EXPECT_EQ(run_command("HINCRBY cart a 2"), "5");
  EXPECT_EQ(run_command("GET cart"), kWrongTypeError);
  EXPECT_EQ(run_command("HGETDEL cart FIELDS 3 a b a"), "['5' '2' nil]");
  EXPECT_EQ(run_command("EXISTS cart"), "0");
}

TEST_F(CollectionCommandsTest, WriteToExpiredCollectionStartsEmptyAndPersistent) {
  run_command("HSET cart old 1");
  run_command("PEXPIRE cart 1");
  now += 1ms;
  EXPECT_EQ(run_command("HSET cart new 2"), "1");
  EXPECT_EQ(run_command("HGETALL cart"), "['new' '2']");
  EXPECT_EQ(run_command("TTL cart"), "-1");
}

TEST_F(CollectionCommandsTest, PairsAreNestedOnlyInResp3) {
  run_command("HSET cart a 1");
  run_command("ZADD queue 1.5 a");
  EXPECT_EQ(run_command("HRANDFIELD cart -2 WITHVALUES"), "['a' '1' 'a' '1']");
  EXPECT_EQ(run_command("ZRANGE queue 0 -1 WITHSCORES"), "['a' '1.5']");
  version = RespVersion::kResp3;
  EXPECT_EQ(run_command("HRANDFIELD cart -2 WITHVALUES"), "[['a' '1'] ['a' '1']]");
  EXPECT_EQ(run_command("ZRANGE queue 0 -1 WITHSCORES"), "[['a' 1.5]]");
  EXPECT_EQ(run_command("HGETALL cart"), "{'a' '1'}");
  EXPECT_EQ(run_command("ZPOPMIN queue"), "['a' 1.5]");
}

TEST_F(CollectionCommandsTest, RefusesUnboundedRepeatedSample) {
  run_command("SADD seats a");
  EXPECT_EQ(run_command("SRANDMEMBER seats 9223372036854775807"), "['a']");
  EXPECT_EQ(run_command("SRANDMEMBER seats -100001"),
            "ERR value is out of range, count must be at least -100000");
}

TEST_F(CollectionCommandsTest, EditsListByIndexAndValue) {
  EXPECT_EQ(run_command("RPUSH list a b a c a"), "5");
  EXPECT_EQ(run_command("LPOS list a RANK -2 COUNT 0"), "[2 0]");
  EXPECT_EQ(run_command("LREM list -2 a"), "2");
  EXPECT_EQ(run_command("LINSERT list AFTER b x"), "4");
  EXPECT_EQ(run_command("LSET list -1 z"), "OK");
  EXPECT_EQ(run_command("LSET list -5 z"), "ERR index out of range");
  EXPECT_EQ(run_command("LTRIM list 1 -1"), "OK");
  EXPECT_EQ(run_command("LMPOP 2 absent list RIGHT COUNT 9"), "['list' ['z' 'x' 'b']]");
}

TEST_F(CollectionCommandsTest, MovingOnlyElementWithinKeyKeepsTheDeadline) {
  run_command("RPUSH list a");
  run_command("SADD set a");
  run_command("EXPIRE list 10");
  run_command("EXPIRE set 10");
  EXPECT_EQ(run_command("LMOVE list list LEFT RIGHT"), "'a'");
  EXPECT_EQ(run_command("SMOVE set set a"), "1");
  EXPECT_EQ(run_command("TTL list"), "10");
  EXPECT_EQ(run_command("TTL set"), "10");
}

TEST_F(CollectionCommandsTest, StoreMayOverwriteItsOperand) {
  run_command("ZADD scores 1 a 2 b");
  run_command("SADD set b c");
  run_command("EXPIRE scores 10");
  EXPECT_EQ(run_command("ZUNIONSTORE scores 2 scores set WEIGHTS 10 1"), "3");
  EXPECT_EQ(run_command("ZRANGE scores 0 -1 WITHSCORES"), "['c' '1' 'a' '10' 'b' '21']");
  EXPECT_EQ(run_command("TTL scores"), "-1");
  EXPECT_EQ(run_command("SDIFFSTORE set set set"), "0");
  EXPECT_EQ(run_command("EXISTS set"), "0");
}

TEST_F(CollectionCommandsTest, SelectsSortedSetRanges) {
  run_command("ZADD queue 1 a 2 b 2 c 3 d");
  EXPECT_EQ(run_command("ZRANGE queue (1 3 BYSCORE LIMIT 1 5"), "['c' 'd']");
  EXPECT_EQ(run_command("ZRANGE queue (3 -inf BYSCORE REV LIMIT 1 1"), "['b']");
  EXPECT_EQ(run_command("ZREVRANGE queue 0 1"), "['d' 'c']");
  EXPECT_EQ(run_command("ZREVRANK queue b WITHSCORE"), "[2 '2']");
  EXPECT_EQ(run_command("ZRANGESTORE queue queue 2 2 BYSCORE"), "2");
  EXPECT_EQ(run_command("ZRANGEBYLEX queue (b +"), "['c']");
}

TEST_F(CollectionCommandsTest, NeverStoresNanScore) {
  run_command("ZADD queue inf a");
  EXPECT_EQ(run_command("ZADD queue 1 b nan c"), kNotFloatError);
  EXPECT_EQ(run_command("ZINCRBY queue -inf a"), "ERR resulting score is not a number (NaN)");
  EXPECT_EQ(run_command("ZINTERSTORE queue 2 queue queue WEIGHTS 1 0"), "1");
  EXPECT_EQ(run_command("ZSCORE queue a"), "'0'");
}

TEST_F(CollectionCommandsTest, CommandsThatBuildLargeCollectionsRollBackCompletely) {
  for (int index = 0; index < 5000; ++index) {
    run_command(format_text("HSET hash m{} v", index));
    run_command(format_text("SADD set m{}", 2 * index));
    run_command(format_text("ZADD zset {} m{}", index % 7, index));
    run_command(format_text("RPUSH list m{}", index));
  }
  run_command("PEXPIRE list 1000");
  const auto initial_digest = keyspace.compute_digest();
  for (const auto& [command, expected] : {std::pair("COPY hash set REPLACE", "1"),
                                          {"COPY list new", "1"},
                                          {"COPY zset new", "1"},
                                          {"SUNIONSTORE set set set", "5000"},
                                          {"ZUNIONSTORE zset 2 zset set", "7500"},
                                          {"ZINTERSTORE list 2 zset set", "2500"},
                                          {"ZDIFFSTORE new 2 zset set", "2500"},
                                          {"ZREMRANGEBYRANK zset 1000 2999", "2000"}}) {
    SCOPED_TRACE(command);
    const Savepoint savepoint = keyspace.get_savepoint();
    EXPECT_EQ(run_command(command), expected);
    EXPECT_EQ(run_command("HDEL hash m1"), "1");
    EXPECT_TRUE(keyspace.verify_invariants());
    keyspace.roll_back_to(savepoint);
    EXPECT_EQ(keyspace.compute_digest(), initial_digest);
  }
  EXPECT_EQ(run_command("COPY list new"), "1");
  EXPECT_EQ(run_command("PTTL new"), "1000");
  EXPECT_EQ(run_command("LRANGE new 0 -1"), run_command("LRANGE list 0 -1"));
  EXPECT_EQ(run_command("ZINTERCARD 2 zset set LIMIT 100"), "100");
  EXPECT_EQ(run_command("ZUNIONSTORE new 1 zset"), "5000");
  EXPECT_EQ(run_command("ZRANGE new 0 -1 WITHSCORES"), run_command("ZRANGE zset 0 -1 WITHSCORES"));
}

}  // namespace
}  // namespace slotkv
