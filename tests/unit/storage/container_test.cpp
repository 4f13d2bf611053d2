#include <gtest/gtest.h>

#include <deque>

#include "storage/entry_sequence.h"
#include "storage/entry_table.h"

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
#endif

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
  Entry* entry = Entry::create_string(context, "key", "value", make_unix_time(2000));
  table.put_entry(entry, context.hasher.hash_bytes("key"));
  EXPECT_TRUE(table.is_consistent());
  entry->overwrite_deadline(make_unix_time(1999));
  EXPECT_FALSE(table.is_consistent());
  Entry::destroy_entry(context, entry);
}

}  // namespace
}  // namespace slotkv
