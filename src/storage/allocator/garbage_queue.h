#pragma once

#include <vector>

#include "storage/table/entry_table.h"

namespace slotkv {

struct ItemNode;

// Owns unreachable entries, tables and list items, and frees them a bounded amount at a time.
class GarbageQueue {
 public:
  explicit GarbageQueue(StorageContext& context) : context_(context) {}
  GarbageQueue(const GarbageQueue&) = delete;
  GarbageQueue& operator=(const GarbageQueue&) = delete;
  ~GarbageQueue() { free_garbage(SIZE_MAX); }

  void push_garbage(Entry* entry);
  void push_garbage(EntryTable* table);
  void push_garbage(ItemNode* subtree);

  uint64_t get_memory_bytes() const { return memory_bytes_; }
  // Returns the number of steps performed. One step frees about one entry or list item.
  size_t free_garbage(size_t max_step_count);

 private:
  size_t free_last_entry();
  void drain_last_table();
  size_t free_last_item_node();

  StorageContext& context_;
  std::vector<Entry*> entries_;
  std::vector<EntryTable*> tables_;
  std::vector<ItemNode*> item_subtrees_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace slotkv
