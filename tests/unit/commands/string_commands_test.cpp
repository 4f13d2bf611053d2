#include "commands/command_errors.h"
#include "unit/commands/data_command_fixture.h"

namespace slotkv {
namespace {

using StringCommandsTest = DataCommandTest;

TEST_F(StringCommandsTest, SetWritesOnlyIfItsConditionHolds) {
  EXPECT_EQ(run_command("SET hold a XX"), "nil");
  EXPECT_EQ(run_command("SET hold a IFEQ a"), "nil");
  EXPECT_EQ(run_command("SET hold a NX"), "OK");
  EXPECT_EQ(run_command("SET hold b NX GET"), "'a'");
  EXPECT_EQ(run_command("SET hold b IFNE a"), "nil");
  EXPECT_EQ(run_command("SET hold b IFEQ a GET"), "'a'");
  EXPECT_EQ(run_command("DIGEST hold"), "'575a0b1c44d8843f'");
  EXPECT_EQ(run_command("SET hold c IFDNE 575a0b1c44d8843f"), "nil");
  EXPECT_EQ(run_command("SET hold c IFDEQ 575A0B1C44D8843F"), "OK");
  EXPECT_EQ(run_command("GET hold"), "'c'");
}

TEST_F(StringCommandsTest, SetReplacesOrKeepsTheDeadline) {
  run_command("SET hold a EX 600");
  run_command("SET hold b KEEPTTL");
  EXPECT_EQ(run_command("PEXPIRETIME hold"), "1600000");
  EXPECT_EQ(run_command("GETEX hold PX 5"), "'b'");
  EXPECT_EQ(run_command("GETEX hold"), "'b'");
  EXPECT_EQ(run_command("PTTL hold"), "5");
  run_command("SET hold c");
  EXPECT_EQ(run_command("PTTL hold"), "-1");
  EXPECT_EQ(run_command("SET hold d PXAT 1000000"), "OK");
  EXPECT_EQ(run_command("GET hold"), "nil");
}

TEST_F(StringCommandsTest, SetRejectsInvalidOptions) {
  EXPECT_EQ(run_command("SET a b NX XX"), kSyntaxError);
  EXPECT_EQ(run_command("SET a b EX 1 KEEPTTL"), kSyntaxError);
  EXPECT_EQ(run_command("SET a b EX"), kSyntaxError);
  EXPECT_EQ(run_command("SET a b EX 1.5"), kNotIntegerError);
  EXPECT_EQ(run_command("SET a b EX 0"), "ERR invalid expire time in 'set' command");
  EXPECT_EQ(run_command("PSETEX a 9223372036854775807 b"),
            "ERR invalid expire time in 'psetex' command");
}

TEST_F(StringCommandsTest, MsetexSetsAllKeysOrNone) {
  run_command("SET b taken PX 10");
  EXPECT_EQ(run_command("MSETEX 2 a me b me NX EX 600"), "0");
  EXPECT_EQ(run_command("MGET a b"), "[nil 'taken']");
  now += 10ms;
  EXPECT_EQ(run_command("MSETEX 2 a me b me NX EX 600"), "1");
  EXPECT_EQ(run_command("MGET a b"), "['me' 'me']");
  EXPECT_EQ(run_command("TTL b"), "600");
  EXPECT_EQ(run_command("MSETEX 2 a me"), kSyntaxError);
  EXPECT_EQ(run_command("MSETEX 0 a me"), "ERR invalid numkeys value or out of range");
}

TEST_F(StringCommandsTest, DeletesOnlyTheExpectedValue) {
  run_command("MSET a me b me");
  EXPECT_EQ(run_command("DELIFEQ a other"), "0");
  EXPECT_EQ(run_command("DELIFEQ a me"), "1");
  EXPECT_EQ(run_command("DELEX b IFNE me"), "0");
  EXPECT_EQ(run_command("DELEX b IFEQ me"), "1");
  EXPECT_EQ(run_command("DBSIZE"), "0");
}

TEST_F(StringCommandsTest, EditsByteRanges) {
  EXPECT_EQ(run_command("SETRANGE a 5 ''"), "0");
  EXPECT_EQ(run_command("EXISTS a"), "0");
  EXPECT_EQ(run_command("APPEND a hello"), "5");
  EXPECT_EQ(run_command("SETRANGE a 4 ish"), "7");
  EXPECT_EQ(run_command("GETRANGE a -4 100"), "'lish'");
  EXPECT_EQ(run_command("GETRANGE a 3 1"), "''");
}

TEST_F(StringCommandsTest, RefusesToGrowPastTheValueLimit) {
  const std::string expected_error = "ERR string exceeds maximum allowed size (proto-max-bulk-len)";
  EXPECT_EQ(run_command("SETRANGE a 67108864 x"), expected_error);
  EXPECT_EQ(run_command("SETRANGE a 67108863 x"), "67108864");
  EXPECT_EQ(run_command("APPEND a x"), expected_error);
}

TEST_F(StringCommandsTest, CountersKeepTheDeadlineAndDetectOverflow) {
  run_command("SET a 9223372036854775806 EX 5");
  EXPECT_EQ(run_command("INCR a"), "9223372036854775807");
  EXPECT_EQ(run_command("INCR a"), "ERR increment or decrement would overflow");
  EXPECT_EQ(run_command("DECRBY a -9223372036854775808"), "ERR decrement would overflow");
  EXPECT_EQ(run_command("TTL a"), "5");
  now += 5s;
  EXPECT_EQ(run_command("DECRBY a 3"), "-3");
  EXPECT_EQ(run_command("TTL a"), "-1");
  EXPECT_EQ(run_command("INCRBYFLOAT a 13.5"), "'10.5'");
  EXPECT_EQ(run_command("INCR a"), kNotIntegerError);
  EXPECT_EQ(run_command("INCRBYFLOAT a -.5"), "'10'");
  EXPECT_EQ(run_command("INCRBYFLOAT a inf"), "ERR increment would produce NaN or Infinity");
}

TEST_F(StringCommandsTest, FindsLongestCommonSubsequenceOfBoundedStrings) {
  run_command("MSET a seat-12-row b seats-row");
  EXPECT_EQ(run_command("LCS a b"), "'seat-row'");
  EXPECT_EQ(run_command("LCS a b IDX"), "['matches' [[[7 10] [5 8]] [[0 3] [0 3]]] 'len' 8]");
  run_command("SETRANGE a 4095 x");
  EXPECT_EQ(run_command("LCS a a"),
            "ERR strings are too long for LCS: cell_count=16785409 exceeds 16777216");
}

}  // namespace
}  // namespace slotkv
