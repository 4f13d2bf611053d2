#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

using KeyspaceTest = KeyspaceFixture;
using KeyspaceDeathTest = KeyspaceFixture;
using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(KeyspaceTest, ReclaimsExpiredKeysInBoundedSlicesThatReplicate) {
  Keyspace replica(/*hash_seed=*/2);
  own_all_slots(replica);
  write_keys("{a}", 3000, kStartTime + 5ms);
  write_keys("hold:", 3000, kStartTime + 5ms);
  write_keys("cart:", 10, kStartTime + 6ms);
  EXPECT_FALSE(keyspace.may_expire_keys_by(kStartTime + 4ms));
  EXPECT_TRUE(keyspace.may_expire_keys_by(kStartTime + 5ms));
  EXPECT_FALSE(keyspace.reclaim_expired_keys(kStartTime + 4ms, 100));
  ASSERT_EQ(keyspace.get_served_counters().key_count, 6010);

  for (bool has_more = true; has_more;) {
    const uint64_t old_key_count = keyspace.get_served_counters().key_count;
    has_more = keyspace.reclaim_expired_keys(kStartTime + 5ms, 100);
    EXPECT_LE(old_key_count - keyspace.get_served_counters().key_count, 100);
    ASSERT_TRUE(is_ok(replica.apply_effects(commit_batch(keyspace))));
  }
  EXPECT_EQ(replica.get_served_counters().key_count, 10);
  EXPECT_FALSE(keyspace.may_expire_keys_by(kStartTime + 5ms));
  EXPECT_TRUE(keyspace.may_expire_keys_by(kStartTime + 6ms));
}

constexpr UnitLimits kLargeUnitLimits{.max_value_bytes = 4 * kGiB, .max_total_bytes = 4 * kGiB};
constexpr std::string_view kEffectLimitError =
    "ERR the changes exceed the limit of 268435456 bytes";

TEST_F(KeyspaceTest, StopsRecordingEffectsOfAUnitThatExceedsTheLimit) {
  const std::string name(kMaxKeyBytes, 'k');
  const SlotKey key = make_key(name);
  const Savepoint start = keyspace.get_savepoint();
  writer.begin_unit(kLargeUnitLimits);
  const Status status = writer.run_within_limits([&] {
    for (size_t index = 0; index < kMaxUnitEffectBytes / kMaxKeyBytes + 100; ++index) {
      writer.insert_list_item(key, index, "item");
    }
  });
  ASSERT_FALSE(status);
  EXPECT_EQ(status.get_error().message, kEffectLimitError);
  EXPECT_LT(keyspace.get_open_effects().size(), kMaxUnitEffectBytes + 2 * kMaxKeyBytes);

  keyspace.roll_back_to(start);
  EXPECT_EQ(keyspace.get_served_counters(), KeyCounters{});
}

TEST_F(KeyspaceTest, StopsRecordingEffectsOfACopyThatExceedsTheLimit) {
  for (size_t index = 0; index < kMaxUnitEffectBytes / kMaxKeyBytes + 100; ++index) {
    writer.insert_list_item(make_key("source"), index, "item");
  }
  commit_batch(keyspace);
  const Savepoint start = keyspace.get_savepoint();
  const std::string destination(kMaxKeyBytes - 500, 'k');  // Reaches the limit within a run.
  writer.begin_unit(kLargeUnitLimits);
  const Status status =
      writer.run_within_limits([&] { writer.copy_key(make_key("source"), make_key(destination)); });
  ASSERT_FALSE(status);
  EXPECT_EQ(status.get_error().message, kEffectLimitError);
  EXPECT_LT(keyspace.get_open_effects().size(), kMaxUnitEffectBytes + kMaxKeyBytes);

  keyspace.roll_back_to(start);
  EXPECT_EQ(keyspace.get_served_counters().key_count, 1);
}

