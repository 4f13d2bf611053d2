#include "storage/collections/entry_sequence.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "util/check.h"

namespace slotkv {
namespace {

using Subtree = EntrySequence::Subtree;

// With its size field, a leaf fills a 512-byte block and an inner node a 1536-byte block.
constexpr size_t kMaxItemCount = 63;
constexpr size_t kMinItemCount = kMaxItemCount / 3;

template <typename Item>
using TreeNode = boost::container::static_vector<Item, kMaxItemCount>;
using LeafNode = TreeNode<Entry*>;
using InnerNode = TreeNode<Subtree>;

template <typename Node>
Node& get_node(const Subtree& subtree) {
  return *static_cast<Node*>(subtree.node);
}

Subtree summarize_node(LeafNode& node) { return {&node, node.size(), node.front()}; }

Subtree summarize_node(InnerNode& node) {
  Subtree subtree{&node, 0, node.front().first_entry};
  for (const Subtree& child : node) {
    subtree.entry_count += child.entry_count;
  }
  return subtree;
}

// Returns the child of the inner node `parent` that holds `index`, or the last child for the end
// index, and makes `index` relative to that child. Counts from the nearer end.
size_t find_child(const Subtree& parent, size_t& index) {
  const InnerNode& node = get_node<InnerNode>(parent);
  if (index < parent.entry_count / 2) {
    size_t child_index = 0;
    for (; index >= node[child_index].entry_count; ++child_index) {
      index -= node[child_index].entry_count;
    }
    return child_index;
  }
  size_t child_index = node.size() - 1;
  size_t first_index = parent.entry_count - node.back().entry_count;
  while (first_index > index) {
    first_index -= node[--child_index].entry_count;
  }
  index -= first_index;
  return child_index;
}

const Entry* get_first_entry(const Entry* entry) { return entry; }
const Entry* get_first_entry(const Subtree& subtree) { return subtree.first_entry; }

const Entry* get_last_entry(Subtree subtree, size_t height) {
  for (; height > 0; --height) {
    subtree = get_node<InnerNode>(subtree).back();
  }
  return get_node<LeafNode>(subtree).back();
}

// Returns the number of leading items whose first entry satisfies `is_before`. Each comparison
// reads another entry, so a binary search would wait for six cache misses in turn. This searches
// every eighth item and then the items between two of them, and waits once for each group.
template <typename Item>
size_t count_leading_items(const TreeNode<Item>& node,
                           const std::function<bool(const Entry*)>& is_before) {
  constexpr size_t kStride = 8;
  boost::container::static_vector<const Entry*, kStride> entries;
  const auto search_items = [&](size_t first_index, size_t end_index, size_t step) {
    entries.clear();
    for (size_t index = first_index; index < end_index; index += step) {
      prefetch_entry_key(entries.emplace_back(get_first_entry(node[index])));
    }
    return entries.index_of(
        std::partition_point(entries.begin(), entries.end(), std::ref(is_before)));
  };
  const size_t first_index = kStride * search_items(kStride - 1, node.size(), kStride);
  return first_index +
         search_items(first_index, std::min(first_index + kStride - 1, node.size()), 1);
}

void prefetch_leaf(const Subtree& leaf) {
  constexpr size_t kLineBytes = 64;
  for (size_t offset = 0; offset < sizeof(LeafNode); offset += kLineBytes) {
    prefetch_line(static_cast<const char*>(leaf.node) + offset);
  }
}

// Moves items between adjacent nodes until `left` has `left_size` of them.
template <typename Node>
void redistribute_items(Node& left, Node& right, size_t left_size) {
  if (left.size() > left_size) {
    right.insert(right.begin(), left.nth(left_size), left.end());
    left.erase(left.nth(left_size), left.end());
  } else {
    const auto moved_end = right.nth(left_size - left.size());
    left.insert(left.end(), right.begin(), moved_end);
    right.erase(right.begin(), moved_end);
  }
}

}  // namespace

EntrySequence::~EntrySequence() { SLOTKV_CHECK(root_.node == nullptr); }

template <typename Node>
Node& EntrySequence::create_node() {
  node_bytes_ += SlabAllocator::get_block_bytes(sizeof(Node));
  return *allocator_.create_object<Node>();
}

template <typename Node>
void EntrySequence::destroy_node(Node& node) {
  node_bytes_ -= SlabAllocator::get_block_bytes(sizeof(Node));
  allocator_.destroy_object(&node);
}

size_t EntrySequence::find_partition_index(
    const std::function<bool(const Entry*)>& is_before) const {
  // Queues and bulk changes work at the ends.
  if (root_.node == nullptr || !is_before(root_.first_entry)) {
    return 0;
  }
  if (is_before(get_last_entry(root_, height_))) {
    return count_entries();
  }
  size_t index = 0;
  const LeafNode& leaf = get_node<LeafNode>(find_partition_leaf(is_before, index));
  return index + count_leading_items(leaf, is_before);
}

size_t EntrySequence::find_entry_index(
    const Entry* entry, const std::function<bool(const Entry*)>& is_at_or_before) const {
  if (entry == get_front()) {
    return 0;
  }
  size_t index = 0;
  const LeafNode& leaf = get_node<LeafNode>(find_partition_leaf(is_at_or_before, index));
  return index + leaf.index_of(std::find(leaf.begin(), leaf.end(), entry));
}

const Entry* EntrySequence::get_back() const {
  return root_.node == nullptr ? nullptr : get_last_entry(root_, height_);
}

const Subtree& EntrySequence::find_partition_leaf(
    const std::function<bool(const Entry*)>& is_before, size_t& index) const {
  const Subtree* subtree = &root_;
  for (size_t height = height_; height > 0; --height) {
    const InnerNode& node = get_node<InnerNode>(*subtree);
    const size_t child_index = std::max<size_t>(count_leading_items(node, is_before), 1) - 1;
    for (subtree = node.data(); subtree != &node[child_index]; ++subtree) {
      index += subtree->entry_count;
    }
  }
  prefetch_leaf(*subtree);
  return *subtree;
}

void EntrySequence::visit_entries(size_t first_index, size_t count, VisitOrder order,
                                  const std::function<bool(const Entry&)>& visitor) const {
  SLOTKV_CHECK(count <= count_entries() && first_index <= count_entries() - count);
  const bool is_ascending = order == VisitOrder::kAscending;
  const size_t end_index = first_index + count;
  while (count > 0) {
    size_t index = is_ascending ? end_index - count : first_index + count - 1;
    const Subtree* subtree = &root_;
    for (size_t height = height_; height > 0; --height) {
      subtree = &get_node<InnerNode>(*subtree)[find_child(*subtree, index)];
    }
    const LeafNode& leaf = get_node<LeafNode>(*subtree);
    const size_t step_count = std::min(count, is_ascending ? leaf.size() - index : index + 1);
    for (size_t step = 0; step < step_count; ++step) {
      prefetch_entry_key(leaf[is_ascending ? index + step : index - step]);
    }
    for (size_t step = 0; step < step_count; ++step) {
      if (!visitor(*leaf[is_ascending ? index + step : index - step])) {
        return;
      }
    }
    count -= step_count;
  }
}

template <typename Item>
std::optional<Subtree> EntrySequence::insert_item(Subtree& subtree, size_t index, Item item) {
  auto& node = get_node<TreeNode<Item>>(subtree);
  node.insert(node.nth(index), item);
  std::optional<Subtree> sibling;
  if (node.size() == kMaxItemCount) {
    auto& right = create_node<TreeNode<Item>>();
    redistribute_items(node, right, kMaxItemCount / 2);
    sibling = summarize_node(right);
  }
  subtree = summarize_node(node);
  return sibling;
}

std::optional<Subtree> EntrySequence::insert_below(Subtree& subtree, size_t height, size_t index,
                                                   Entry* entry) {
  if (height == 0) {
    return insert_item(subtree, index, entry);
  }
  auto& node = get_node<InnerNode>(subtree);
  const size_t child_index = find_child(subtree, index);
  if (const auto sibling = insert_below(node[child_index], height - 1, index, entry)) {
    return insert_item(subtree, child_index + 1, *sibling);
  }
  subtree = {&node, subtree.entry_count + 1, node.front().first_entry};
  return std::nullopt;
}

void EntrySequence::insert_entry(size_t index, Entry* entry) {
  SLOTKV_CHECK(index <= count_entries());
  if (root_.node == nullptr) {
    root_.node = &create_node<LeafNode>();
  }
  if (const std::optional<Subtree> sibling = insert_below(root_, height_, index, entry)) {
    auto& node = create_node<InnerNode>();
    node.push_back(root_);
    node.push_back(*sibling);
    root_ = summarize_node(node);
    ++height_;
  }
}

void EntrySequence::replace_entry(size_t index, Entry* entry) {
  SLOTKV_CHECK(index < count_entries());
  Subtree* subtree = &root_;
  for (size_t height = height_; height > 0; --height) {
    if (index == 0) {
      subtree->first_entry = entry;
    }
    subtree = &get_node<InnerNode>(*subtree)[find_child(*subtree, index)];
  }
  auto& leaf = get_node<LeafNode>(*subtree);
  leaf[index] = entry;
  subtree->first_entry = leaf.front();
}

size_t EntrySequence::compact_nodes(size_t index) {
  size_t relative_index = index;
  Subtree* subtree = &root_;
  for (size_t height = height_; height > 0; --height) {
    subtree->node = allocator_.compact_object(&get_node<InnerNode>(*subtree));
    subtree = &get_node<InnerNode>(*subtree)[find_child(*subtree, relative_index)];
  }
  subtree->node = allocator_.compact_object(&get_node<LeafNode>(*subtree));
  return index - relative_index + subtree->entry_count;
}

// Merges an underfull child with a neighbor, or evens the two out.
template <typename Node>
void EntrySequence::rebalance_child(Subtree& parent, size_t child_index) {
  auto& children = get_node<InnerNode>(parent);
  if (get_node<Node>(children[child_index]).size() >= kMinItemCount) {
    return;
  }
  const size_t left_index = child_index == 0 ? 0 : child_index - 1;
  auto& left = get_node<Node>(children[left_index]);
  auto& right = get_node<Node>(children[left_index + 1]);
  const size_t item_count = left.size() + right.size();
  redistribute_items(left, right, item_count < kMaxItemCount ? item_count : item_count / 2);
  children[left_index] = summarize_node(left);
  if (right.empty()) {
    destroy_node(right);
    children.erase(children.nth(left_index + 1));
  } else {
    children[left_index + 1] = summarize_node(right);
  }
}

Entry* EntrySequence::erase_below(Subtree& subtree, size_t height, size_t index) {
  if (height == 0) {
    --subtree.entry_count;
    auto& leaf = get_node<LeafNode>(subtree);
    Entry* entry = leaf[index];
    leaf.erase(leaf.nth(index));
    subtree.first_entry = leaf.empty() ? nullptr : leaf.front();
    return entry;
  }
  auto& node = get_node<InnerNode>(subtree);
  const size_t child_index = find_child(subtree, index);
  --subtree.entry_count;
  Entry* entry = erase_below(node[child_index], height - 1, index);
  if (height == 1) {
    rebalance_child<LeafNode>(subtree, child_index);
  } else {
    rebalance_child<InnerNode>(subtree, child_index);
  }
  subtree.first_entry = node.front().first_entry;
  return entry;
}

Entry* EntrySequence::erase_entry(size_t index) {
  SLOTKV_CHECK(index < count_entries());
  Entry* entry = erase_below(root_, height_, index);
  if (root_.entry_count == 0) {
    destroy_node(get_node<LeafNode>(root_));
    root_ = {};
  } else if (height_ > 0 && get_node<InnerNode>(root_).size() == 1) {
    auto& node = get_node<InnerNode>(root_);
    root_ = node.front();
    destroy_node(node);
    --height_;
  }
  return entry;
}

}  // namespace slotkv
