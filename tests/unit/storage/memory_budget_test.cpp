#include "storage/memory_budget.h"

#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

void add_element(KeyWriter& writer, const SlotKey& key, ValueType type, std::string_view name) {
  switch (type) {
    case ValueType::kString:
      writer.set_string(key, "", kNoDeadline);
      return writer.write_string_range(key, 600, name);
    case ValueType::kHash:
      writer.set_hash_field(key, name, "value");
      return;
    case ValueType::kSet:
      writer.add_set_member(key, name);
      return;
    case ValueType::kSortedSet:
      writer.set_sorted_set_score(key, name, 1);
      return;
    case ValueType::kStream:
    case ValueType::kList:
      return writer.insert_list_item(key, 0, name);
  }
}

class GarbageTest : public KeyspaceFixture {
 protected:
  GarbageTest() { own_all_slots(replica); }

  Keyspace replica{/*hash_seed=*/2};
};

TEST_F(GarbageTest, ReplacingLargeValuesWithoutMaintenanceKeepsGarbageBounded) {
  for (const ValueType type :
       {ValueType::kHash, ValueType::kSet, ValueType::kSortedSet, ValueType::kList}) {
    writer.delete_all_keys();
    for (size_t index = 0; index < 20'000; ++index) {
      add_element(writer, make_key("source"), type, format_text("{:100}", index));
    }
    for (int round = 0; round < 20; ++round) {
      writer.copy_key(make_key("source"), make_key("destination"));
      ASSERT_TRUE(is_ok(replica.apply_effects(commit_batch(keyspace))));
      for (const Keyspace* member : {&keyspace, &replica}) {
        ASSERT_LT(member->get_memory_usage().get_total_bytes(), 16 * kMiB);
      }
    }
  }
}

using UnitLimitTest = KeyspaceFixture;

TEST_F(UnitLimitTest, OverwrittenBytesOfAStringCountAsUndoMemory) {
  const std::string value(100 * kKiB, 'v');
  writer.set_string(make_key("key"), value, kNoDeadline);
  commit_batch(keyspace);
  writer.begin_unit({.max_value_bytes = 0, .max_total_bytes = 4 * kMiB});
  EXPECT_FALSE(writer.run_within_limits([&] {
    for (int count = 0; count < 100; ++count) {
      writer.write_string_range(make_key("key"), 0, value);
    }
  }));
  // The copies of the effects take the other three quarters.
  EXPECT_NEAR(keyspace.get_undo_bytes(), kMiB, value.size());
  keyspace.roll_back_batches();
  EXPECT_EQ(keyspace.get_undo_bytes(), 0);
}

#ifndef SLOTKV_SANITIZE  // That build has no slabs.
class ValueCompactionTest : public KeyspaceFixture, public testing::WithParamInterface<ValueType> {
 protected:
  static constexpr size_t kKeptInterval = 20;

  void expect_complete_compaction() {
    commit_batch(keyspace);
    keyspace.run_maintenance(SIZE_MAX);
    const uint64_t digest = keyspace.compute_digest();
    ASSERT_GT(keyspace.get_fragmented_bytes(), 8 * kMiB);
    size_t call_count = 0;
    while (keyspace.compact_memory(/*threshold_bytes=*/kMiB, /*max_steps=*/100)) {
      ASSERT_LT(++call_count, 10'000);
    }
    EXPECT_LT(keyspace.get_fragmented_bytes(), 3 * kMiB / 2);
    EXPECT_EQ(keyspace.compute_digest(), digest);
  }
};

TEST_P(ValueCompactionTest, ReleasesSlabsOfDeletedStagedValues) {
  constexpr size_t kKeyCount = 30'000;
  for (size_t index = 0; index < kKeyCount; ++index) {
    add_element(staging_writer, make_key(std::to_string(index)), GetParam(), std::string(300, 'e'));
  }
  for (size_t index = 0; index < kKeyCount; ++index) {
    if (index % kKeptInterval != 0) {
      staging_writer.delete_key(make_key(std::to_string(index)));
    }
  }
  expect_complete_compaction();
}

INSTANTIATE_TEST_SUITE_P(Types, ValueCompactionTest,
                         testing::Values(ValueType::kString, ValueType::kHash, ValueType::kSet,
                                         ValueType::kSortedSet, ValueType::kList));

using ElementCompactionTest = ValueCompactionTest;

TEST_P(ElementCompactionTest, ReleasesSlabsOfDeletedElements) {
  constexpr size_t kElementCount = 100'000;
  const SlotKey key = make_key("collection");
  // Longer list items have a block each, which no removal merges with another.
  const size_t name_bytes = GetParam() == ValueType::kList ? 1100 : 100;
  const auto make_name = [&](size_t index) { return format_text("{:{}}", index, name_bytes); };
  for (size_t index = 0; index < kElementCount; ++index) {
    add_element(writer, key, GetParam(), make_name(index));
  }
  for (size_t index = kElementCount - 1; index > 0; --index) {
    if (index % kKeptInterval == 0) {
      continue;
    }
    if (GetParam() == ValueType::kList) {
      writer.erase_list_items(key, index, 1);
    } else {
      writer.delete_members(key, GetParam(), {{{make_name(index)}}});
    }
  }
  expect_complete_compaction();
}

INSTANTIATE_TEST_SUITE_P(Types, ElementCompactionTest,
                         testing::Values(ValueType::kHash, ValueType::kSet, ValueType::kSortedSet,
                                         ValueType::kList));

class StagingFragmentationTest : public GarbageTest {
 protected:
  static constexpr MemoryLimits kLimits{.max_memory_bytes = 48 * kMiB,
                                        .import_budget_bytes = 40 * kMiB};

