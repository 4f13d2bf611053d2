#include "storage/key_watch.h"
#include "unit/commands/data_command_fixture.h"

namespace slotkv {
namespace {

// The parameter is the size of a field that selects the hash's encoding, and is deleted again.
class FieldExpiryTest : public DataCommandTest, public testing::WithParamInterface<size_t> {
 protected:
  FieldExpiryTest() {
    run_command("HSET cart a 1 b 2 c 3 padding " + std::string(GetParam(), 'x'));
    run_command("HDEL cart padding");
    run_command("HPEXPIRE cart 10 FIELDS 1 a");
    run_command("HPEXPIRE cart 20 FIELDS 1 b");
  }

  const UnixTime start_time = now;
  const SlotKey key = keyspace.get_hasher().make_key("cart");
};

INSTANTIATE_TEST_SUITE_P(Encodings, FieldExpiryTest, testing::Values(1, 300));

TEST_P(FieldExpiryTest, NoReadShowsOrCountsAnExpiredField) {
  now += 19ms;
  EXPECT_EQ(run_command("HPTTL cart FIELDS 4 a b c d"), "[-2 1 -1 -2]");
  now += 1ms;
  for (const auto& [command, expected] : std::initializer_list<std::pair<const char*, const char*>>{
           {"HMGET cart a b c", "[nil nil '3']"},
           {"HEXISTS cart b", "0"},
           {"HSTRLEN cart b", "0"},
           {"HLEN cart", "1"},
           {"HGETALL cart", "['c' '3']"},
           {"HKEYS cart", "['c']"},
           {"HVALS cart", "['3']"},
           {"HSCAN cart 0", "['0' ['c' '3']]"},
           {"HRANDFIELD cart -4", "['c' 'c' 'c' 'c']"},
           {"HRANDFIELD cart 3", "['c']"},
           {"HDEL cart a b", "0"},
           {"HGETDEL cart FIELDS 1 a", "[nil]"},
           {"HGETEX cart PERSIST FIELDS 1 a", "[nil]"},
           {"HPERSIST cart FIELDS 1 a", "[-2]"},
           {"HEXPIRE cart 9 FIELDS 1 a", "[-2]"},
           {"HSETEX cart FXX FIELDS 1 a 1", "0"},
           {"COPY cart copy", "1"},
           {"HGETALL copy", "['c' '3']"}}) {
    EXPECT_EQ(run_command(command), expected) << command;
  }
  run_command("HSET plain c 3");
  EXPECT_EQ(run_command("DUMP cart"), run_command("DUMP plain"));
}

TEST_P(FieldExpiryTest, IncrementsKeepOnlyALiveDeadline) {
  now += 10ms;
  EXPECT_EQ(run_command("HINCRBY cart a 5"), "5");
  EXPECT_EQ(run_command("HINCRBY cart b 5"), "7");
  EXPECT_EQ(run_command("HINCRBYFLOAT cart b 0.5"), "'7.5'");
  EXPECT_EQ(run_command("HPTTL cart FIELDS 2 a b"), "[-1 10]");
  now += 10ms;
  EXPECT_EQ(run_command("HSET cart a 1 b 1"), "1");
  EXPECT_EQ(run_command("HPTTL cart FIELDS 2 a b"), "[-1 -1]");
}

TEST_P(FieldExpiryTest, HashExpiresWithItsLastField) {
  run_command("PEXPIRE cart 500");
  run_command("HDEL cart c");
  run_command("RENAME cart renamed");
  run_command("COPY renamed cart");
  now += 19ms;
  EXPECT_EQ(run_command("PTTL cart"), "481");
  EXPECT_EQ(run_command("DBSIZE"), "2");
  now += 1ms;
  EXPECT_EQ(run_command("EXISTS cart renamed"), "0");
  EXPECT_EQ(run_command("TYPE cart"), "none");
  EXPECT_EQ(run_command("KEYS *"), "[]");
  EXPECT_EQ(run_command("SCAN 0"), "['0' []]");
  EXPECT_EQ(run_command("RANDOMKEY"), "nil");
  EXPECT_EQ(run_command("DBSIZE"), "0");
  EXPECT_EQ(run_command("RPUSH renamed item"), "1");
  EXPECT_EQ(run_command("HSET cart a 1"), "1");
  EXPECT_EQ(run_command("PTTL cart"), "-1");
}

TEST_P(FieldExpiryTest, DeletingTheLastLiveFieldRemovesTheKey) {
  now += 20ms;
  EXPECT_EQ(run_command("DBSIZE"), "1");
  EXPECT_EQ(run_command("HDEL cart c"), "1");
  EXPECT_EQ(run_command("DBSIZE"), "0");
}

TEST_P(FieldExpiryTest, RestoreOmitsFieldsThatExpiredSinceTheDump) {
  run_command("HDEL cart c");
  const std::string reply = run_command("DUMP cart");
  const std::string payload = reply.substr(1, reply.size() - 2);
  for (const std::string_view expected : {"[10 20]", "[-2 10]", "[-2 -2]"}) {
    EXPECT_EQ(run_arguments({{"RESTORE", "copy", "500", payload, "REPLACE"}}), "OK");
    EXPECT_EQ(run_command("HPTTL copy FIELDS 2 a b"), expected);
    now += 10ms;
  }
  EXPECT_EQ(run_command("DBSIZE"), "0");
}

TEST_P(FieldExpiryTest, WatchSeesAnExpiryAndADeletionButNotReclaiming) {
  KeyReader early_reader(keyspace, now);
  KeyReader reader(keyspace, now += 10ms);
  const KeyWatch early_watch(early_reader, key);
  const KeyWatch watch(reader, key);
  EXPECT_TRUE(early_watch.has_changed(reader));
  keyspace.reclaim_expired_keys(now, 100);
  EXPECT_EQ(HashView(*reader.find_key(key)).count_fields(), 2);
  EXPECT_FALSE(watch.has_changed(reader));
  run_command("HDEL cart c");
  EXPECT_TRUE(watch.has_changed(reader));
}

TEST_P(FieldExpiryTest, ReadDependsOnlyOnTheDeadlinesThatItUses) {
  KeyReader reader(keyspace, now + 15ms);
  const Entry* entry = reader.find_key(key);
  EXPECT_TRUE(reader.find_hash_field(entry, "c"));
  EXPECT_EQ(reader.get_expiry_dependency().earliest_live, kNoDeadline);
  EXPECT_EQ(reader.view_hash(*entry).count_fields(), 2);
  EXPECT_EQ(reader.get_expiry_dependency().latest_expired, start_time + 10ms);
  EXPECT_EQ(reader.get_expiry_dependency().earliest_live, start_time + 20ms);
}

TEST_P(FieldExpiryTest, StagedFieldCanBeRenewedAfterItsDeadline) {
  staging_id = StagingId{1};
  run_command("HSETEX staged PXAT 5 FIELDS 1 a " + std::string(GetParam(), 'x'));
  EXPECT_EQ(run_command("HPEXPIREAT staged 9000000 GT FIELDS 1 a"), "[1]");
}

}  // namespace
}  // namespace slotkv
