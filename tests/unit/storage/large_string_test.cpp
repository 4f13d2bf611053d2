#include "storage/collections/large_string.h"

#include <gtest/gtest.h>

#include "storage/collections/string_snapshots.h"
#include "util/random.h"

namespace slotkv {
namespace {

std::string read_snapshot(const ByteSnapshot& snapshot) {
  std::string bytes;
  while (bytes.size() < snapshot.size()) {
    bytes += snapshot.get_part(bytes.size()).substr(0, 3000);  // As after a partial send.
  }
  return bytes;
}

TEST(LargeStringTest, WriteCopiesOnePageForAllSnapshots) {
  constexpr size_t kPageBytes = StringSnapshots::kPageBytes;
  SlabAllocator allocator;
  LargeString string(allocator);
  string.write_range(100 * kPageBytes - 1, "a");
  const SharedBytes older = string.share_contents();
  string.write_range(100 * kPageBytes, "b");
  const SharedBytes newer = string.share_contents();

  string.write_range(kPageBytes + 1, "c");

  for (const size_t offset : {size_t{0}, 2 * kPageBytes}) {
    EXPECT_TRUE(older->get_part(offset).data() == &string.get_view()[offset]) << offset;
  }
  EXPECT_EQ(older->get_part(2 * kPageBytes).size(), 98 * kPageBytes);
  EXPECT_EQ(older->get_part(kPageBytes), std::string(kPageBytes, '\0'));
  EXPECT_TRUE(older->get_part(kPageBytes).data() == newer->get_part(kPageBytes).data());
}

TEST(LargeStringTest, SnapshotsSurviveRandomChanges) {
  Random random(1);
  SlabAllocator allocator;
  auto string = std::make_unique<LargeString>(allocator);
  std::array<std::pair<SharedBytes, std::string>, 4> snapshots;
  for (size_t step = 0; step < 20'000; ++step) {
    const size_t size = string->get_view().size();
    const size_t offset = random.draw_below(size + 1);
    const std::string bytes(1 + (random.draw_below(10'000) >> random.draw_below(12)),
                            static_cast<char>(random()));
    auto& snapshot = snapshots[random.draw_below(snapshots.size())];
    switch (random.draw_below(12)) {
      case 0:
        string->truncate_to(offset);
        break;
      case 1:
        string->splice_range(offset, random.draw_below(size - offset + 1), bytes);
        break;
      case 2:
        string = random.draw_boolean(0.2) ? std::make_unique<LargeString>(allocator)
                                          : std::make_unique<LargeString>(std::move(*string));
        break;
      case 3:
        snapshot = {};
        break;
      case 4:
      case 5:
        snapshot = {string->share_contents(), std::string(string->get_view())};
        break;
      default:
        string->write_range(random.draw_below(30'000), bytes);
    }
    for (const auto& [actual, expected] : snapshots) {
      ASSERT_TRUE(!actual || read_snapshot(*actual) == expected) << step;
    }
  }
}

}  // namespace
}  // namespace slotkv
