#include "storage/key_watch.h"

#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

using KeyWatchTest = KeyspaceFixture;

TEST_F(KeyWatchTest, DetectsWriteOfEqualValueButNotOfOtherKey) {
  writer.set_string(make_key("{a}1"), "value", kNoDeadline);
  const KeyWatch watch(writer, make_key("{a}1"));
  writer.set_string(make_key("{a}2"), "value", kNoDeadline);
  EXPECT_FALSE(watch.has_changed(writer));
  writer.set_string(make_key("{a}1"), "value", kNoDeadline);
  EXPECT_TRUE(watch.has_changed(writer));
}

TEST_F(KeyWatchTest, DetectsKeyThatWasCreatedAndDeleted) {
  const KeyWatch watch(writer, make_key("key"));
  writer.set_string(make_key("key"), "value", kNoDeadline);
  writer.delete_key(make_key("key"));
  EXPECT_TRUE(watch.has_changed(writer));
}

TEST_F(KeyWatchTest, DetectsBothSidesOfRename) {
  for (const size_t value_size : {1, 10000}) {
    writer.set_string(make_key("old"), std::string(value_size, 'v'), kNoDeadline);
    writer.set_string(make_key("new"), "value", kNoDeadline);
    const KeyWatch source_watch(writer, make_key("old"));
    const KeyWatch destination_watch(writer, make_key("new"));
    writer.rename_key(make_key("old"), make_key("new"));
    EXPECT_TRUE(source_watch.has_changed(writer));
    EXPECT_TRUE(destination_watch.has_changed(writer));
  }
}

TEST_F(KeyWatchTest, IgnoresRolledBackTransactionButNotRolledBackBatch) {
  const KeyWatch watch(writer, make_key("key"));
  const Savepoint savepoint = keyspace.get_savepoint();
  writer.set_string(make_key("key"), "value", kNoDeadline);
  keyspace.roll_back_to(savepoint);
  EXPECT_FALSE(watch.has_changed(writer));

  keyspace.seal_batch();
  keyspace.roll_back_batches();
  EXPECT_TRUE(watch.has_changed(writer));
}

TEST_F(KeyWatchTest, DetectsExpiryButNotReclaimingOfExpiredKey) {
  writer.set_string(make_key("key"), "value", kStartTime + 1ms);
  KeyReader later_reader = make_reader(1ms);
  const KeyWatch early_watch(writer, make_key("key"));
  const KeyWatch late_watch(later_reader, make_key("key"));
  EXPECT_TRUE(early_watch.has_changed(later_reader));
  keyspace.reclaim_expired_keys(kStartTime + 1ms, 10);
  EXPECT_FALSE(late_watch.has_changed(later_reader));
}

TEST_F(KeyWatchTest, FlushSignalsOnlyExistingKeys) {
  writer.set_string(make_key("present"), "value", kNoDeadline);
  const KeyWatch present_watch(writer, make_key("present"));
  const KeyWatch absent_watch(writer, make_key("absent"));
  writer.delete_all_keys();
  EXPECT_TRUE(present_watch.has_changed(writer));
  EXPECT_FALSE(absent_watch.has_changed(writer));
}

TEST_F(KeyWatchTest, PublicationSignalsOnlyImportedKeys) {
  write_keys("{a}", 2);
  const KeyWatch imported_watch(writer, make_key("{a}0"));
  const KeyWatch other_watch(writer, make_key("{a}1"));
  staging_writer.set_string(make_key("{a}0"), "imported", kNoDeadline);
  EXPECT_FALSE(imported_watch.has_changed(writer));
  keyspace.publish_staged_slot(kTestStagingId, compute_slot("a"), MergePolicy::kReplaceLiveKeys,
                               kStartTime);
  EXPECT_TRUE(imported_watch.has_changed(writer));
  EXPECT_FALSE(other_watch.has_changed(writer));
}

TEST_F(KeyWatchTest, DetectsSlotThatLeftAndReturned) {
  const KeyWatch watch(writer, make_key("key"));
  keyspace.set_slot_status(compute_slot("key"), kMigratingStatus);
  EXPECT_FALSE(watch.has_changed(writer));
  keyspace.set_slot_status(compute_slot("key"), kDepartedStatus);
  keyspace.set_slot_status(compute_slot("key"), kStableStatus);
  EXPECT_TRUE(watch.has_changed(writer));
}

TEST_F(KeyWatchTest, MovedWatchDetectsAppliedEffect) {
  writer.set_string(make_key("key"), "value", kNoDeadline);
  const std::string effects = commit_batch(keyspace);
  std::vector<KeyWatch> watches;
  for (const char* name : {"other", "key", "key"}) {
    watches.emplace_back(writer, make_key(std::string(name)));
  }
  watches.erase(watches.begin(), watches.begin() + 2);
  ASSERT_EQ(watches[0].get_slot_key().get_name(), "key");
  EXPECT_FALSE(watches[0].has_changed(writer));
  ASSERT_TRUE(is_ok(keyspace.apply_effects(effects)));
  EXPECT_TRUE(watches[0].has_changed(writer));
}

}  // namespace
}  // namespace slotkv
