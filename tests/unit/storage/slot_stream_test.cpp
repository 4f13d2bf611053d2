#include "storage/effects/slot_stream.h"

#include <gtest/gtest-spi.h>

#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

class SlotStreamTest : public KeyspaceFixture {
 protected:
  SlotStreamTest() { slots.insert_slot(compute_slot("a")); }

  static std::string read_chunk(SlotStream& stream, size_t target_bytes = SIZE_MAX) {
    ByteBuffer chunk;
    stream.read_chunk(target_bytes, chunk);
    return std::string(chunk.get_view());
  }

  SlotSet slots;
};

TEST_F(SlotStreamTest, SplitsLargeValuesIntoBoundedChunks) {
  writer.set_string(make_key("string"), std::string(kMiB, 'v'), kStartTime + 1min);
  for (int index = 0; index < 20000; ++index) {
    writer.set_hash_field(make_key("hash"), std::to_string(index), "value");
    writer.insert_list_item(make_key("list"), index, std::to_string(index));
  }
  write_keys("{a}", 20000);
  commit_batch(keyspace);

  // With an equal hash seed the keys arrive in table order, the worst case for clustering.
  Keyspace receiver(/*hash_seed=*/1);
  for (SlotStream stream(keyspace, kMiB); !stream.is_caught_up();) {
    const std::string chunk = read_chunk(stream, 4096);
    ASSERT_LT(chunk.size(), 8192);
    ASSERT_TRUE(is_ok(receiver.apply_effects(chunk)));
  }
  EXPECT_EQ(receiver.compute_digest(), keyspace.compute_digest());
  EXPECT_TRUE(is_ok(receiver.verify_invariants()));
}

TEST_F(SlotStreamTest, CopyOfALargeStringTakesNoMoreMemory) {
  writer.set_string(make_key("string"), std::string(kMiB, 'v'), kNoDeadline);
  commit_batch(keyspace);

  const uint64_t expected_bytes = keyspace.get_served_counters().memory_bytes;
  for (const FormatVersion version : {kFormatVersion1, kLatestFormatVersion}) {
    Keyspace receiver(/*hash_seed=*/1);
    for (SlotStream stream(keyspace, kMiB, version); !stream.is_caught_up();) {
      ASSERT_TRUE(is_ok(receiver.apply_effects(read_chunk(stream, 4096))));
      if (version >= kFormatVersion3) {
        ASSERT_LE(receiver.get_served_counters().memory_bytes, expected_bytes);
      }
    }
    EXPECT_EQ(receiver.compute_digest(), keyspace.compute_digest());
    EXPECT_EQ(receiver.get_served_counters().memory_bytes, expected_bytes);
  }
}

TEST_F(SlotStreamTest, CopiesKeyThatIsEmptiedAndChangesTypeWhileItIsCopied) {
  const std::string bytes(1000, 'v');
  for (size_t index = 0; index < 10; ++index) {
    writer.insert_list_item(make_key("a"), index, bytes);
  }
  commit_batch(keyspace);
  SlotStream stream(keyspace, slots, kMiB);
  std::string effects = read_chunk(stream, 3000);
  writer.erase_list_items(make_key("a"), 0, 10);
  writer.set_hash_field(make_key("a"), "field", bytes);
  commit_batch(keyspace);
  effects += read_chunk(stream);

  Keyspace receiver(/*hash_seed=*/2);
  own_all_slots(receiver);
  ASSERT_TRUE(is_ok(receiver.apply_effects(effects)));
  EXPECT_EQ(receiver.compute_digest(), keyspace.compute_digest());
}

TEST_F(SlotStreamTest, ForwardsOnlyServedKeysOfItsSlotsBehindCursor) {
  SlotStream stream(keyspace, slots, kMiB);
  writer.set_string(make_key("a"), "1", kNoDeadline);
  const std::string first_write = commit_batch(keyspace);
  EXPECT_EQ(stream.get_backlog_bytes(), 0);
  EXPECT_EQ(read_chunk(stream), first_write);

  writer.set_string(make_key("b"), "2", kNoDeadline);
  staging_writer.set_string(make_key("a"), "2", kNoDeadline);
  keyspace.set_record("job", "state");
  commit_batch(keyspace);
  EXPECT_TRUE(stream.is_caught_up());

  writer.set_string(make_key("a"), "3", kNoDeadline);
  const std::string second_write = commit_batch(keyspace);
  EXPECT_FALSE(stream.is_caught_up());
  EXPECT_EQ(read_chunk(stream), second_write);
}

