#include "commands/command_errors.h"
#include "unit/commands/data_command_fixture.h"

namespace slotkv {
namespace {

using KeyCommandsTest = DataCommandTest;

TEST_F(KeyCommandsTest, RenameAndCopyCarryTheDeadline) {
  run_command("HSET a field value");
  run_command("EXPIRE a 10");
  run_command("SET b old");
  EXPECT_EQ(run_command("RENAMENX a b"), "0");
  EXPECT_EQ(run_command("RENAME a b"), "OK");
  EXPECT_EQ(run_command("RENAME b b"), "OK");
  EXPECT_EQ(run_command("RENAME a b"), kNoSuchKeyError);
  EXPECT_EQ(run_command("COPY b c"), "1");
  EXPECT_EQ(run_command("COPY b c"), "0");
  EXPECT_EQ(run_command("TYPE c"), "hash");
  EXPECT_EQ(run_command("TTL c"), "10");
}

TEST_F(KeyCommandsTest, ExpireTreatsPersistentKeyAsLatest) {
  run_command("SET a 1");
  EXPECT_EQ(run_command("EXPIRE a 10 XX"), "0");
  EXPECT_EQ(run_command("EXPIRE a 10 GT"), "0");
  EXPECT_EQ(run_command("EXPIRE a 10 LT"), "1");
  EXPECT_EQ(run_command("EXPIRE a 20 NX"), "0");
  EXPECT_EQ(run_command("EXPIRE a 10 GT"), "0");
  EXPECT_EQ(run_command("PEXPIRE a 10500 GT"), "1");
  EXPECT_EQ(run_command("TTL a"), "11");
  EXPECT_EQ(run_command("EXPIRETIME a"), "1011");
  EXPECT_EQ(run_command("PERSIST a"), "1");
  EXPECT_EQ(run_command("PERSIST a"), "0");
}

TEST_F(KeyCommandsTest, ExpireHandlesExtremeDeadlines) {
  run_command("SET a 1");
  EXPECT_EQ(run_command("EXPIRE a 9223372036854775807"),
            "ERR invalid expire time in 'expire' command");
  EXPECT_EQ(run_command("PEXPIREAT a 9223372036854775807"), "1");
  EXPECT_EQ(run_command("PEXPIRETIME a"), "9223372036854775806");
  EXPECT_EQ(run_command("EXPIRETIME a"), "9223372036854776");
  EXPECT_EQ(run_command("PEXPIREAT a -9223372036854775808"), "1");
  EXPECT_EQ(run_command("TTL a"), "-2");
}

TEST_F(KeyCommandsTest, KeyspaceCommandsOmitExpiredKeys) {
  run_command("SET {a}hold 1 PX 5");
  run_command("HSET {a}cart field 1");
  EXPECT_EQ(run_command("RANDOMKEY MATCH *hold"), "'{a}hold'");
  EXPECT_EQ(run_command("SCAN 0 TYPE string COUNT 100000"), "['0' ['{a}hold']]");
  now += 5ms;
  EXPECT_EQ(run_command("RANDOMKEY MATCH *hold"), "nil");
  EXPECT_EQ(run_command("RANDOMKEY"), "'{a}cart'");
  EXPECT_EQ(run_command("KEYS *"), "['{a}cart']");
  EXPECT_EQ(run_command("SCAN 0 COUNT 100000"), "['0' ['{a}cart']]");
  EXPECT_EQ(run_command("DBSIZE"), "1");
  EXPECT_EQ(run_command("CLUSTER COUNTKEYSINSLOT 15495"), "1");
  EXPECT_EQ(run_command("CLUSTER GETKEYSINSLOT 15495 1"), "['{a}cart']");
  EXPECT_EQ(run_command("FLUSHALL ASYNC"), "OK");
  EXPECT_EQ(run_command("DBSIZE"), "0");
}

TEST_F(KeyCommandsTest, RefusesOversizedPattern) {
  run_command("HSET cart seat 1");
  EXPECT_EQ(run_command("KEYS " + std::string(512, '*')), "['cart']");
  for (const char* prefix : {"KEYS ", "SCAN 0 MATCH ", "RANDOMKEY MATCH ", "HSCAN cart 0 MATCH "}) {
    EXPECT_EQ(run_command(prefix + std::string(513, '*')),
              "ERR pattern exceeds the maximum size of 512 bytes");
  }
}

TEST_F(KeyCommandsTest, StagedKeyCanBeRenewedAfterItsDeadline) {
  staging_id = StagingId{7};
  EXPECT_EQ(run_command("SET hold me PXAT 5"), "OK");
  EXPECT_EQ(run_command("PEXPIREAT hold 6"), "1");
  EXPECT_EQ(run_command("PEXPIREAT hold 2000000"), "1");
  EXPECT_EQ(run_command("GET hold"), "'me'");
  staging_id = {};
  EXPECT_EQ(run_command("GET hold"), "nil");
}

TEST_F(KeyCommandsTest, AssertNamesTheFailedCondition) {
  run_command("MSET stock 4 hold me");
  run_command("HSET cart seat 1");
  EXPECT_EQ(run_command("ASSERT cart EXISTS"), "OK");
  EXPECT_EQ(run_command("ASSERT order absent"), "OK");
  EXPECT_EQ(run_command("ASSERT hold EQ me"), "OK");
  EXPECT_EQ(run_command("ASSERT stock GE 4"), "OK");
  EXPECT_EQ(run_command("ASSERT order EXISTS"), "ASSERTFAILED key 'order' does not exist");
  EXPECT_EQ(run_command("ASSERT order GE 0"), "ASSERTFAILED key 'order' does not exist");
  EXPECT_EQ(run_command("ASSERT cart ABSENT"), "ASSERTFAILED key 'cart' exists");
  EXPECT_EQ(run_command("ASSERT hold EQ you"), "ASSERTFAILED key 'hold' has a different value");
  EXPECT_EQ(run_command("ASSERT cart EQ 1"), "ASSERTFAILED key 'cart' is a hash, not a string");
  EXPECT_EQ(run_command("ASSERT stock GE 5"), "ASSERTFAILED key 'stock' is less than 5");
  EXPECT_EQ(run_command("ASSERT hold GE 5"), "ASSERTFAILED key 'hold' is not an integer");
  EXPECT_EQ(run_command("ASSERT stock GE x"), kNotIntegerError);
  EXPECT_EQ(run_command("ASSERT stock EQ"), kSyntaxError);
}

TEST_F(KeyCommandsTest, ScanStartsASlotAgainInALaterEpochWhateverTheFingerprint) {
  for (int index = 0; index < 200; ++index) {
    run_command(format_text("SET {{a}}{} 1", index));
  }
  const std::string first_step = run_command("SCAN 0 COUNT 50");
  const std::string last_step =
      format_text("SCAN {} COUNT 1000", first_step.substr(2, first_step.find('\'', 2) - 2));
  const std::string all_keys = run_command("SCAN 0 COUNT 1000");
  ASSERT_NE(run_command(last_step), all_keys);
  keyspace.set_slot_status(compute_slot("a"), {SlotState::kStable, SlotEpoch{2}, ShardId{1}});
  EXPECT_EQ(run_command(last_step), all_keys);
}

TEST_F(KeyCommandsTest, ScanReturnsEachKeyOfALargeSlotOnce) {
  constexpr int kKeyCount = 200'000;
  for (int index = 0; index < kKeyCount; ++index) {
    run_command(format_text("SET {{a}}{} 1", index));
  }
  int64_t listed_count = 0;
  std::string cursor = "0";
  do {
    const std::string step = run_command(format_text("SCAN {} COUNT 1", cursor));
    cursor = step.substr(2, step.find('\'', 2) - 2);
    listed_count += std::ranges::count(step, '{');
  } while (cursor != "0");
  EXPECT_EQ(listed_count, kKeyCount);
}

TEST_F(KeyCommandsTest, EmptySlotsKeepsTheOtherSlots) {
  run_command("MSET {a}1 1 {a}2 1 b 1");
  EXPECT_EQ(run_command(format_text("CLUSTER EMPTYSLOTS 0-9,{}", compute_slot("a").value)), "OK");
  EXPECT_EQ(run_command("KEYS *"), "['b']");
  EXPECT_EQ(run_command("CLUSTER EMPTYSLOTS 0-16383"), "OK");
  EXPECT_EQ(run_command("DBSIZE"), "0");
}

}  // namespace
}  // namespace slotkv
