#include "storage/table/pattern_index.h"

#include <gtest/gtest.h>

#include "storage/allocator/garbage_queue.h"
#include "util/text.h"

namespace slotkv {
namespace {

// All keys are in one table. RandomWorkload checks the cache within a whole keyspace.
class PatternIndexTest : public testing::Test {
 protected:
  PatternIndexTest() { tables_[0] = context_.allocator.create_object<EntryTable>(context_); }
  ~PatternIndexTest() override { GarbageQueue(context_).push_garbage(tables_[0]); }

  void write_keys(std::string_view prefix, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const std::string key = format_text("{}{}", prefix, index);
      Entry* entry = Entry::create_string(context_, key, "", kNoDeadline);
      Entry* old_entry = tables_[0]->put_entry(entry, context_.hasher.hash_bytes(key));
      cache_.replace_entry(make_slot(0), key, old_entry, entry);
      if (old_entry != nullptr) {
        Entry::destroy_entry(context_, old_entry);
      }
    }
  }

  size_t count_matches(std::string_view pattern) {
    size_t count = 0;
    cache_.visit_matches(pattern, tables_[0]->count_entries(), [&](const Entry&) { ++count; });
    return count;
  }

  StorageContext context_{1};
  std::vector<EntryTable*> tables_{kSlotCount};
  PatternIndexCache cache_{tables_};
};

TEST_F(PatternIndexTest, RepeatedPatternFollowsWritesWithoutAScan) {
  write_keys("cart:", 100);
  write_keys("hold:", 3);
  ASSERT_EQ(count_matches("hold:*"), 3);
  write_keys("hold:", 5);
  EntryTable* table = std::exchange(tables_[0], nullptr);
  size_t count = 0;
  cache_.visit_matches("hold:*", 105, [&](const Entry&) { ++count; });
  tables_[0] = table;
  EXPECT_EQ(count, 5);
}

TEST_F(PatternIndexTest, IndexIsDiscardedBeyondItsEntryLimit) {
  write_keys("hold:", PatternIndexCache::kMaxEntryCount);
  EXPECT_EQ(count_matches("hold:*"), PatternIndexCache::kMaxEntryCount);
  EXPECT_TRUE(cache_.has_index("hold:*"));
  write_keys("hold:extra", 10);
  EXPECT_TRUE(cache_.is_empty());
  EXPECT_EQ(count_matches("hold:*"), PatternIndexCache::kMaxEntryCount + 10);
  EXPECT_TRUE(cache_.is_empty());
}

TEST_F(PatternIndexTest, UnusedIndexIsDiscardedAfterManyWrites) {
  write_keys("cart:", 100);
  ASSERT_EQ(count_matches("hold:*"), 0);
  write_keys("cart:", 3200);
  EXPECT_TRUE(cache_.has_index("hold:*"));
  write_keys("cart:", 1);
  EXPECT_TRUE(cache_.is_empty());
}

TEST_F(PatternIndexTest, LeastRecentlyUsedIndexIsEvicted) {
  for (size_t index = 0; index <= PatternIndexCache::kMaxIndexCount; ++index) {
    count_matches(std::to_string(index));
    count_matches("0");
  }
  EXPECT_TRUE(cache_.has_index("0"));
  EXPECT_FALSE(cache_.has_index("1"));
  EXPECT_TRUE(cache_.has_index("2"));
}

}  // namespace
}  // namespace slotkv