TEST_F(KeyspaceTest, DefersReclaimingWhileSlotMigrates) {
  write_keys("{a}", 5, kStartTime);
  keyspace.set_slot_status(compute_slot("a"), kMigratingStatus);
  EXPECT_FALSE(keyspace.reclaim_expired_keys(kStartTime, 100));
  EXPECT_FALSE(keyspace.may_expire_keys_by(kNoDeadline));
  EXPECT_EQ(keyspace.get_served_counters().key_count, 5);

  keyspace.set_slot_status(compute_slot("a"), kStableStatus);
  EXPECT_FALSE(keyspace.reclaim_expired_keys(kStartTime, 100));
  EXPECT_EQ(keyspace.get_served_counters(), KeyCounters{});
}

TEST_F(KeyspaceTest, FreesDepartedSlotAndItsLargeValuesIncrementally) {
  write_keys("{a}", 20000);
  for (int index = 0; index < 20000; ++index) {
    writer.set_sorted_set_score(make_key("{a}queue"), std::to_string(index), index);
    writer.insert_list_item(make_key("{a}list"), 0, "item");
  }
  commit_batch(keyspace);
  keyspace.set_slot_status(compute_slot("a"), kDepartedStatus);
  commit_batch(keyspace);
  EXPECT_EQ(keyspace.get_memory_usage().served_bytes, 0);

  size_t call_count = 0;
  for (bool has_more = true; has_more; ++call_count) {
    const uint64_t old_bytes = keyspace.get_memory_usage().dropped_served_bytes;
    has_more = keyspace.run_maintenance(100);
    EXPECT_LT(old_bytes - keyspace.get_memory_usage().dropped_served_bytes, 32 * kKiB);
  }
  EXPECT_GE(call_count, 600);
  EXPECT_EQ(keyspace.get_memory_usage().get_total_bytes(), 0);
}

TEST_F(KeyspaceTest, CountsDroppedStagingAsStagedGarbageUntilFreed) {
  staging_writer.set_string(make_key("key"), "value", kStartTime - 1ms);
  EXPECT_NE(staging_writer.find_key(make_key("key")), nullptr);
  EXPECT_EQ(writer.count_keys(), 0);
  const uint64_t staged_bytes = keyspace.get_memory_usage().staged_bytes;

  keyspace.drop_staging(kTestStagingId);
  EXPECT_EQ(keyspace.get_memory_usage().dropped_staged_bytes, staged_bytes);
  commit_batch(keyspace);
  EXPECT_FALSE(keyspace.run_maintenance(100));
  EXPECT_EQ(keyspace.get_memory_usage().get_total_bytes(), 0);
}

TEST_F(KeyspaceTest, TableShrinksToItsInitialSize) {
  writer.set_string(make_key("{a}"), "value", kNoDeadline);
  const KeyCounters initial_counters = keyspace.get_served_counters();
  write_keys("{a}", 50000, kStartTime);
  while (keyspace.reclaim_expired_keys(kStartTime, 1000)) {
  }
  EXPECT_EQ(keyspace.get_served_counters(), initial_counters);
}

TEST_F(KeyspaceTest, HoldAndCartFitTheirSizeClasses) {
  const std::string hold_name(18, 'h');
  const std::string cart_name(14, 'c');
  writer.set_string(make_key(hold_name), std::string(24, 'v'), kStartTime + 10min);
  for (const char* field : {"seat0", "seat1", "seat2", "seat3"}) {
    writer.set_hash_field(make_key(cart_name), field, std::string(16, 'v'));
  }
  writer.set_deadline(make_key(cart_name), kStartTime + 10min);
  EXPECT_EQ(writer.find_key(make_key(hold_name))->get_memory_bytes(), 52);
  EXPECT_EQ(writer.find_key(make_key(cart_name))->get_memory_bytes(), 116);
}

TEST_F(KeyspaceTest, SettingManyFieldsEqualsSettingEachField) {
  using Fields = std::vector<std::string_view>;
  const std::string long_value(256, 'v');
  const SlotKey key = make_key("expired");
  writer.set_string(key, "value", kStartTime);
  commit_batch(keyspace);
  for (const Fields& fields : {Fields{"a", "1", "b", "2"}, Fields{"a", "1", "a", "2"},
                               Fields{"a", "1", "b", long_value}}) {
    writer.set_hash_field(key, fields[0], fields[1]);
    const size_t expected_count = writer.set_hash_field(key, fields[2], fields[3]) ? 2 : 1;
    const uint64_t expected_digest = keyspace.compute_digest();
    keyspace.roll_back_batches();

    EXPECT_EQ(writer.set_hash_fields(key, fields), expected_count);
    EXPECT_EQ(keyspace.compute_digest(), expected_digest);
    EXPECT_EQ(writer.set_hash_fields(key, fields), 0);
    keyspace.roll_back_batches();
  }
}

