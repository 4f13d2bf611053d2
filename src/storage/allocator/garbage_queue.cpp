#include "storage/allocator/garbage_queue.h"

#include "storage/collections/large_collection.h"

namespace slotkv {

void GarbageQueue::push_garbage(Entry* entry) {
  memory_bytes_ += entry->get_memory_bytes();
  entries_.push_back(entry);
}

void GarbageQueue::push_garbage(EntryTable* table) {
  memory_bytes_ += table->get_memory_bytes();
  tables_.push_back(table);
}

void GarbageQueue::push_garbage(ItemNode* subtree) {
  memory_bytes_ += subtree->get_memory_bytes();
  item_subtrees_.push_back(subtree);
}

size_t GarbageQueue::free_garbage(size_t max_step_count) {
  constexpr size_t kMaxIdleCapacity = 16384;
  const uint64_t old_allocated_bytes = context_.allocator.get_allocated_bytes();
  size_t step_count = 0;
  while (step_count < max_step_count) {
    if (!item_subtrees_.empty()) {
      step_count += free_last_item_node();
    } else if (!entries_.empty()) {
      step_count += free_last_entry();
    } else if (!tables_.empty()) {
      drain_last_table();
      ++step_count;
    } else {
      break;
    }
  }
  memory_bytes_ -= old_allocated_bytes - context_.allocator.get_allocated_bytes();
  if (entries_.empty() && entries_.capacity() > kMaxIdleCapacity) {
    entries_.shrink_to_fit();
  }
  return step_count;
}

size_t GarbageQueue::free_last_entry() {
  Entry* entry = entries_.back();
  if (entry->is_large() && entry->get_type() != ValueType::kString) {
    LargeCollection& collection = entry->get_large_collection();
    if (ItemTree& items = collection.get_items(); items.count_items() > 0) {
      item_subtrees_.push_back(items.extract_items(0, items.count_items()));
    }
    if (const size_t step_count = collection.drain_elements(entries_)) {
      return step_count;
    }
  }
  entries_.pop_back();
  Entry::destroy_entry(context_, entry);
  return 1;
}

size_t GarbageQueue::free_last_item_node() {
  ItemNode* node = item_subtrees_.back();
  const size_t item_count = node->block.count_items();
  item_subtrees_.pop_back();
  for (ItemNode* child : {node->left, node->right}) {
    if (child != nullptr) {
      item_subtrees_.push_back(child);
    }
  }
  ItemNode::destroy_node(context_.allocator, node);
  return item_count;
}

void GarbageQueue::drain_last_table() {
  if (!tables_.back()->drain_segment(entries_)) {
    context_.allocator.destroy_object(tables_.back());
    tables_.pop_back();
  }
}

}  // namespace slotkv
