#include "storage/item_tree.h"

#include <algorithm>
#include <array>

#include "util/check.h"

namespace slotkv {
namespace {

// Each change copies a block. A single item may exceed the size limit.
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

size_t get_block_bytes(ItemRange items) {
  return SlabAllocator::get_block_bytes(items.get_encoded_bytes());
}

bool can_share_block(ItemRange first, ItemRange second) {
  return first.get_encoded_bytes() + second.get_encoded_bytes() <= kMaxBlockBytes &&
         first.count_items() + second.count_items() <= kMaxBlockItemCount;
}

void free_item_block(SlabAllocator& allocator, ItemRange items) {
  if (items.count_items() > 0) {
    allocator.free_block(const_cast<char*>(items.get_bytes().data()), items.get_encoded_bytes());
  }
}

ItemNode* update_counters(ItemNode* node) {
  node->height = 1 + std::max(get_height(node->left), get_height(node->right));
  node->item_count =
      get_item_count(node->left) + node->items.count_items() + get_item_count(node->right);
  node->memory_bytes = get_subtree_bytes(node->left) + get_subtree_bytes(node->right) +
                       SlabAllocator::get_block_bytes(sizeof(ItemNode)) +
                       get_block_bytes(node->items);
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

bool is_subtree_consistent(const ItemNode* node) {
  if (node == nullptr) {
    return true;
  }
  ItemNode expected = *node;
  update_counters(&expected);
  return node->items.count_items() > 0 && node->item_count == expected.item_count &&
         node->memory_bytes == expected.memory_bytes && node->height == expected.height &&
         std::abs(get_height(node->left) - get_height(node->right)) <= 1 &&
         is_subtree_consistent(node->left) && is_subtree_consistent(node->right);
}

}  // namespace

void ItemNode::destroy_node(SlabAllocator& allocator, ItemNode* node) {
  free_item_block(allocator, node->items);
  allocator.destroy_object(node);
}

ItemTree::~ItemTree() { SLOTKV_CHECK(root_ == nullptr); }

void ItemTree::visit_items(size_t first_index, size_t count, VisitOrder order,
                           const std::function<bool(std::string_view)>& visitor) const {
  SLOTKV_CHECK(count <= count_items() && first_index <= count_items() - count);
  const bool is_ascending = order == VisitOrder::kAscending;
  const size_t end_index = first_index + count;
  while (count > 0) {
    const auto [node, index] =
        find_node(root_, is_ascending ? end_index - count : first_index + count - 1);
    const ItemRange items = node->items;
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
  replace_block(*node, {items});
  return update_counters(node);
}

void ItemTree::replace_block(ItemNode& node, std::initializer_list<ItemRange> parts) {
  size_t byte_count = 0;
  size_t item_count = 0;
  for (const ItemRange& part : parts) {
    byte_count += part.get_bytes().size();
    item_count += part.count_items();
  }
  char* const block = static_cast<char*>(
      allocator_.allocate_block(byte_count + item_count * sizeof(ItemRange::Offset)));
  char* offsets = block + byte_count;
  size_t first_offset = 0;
  for (const ItemRange& part : parts) {
    offsets = part.store_offsets(offsets, first_offset);
    first_offset += part.get_bytes().copy(block + first_offset, byte_count);
  }
  free_item_block(allocator_, node.items);
  node.items = {{block, byte_count}, block + byte_count, item_count};
}

void ItemTree::replace_linked_block(ItemNode& node, size_t index,
                                    std::initializer_list<ItemRange> parts) {
  const ItemRange old_items = node.items;
  replace_block(node, parts);
  // Both differences wrap around if the block has shrunk.
  const size_t added_count = node.items.count_items() - old_items.count_items();
  const size_t added_bytes = get_block_bytes(node.items) - get_block_bytes(old_items);
  const auto add_differences = [&](ItemNode& subtree) {
    subtree.item_count += added_count;
    subtree.memory_bytes += added_bytes;
  };
  find_node(root_, index, add_differences);
  add_differences(node);
}

void ItemTree::insert_range(size_t index, ItemRange items) {
  SLOTKV_CHECK(index <= count_items());
  if (root_ != nullptr) {
    const auto [node, block_index] = find_node(root_, index);
    if (const ItemRange block = node->items; can_share_block(block, items)) {
      return replace_linked_block(
          *node, index, {block.get_prefix(block_index), items, block.get_suffix(block_index)});
    }
  }
  ItemNode* node = create_node(items);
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
      items = {{bytes.data(), offset + element.name.copy(&bytes[offset], kMaxBlockBytes)},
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
  const ItemRange block = node->items;
  if (const size_t end_index = first_index + count;
      end_index <= block.count_items() && count < block.count_items()) {
    const ItemRange items = block.get_subrange(first_index, end_index);
    const bool leaves_small_block =
        block.count_items() - count < kMaxBlockItemCount / kSmallBlockDivisor &&
        block.get_encoded_bytes() - items.get_encoded_bytes() < kMaxBlockBytes / kSmallBlockDivisor;
    if (!leaves_small_block || index == 0 || index + count == count_items()) {
      ItemNode* extracted = create_node(items);
      replace_linked_block(*node, index,
                           {block.get_prefix(first_index), block.get_suffix(end_index)});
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
  const size_t end_index = first_index + subtree->items.count_items();
  if (index <= first_index) {
    const auto [before, after] = split_subtree(left, index);
    return {before, join_subtrees(after, subtree, right)};
  }
  if (index >= end_index) {
    const auto [before, after] = split_subtree(right, index - end_index);
    return {join_subtrees(left, subtree, before), after};
  }
  ItemNode* suffix = create_node(subtree->items.get_suffix(index - first_index));
  replace_block(*subtree, {subtree->items.get_prefix(index - first_index)});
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
    } else if (node != nullptr && can_share_block(merged->items, node->items)) {
      replace_block(*merged, {merged->items, node->items});
      ItemNode::destroy_node(allocator_, node);
    } else if (node != nullptr) {
      left = join_subtrees(left, std::exchange(merged, node), nullptr);
    }
  }
  return join_subtrees(left, merged, right);
}

bool ItemTree::is_consistent() const { return is_subtree_consistent(root_); }

}  // namespace slotkv
