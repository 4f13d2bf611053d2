#pragma once

#include <optional>
#include <string_view>

#include "storage/allocator/slab_allocator.h"
#include "util/shared_bytes.h"

namespace slotkv {

class StringSnapshots;

// A string that is modified in place and grows geometrically.
class LargeString {
 public:
  explicit LargeString(SlabAllocator& allocator) : allocator_(allocator) {}
  LargeString(LargeString&& other) noexcept;
  ~LargeString();

  std::string_view get_view() const { return {data_, size_}; }
  size_t get_capacity() const { return capacity_; }
  size_t get_memory_bytes() const {
    return sizeof(LargeString) + SlabAllocator::get_block_bytes(capacity_);
  }

  // Returns the present contents. While a result exists, a write first copies the pages that it
  // overwrites, and destruction copies the contents, each once for all results.
  SharedBytes share_contents() const;

  // The cardinality of the HyperLogLog in this string. Any change of the contents discards it.
  std::optional<int64_t> find_cached_cardinality() const {
    return cached_cardinality_ >= 0 ? std::optional(cached_cardinality_) : std::nullopt;
  }
  void cache_cardinality(int64_t cardinality) const { cached_cardinality_ = cardinality; }

  // Fills any gap before `offset` with zero bytes. `bytes` may point into this string.
  void write_range(size_t offset, std::string_view bytes);
  // Replaces `count` existing bytes at `offset`. `bytes` must not point into this string.
  void splice_range(size_t offset, size_t count, std::string_view bytes);
  // Releases capacity that write_range would not have reserved for `new_size`.
  void truncate_to(size_t new_size);
  void reserve_capacity(size_t min_capacity);
  // Releases the capacity beyond both the contents and `max_capacity`.
  void limit_capacity(size_t max_capacity);
  // Moves the buffer if that helps to empty a slab.
  void compact_buffer();

 private:
  // Calls `modify`, which may move, grow or shrink the buffer. Of the present bytes, it changes or
  // removes only those in [offset, end_offset).
  void modify_contents(size_t offset, size_t end_offset, const auto& modify);
  // Moves the contents to a new buffer and the old buffer to the empty string `previous`.
  void reallocate_buffer(size_t new_capacity, LargeString& previous);

  SlabAllocator& allocator_;
  char* data_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
  mutable int64_t cached_cardinality_ = -1;
  mutable StringSnapshots* snapshots_ = nullptr;  // Owned by the results of share_contents.
};

}  // namespace slotkv
