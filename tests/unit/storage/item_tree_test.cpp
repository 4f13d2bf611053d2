#include "storage/collections/item_tree.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "storage/allocator/garbage_queue.h"

namespace slotkv {
namespace {

class ItemTreeTest : public testing::Test {
 protected:
  void TearDown() override {
    erase_items(0, tree_.count_items());
    EXPECT_EQ(garbage_.get_memory_bytes(), 0);
    EXPECT_EQ(context_.allocator.get_allocated_bytes(), 0);
  }

  void erase_items(size_t index, size_t count) {
    if (ItemNode* subtree = tree_.extract_items(index, count)) {
      garbage_.push_garbage(subtree);
      garbage_.free_garbage(SIZE_MAX);
    }
  }

  void append_items(size_t count, std::string_view item) {
    for (; count > 0; --count) {
      tree_.insert_item(tree_.count_items(), item);
    }
  }

  std::vector<std::string> list_items(size_t first_index, size_t count, VisitOrder order) const {
    std::vector<std::string> items;
    tree_.visit_items(first_index, count, order, [&](std::string_view item) {
      items.emplace_back(item);
      return true;
    });
    if (order == VisitOrder::kDescending) {
      std::ranges::reverse(items);
    }
    return items;
  }

  // The sizes include zero, and cross the limits of a block and of a 16-bit offset.
  std::string draw_item() {
    const uint64_t size_class = random_.draw_below(500);
    std::string item = std::to_string(random_());
    item.resize(random_.draw_below(size_class == 0 ? 100'000 : (size_class < 10 ? 3000 : 24)), '.');
    return item;
  }

  // Half of the indexes are at an end.
  size_t draw_index(size_t max_index) {
    return random_.draw_boolean(0.5) ? random_.draw_below(max_index + 1)
                                     : max_index * random_.draw_below(2);
  }

  auto find_expected_item(size_t index) {
    return expected_.begin() + static_cast<ptrdiff_t>(index);
  }

  void insert_random_items() {
    std::vector<std::string> items(random_.draw_boolean(0.1) ? random_.draw_below(300) : 1);
    std::vector<CollectionElement> elements(items.size());
    for (size_t index = 0; index < items.size(); ++index) {
      elements[index].name = items[index] = draw_item();
    }
    const size_t index = draw_index(expected_.size());
    tree_.insert_items(index, elements);
    expected_.insert(find_expected_item(index), items.begin(), items.end());
  }

  void duplicate_random_item() {
    const size_t source_index = draw_index(expected_.size() - 1);
    std::string_view stored_item;
    tree_.visit_items(source_index, 1, VisitOrder::kAscending, [&](std::string_view item) {
      stored_item = item;
      return false;
    });
    const size_t index = draw_index(expected_.size());
    expected_.insert(find_expected_item(index), std::string(stored_item));
    tree_.insert_item(index, stored_item);
  }

  void extract_random_range() {
    const size_t max_count = random_.draw_boolean(0.05) ? expected_.size() : 3;
    const size_t count = random_.draw_below(std::min(max_count, expected_.size()) + 1);
    const size_t index = draw_index(expected_.size() - count);
    if (random_.draw_boolean(0.5)) {
      return tree_.insert_subtree(index, tree_.extract_items(index, count));
    }
    erase_items(index, count);
    expected_.erase(find_expected_item(index), find_expected_item(index + count));
  }

  static constexpr uint64_t kSeed = 1;

  StorageContext context_{kSeed};
  GarbageQueue garbage_{context_};
  ItemTree tree_{context_.allocator};
  Random random_{kSeed};
  std::vector<std::string> expected_;
};

TEST_F(ItemTreeTest, MatchesAVectorUnderRandomChanges) {
  for (size_t step = 0; step < 30'000; ++step) {
    SCOPED_TRACE(testing::Message() << "seed=" << kSeed << " step=" << step);
    if (expected_.empty() || random_.draw_boolean(0.4)) {
      insert_random_items();
    } else if (random_.draw_boolean(0.2)) {
      duplicate_random_item();
    } else {
      extract_random_range();
    }
    ASSERT_TRUE(tree_.is_consistent());
    ASSERT_EQ(tree_.count_items(), expected_.size());
    ASSERT_EQ(tree_.get_memory_bytes(), context_.allocator.get_allocated_bytes());
    const size_t count = std::min(expected_.size(), step % 50 == 0 ? SIZE_MAX : 20);
    const size_t index = draw_index(expected_.size() - count);
    ASSERT_TRUE(list_items(index, count, static_cast<VisitOrder>(random_.draw_below(2))) ==
                std::vector(find_expected_item(index), find_expected_item(index + count)));
  }
}

TEST_F(ItemTreeTest, AppendedItemsTakeUnderThreeBytesOfOverhead) {
  append_items(100'000, std::string(20, 'x'));
  EXPECT_LT(tree_.get_memory_bytes(), 23 * tree_.count_items());
}

TEST_F(ItemTreeTest, ScatteredErasuresMergeBlocks) {
  append_items(100'000, std::string(20, 'x'));
  while (tree_.count_items() > 1000) {
    erase_items(random_.draw_below(tree_.count_items()), 1);
  }
  EXPECT_LT(tree_.get_memory_bytes(), 26 * tree_.count_items());
}

TEST_F(ItemTreeTest, InsertionsAtOneIndexFillBlocks) {
  append_items(1000, std::string(20, 'x'));
  while (tree_.count_items() < 20'000) {
    tree_.insert_item(92, std::string(20, 'y'));  // Before the last item of the first block.
  }
  EXPECT_LT(tree_.get_memory_bytes(), 26 * tree_.count_items());
}

}  // namespace
}  // namespace slotkv
