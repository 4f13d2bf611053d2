#include "storage/entry_sequence.h"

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

// Returns the child that holds `index`, or the last child for the end index, and makes `index`
// relative to that child.
size_t find_child(const InnerNode& node, size_t& index) {
  size_t child_index = 0;
  for (; child_index + 1 < node.size() && index >= node[child_index].entry_count; ++child_index) {
    index -= node[child_index].entry_count;
  }
  return child_index;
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
  if (root_.node == nullptr) {
    return 0;
  }
  size_t index = 0;
  const Subtree* subtree = &root_;
  for (size_t height = height_; height > 0; --height) {
    const InnerNode& node = get_node<InnerNode>(*subtree);
    const auto next_child =
        std::partition_point(node.begin() + 1, node.end(),
                             [&](const Subtree& child) { return is_before(child.first_entry); });
    for (subtree = node.data(); subtree != &next_child[-1]; ++subtree) {
      index += subtree->entry_count;
    }
  }
  const LeafNode& leaf = get_node<LeafNode>(*subtree);
  return index + leaf.index_of(std::partition_point(leaf.begin(), leaf.end(), std::ref(is_before)));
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
      const InnerNode& node = get_node<InnerNode>(*subtree);
      subtree = &node[find_child(node, index)];
    }
    const LeafNode& leaf = get_node<LeafNode>(*subtree);
    const size_t step_count = std::min(count, is_ascending ? leaf.size() - index : index + 1);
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
  const size_t child_index = find_child(node, index);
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
  --subtree.entry_count;
  if (height == 0) {
    auto& leaf = get_node<LeafNode>(subtree);
    Entry* entry = leaf[index];
    leaf.erase(leaf.nth(index));
    subtree.first_entry = leaf.empty() ? nullptr : leaf.front();
    return entry;
  }
  auto& node = get_node<InnerNode>(subtree);
  const size_t child_index = find_child(node, index);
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