TEST_F(KeyspaceTest, StoresKeysAndElementsOfMaximumSize) {
  const std::string name(kMaxKeyBytes, 'k');
  const std::string bytes(kMaxValueBytes, 'v');
  EXPECT_TRUE(writer.set_hash_field(make_key(name), bytes, bytes));
  EXPECT_TRUE(HashView(*writer.find_key(make_key(name))).find_field(bytes) == bytes);
}

TEST_F(KeyspaceTest, RollbackReleasesCapacityOfExtendedString) {
  writer.set_string(make_key("key"), std::string(10000, 'v'), kNoDeadline);
  commit_batch(keyspace);
  const uint64_t old_bytes = keyspace.get_memory_usage().get_total_bytes();
  writer.write_string_range(make_key("key"), kMiB, "end");
  keyspace.roll_back_batches();
  EXPECT_EQ(keyspace.get_memory_usage().get_total_bytes(), old_bytes);
}

TEST_F(KeyspaceTest, RollbackRestoresEmptyStringAfterLongRangeWrite) {
  writer.set_string(make_key("key"), "", kNoDeadline);
  commit_batch(keyspace);
  writer.write_string_range(make_key("key"), 1000, "end");
  keyspace.roll_back_batches();
  EXPECT_EQ(writer.find_key(make_key("key"))->get_string(), "");
}

TEST_F(KeyspaceTest, RenameOfLargeCollectionEmitsOneShortEffect) {
  for (int index = 0; index < 5000; ++index) {
    writer.add_set_member(make_key("old"), std::to_string(index));
  }
  commit_batch(keyspace);
  writer.rename_key(make_key("old"), make_key("new"));
  EXPECT_EQ(commit_batch(keyspace), "\x0a\x03old\x03new\x02");
  EXPECT_EQ(writer.find_key(make_key("new"))->get_set().count_members(), 5000);
}

TEST_F(KeyspaceTest, ReportsSlotsAndRecordsChangedByWritesRollbackAndClear) {
  keyspace.take_changed_slots();
  keyspace.set_slot_status(Slot{5}, kMigratingStatus);
  keyspace.set_slot_status(Slot{5}, kDepartedStatus);
  keyspace.set_record("job", "state");
  EXPECT_EQ(keyspace.count_slots(SlotState::kAbsent), 1);
  EXPECT_THAT(keyspace.take_changed_slots(), ElementsAre(Slot{5}));
  EXPECT_THAT(keyspace.take_changed_records(), ElementsAre("job"));
  EXPECT_THAT(keyspace.take_changed_slots(), IsEmpty());

  keyspace.roll_back_batches();
  EXPECT_EQ(keyspace.count_slots(SlotState::kStable), kSlotCount);
  EXPECT_THAT(keyspace.take_changed_slots(), ElementsAre(Slot{5}));
  EXPECT_THAT(keyspace.take_changed_records(), ElementsAre("job"));

  keyspace.set_record("other", "state");
  commit_batch(keyspace);
  keyspace.take_changed_records();
  keyspace.clear();
  EXPECT_EQ(keyspace.take_changed_slots().size(), kSlotCount);
  EXPECT_THAT(keyspace.take_changed_records(), ElementsAre("other"));
}

