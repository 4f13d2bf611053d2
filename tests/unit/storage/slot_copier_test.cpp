#include "storage/effects/slot_copier.h"

#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

class SlotCopierTest : public KeyspaceFixture {
 protected:
  SlotCopierTest() { slots.insert_slot(compute_slot("a")); }

  static std::string read_chunk(SlotCopier& copier, size_t target_bytes = SIZE_MAX) {
    ByteBuffer chunk;
    copier.read_chunk(target_bytes, chunk);
    return std::string(chunk.get_view());
  }

  SlotSet slots;
};

TEST_F(SlotCopierTest, SplitsLargeValuesIntoBoundedChunks) {
  writer.set_string(make_key("string"), std::string(kMiB, 'v'), kStartTime + 1min);
  for (int index = 0; index < 20000; ++index) {
    writer.set_hash_field(make_key("hash"), std::to_string(index), "value");
    writer.insert_list_item(make_key("list"), index, std::to_string(index));
  }
  write_keys("{a}", 20000);
  commit_batch(keyspace);

  // With an equal hash seed the keys arrive in table order, the worst case for clustering.
  Keyspace receiver(/*hash_seed=*/1);
  for (SlotCopier copier(keyspace, kMiB); !copier.is_caught_up();) {
    const std::string chunk = read_chunk(copier, 4096);
    ASSERT_LT(chunk.size(), 8192);
    ASSERT_TRUE(is_ok(receiver.apply_effects(chunk)));
  }
  EXPECT_EQ(receiver.compute_digest(), keyspace.compute_digest());
  EXPECT_TRUE(is_ok(receiver.verify_invariants()));
}

TEST_F(SlotCopierTest, CopyOfALargeStringTakesNoMoreMemory) {
  writer.set_string(make_key("string"), std::string(kMiB, 'v'), kNoDeadline);
  commit_batch(keyspace);

  const uint64_t expected_bytes = keyspace.get_served_counters().memory_bytes;
  Keyspace receiver(/*hash_seed=*/1);
  for (SlotCopier copier(keyspace, kMiB); !copier.is_caught_up();) {
    ASSERT_TRUE(is_ok(receiver.apply_effects(read_chunk(copier, 4096))));
    ASSERT_LE(receiver.get_served_counters().memory_bytes, expected_bytes);
  }
  EXPECT_EQ(receiver.compute_digest(), keyspace.compute_digest());
  EXPECT_EQ(receiver.get_served_counters().memory_bytes, expected_bytes);
}

TEST_F(SlotCopierTest, CopiesKeyThatIsEmptiedAndChangesTypeWhileItIsCopied) {
  const std::string bytes(1000, 'v');
  for (size_t index = 0; index < 10; ++index) {
    writer.insert_list_item(make_key("a"), index, bytes);
  }
  commit_batch(keyspace);
  SlotCopier copier(keyspace, slots, kMiB);
  std::string effects = read_chunk(copier, 3000);
  writer.erase_list_items(make_key("a"), 0, 10);
  writer.set_hash_field(make_key("a"), "field", bytes);
  commit_batch(keyspace);
  effects += read_chunk(copier);

  Keyspace receiver(/*hash_seed=*/2);
  own_all_slots(receiver);
  ASSERT_TRUE(is_ok(receiver.apply_effects(effects)));
  EXPECT_EQ(receiver.compute_digest(), keyspace.compute_digest());
}

TEST_F(SlotCopierTest, ForwardsOnlyServedKeysOfItsSlotsBehindCursor) {
  SlotCopier copier(keyspace, slots, kMiB);
  writer.set_string(make_key("a"), "1", kNoDeadline);
  const std::string first_write = commit_batch(keyspace);
  EXPECT_EQ(copier.get_backlog_bytes(), 0);
  EXPECT_EQ(read_chunk(copier), first_write);

  writer.set_string(make_key("b"), "2", kNoDeadline);
  staging_writer.set_string(make_key("a"), "2", kNoDeadline);
  keyspace.set_record("job", "state");
  commit_batch(keyspace);
  EXPECT_TRUE(copier.is_caught_up());

  writer.set_string(make_key("a"), "3", kNoDeadline);
  const std::string second_write = commit_batch(keyspace);
  EXPECT_FALSE(copier.is_caught_up());
  EXPECT_EQ(read_chunk(copier), second_write);
}

TEST_F(SlotCopierTest, TemporaryBitmapDelaysWritersForABoundedNumberOfBytes) {
  writer.set_string(make_key("a"), "v", kNoDeadline);
  ASSERT_GT(compute_slot("x"), compute_slot("a"));
  slots.insert_slot(compute_slot("x"));
  writer.set_string(make_key("x"), std::string(8 * kMiB, 'v'), kNoDeadline);
  commit_batch(keyspace);
  SlotCopier copier(keyspace, slots, kMiB);
  read_chunk(copier, 4096);
  writer.set_string(make_key("{a}bitmap"), "", kNoDeadline);
  writer.write_string_range(make_key("{a}bitmap"), 30 * kMiB, "x");
  writer.delete_key(make_key("{a}bitmap"));
  commit_batch(keyspace);

  read_chunk(copier, 4096);
  EXPECT_TRUE(copier.get_pacer().exceeds_debt_limit());
  read_chunk(copier, 4 * kMiB);
  ASSERT_FALSE(copier.is_caught_up());
  EXPECT_FALSE(copier.get_pacer().exceeds_debt_limit());
}

TEST_F(SlotCopierTest, BreaksWhenBacklogExceedsLimit) {
  SlotCopier copier(keyspace, slots, 100);
  read_chunk(copier);
  write_keys("{a}", 20);
  commit_batch(keyspace);
  EXPECT_TRUE(copier.is_broken());
  EXPECT_FALSE(copier.is_caught_up());
  EXPECT_THAT(copier.get_status().get_error().message, testing::HasSubstr("exceeds 100"));
}

TEST_F(SlotCopierTest, SurvivesOneWriteThatExceedsBacklogLimit) {
  SlotCopier copier(keyspace, slots, kMiB);
  read_chunk(copier);
  writer.set_string(make_key("a"), std::string(8 * kMiB, 'v'), kNoDeadline);
  std::string effects = commit_batch(keyspace);
  write_keys("{a}", 20);
  effects += commit_batch(keyspace);
  EXPECT_TRUE(keyspace.is_copier_backlogged());
  EXPECT_TRUE(read_chunk(copier) == effects);
  EXPECT_FALSE(keyspace.is_copier_backlogged());
}

TEST_F(SlotCopierTest, BreaksWhenSlotLeavesButNotWhenItFreezes) {
  const SlotCopier copier(keyspace, slots, kMiB);
  keyspace.set_slot_status(compute_slot("a"), kMigratingStatus);
  keyspace.set_slot_status(compute_slot("b"), kDepartedStatus);
  commit_batch(keyspace);
  EXPECT_FALSE(copier.is_broken());
  keyspace.set_slot_status(compute_slot("a"), kDepartedStatus);
  commit_batch(keyspace);
  EXPECT_TRUE(copier.is_broken());
}

TEST_F(SlotCopierTest, BreaksWhenBatchesRollBack) {
  const SlotCopier copier(keyspace, kMiB);
  keyspace.roll_back_batches();
  EXPECT_TRUE(copier.is_broken());
}

}  // namespace
}  // namespace slotkv