  // Stages 8 MiB of values and deletes 90% of them. Passes each batch to `handle_batch`.
  void stage_and_delete_keys(size_t value_bytes,
                             const std::function<void(std::string)>& handle_batch) {
    const size_t key_count = 8 * kMiB / value_bytes;
    for (size_t index = 0; index < 2 * key_count; ++index) {
      const std::string name = format_text("{{b}}{}:{}", value_bytes, index % key_count);
      if (index < key_count) {
        staging_writer.set_string(make_key(name), std::string(value_bytes, 'v'), kNoDeadline);
      } else if (index % 10 != 0) {
        staging_writer.delete_key(make_key(name));
      }
      handle_batch(commit_batch(keyspace));
    }
  }

  const MemoryBudget budget{keyspace, kLimits, /*reserved_serving_bytes=*/0};
};

TEST_F(StagingFragmentationTest, UsesUpTheImportBudgetBeforeServedWritesWait) {
  bool has_filled_budget = false;
  for (size_t value_bytes = 100; value_bytes < 2000; value_bytes += value_bytes / 5) {
    stage_and_delete_keys(value_bytes, [&](const std::string& /*effects*/) {
      has_filled_budget |=
          keyspace.get_memory_usage().staged_bytes + budget.get_staging_fragmentation_bytes() >
          kLimits.get_staging_bytes();
      ASSERT_TRUE(has_filled_budget || !budget.must_delay_growth());
      ASSERT_FALSE(budget.is_data_full());
    });
  }
  EXPECT_TRUE(budget.must_delay_growth());
  while (keyspace.compact_memory(budget.get_compaction_threshold(), /*max_steps=*/1000)) {
  }
  EXPECT_EQ(budget.get_staging_fragmentation_bytes(), 0);
}

TEST_F(StagingFragmentationTest, ReplicaWithoutBackgroundWorkStaysWithinItsLimit) {
  replica.set_max_memory_bytes(kLimits.max_memory_bytes);
  uint64_t peak_bytes = 0;
  for (size_t value_bytes = 100; value_bytes < 4000; value_bytes += value_bytes / 5) {
    stage_and_delete_keys(value_bytes, [&](const std::string& effects) {
      ASSERT_TRUE(is_ok(replica.apply_effects(effects)));
      peak_bytes = std::max(peak_bytes, replica.get_memory_usage().get_total_bytes() +
                                            replica.get_fragmented_bytes());
    });
  }
  EXPECT_LT(peak_bytes, kLimits.max_memory_bytes + kMaxUnchargedFreeBlockBytes + 2 * kMiB);
  EXPECT_EQ(replica.compute_digest(), keyspace.compute_digest());
}

TEST(SlabTailTest, UnchargedTailsAreBelowOnePercentInEverySizeClass) {
  for (size_t byte_count = 64; byte_count <= SlabAllocator::kMaxSlabBlockBytes; byte_count += 16) {
    SlabAllocator allocator;
    std::vector<void*> blocks;
    while (allocator.get_allocated_bytes() < 7 * kMiB / 2) {
      blocks.push_back(allocator.allocate_block(byte_count));
    }
    EXPECT_LT(allocator.get_slab_tail_bytes(), allocator.get_allocated_bytes() / 100) << byte_count;
    for (void* block : blocks) {
      allocator.free_block(block, byte_count);
    }
  }
}
#endif

}  // namespace
}  // namespace slotkv
