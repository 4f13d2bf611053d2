#include <gtest/gtest.h>

#include <deque>

#include "storage/collections/entry_sequence.h"
#include "storage/table/entry_table.h"

namespace slotkv {
namespace {

TEST(SlabAllocatorTest, BlocksOfAllSizesKeepTheirContents) {
  SlabAllocator allocator;
  Random random(1);
  std::vector<std::span<char>> blocks;
  uint64_t expected_bytes = 0;
  for (size_t step = 0; step < 40000 || !blocks.empty(); ++step) {
    if (blocks.empty() || (step < 40000 && random.draw_boolean(0.6))) {
      const size_t size = 1 + random.draw_below(size_t{1} << random.draw_below(15));
      blocks.emplace_back(static_cast<char*>(allocator.allocate_block(size)), size);
      std::ranges::fill(blocks.back(), static_cast<char>(size));
      expected_bytes += SlabAllocator::get_block_bytes(size);
    } else {
      std::swap(blocks[random.draw_below(blocks.size())], blocks.back());
      const std::span<char> block = blocks.back();
      ASSERT_EQ(std::ranges::count(block, static_cast<char>(block.size())), block.size());
      allocator.free_block(block.data(), block.size());
      expected_bytes -= SlabAllocator::get_block_bytes(block.size());
      blocks.pop_back();
    }
    ASSERT_EQ(allocator.get_allocated_bytes(), expected_bytes);
  }
  EXPECT_LE(allocator.count_chunks(), 1);
}

TEST(SlabAllocatorTest, KeyBesideAValueOfAPowerOfTwoWastesAtMostOneFifteenth) {
  for (const size_t value_bytes : {512, 1024, 2048, 4096}) {
    const size_t byte_count = value_bytes + 40;
    EXPECT_LE(SlabAllocator::get_block_bytes(byte_count), byte_count + byte_count / 15);
  }
}

TEST(SlabAllocatorTest, EmptySlabsServeAnotherSizeClass) {
  constexpr size_t kBlockCount = 200000;
  SlabAllocator allocator;
  std::vector<std::pair<void*, size_t>> blocks(kBlockCount);
  std::ranges::generate(blocks,
                        [&] { return std::pair(allocator.allocate_block(64), size_t{64}); });
  const size_t chunk_count = allocator.count_chunks();
  // The blocks that remain keep every chunk mapped.
  for (size_t index = 0; index < kBlockCount; ++index) {
    if (index % 10000 != 0) {
      allocator.free_block(std::exchange(blocks[index].first, nullptr), 64);
    }
  }
  for (auto& block : blocks) {
    block = block.first != nullptr ? block : std::pair(allocator.allocate_block(48), size_t{48});
  }
  EXPECT_LE(allocator.count_chunks(), chunk_count);
  for (const auto& [address, size] : blocks) {
    allocator.free_block(address, size);
  }
}

#ifndef SLOTKV_SANITIZE
TEST(SlabAllocatorTest, AnnouncesEachHugePageBeforeUsingIt) {
  SlabAllocator allocator;
  std::vector<std::span<char>> ranges;
  allocator.set_prefault_handler([&](std::span<char> range) { ranges.push_back(range); });
  std::vector<char*> blocks;
  while (allocator.count_chunks() < 3) {
    blocks.push_back(static_cast<char*>(allocator.allocate_block(1024)));
  }
  EXPECT_EQ(ranges.size(), 2);
  EXPECT_LT(static_cast<size_t>(blocks.back() - ranges.at(0).data()), ranges.at(0).size());
  for (char* block : blocks) {
    allocator.free_block(block, 1024);
  }
}

TEST(SlabAllocatorTest, DiscardsPrefaultedChunkAfterGrowthStopsAndAnnouncesItAgain) {
  SlabAllocator allocator;
  std::vector<char*> chunks;
  allocator.set_prefault_handler([&](std::span<char> range) { chunks.push_back(range.data()); });
  std::vector<void*> blocks;
  const auto grow_heap = [&](size_t chunk_count) {
    while (allocator.count_chunks() < chunk_count) {
      blocks.push_back(std::memset(allocator.allocate_block(1024), 'b', 1024));
    }
  };
  grow_heap(2);
  char* const next_chunk = chunks.at(0);
  *next_chunk = 'p';
  allocator.discard_prefaulted_chunks(MonotonicTime(0ms));
  allocator.discard_prefaulted_chunks(MonotonicTime(99ms));
  EXPECT_EQ(*next_chunk, 'p');
  allocator.discard_prefaulted_chunks(MonotonicTime(100ms));
  EXPECT_EQ(*next_chunk, 0);

  grow_heap(3);
  EXPECT_EQ(static_cast<void*>(chunks.at(1)), next_chunk);
  for (void* block : blocks) {
    EXPECT_EQ(*static_cast<char*>(block), 'b');
    allocator.free_block(block, 1024);
  }
}

TEST(EntryTableTest, GrowingManyTablesLeavesNoFreeBlocksInOutgrownSizeClasses) {
  StorageContext context(/*hash_seed=*/1);
  std::deque<EntryTable> tables;
  while (tables.size() < 8192) {
    tables.emplace_back(context);
  }
  Random random(1);
  std::vector<Entry*> entries;
  while (entries.size() < 500'000) {
    const std::string key = std::to_string(1'000'000 + entries.size());
    entries.push_back(Entry::create_string(context, key, "", kNoDeadline));
    tables[random.draw_below(tables.size())].put_entry(entries.back(),
                                                       context.hasher.hash_bytes(key));
    // At most one partly used slab for each of 12 size classes.
    ASSERT_LE(context.allocator.get_free_block_bytes(), 12 * (64 * kKiB));
  }
  for (Entry* entry : entries) {
    Entry::destroy_entry(context, entry);
  }
}
#endif

TEST(DenseBlockPoolTest, FreeingBlockMovesNewestBlockOfSameSizeToItsAddress) {
  SlabAllocator allocator;
  DenseBlockPool pool(allocator);
  MovableBlock oldest;
  MovableBlock newest;
  MovableBlock transferred;
  MovableBlock larger;
  pool.allocate_block(oldest, 64);
  pool.allocate_block(newest, 64);
  pool.allocate_block(larger, 128);
  std::memset(newest.get_data(), 'n', 64);
  pool.transfer_block(newest, transferred, 64);
  const void* freed_address = oldest.get_data();
  const void* larger_address = larger.get_data();

  pool.free_block(oldest, 64);
  EXPECT_EQ(oldest.get_data(), nullptr);
  EXPECT_EQ(newest.get_data(), nullptr);
  EXPECT_EQ(larger.get_data(), larger_address);
  EXPECT_EQ(transferred.get_data(), freed_address);
  EXPECT_EQ(std::string(static_cast<char*>(transferred.get_data()), 64), std::string(64, 'n'));
  pool.free_block(transferred, 64);
  pool.free_block(larger, 128);
}

TEST(EntryTest, KeepsKeyValueAndDeadlineAtLimitsOfEachLayout) {
  constexpr int64_t kShortLimit = int64_t{1} << 47;
  StorageContext context(/*hash_seed=*/1);
  for (const size_t key_size : {0, 1, 8191, 8192, 70'000}) {
    for (const size_t value_size : {0, 1, 8000, 8001}) {
      for (const int64_t unix_ms :
           {INT64_MIN, -kShortLimit - 1, -kShortLimit, int64_t{-1}, int64_t{0}, kShortLimit - 1,
            kShortLimit, INT64_MAX - 1, INT64_MAX}) {
        const std::string key(key_size, 'k');
        const std::string value(value_size, 'v');
        Entry* entry = Entry::create_string(context, key, value, make_unix_time(unix_ms));
        EXPECT_EQ(std::tuple(entry->get_type(), entry->get_key(), entry->get_string(),
                             to_unix_ms(entry->get_deadline())),
                  std::tuple(ValueType::kString, key, value, unix_ms));
        Entry::destroy_entry(context, entry);
      }
    }
  }
}

TEST(EntryTest, AddsFourBytesToKeyAndValueAndSixMoreForDeadline) {
  StorageContext context(/*hash_seed=*/1);
  Entry* persistent = Entry::create_string(context, "name", "data", kNoDeadline);
  Entry* expiring = Entry::create_string(context, std::string(18, 'k'), std::string(24, 'v'),
                                         make_unix_time(1'800'000'000'000));
  EXPECT_EQ(persistent->get_memory_bytes(), 12);
  EXPECT_EQ(expiring->get_memory_bytes(), 52);
  Entry::destroy_entry(context, persistent);
  Entry::destroy_entry(context, expiring);
}

TEST(EntrySequenceTest, MatchesDequeWhileGrowingToThreeLevelsAndBack) {
  StorageContext context(/*hash_seed=*/1);
  EntrySequence sequence(context.allocator);
  std::deque<const Entry*> expected;
  Random random(1);
  for (size_t step = 0; step < 30000 || !expected.empty(); ++step) {
    const size_t index = random.draw_below(expected.size() + 1);
    const auto iterator = expected.begin() + static_cast<ptrdiff_t>(index);
    if (step < 30000 && random.draw_boolean(0.8)) {
      Entry* entry = Entry::create_string(context, "", "", kNoDeadline);
      sequence.insert_entry(index, entry);
      expected.insert(iterator, entry);
    } else if (iterator != expected.end()) {
      Entry* entry = sequence.erase_entry(index);
      ASSERT_EQ(entry, *iterator);
      expected.erase(iterator);
      Entry::destroy_entry(context, entry);
    }
    if (step % 200 == 0) {
      std::deque<const Entry*> actual;
      sequence.visit_entries(0, sequence.count_entries(), VisitOrder::kDescending,
                             [&](const Entry& entry) {
                               actual.push_front(&entry);
                               return true;
                             });
      ASSERT_EQ(actual, expected);
      ASSERT_EQ(sequence.find_partition_index([&](const Entry* entry) {
        return std::cmp_less(std::ranges::find(expected, entry) - expected.begin(), index);
      }),
                index);
    }
  }
  EXPECT_EQ(sequence.get_node_bytes(), 0);
}

TEST(EntryTableTest, ConsistencyCheckDetectsDeadlineMissingFromExpiryIndex) {
  StorageContext context(/*hash_seed=*/1);
  EntryTable table(context);
  Entry* entry = Entry::create_large(context, ValueType::kString, "key", make_unix_time(2000));
  table.put_entry(entry, context.hasher.hash_bytes("key"));
  EXPECT_TRUE(table.is_consistent());
  entry->overwrite_deadline(make_unix_time(1999));
  EXPECT_FALSE(table.is_consistent());
  Entry::destroy_entry(context, entry);
}

}  // namespace
}  // namespace slotkv
