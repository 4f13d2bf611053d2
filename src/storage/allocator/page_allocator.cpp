#include "storage/allocator/page_allocator.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "util/byte_size.h"
#include "util/check.h"

namespace slotkv {
namespace {

constexpr size_t kMinMappingBytes = 2 * kMiB;

// The kernel's pages may be larger than 4 KiB, and shared with the neighboring blocks.
void discard_whole_pages(char* block, size_t block_bytes) {
  static const size_t kPageBytes = sysconf(_SC_PAGESIZE);
  const size_t head_bytes = -reinterpret_cast<uintptr_t>(block) % kPageBytes;
  if (block_bytes >= head_bytes + kPageBytes) {
    madvise(block + head_bytes, (block_bytes - head_bytes) / kPageBytes * kPageBytes,
            MADV_DONTNEED);
  }
}

}  // namespace

PageAllocator::~PageAllocator() {
  for (const std::span<char> mapping : mappings_) {
    munmap(mapping.data(), mapping.size());
  }
}

void* PageAllocator::allocate_block(size_t block_bytes) {
  FreeBlocks& blocks = free_blocks_[block_bytes];
  blocks.last_allocation_number = ++allocation_count_;
  if (!blocks.resident.empty()) {
    resident_free_bytes_ -= block_bytes;
  } else if (blocks.discarded.empty()) {
    map_blocks(block_bytes, blocks);
  }
  std::vector<char*>& source = blocks.resident.empty() ? blocks.discarded : blocks.resident;
  char* block = source.back();
  source.pop_back();
  return block;
}

void PageAllocator::free_block(void* block, size_t block_bytes) {
  free_blocks_[block_bytes].resident.push_back(static_cast<char*>(block));
  resident_free_bytes_ += block_bytes;
  while (resident_free_bytes_ > kMaxResidentFreeBytes) {
    discard_resident_block();
  }
}

void PageAllocator::map_blocks(size_t block_bytes, FreeBlocks& blocks) {
  const size_t mapping_bytes = (kMinMappingBytes + block_bytes - 1) / block_bytes * block_bytes;
  void* address =
      mmap(nullptr, mapping_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  SLOTKV_CHECK(address != MAP_FAILED);
  madvise(address, mapping_bytes, MADV_NOHUGEPAGE);  // khugepaged would refill discarded blocks.
  const std::span<char> mapping =
      mappings_.emplace_back(static_cast<char*>(address), mapping_bytes);
  for (size_t end_offset = mapping_bytes; end_offset > 0; end_offset -= block_bytes) {
    blocks.discarded.push_back(&mapping[end_offset - block_bytes]);
  }
}

// Takes the block size that was allocated least recently.
void PageAllocator::discard_resident_block() {
  auto& [block_bytes, blocks] = *std::ranges::min_element(free_blocks_, {}, [](const auto& item) {
    return std::pair(item.second.resident.empty(), item.second.last_allocation_number);
  });
  discard_whole_pages(blocks.discarded.emplace_back(blocks.resident.back()), block_bytes);
  blocks.resident.pop_back();
  resident_free_bytes_ -= block_bytes;
}

}  // namespace slotkv
