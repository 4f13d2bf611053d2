#include "storage/allocator/dense_block_pool.h"

#include <cstring>

#include "util/check.h"

namespace slotkv {

void DenseBlockPool::allocate_block(MovableBlock& block, size_t byte_count) {
  std::deque<MovableBlock*>& stack = stacks_[byte_count];
  SLOTKV_CHECK(block.data_ == nullptr && stack.size() <= UINT32_MAX);
  block.data_ = allocator_.allocate_block(byte_count);
  block.stack_index_ = stack.size();
  stack.push_back(&block);
}

void DenseBlockPool::free_block(MovableBlock& block, size_t byte_count) {
  std::deque<MovableBlock*>& stack = stacks_[byte_count];
  SLOTKV_CHECK(block.stack_index_ < stack.size() && stack[block.stack_index_] == &block);
  MovableBlock& newest = *stack.back();
  if (&newest != &block) {
    std::memcpy(block.data_, newest.data_, byte_count);
    std::swap(block.data_, newest.data_);
    newest.stack_index_ = block.stack_index_;
    stack[newest.stack_index_] = &newest;
  }
  stack.pop_back();
  allocator_.free_block(std::exchange(block.data_, nullptr), byte_count);
}

void DenseBlockPool::transfer_block(MovableBlock& source, MovableBlock& target, size_t byte_count) {
  SLOTKV_CHECK(source.data_ != nullptr && target.data_ == nullptr);
  target.data_ = std::exchange(source.data_, nullptr);
  target.stack_index_ = source.stack_index_;
  stacks_[byte_count][target.stack_index_] = &target;
}

void DenseBlockPool::prefetch_free(const MovableBlock& block, size_t byte_count) const {
  constexpr size_t kLineBytes = 64;
  const std::deque<MovableBlock*>& stack = stacks_.at(byte_count);
  __builtin_prefetch(static_cast<const void*>(&stack[block.stack_index_]));
  const char* newest_data = static_cast<const char*>(stack.back()->data_);
  for (size_t offset = 0; offset < byte_count; offset += kLineBytes) {
    __builtin_prefetch(newest_data + offset);
  }
}

void DenseBlockPool::compact_block(MovableBlock& block, size_t byte_count) {
  block.data_ = allocator_.compact_block(block.data_, byte_count);
}

}  // namespace slotkv
