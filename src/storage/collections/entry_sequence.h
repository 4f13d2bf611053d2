#pragma once

#include <functional>

#include "storage/table/entry.h"

namespace slotkv {

// A sequence of entry pointers with logarithmic access, insertion and removal by index: a B+ tree
// whose inner nodes count the entries of each subtree. Does not own the entries.
class EntrySequence {
 public:
  // A reference to a node. Leaves are at height zero.
  struct Subtree {
    void* node = nullptr;
    size_t entry_count = 0;
    Entry* first_entry = nullptr;
  };

  explicit EntrySequence(SlabAllocator& allocator) : allocator_(allocator) {}
  EntrySequence(EntrySequence&& other) noexcept
      : allocator_(other.allocator_),
        root_(std::exchange(other.root_, {})),
        height_(other.height_),
        node_bytes_(other.node_bytes_) {}
  // The sequence must be empty.
  ~EntrySequence();

  size_t count_entries() const { return root_.entry_count; }
  size_t get_node_bytes() const { return node_bytes_; }

  // Returns the index of the first entry for which `is_before` is false, or count_entries().
  size_t find_partition_index(const std::function<bool(const Entry*)>& is_before) const;
  // Returns the index of the stored `entry`, the last for which `is_at_or_before` is true. Unlike
  // find_partition_index, it reads no entry of the leaf.
  size_t find_entry_index(const Entry* entry,
                          const std::function<bool(const Entry*)>& is_at_or_before) const;
  // Both return null if the sequence is empty.
  const Entry* get_front() const { return root_.first_entry; }
  const Entry* get_back() const;
  // Visits [first_index, first_index + count), from either end, until `visitor` returns false.
  void visit_entries(size_t first_index, size_t count, VisitOrder order,
                     const std::function<bool(const Entry&)>& visitor) const;

  // None of these reads any entry.
  void insert_entry(size_t index, Entry* entry);
  Entry* erase_entry(size_t index);
  void replace_entry(size_t index, Entry* entry);
  // Moves the nodes on the path to `index` out of partly used slabs. Returns the first index of the
  // next leaf.
  size_t compact_nodes(size_t index);

 private:
  template <typename Node>
  Node& create_node();
  template <typename Node>
  void destroy_node(Node& node);

  // Each returns the new right sibling of `subtree` if its node was split.
  template <typename Item>
  std::optional<Subtree> insert_item(Subtree& subtree, size_t index, Item item);
  std::optional<Subtree> insert_below(Subtree& subtree, size_t height, size_t index, Entry* entry);

  // Returns the leaf that has the partition point, and adds the entries before it to `index`.
  const Subtree& find_partition_leaf(const std::function<bool(const Entry*)>& is_before,
                                     size_t& index) const;

  Entry* erase_below(Subtree& subtree, size_t height, size_t index);
  template <typename Node>
  void rebalance_child(Subtree& parent, size_t child_index);

  SlabAllocator& allocator_;
  Subtree root_;
  size_t height_ = 0;
  size_t node_bytes_ = 0;
};

}  // namespace slotkv
