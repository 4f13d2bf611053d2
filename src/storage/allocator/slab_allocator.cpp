#include "storage/allocator/slab_allocator.h"

#include <sys/mman.h>
#include <unistd.h>

#include <bitset>
#include <cstdlib>
#include <cstring>

#include "util/byte_size.h"
#include "util/check.h"
#include "util/huge_page.h"

namespace slotkv {
namespace {

#ifdef SLOTKV_SANITIZE
constexpr bool kUsesSlabs = false;
#else
constexpr bool kUsesSlabs = true;
#endif

constexpr size_t kSlabBytes = 64 * kKiB;
constexpr size_t kChunkBytes = kHugePageBytes;
constexpr size_t kSlabsPerChunk = kChunkBytes / kSlabBytes;
// A huge page is resident as a whole, which a nearly empty node should not pay for.
constexpr size_t kSmallPageChunkCount = 2;
constexpr size_t kMaxResidentFreedBytes = 16 * kMiB;
constexpr size_t kMaxResidentEmptySlabCount = kMaxResidentFreedBytes / kSlabBytes;
constexpr Duration kGrowthPeriod = 100ms;
constexpr size_t kQuickGrowthBytes = 256 * kKiB;  // In one kGrowthPeriod.
const size_t kPageBytes = sysconf(_SC_PAGESIZE);

struct [[gnu::packed]] FreeBlock {
  FreeBlock* next;
};

constexpr size_t get_size_class(size_t block_bytes) {
  if (block_bytes <= 256) {
    return block_bytes / 4 - 1;
  }
  const size_t exponent = std::bit_width(block_bytes - 1) - 1;
  return 16 * (exponent - 5) + ((block_bytes - 1) >> (exponent - 4));
}

bool is_slab_block(size_t byte_count) {
  return kUsesSlabs && byte_count <= SlabAllocator::kMaxSlabBlockBytes;
}

size_t get_chunk_offset(const void* address) {
  return reinterpret_cast<uintptr_t>(address) % kChunkBytes;
}

}  // namespace

constinit const SlabAllocator::SlabShareTable SlabAllocator::kSlabShareBytes = [] {
  SlabShareTable shares{};
  for (size_t index = 1; index < shares.size(); ++index) {
    shares[index] = kSlabBytes / (kSlabBytes / (index * kSlabShareStep));
  }
  return shares;
}();

struct SlabAllocator::Slab {
  Slab* previous = nullptr;
  Slab* next = nullptr;
  FreeBlock* free_blocks = nullptr;
  uint32_t unused_offset = 0;  // Chunk offset of the first block that was never allocated.
  uint16_t used_block_count = 0;
  uint16_t block_count = 0;
};

// Occupies the start of its first slab.
struct alignas(64) SlabAllocator::Chunk {
  std::array<Slab, kSlabsPerChunk> slabs;
  size_t used_slab_count = 0;
  std::bitset<kSlabsPerChunk> is_slab_discarded;

