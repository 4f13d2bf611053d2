#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <vector>

namespace slotkv {

// Allocates blocks of whole pages, and keeps at most kMaxResidentFreeBytes resident beyond the live
// blocks. malloc has no such bound: its padding and its freed pages grow with the heap.
//
// Each distinct block size has its own address ranges, which stay mapped. The caller must
// therefore round sizes to few classes.
class PageAllocator {
 public:
  static constexpr size_t kMaxResidentFreeBytes = size_t{32} << 20;

  PageAllocator() = default;
  PageAllocator(const PageAllocator&) = delete;
  PageAllocator& operator=(const PageAllocator&) = delete;
  ~PageAllocator();

  // `block_bytes` is a multiple of 4 KiB, and equal in both calls.
  void* allocate_block(size_t block_bytes);
  void free_block(void* block, size_t block_bytes);

 private:
  struct FreeBlocks {
    std::vector<char*> resident;
    std::vector<char*> discarded;
    size_t last_allocation_number = 0;
  };

  void map_blocks(size_t block_bytes, FreeBlocks& blocks);
  void discard_resident_block();

  std::map<size_t, FreeBlocks> free_blocks_;  // By block size.
  size_t resident_free_bytes_ = 0;
  size_t allocation_count_ = 0;
  std::vector<std::span<char>> mappings_;
};

}  // namespace slotkv
