#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <new>
#include <span>
#include <utility>

#include "storage/allocator/page_allocator.h"
#include "util/clock.h"

namespace slotkv {

// Receives untouched memory that will be used soon, so that another thread can take its page
// faults.
using PrefaultHandler = std::function<void(std::span<char>)>;

// Allocates blocks of up to kMaxSlabBlockBytes from 64 KiB slabs, and larger ones as whole pages.
// Size classes are 4 bytes apart from 8 to 128 bytes and 8 apart up to 256, then 16 to each
// doubling, or eight for whole pages. A slab block is aligned to each power of two, up to 64, that
// divides its size class.
//
// An empty slab serves any size class, and an empty 2 MiB chunk of slabs is unmapped. Chunks use
// huge pages once the heap is large, except while the pages of one of their slabs are discarded.
// The sanitizer build uses malloc for every block.
class SlabAllocator {
 public:
  static constexpr size_t kMaxSlabBlockBytes = 10'240;

  SlabAllocator() = default;
  SlabAllocator(const SlabAllocator&) = delete;
  SlabAllocator& operator=(const SlabAllocator&) = delete;
  // Every block must have been freed.
  ~SlabAllocator();

  void set_prefault_handler(PrefaultHandler handler) { prefault_handler_ = std::move(handler); }

  // Returns the bytes that a request for `byte_count` bytes occupies: its size class and, above
  // 256 bytes, its share of the slab's remainder that is too small for another block.
  static size_t get_block_bytes(size_t byte_count) {
    const size_t class_bytes = round_to_size_class(byte_count);
    return byte_count <= 256 || byte_count > kMaxSlabBlockBytes
               ? class_bytes
               : kSlabShareBytes[class_bytes / kSlabShareStep];
  }

  // `byte_count` is positive, and equal in both calls. Aborts if the system is out of memory.
  void* allocate_block(size_t byte_count);
  void free_block(void* block, size_t byte_count);
  // Starts loading the slab header that freeing `block` will change. Any address is valid.
  static void prefetch_slab_header(const void* block);

  template <typename Object, typename... Arguments>
  Object* create_object(Arguments&&... arguments) {
    return new (allocate_block(sizeof(Object))) Object(std::forward<Arguments>(arguments)...);
  }
  template <typename Object>
  void destroy_object(Object* object) {
    object->~Object();
    free_block(object, sizeof(Object));
  }

  // The sum of get_block_bytes over all live blocks.
  uint64_t get_allocated_bytes() const { return allocated_bytes_; }
  size_t count_chunks() const { return chunk_count_; }
  // The free blocks of partly used slabs, which serve only their own size class.
  uint64_t get_free_block_bytes() const { return free_block_bytes_; }
  // The part of used slabs that get_block_bytes assigns to no block: less than 1% of them.
  uint64_t get_slab_tail_bytes() const { return slab_tail_bytes_; }
  uint64_t get_fragmented_bytes() const { return free_block_bytes_ + slab_tail_bytes_; }
  // Returns whether replacing `block` with a new allocation helps to empty a partly used slab.
  bool should_relocate(const void* block, size_t byte_count) const;
  // Both return the present address, which differs from the argument if should_relocate holds.
  void* compact_block(void* block, size_t byte_count);
  template <typename Object>
  Object* compact_object(Object* object) {
    if (should_relocate(object, sizeof(Object))) {
      destroy_object(std::exchange(object, create_object<Object>(std::move(*object))));
    }
    return object;
  }
  uint64_t get_surplus_slab_bytes() const;
  // Returns the pages of one surplus empty slab to the kernel, or false if there is none.
  bool discard_empty_slab();
  // Returns surplus prefaulted chunks to the kernel once the heap has stopped growing quickly.
  void discard_prefaulted_chunks(MonotonicTime now);

 private:
  struct Slab;
  struct Chunk;

  struct SlabList {
    Slab* head = nullptr;

    void push_slab(Slab& slab);
    void remove_slab(Slab& slab);
  };

  static constexpr size_t kSizeClassCount = 148;
  static constexpr size_t kSlabShareStep = 16;  // Divides each size class above 256 bytes.
  using SlabShareTable = std::array<uint16_t, kMaxSlabBlockBytes / kSlabShareStep + 1>;
  static const SlabShareTable kSlabShareBytes;

  static constexpr size_t round_to_size_class(size_t byte_count) {
    // A branch would be mispredicted for mixed sizes. The subtraction wraps around below 9.
    size_t step = size_t{4} << static_cast<int>(byte_count - 9 > 128 - 9);
    if (byte_count > 256) {
      step = std::bit_floor(byte_count - 1) / 16;
      if (byte_count > kMaxSlabBlockBytes) {
        step = std::max<size_t>(2 * step, 4096);
      }
    }
    return (byte_count + step - 1) & ~(step - 1);
  }

  Slab& acquire_slab(size_t class_bytes);
  void release_slab(Slab& slab);
  void unlink_empty_slab(Slab& slab);
  void reserve_chunks();
  bool has_grown_quickly_in_period() const;
  size_t compute_prefault_target_bytes() const;
  void request_prefaults();
  void add_chunk();
  void unmap_chunk(Chunk& chunk);

  uint64_t allocated_bytes_ = 0;
  uint64_t free_block_bytes_ = 0;
  uint64_t slab_tail_bytes_ = 0;
  std::array<SlabList, kSizeClassCount> partial_slabs_;  // Slabs with a free block.
  SlabList empty_slabs_;
  size_t empty_slab_count_ = 0;
  SlabList discarded_slabs_;  // Empty and not resident. Not part of empty_slab_count_.
  size_t chunk_count_ = 0;
  PrefaultHandler prefault_handler_;
  std::span<char> reserved_range_;  // Mapped for the next chunks.
  size_t prefaulted_bytes_ = 0;     // Its prefix that the handler has received.
  MonotonicTime growth_period_end_;
  uint64_t growth_period_start_bytes_ = 0;
  bool is_growing_quickly_ = false;  // In the current or the previous period.
  PageAllocator page_allocator_;
};

}  // namespace slotkv
