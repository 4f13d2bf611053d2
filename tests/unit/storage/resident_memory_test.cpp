#include <unistd.h>

#include <fstream>

#include "unit/storage/storage_test_support.h"
#include "util/random.h"

namespace slotkv {
namespace {

TEST(PageAllocatorTest, DiscardingFreeBlocksKeepsContentsOfLiveBlocks) {
  constexpr uint64_t kSeed = 1;
  std::cout << "seed=" << kSeed << '\n';
  Random random(kSeed);
  PageAllocator allocator;
  std::vector<std::pair<std::span<char>, char>> blocks;
  for (const size_t block_count : {1500, 100, 1500, 0}) {
    while (blocks.size() < block_count) {
      const size_t size = (1 + random.draw_below(20)) * 4 * kKiB;
      const std::span block(static_cast<char*>(allocator.allocate_block(size)), size);
      std::ranges::fill(block, blocks.emplace_back(block, static_cast<char>(random() | 1)).second);
    }
    for (; blocks.size() > block_count; blocks.pop_back()) {
      std::swap(blocks[random.draw_below(blocks.size())], blocks.back());
      const auto [block, byte] = blocks.back();
      ASSERT_EQ(std::ranges::count(block, byte), block.size());
      allocator.free_block(block.data(), block.size());
    }
  }
}

#ifndef SLOTKV_SANITIZE
uint64_t read_resident_bytes() {
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

class ResidentMemoryTest : public KeyspaceFixture, public testing::WithParamInterface<size_t> {
 protected:
  void write_values(size_t total_bytes) {
    for (; key_count < total_bytes / value.size(); ++key_count) {
      writer.set_string(make_key(format_text("{{a}}{}", key_count)), value, kNoDeadline);
      commit_batch(keyspace);
    }
  }

  const std::string value = std::string(GetParam(), 'v');
  const uint64_t initial_resident_bytes = read_resident_bytes();
  size_t key_count = 0;
};

TEST_P(ResidentMemoryTest, CountsAllResidentBytesTowardMemoryLimit) {
  write_values(200 * kMiB);
  EXPECT_LE(read_resident_bytes(),
            initial_resident_bytes + keyspace.get_memory_usage().served_bytes +
                keyspace.get_fragmented_bytes() - keyspace.get_free_block_bytes() + 4 * kMiB);
}

TEST_P(ResidentMemoryTest, ReleasesMemoryAfterScatteredDeletions) {
  write_values(200 * kMiB);
  for (size_t index = 0; index < key_count; ++index) {
    if (index % 10 != 0) {
      writer.delete_key(make_key(format_text("{{a}}{}", index)));
      commit_batch(keyspace);
    }
  }
  while (keyspace.run_maintenance(1000) || keyspace.compact_memory(kMiB, 1000)) {
  }
  EXPECT_LE(read_resident_bytes(), initial_resident_bytes +
                                       keyspace.get_memory_usage().served_bytes +
                                       PageAllocator::kMaxResidentFreeBytes + 4 * kMiB);
  for (size_t index = 0; index < key_count; index += 10) {
    ASSERT_EQ(writer.find_key(make_key(format_text("{{a}}{}", index)))->get_string(), value);
  }
}

INSTANTIATE_TEST_SUITE_P(ValueBytes, ResidentMemoryTest,
                         testing::Values(6500, 10'000, 20'000, 300'000));
#endif

}  // namespace
}  // namespace slotkv