TEST_F(SlotStreamTest, TemporaryBitmapDelaysWritersForABoundedNumberOfBytes) {
  writer.set_string(make_key("a"), "v", kNoDeadline);
  ASSERT_GT(compute_slot("x"), compute_slot("a"));
  slots.insert_slot(compute_slot("x"));
  writer.set_string(make_key("x"), std::string(8 * kMiB, 'v'), kNoDeadline);
  commit_batch(keyspace);
  SlotStream stream(keyspace, slots, kMiB, kLatestFormatVersion);
  read_chunk(stream, 4096);
  writer.set_string(make_key("{a}bitmap"), "", kNoDeadline);
  writer.write_string_range(make_key("{a}bitmap"), 30 * kMiB, "x");
  writer.delete_key(make_key("{a}bitmap"));
  commit_batch(keyspace);

  read_chunk(stream, 4096);
  EXPECT_TRUE(stream.get_pacer().exceeds_debt_limit());
  read_chunk(stream, 4 * kMiB);
  ASSERT_FALSE(stream.is_caught_up());
  EXPECT_FALSE(stream.get_pacer().exceeds_debt_limit());
}

// Expected to fail: see the known issues in README.md. Each write has under 64 KiB and stands for
// another connection, so backpressure would delay none.
TEST_F(SlotStreamTest, CopiesKeysBesideTemporaryBitmapsOfLightWriters) {
  writer.set_string(make_key("a"), "v", kNoDeadline);
  slots.insert_slot(compute_slot("x"));
  writer.set_string(make_key("x"), std::string(kMiB, 'v'), kNoDeadline);
  commit_batch(keyspace);
  SlotStream stream(keyspace, slots, 128 * kMiB, kLatestFormatVersion);
  read_chunk(stream, 4096);
  for (int chunk_index = 0; chunk_index < 20; ++chunk_index) {
    for (int writer_index = 0; writer_index < 100; ++writer_index) {
      writer.set_string(make_key("{a}bitmap"), "", kNoDeadline);
      writer.write_string_range(make_key("{a}bitmap"), 60'000, "x");
      writer.delete_key(make_key("{a}bitmap"));
    }
    commit_batch(keyspace);
    read_chunk(stream, 256 * kKiB + stream.get_catch_up_bytes());
  }
  ASSERT_FALSE(stream.is_broken());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stream.has_copied_all_keys()), "has_copied_all_keys");
}

TEST_F(SlotStreamTest, BreaksWhenBacklogExceedsLimit) {
  SlotStream stream(keyspace, slots, 100);
  read_chunk(stream);
  write_keys("{a}", 20);
  commit_batch(keyspace);
  EXPECT_TRUE(stream.is_broken());
  EXPECT_FALSE(stream.is_caught_up());
  EXPECT_THAT(stream.get_status().get_error().message, testing::HasSubstr("exceeds 100"));
}

TEST_F(SlotStreamTest, SurvivesOneWriteThatExceedsBacklogLimit) {
  SlotStream stream(keyspace, slots, kMiB);
  read_chunk(stream);
  writer.set_string(make_key("a"), std::string(8 * kMiB, 'v'), kNoDeadline);
  std::string effects = commit_batch(keyspace);
  write_keys("{a}", 20);
  effects += commit_batch(keyspace);
  EXPECT_TRUE(keyspace.is_stream_backlogged());
  EXPECT_TRUE(read_chunk(stream) == effects);
  EXPECT_FALSE(keyspace.is_stream_backlogged());
}

TEST_F(SlotStreamTest, BreaksWhenSlotLeavesButNotWhenItFreezes) {
  const SlotStream stream(keyspace, slots, kMiB);
  keyspace.set_slot_status(compute_slot("a"), kMigratingStatus);
  keyspace.set_slot_status(compute_slot("b"), kDepartedStatus);
  commit_batch(keyspace);
  EXPECT_FALSE(stream.is_broken());
  keyspace.set_slot_status(compute_slot("a"), kDepartedStatus);
  commit_batch(keyspace);
  EXPECT_TRUE(stream.is_broken());
}

TEST_F(SlotStreamTest, BreaksWhenBatchesRollBack) {
  const SlotStream stream(keyspace, kMiB);
  keyspace.roll_back_batches();
  EXPECT_TRUE(stream.is_broken());
}

}  // namespace
}  // namespace slotkv
