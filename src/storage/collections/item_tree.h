#pragma once

#include <functional>
#include <span>
#include <utility>

#include "storage/collections/collection_view.h"
#include "storage/collections/item_block.h"

namespace slotkv {

// A node of an ItemTree, and the subtree below it.
struct ItemNode {
  ItemNode* left = nullptr;
  ItemNode* right = nullptr;
  size_t item_count = 0;                  // Of the subtree.
  size_t memory_bytes = 0;                // Of the subtree.
  [[no_unique_address]] ItemBlock block;  // Not empty. `height` occupies its tail padding.
  int height = 0;

  size_t get_memory_bytes() const { return memory_bytes; }
  // Frees `node` and its block, but not its children.
  static void destroy_node(SlabAllocator& allocator, ItemNode* node);
};

// The items of a large list: an AVL tree in which each node holds a block of consecutive items.
// Splitting and joining trees takes logarithmic time, and so does removing a range of any size.
class ItemTree {
 public:
  explicit ItemTree(SlabAllocator& allocator) : allocator_(allocator) {}
  ItemTree(ItemTree&& other) noexcept
      : allocator_(other.allocator_), root_(std::exchange(other.root_, nullptr)) {}
  // The tree must be empty.
  ~ItemTree();

  size_t count_items() const { return root_ == nullptr ? 0 : root_->item_count; }
  size_t get_memory_bytes() const { return root_ == nullptr ? 0 : root_->memory_bytes; }
  std::string_view get_item(size_t index) const;
  // See ListView::find_partition_item.
  IndexedItem find_partition_item(const ItemPredicate& is_before) const;
  // Visits [first_index, first_index + count), from either end, until `visitor` returns false.
  void visit_items(size_t first_index, size_t count, VisitOrder order,
                   const std::function<bool(std::string_view)>& visitor) const;

  // `item` may point into the tree.
  void insert_item(size_t index, std::string_view item) { insert_range(index, ItemRange(item)); }
  // Inserts the names of `elements`, which must not point into the tree if there are several.
  void insert_items(size_t index, std::span<const CollectionElement> elements);
  // Replaces the last bytes of the item at `index`, which has at least as many, with `bytes`.
  void overwrite_suffix(size_t index, std::string_view bytes);
  // Removes a range and returns it as a subtree that the caller owns, or null if `count` is zero.
  ItemNode* extract_items(size_t index, size_t count);
  // Takes ownership of a result of extract_items.
  void insert_subtree(size_t index, ItemNode* subtree);
  // Moves the node that holds `index` and its block out of partly used slabs. Returns the first
  // index of the next node.
  size_t compact_node(size_t index);

  // Returns whether the tree is balanced and a recount agrees with the counters.
  bool is_consistent() const;

 private:
  ItemNode* create_node(ItemRange items);
  // Calls `modify` with the block of `node`, which holds `index`, and updates the counters.
  template <typename Function>
  void modify_block(ItemNode& node, size_t index, const Function& modify);
  void insert_range(size_t index, ItemRange items);

  // Returns the subtrees with the items before `index` and from it on.
  std::pair<ItemNode*, ItemNode*> split_subtree(ItemNode* subtree, size_t index);
  // Also merges small blocks at the boundary.
  ItemNode* concatenate_subtrees(ItemNode* left, ItemNode* right);

  SlabAllocator& allocator_;
  ItemNode* root_ = nullptr;
};

}  // namespace slotkv
