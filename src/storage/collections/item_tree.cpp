#include "storage/collections/item_tree.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "util/check.h"

namespace slotkv {
namespace {

// A change in the middle of a block copies it. A single item may exceed the size limit.
constexpr size_t kMaxBlockBytes = 2048;
constexpr size_t kMaxBlockItemCount = 128;
// A block that shrinks below this fraction of both limits is merged with its neighbors.
constexpr size_t kSmallBlockDivisor = 4;

using Child = ItemNode* ItemNode::*;
constexpr Child kLeft = &ItemNode::left;
constexpr Child kRight = &ItemNode::right;

constexpr Child get_opposite(Child side) { return side == kLeft ? kRight : kLeft; }

int get_height(const ItemNode* node) { return node == nullptr ? 0 : node->height; }
size_t get_item_count(const ItemNode* node) { return node == nullptr ? 0 : node->item_count; }
size_t get_subtree_bytes(const ItemNode* node) { return node == nullptr ? 0 : node->memory_bytes; }

bool can_share_block(ItemRange first, ItemRange second) {
  return first.get_encoded_bytes() + second.get_encoded_bytes() <= kMaxBlockBytes &&
         first.count_items() + second.count_items() <= kMaxBlockItemCount;
}

// A block that grows at one end gets room for more items like `items`, up to half of its size.
void insert_into_block(SlabAllocator& allocator, ItemBlock& block, size_t index, ItemRange items,
                       bool is_at_list_end) {
  if ((index == 0 && block.try_prepend_items(items)) ||
      (index == block.count_items() && block.try_append_items(items))) {
    return;
  }
  const ItemRange old_items = block.get_items();
  const size_t byte_count = old_items.get_encoded_bytes() + items.get_encoded_bytes();
  const size_t item_count = old_items.count_items() + items.count_items();
  const size_t spare_bytes =
      is_at_list_end ? std::min(byte_count / 2, kMaxBlockBytes - byte_count) : 0;
  const size_t repeat_count = std::min(spare_bytes / items.get_encoded_bytes(),
                                       (kMaxBlockItemCount - item_count) / items.count_items());
  block.assign_items(allocator, {old_items.get_prefix(index), items, old_items.get_suffix(index)},
                     {.byte_count = repeat_count * items.get_bytes().size(),
                      .item_count = repeat_count * items.count_items(),
                      .is_at_front = index == 0});
}

ItemNode* update_counters(ItemNode* node) {
  node->height = 1 + std::max(get_height(node->left), get_height(node->right));
  node->item_count =
      get_item_count(node->left) + node->block.count_items() + get_item_count(node->right);
  node->memory_bytes = get_subtree_bytes(node->left) + get_subtree_bytes(node->right) +
                       SlabAllocator::get_block_bytes(sizeof(ItemNode)) +
                       node->block.get_memory_bytes();
  return node;
}

// Makes the child on `side` the root of the subtree, and returns it.
ItemNode* rotate_subtree(ItemNode* node, Child side) {
  ItemNode* child = node->*side;
  node->*side = child->*get_opposite(side);
  child->*get_opposite(side) = update_counters(node);
  return update_counters(child);
}

// The heights of the children of `node` differ by at most two.
ItemNode* rebalance_subtree(ItemNode* node) {
  const int imbalance = get_height(node->left) - get_height(node->right);
  if (std::abs(imbalance) <= 1) {
    return update_counters(node);
  }
  const Child side = imbalance > 0 ? kLeft : kRight;
  ItemNode* child = node->*side;
  if (get_height(child->*get_opposite(side)) > get_height(child->*side)) {
    node->*side = rotate_subtree(child, get_opposite(side));
  }
  return rotate_subtree(node, side);
}

// Returns a balanced tree of `left`, the single node `middle` and `right`, in this order.
ItemNode* join_subtrees(ItemNode* left, ItemNode* middle, ItemNode* right) {
  if (left != nullptr && left->height > get_height(right) + 1) {
    left->right = join_subtrees(left->right, middle, right);
    return rebalance_subtree(left);
  }
  if (right != nullptr && right->height > get_height(left) + 1) {
    right->left = join_subtrees(left, middle, right->left);
    return rebalance_subtree(right);
  }
  middle->left = left;
  middle->right = right;
  return update_counters(middle);
}

// Unlinks and returns the outermost node on `side`, or null if `subtree` is empty.
ItemNode* unlink_end_node(ItemNode*& subtree, Child side) {
  if (subtree == nullptr) {
    return nullptr;
  }
  if (subtree->*side == nullptr) {
    return std::exchange(subtree, subtree->*get_opposite(side));
  }
  ItemNode* node = unlink_end_node(subtree->*side, side);
  subtree = rebalance_subtree(subtree);
  return node;
}

// Returns the node that holds `index`, or the last node for the end index, and the index within
// that node. Calls `visit_ancestor` for each node above it.
std::pair<ItemNode*, size_t> find_node(ItemNode* node, size_t index, const auto& visit_ancestor) {
  if (index == 0 || index + 1 >= node->item_count) {  // The ends of a queue need no counters.
    const size_t remaining_count = node->item_count - index;
    for (const Child side = index == 0 ? kLeft : kRight; node->*side != nullptr;
         node = node->*side) {
      visit_ancestor(*node);
    }
    return {node, index == 0 ? 0 : node->block.count_items() - remaining_count};
  }
  while (true) {
    const size_t first_index = get_item_count(node->left);
    const size_t end_index = node->item_count - get_item_count(node->right);
    if (index >= first_index && (index < end_index || node->right == nullptr)) {
      return {node, index - first_index};
    }
    visit_ancestor(*node);
    node = index < first_index ? node->left : node->right;
    index -= index < first_index ? 0 : end_index;
  }
}

std::pair<ItemNode*, size_t> find_node(ItemNode* root, size_t index) {
  return find_node(root, index, [](const ItemNode& /*ancestor*/) {});
}

std::string_view get_first_item(const ItemNode& node) { return node.block.get_items().get_item(0); }

// Returns the node of the leftmost path that is nearest to `node` and whose first item satisfies
// `is_before`, or null. Starts at the leaf, and sets `successor` to the first item of its parent.
const ItemNode* find_leading_subtree(const ItemNode* node, const ItemPredicate& is_before,
                                     std::string_view& successor) {
  std::array<const ItemNode*, 96> path;  // The height of an AVL tree is below 1.45 * 64.
  size_t depth = 0;
  for (; node != nullptr; node = node->left) {
    path[depth++] = node;
  }
  for (; depth > 0 && is_before(get_first_item(*path[depth - 1])); --depth) {
    node = path[depth - 1];
  }
  successor = depth > 0 ? get_first_item(*path[depth - 1]) : std::string_view();
  return node;
}

bool is_subtree_consistent(const ItemNode* node) {
  if (node == nullptr) {
    return true;
  }
  ItemNode expected = *node;
  update_counters(&expected);
  return node->block.count_items() > 0 && node->item_count == expected.item_count &&
         node->memory_bytes == expected.memory_bytes && node->height == expected.height &&
         std::abs(get_height(node->left) - get_height(node->right)) <= 1 &&
         is_subtree_consistent(node->left) && is_subtree_consistent(node->right);
}

}  // namespace

void ItemNode::destroy_node(SlabAllocator& allocator, ItemNode* node) {
  node->block.free_storage(allocator);
  allocator.destroy_object(node);
}

ItemTree::~ItemTree() { SLOTKV_CHECK(root_ == nullptr); }

std::string_view ItemTree::get_item(size_t index) const {
  SLOTKV_CHECK(index < count_items());
  const auto [node, block_index] = find_node(root_, index);
  return node->block.get_items().get_item(block_index);
}

void ItemTree::overwrite_suffix(size_t index, std::string_view bytes) {
  const std::string_view item = get_item(index);
  std::ranges::copy(bytes, const_cast<char*>(item.data()) + item.size() - bytes.size());
}

IndexedItem ItemTree::find_partition_item(const ItemPredicate& is_before) const {
  std::string_view successor;  // The item that follows the block of `predecessor`.
  const ItemNode* predecessor = root_ == nullptr || is_before(get_first_item(*root_))
                                    ? root_
                                    : find_leading_subtree(root_, is_before, successor);
  if (predecessor == nullptr) {
    return {0, successor};
  }
  size_t end_index = predecessor->item_count - get_item_count(predecessor->right);
  for (const ItemNode* node = predecessor->right; node != nullptr;) {
    if (const std::string_view item = get_first_item(*node); is_before(item)) {
      predecessor = node;
      end_index += node->item_count - get_item_count(node->right);
      node = node->right;
    } else {
      successor = item;
      node = node->left;
    }
  }
  const ItemRange items = predecessor->block.get_items();
  const auto indexes = std::views::iota(size_t{1}, items.count_items());
  const size_t index =
      1 + (std::ranges::partition_point(
               indexes, [&](size_t other) { return is_before(items.get_item(other)); }) -
           indexes.begin());
  return {end_index - items.count_items() + index,
          index < items.count_items() ? items.get_item(index) : successor};
}

void ItemTree::visit_items(size_t first_index, size_t count, VisitOrder order,
                           const std::function<bool(std::string_view)>& visitor) const {
  SLOTKV_CHECK(count <= count_items() && first_index <= count_items() - count);
  const bool is_ascending = order == VisitOrder::kAscending;
  const size_t end_index = first_index + count;
  while (count > 0) {
    const auto [node, index] =
        find_node(root_, is_ascending ? end_index - count : first_index + count - 1);
    const ItemRange items = node->block.get_items();
    const size_t step_count =
        std::min(count, is_ascending ? items.count_items() - index : index + 1);
    for (size_t step = 0; step < step_count; ++step) {
      if (!visitor(items.get_item(is_ascending ? index + step : index - step))) {
        return;
      }
    }
    count -= step_count;
  }
}

ItemNode* ItemTree::create_node(ItemRange items) {
  auto* node = allocator_.create_object<ItemNode>();
  node->block.assign_items(allocator_, {items});
  return update_counters(node);
}

template <typename Function>
void ItemTree::modify_block(ItemNode& node, size_t index, const Function& modify) {
  const size_t old_count = node.block.count_items();
  const size_t old_bytes = node.block.get_memory_bytes();
  modify(node.block);
  // Both differences wrap around if the block has shrunk.
  const auto add_differences = [added_count = node.block.count_items() - old_count,
                                added_bytes =
                                    node.block.get_memory_bytes() - old_bytes](ItemNode& subtree) {
    subtree.item_count += added_count;
    subtree.memory_bytes += added_bytes;
  };
  find_node(root_, index, add_differences);
  add_differences(node);
}

void ItemTree::insert_range(size_t index, ItemRange items) {
  SLOTKV_CHECK(index <= count_items());
  if (root_ == nullptr) {
    root_ = create_node(items);
    return;
  }
  const bool is_at_end = index == 0 || index == count_items();
  const auto [neighbor, block_index] = find_node(root_, index);
  const ItemRange old_items = neighbor->block.get_items();
  if (can_share_block(old_items, items)) {
    return modify_block(*neighbor, index, [&](ItemBlock& block) {
      insert_into_block(allocator_, block, block_index, items, is_at_end);
    });
  }
  ItemNode* node = create_node(items);
  // The full block no longer needs its spare capacity.
  if (neighbor->block.get_memory_bytes() >
      SlabAllocator::get_block_bytes(old_items.get_encoded_bytes())) {
    modify_block(*neighbor, index,
                 [&](ItemBlock& block) { block.assign_items(allocator_, {old_items}); });
  }
  if (index == 0) {
    root_ = join_subtrees(nullptr, node, root_);
  } else if (index == count_items()) {
    root_ = join_subtrees(root_, node, nullptr);
  } else {
    insert_subtree(index, node);
  }
}

void ItemTree::insert_items(size_t index, std::span<const CollectionElement> elements) {
  std::array<char, kMaxBlockBytes> bytes;
  std::array<ItemRange::Offset, kMaxBlockItemCount> offsets;
  while (!elements.empty()) {
    ItemRange items;
    for (const CollectionElement& element : elements) {
      if (!can_share_block(items, ItemRange(element.name))) {
        break;
      }
      const size_t offset = offsets[items.count_items()] = items.get_bytes().size();
      // GCC would expand string_view::copy here to `rep movs`, which is slow for short items.
      std::copy_n(element.name.data(), element.name.size(), bytes.data() + offset);
      items = {{bytes.data(), offset + element.name.size()},
               reinterpret_cast<const char*>(offsets.data()),
               items.count_items() + 1};
    }
    if (items.count_items() == 0) {
      items = ItemRange(elements.front().name);
    }
    insert_range(index, items);
    index += items.count_items();
    elements = elements.subspan(items.count_items());
  }
}

ItemNode* ItemTree::extract_items(size_t index, size_t count) {
  SLOTKV_CHECK(count <= count_items() && index <= count_items() - count);
  if (count == 0) {
    return nullptr;
  }
  const auto [node, first_index] = find_node(root_, index);
  const ItemRange old_items = node->block.get_items();
  const size_t old_count = old_items.count_items();
  if (const size_t end_index = first_index + count; end_index <= old_count && count < old_count) {
    const ItemRange items = old_items.get_subrange(first_index, end_index);
    const bool leaves_small_block = old_count - count < kMaxBlockItemCount / kSmallBlockDivisor &&
                                    old_items.get_encoded_bytes() - items.get_encoded_bytes() <
                                        kMaxBlockBytes / kSmallBlockDivisor;
    const bool is_suffix = index + count == count_items();
    if (index == 0 || is_suffix || !leaves_small_block) {
      ItemNode* extracted = create_node(items);
      modify_block(*node, index, [&](ItemBlock& block) {
        if (index == 0) {
          block.keep_subrange(end_index, old_count);
        } else if (is_suffix) {
          block.keep_subrange(0, first_index);
        } else {
          block.assign_items(allocator_,
                             {old_items.get_prefix(first_index), old_items.get_suffix(end_index)});
        }
      });
      return extracted;
    }
  }
  const auto [left, remainder] = split_subtree(root_, index);
  const auto [extracted, right] = split_subtree(remainder, count);
  root_ = concatenate_subtrees(left, right);
  return extracted;
}

void ItemTree::insert_subtree(size_t index, ItemNode* subtree) {
  SLOTKV_CHECK(index <= count_items());
  const auto [left, right] = split_subtree(root_, index);
  root_ = concatenate_subtrees(concatenate_subtrees(left, subtree), right);
}

size_t ItemTree::compact_node(size_t index) {
  ItemNode* parent = nullptr;
  const auto [node, block_index] =
      find_node(root_, index, [&parent](ItemNode& ancestor) { parent = &ancestor; });
  ItemNode*& link = parent == nullptr ? root_ : parent->*(parent->left == node ? kLeft : kRight);
  link = allocator_.compact_object(node);
  link->block.compact_storage(allocator_);
  return index - block_index + link->block.count_items();
}

std::pair<ItemNode*, ItemNode*> ItemTree::split_subtree(ItemNode* subtree, size_t index) {
  if (index == 0) {
    return {nullptr, subtree};
  }
  if (index >= get_item_count(subtree)) {
    return {subtree, nullptr};
  }
  ItemNode* const left = subtree->left;
  ItemNode* const right = subtree->right;
  const size_t first_index = get_item_count(left);
  const size_t end_index = first_index + subtree->block.count_items();
  if (index <= first_index) {
    const auto [before, after] = split_subtree(left, index);
    return {before, join_subtrees(after, subtree, right)};
  }
  if (index >= end_index) {
    const auto [before, after] = split_subtree(right, index - end_index);
    return {join_subtrees(left, subtree, before), after};
  }
  ItemNode* suffix = create_node(subtree->block.get_items().get_suffix(index - first_index));
  subtree->block.assign_items(allocator_,
                              {subtree->block.get_items().get_prefix(index - first_index)});
  return {join_subtrees(left, subtree, nullptr), join_subtrees(nullptr, suffix, right)};
}

// A split can leave a small block on each side, and each of them has two neighbors.
ItemNode* ItemTree::concatenate_subtrees(ItemNode* left, ItemNode* right) {
  if (left == nullptr || right == nullptr) {
    return left == nullptr ? right : left;
  }
  ItemNode* const last_left_node = unlink_end_node(left, kRight);
  ItemNode* merged = nullptr;
  for (ItemNode* node : {unlink_end_node(left, kRight), last_left_node,
                         unlink_end_node(right, kLeft), unlink_end_node(right, kLeft)}) {
    if (merged == nullptr) {
      merged = node;
    } else if (node != nullptr &&
               can_share_block(merged->block.get_items(), node->block.get_items())) {
      merged->block.assign_items(allocator_, {merged->block.get_items(), node->block.get_items()});
      ItemNode::destroy_node(allocator_, node);
    } else if (node != nullptr) {
      left = join_subtrees(left, std::exchange(merged, node), nullptr);
    }
  }
  return join_subtrees(left, merged, right);
}

bool ItemTree::is_consistent() const { return is_subtree_consistent(root_); }

}  // namespace slotkv