  static Chunk& find_owner(void* address) {
    return *reinterpret_cast<Chunk*>(static_cast<char*>(address) - get_chunk_offset(address));
  }
};

void SlabAllocator::SlabList::push_slab(Slab& slab) {
  slab.previous = nullptr;
  slab.next = head;
  if (head != nullptr) {
    head->previous = &slab;
  }
  head = &slab;
}

void SlabAllocator::SlabList::remove_slab(Slab& slab) {
  (slab.previous != nullptr ? slab.previous->next : head) = slab.next;
  if (slab.next != nullptr) {
    slab.next->previous = slab.previous;
  }
}

SlabAllocator::~SlabAllocator() {
  static_assert(get_size_class(kMaxSlabBlockBytes) + 1 == kSizeClassCount);
  SLOTKV_CHECK(allocated_bytes_ == 0);
  for (const SlabList* slabs : {&empty_slabs_, &discarded_slabs_}) {
    while (slabs->head != nullptr) {
      unmap_chunk(Chunk::find_owner(slabs->head));
    }
  }
  if (!reserved_range_.empty()) {
    munmap(reserved_range_.data(), reserved_range_.size());
  }
}

void* SlabAllocator::allocate_block(size_t byte_count) {
  SLOTKV_CHECK(byte_count > 0);
  const size_t block_bytes = get_block_bytes(byte_count);
  allocated_bytes_ += block_bytes;
  if (!kUsesSlabs) {
    void* block = std::malloc(byte_count);
    SLOTKV_CHECK(block != nullptr);
    return block;
  }
  if (!is_slab_block(byte_count)) {
    return page_allocator_.allocate_block(block_bytes);
  }
  const size_t class_bytes = round_to_size_class(byte_count);
  SlabList& partial_slabs = partial_slabs_[get_size_class(class_bytes)];
  if (partial_slabs.head == nullptr) [[unlikely]] {
    partial_slabs.push_slab(acquire_slab(class_bytes));
  }
  Slab& slab = *partial_slabs.head;
  free_block_bytes_ -= block_bytes;
  if (++slab.used_block_count == slab.block_count) {
    partial_slabs.remove_slab(slab);
    if (const Slab* next = partial_slabs.head; next != nullptr && next->next != nullptr) {
      __builtin_prefetch(next->free_blocks);
      __builtin_prefetch(next->next);
    }
  }
  // Both paths start loading the memory of the next allocation.
  if (slab.free_blocks != nullptr) {
    FreeBlock* block = slab.free_blocks;
    slab.free_blocks = block->next;
    // Prefetching a null pointer would walk the page tables each time.
    __builtin_prefetch(block->next != nullptr ? block->next : block);
    return block;
  }
  char* block = reinterpret_cast<char*>(&Chunk::find_owner(&slab)) + slab.unused_offset;
  slab.unused_offset += class_bytes;
  __builtin_prefetch(block + class_bytes);
  __builtin_prefetch(block + 2 * class_bytes - 1);
  return block;
}

void SlabAllocator::prefetch_slab_header(const void* block) {
  const size_t offset = get_chunk_offset(block);
  __builtin_prefetch(static_cast<const char*>(block) - offset + offset / kSlabBytes * sizeof(Slab));
}

void SlabAllocator::free_block(void* block, size_t byte_count) {
  const size_t block_bytes = get_block_bytes(byte_count);
  allocated_bytes_ -= block_bytes;
  if (!kUsesSlabs) {
    return std::free(block);
  }
  if (!is_slab_block(byte_count)) {
    return page_allocator_.free_block(block, block_bytes);
  }
  SlabList& partial_slabs = partial_slabs_[get_size_class(round_to_size_class(byte_count))];
  Slab& slab = Chunk::find_owner(block).slabs[get_chunk_offset(block) / kSlabBytes];
  slab.free_blocks = new (block) FreeBlock{slab.free_blocks};
  free_block_bytes_ += block_bytes;
  if (slab.used_block_count == slab.block_count) {
    partial_slabs.push_slab(slab);
  }
  if (--slab.used_block_count == 0) [[unlikely]] {
    partial_slabs.remove_slab(slab);
    free_block_bytes_ -= slab.block_count * block_bytes;
    slab_tail_bytes_ -= kSlabBytes - slab.block_count * block_bytes;
    release_slab(slab);
  }
}

bool SlabAllocator::should_relocate(const void* block, size_t byte_count) const {
  if (!is_slab_block(byte_count)) {
    return !kUsesSlabs;  // Lets the sanitizer find pointers that outlive a relocation.
  }
  const size_t offset = get_chunk_offset(block);
  const auto* chunk = reinterpret_cast<const Chunk*>(static_cast<const char*>(block) - offset);
  const Slab& slab = chunk->slabs[offset / kSlabBytes];
  return slab.used_block_count < slab.block_count &&
         &slab != partial_slabs_[get_size_class(round_to_size_class(byte_count))].head;
}

void* SlabAllocator::compact_block(void* block, size_t byte_count) {
  if (should_relocate(block, byte_count)) {
    void* copy = std::memcpy(allocate_block(byte_count), block, byte_count);
    free_block(std::exchange(block, copy), byte_count);
  }
  return block;
}

uint64_t SlabAllocator::get_surplus_slab_bytes() const {
  return subtract_saturating(empty_slab_count_, kMaxResidentEmptySlabCount) * kSlabBytes;
}

bool SlabAllocator::discard_empty_slab() {
  static_assert(sizeof(Chunk) <= 4 * kKiB);
  if (empty_slab_count_ <= kMaxResidentEmptySlabCount) {
    return false;
  }
  Slab& slab = *empty_slabs_.head;
  unlink_empty_slab(slab);
  discarded_slabs_.push_slab(slab);
  Chunk& chunk = Chunk::find_owner(&slab);
  if (chunk.is_slab_discarded.none()) {
    madvise(&chunk, kChunkBytes, MADV_NOHUGEPAGE);  // khugepaged would make it resident again.
  }
  const size_t slab_index = &slab - chunk.slabs.data();
  chunk.is_slab_discarded[slab_index] = true;
  const size_t offset = std::max(slab_index * kSlabBytes, kPageBytes);
  madvise(reinterpret_cast<char*>(&chunk) + offset, (slab_index + 1) * kSlabBytes - offset,
          MADV_DONTNEED);
  return true;
}

void SlabAllocator::unlink_empty_slab(Slab& slab) {
  const Chunk& chunk = Chunk::find_owner(&slab);
  if (chunk.is_slab_discarded[&slab - chunk.slabs.data()]) {
    discarded_slabs_.remove_slab(slab);
  } else {
    empty_slabs_.remove_slab(slab);
    --empty_slab_count_;
  }
}

SlabAllocator::Slab& SlabAllocator::acquire_slab(size_t class_bytes) {
  if (empty_slabs_.head == nullptr && discarded_slabs_.head == nullptr) {
    add_chunk();
  }
  Slab& slab = *(empty_slabs_.head != nullptr ? empty_slabs_ : discarded_slabs_).head;
  unlink_empty_slab(slab);
  Chunk& chunk = Chunk::find_owner(&slab);
  ++chunk.used_slab_count;
  const size_t slab_index = &slab - chunk.slabs.data();
  slab.free_blocks = nullptr;
  slab.unused_offset = slab_index == 0 ? sizeof(Chunk) : slab_index * kSlabBytes;
  slab.block_count = ((slab_index + 1) * kSlabBytes - slab.unused_offset) / class_bytes;
  const size_t block_bytes = get_block_bytes(class_bytes);
  free_block_bytes_ += slab.block_count * block_bytes;
  slab_tail_bytes_ += kSlabBytes - slab.block_count * block_bytes;
  if (chunk.is_slab_discarded[slab_index] && chunk.is_slab_discarded.reset(slab_index).none()) {
    madvise(&chunk, kChunkBytes, MADV_HUGEPAGE);
  }
  if (chunk_count_ >= kSmallPageChunkCount && prefault_handler_) {
    request_prefaults();
  }
  return slab;
}

void SlabAllocator::release_slab(Slab& slab) {
  empty_slabs_.push_slab(slab);
  ++empty_slab_count_;
  Chunk& chunk = Chunk::find_owner(&slab);
  // One chunk's worth of empty slabs stays mapped, so that a steady load makes no system calls.
  if (--chunk.used_slab_count == 0 && empty_slab_count_ >= 2 * kSlabsPerChunk) {
    unmap_chunk(chunk);
  }
}

// mmap waits for the prefaults in progress, so one call maps many chunks.
void SlabAllocator::reserve_chunks() {
  constexpr size_t kMaxReservedChunkCount = 64;
  if (reserved_range_.empty()) {
    const size_t byte_count =
        std::clamp<size_t>(chunk_count_, 1, kMaxReservedChunkCount) * kChunkBytes;
    const int advice = chunk_count_ < kSmallPageChunkCount ? MADV_NOHUGEPAGE : MADV_HUGEPAGE;
    reserved_range_ = {map_aligned_pages(byte_count, advice), byte_count};
  }
}

// Returns the prefaulted bytes that make `lead_bytes` of unused memory resident. A small heap gets
// a whole chunk of lead only while it grows quickly, because that is a large share of its RSS.
size_t SlabAllocator::compute_prefault_target_bytes() const {
  constexpr size_t kMinLeadBytes = 512 * kKiB;
  constexpr size_t kMaxLeadBytes = 8 * kMiB;
  constexpr size_t kSmallHeapBytes = 64 * kMiB;
  const size_t heap_bytes = chunk_count_ * kChunkBytes;
  const size_t lead_bytes =
      is_growing_quickly_ ? std::max(kChunkBytes, heap_bytes / 24)
                          : kMinLeadBytes + subtract_saturating(heap_bytes, kSmallHeapBytes) / 16;
  return subtract_saturating(std::min(lead_bytes, kMaxLeadBytes), empty_slab_count_ * kSlabBytes);
}

bool SlabAllocator::has_grown_quickly_in_period() const {
  return allocated_bytes_ >= growth_period_start_bytes_ + kQuickGrowthBytes;
}

void SlabAllocator::discard_prefaulted_chunks(MonotonicTime now) {
  if (now < growth_period_end_) [[likely]] {
    return;
  }
  const bool was_growing_quickly =
      std::exchange(is_growing_quickly_, has_grown_quickly_in_period());
  growth_period_end_ = now + kGrowthPeriod;
  growth_period_start_bytes_ = allocated_bytes_;
  if (!was_growing_quickly || is_growing_quickly_) {
    return;
  }
  while (prefaulted_bytes_ >= compute_prefault_target_bytes() + kChunkBytes) {
    prefaulted_bytes_ -= kChunkBytes;
    madvise(reserved_range_.data() + prefaulted_bytes_, kChunkBytes, MADV_DONTNEED);
  }
}

void SlabAllocator::request_prefaults() {
  is_growing_quickly_ |= has_grown_quickly_in_period();
  reserve_chunks();
  for (; prefaulted_bytes_ < std::min(compute_prefault_target_bytes(), reserved_range_.size());
       prefaulted_bytes_ += kChunkBytes) {
    prefault_handler_(reserved_range_.subspan(prefaulted_bytes_, kChunkBytes));
  }
}

void SlabAllocator::add_chunk() {
  reserve_chunks();
  char* address = std::exchange(reserved_range_, reserved_range_.subspan(kChunkBytes)).data();
  prefaulted_bytes_ = subtract_saturating(prefaulted_bytes_, kChunkBytes);
  for (Slab& slab : (new (address) Chunk)->slabs) {
    empty_slabs_.push_slab(slab);
  }
  empty_slab_count_ += kSlabsPerChunk;
  ++chunk_count_;
}

void SlabAllocator::unmap_chunk(Chunk& chunk) {
  for (Slab& slab : chunk.slabs) {
    unlink_empty_slab(slab);
  }
  --chunk_count_;
  munmap(&chunk, kChunkBytes);
}

}  // namespace slotkv
