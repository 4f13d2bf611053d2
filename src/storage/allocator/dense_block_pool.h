#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "storage/allocator/slab_allocator.h"

namespace slotkv {

// The only lasting reference to a block of a DenseBlockPool, which updates it when the block moves.
class MovableBlock {
 public:
  MovableBlock() = default;
  MovableBlock(const MovableBlock&) = delete;
  MovableBlock& operator=(const MovableBlock&) = delete;

  // Null without a block. Valid until the pool frees any block.
  void* get_data() const { return data_; }

 private:
  friend class DenseBlockPool;

  void* data_ = nullptr;
  uint32_t stack_index_ = 0;
};

// Allocates blocks with trivially copyable contents, and leaves no gaps between them: freeing a
// block moves the newest block of the same size to its address.
//
// The tables of all slots outgrow a size at about the same time and never need it again. Without
// these moves, the last few blocks of that size would keep all of its slabs resident.
class DenseBlockPool {
 public:
  explicit DenseBlockPool(SlabAllocator& allocator) : allocator_(allocator) {}

  // `byte_count` is equal in all calls for one block. Only `block` of allocate_block and `target`
  // must be null.
  void allocate_block(MovableBlock& block, size_t byte_count);
  void free_block(MovableBlock& block, size_t byte_count);
  void transfer_block(MovableBlock& source, MovableBlock& target, size_t byte_count);
  // Starts loading what free_block will read.
  void prefetch_free(const MovableBlock& block, size_t byte_count) const;
  // Moves the block if it is in a slab that other users of the allocator have partly freed.
  void compact_block(MovableBlock& block, size_t byte_count);

 private:
  SlabAllocator& allocator_;
  std::map<size_t, std::deque<MovableBlock*>> stacks_;  // By byte count, in allocation order.
};

}  // namespace slotkv