TEST_F(KeyspaceTest, DigestChangesWithEachPartOfTheState) {
  std::set<uint64_t> digests = {keyspace.compute_digest()};
  const auto is_digest_new = [&] { return digests.insert(keyspace.compute_digest()).second; };
  writer.set_hash_field(make_key("key"), "a", "");
  EXPECT_TRUE(is_digest_new());
  writer.set_hash_field(make_key("key"), "a", "b");
  EXPECT_TRUE(is_digest_new());
  writer.set_deadline(make_key("key"), kStartTime);
  EXPECT_TRUE(is_digest_new());
  writer.add_set_member(make_key("key"), "a");
  EXPECT_TRUE(is_digest_new());
  writer.delete_key(make_key("key"));
  staging_writer.add_set_member(make_key("key"), "a");
  EXPECT_TRUE(is_digest_new());
  keyspace.set_record("job", "");
  EXPECT_TRUE(is_digest_new());
  keyspace.set_slot_status(Slot{5}, kMigratingStatus);
  EXPECT_TRUE(is_digest_new());
}

TEST_F(KeyspaceDeathTest, RefusesToWriteToMigratingSlot) {
  writer.set_string(make_key("b"), "value", kNoDeadline);
  keyspace.set_slot_status(compute_slot("a"), kMigratingStatus);
  EXPECT_DEATH(writer.set_string(make_key("a"), "value", kNoDeadline), "kStable");
  EXPECT_DEATH(writer.rename_key(make_key("b"), make_key("a")), "kStable");
  EXPECT_DEATH(writer.delete_all_keys(), "kMigrating");
}

using CompactionTest = KeyspaceFixture;

TEST_F(CompactionTest, RemovesFragmentationAfterScatteredDeletions) {
  constexpr size_t kKeyCount = 220'000;
  write_keys("{a}", kKeyCount);
  for (size_t index = 0; index < kKeyCount; ++index) {
    if (index % 10 != 0) {
      writer.delete_key(make_key(format_text("{{a}}{}", index)));
    }
  }
  commit_batch(keyspace);
  const uint64_t digest = keyspace.compute_digest();
#ifndef SLOTKV_SANITIZE
  ASSERT_GT(keyspace.get_fragmented_bytes(), 4'000'000);
#endif
  while (keyspace.compact_memory(/*threshold_bytes=*/kMiB, /*max_steps=*/1000)) {
  }
  EXPECT_LT(keyspace.get_fragmented_bytes(), kMiB);
  EXPECT_EQ(keyspace.compute_digest(), digest);
}

TEST_F(KeyspaceTest, PreparedMergeFollowsItsBaseFromStagingIntoTheSlot) {
  constexpr StagingId kBaseId{7};
  constexpr MergePolicy kPolicy = MergePolicy::kKeepLiveKeys;
  const Slot slot = compute_slot("a");
  staging_writer.set_string(make_key("{a}both"), "imported", kNoDeadline);
  staging_writer.set_string(make_key("{a}expired"), "imported", kNoDeadline);
  size_t step_count = SIZE_MAX;
  ASSERT_TRUE(keyspace.prepare_publication(kTestStagingId, slot, kBaseId, kPolicy, step_count));
  KeyWriter base_writer(keyspace, kStartTime, kBaseId);
  base_writer.set_string(make_key("{a}both"), "pulled", kNoDeadline);
  base_writer.set_string(make_key("{a}expired"), "pulled", kStartTime + 1ms);
  base_writer.set_string(make_key("{a}only"), "pulled", kNoDeadline);
  commit_batch(keyspace);
  const uint64_t old_digest = keyspace.compute_digest();
  const uint64_t merge_bytes = keyspace.get_memory_usage().dropped_served_bytes;
  ASSERT_GT(merge_bytes, 0);

  keyspace.publish_staged_slot(kBaseId, slot, kPolicy, kStartTime + 1ms);
  EXPECT_EQ(keyspace.get_memory_usage().dropped_served_bytes, merge_bytes);
  keyspace.publish_staged_slot(kTestStagingId, slot, kPolicy, kStartTime + 1ms);
  KeyReader reader = make_reader(1ms);
  EXPECT_EQ(reader.count_keys(), 3);
  EXPECT_EQ(reader.find_key(make_key("{a}both"))->get_string(), "pulled");
  EXPECT_EQ(reader.find_key(make_key("{a}expired"))->get_string(), "imported");

  keyspace.roll_back_batches();
  EXPECT_EQ(keyspace.compute_digest(), old_digest);
}

}  // namespace
}  // namespace slotkv
