#pragma once

#include <cstdint>
#include <initializer_list>
#include <string_view>

#include "storage/allocator/slab_allocator.h"
#include "util/byte_codec.h"

namespace slotkv {

// A view of consecutive list items: their concatenated bytes, and a 16-bit start offset for each.
// Only the differences of the offsets modulo 2^16 matter, and the last item may have any size.
class ItemRange {
 public:
  using Offset = uint16_t;

  ItemRange() = default;
  explicit ItemRange(std::string_view item) : ItemRange(item, "\0", 1) {}
  ItemRange(std::string_view bytes, const char* offsets, size_t item_count)
      : bytes_(bytes.data()),
        offsets_(offsets),
        byte_count_(bytes.size()),
        item_count_(item_count) {}

  size_t count_items() const { return item_count_; }
  std::string_view get_bytes() const { return {bytes_, byte_count_}; }
  size_t get_encoded_bytes() const { return byte_count_ + item_count_ * sizeof(Offset); }

  std::string_view get_item(size_t index) const {
    return get_subrange(index, index + 1).get_bytes();
  }
  ItemRange get_prefix(size_t end_index) const { return get_subrange(0, end_index); }
  ItemRange get_suffix(size_t first_index) const { return get_subrange(first_index, item_count_); }
  ItemRange get_subrange(size_t first_index, size_t end_index) const {
    return {{bytes_ + get_start(first_index), bytes_ + get_start(end_index)},
            offsets_ + first_index * sizeof(Offset),
            end_index - first_index};
  }

  Offset get_first_offset() const { return item_count_ == 0 ? 0 : load_offset(0); }
  // Writes the offsets, shifted so that they start at `first_offset`.
  void store_offsets(char* output, Offset first_offset) const {
    const Offset shift = first_offset - get_first_offset();
    for (size_t index = 0; index < item_count_; ++index) {
      store_fixed<Offset>(output + index * sizeof(Offset), load_offset(index) + shift);
    }
  }

 private:
  Offset load_offset(size_t index) const {
    return load_fixed<Offset>(offsets_ + index * sizeof(Offset));
  }
  size_t get_start(size_t index) const {
    return index == item_count_ ? byte_count_
                                : static_cast<Offset>(load_offset(index) - load_offset(0));
  }

  const char* bytes_ = nullptr;
  const char* offsets_ = nullptr;
  uint32_t byte_count_ = 0;
  uint32_t item_count_ = 0;
};

// Stores an ItemRange in one allocation: the bytes, then the offsets. Unused space on either side
// of each lets a queue push and pop without copying the block. The owner must call free_storage.
class ItemBlock {
 public:
  struct SpareCapacity {
    size_t byte_count;
    size_t item_count;
    bool is_at_front;
  };

  ItemRange get_items() const {
    return {{storage_ + bytes_position_, byte_count_}, storage_ + offsets_position_, item_count_};
  }
  size_t count_items() const { return item_count_; }
  size_t get_memory_bytes() const { return SlabAllocator::get_block_bytes(capacity_); }

  // Moves to a new allocation with the concatenation of `parts`, which may point into the old one.
  void assign_items(SlabAllocator& allocator, std::initializer_list<ItemRange> parts,
                    SpareCapacity spare = {});
  void free_storage(SlabAllocator& allocator);
  void compact_storage(SlabAllocator& allocator) {
    storage_ = static_cast<char*>(allocator.compact_block(storage_, capacity_));
  }

  // None of these moves a stored item. The first two fail if the unused space is too small.
  bool try_append_items(ItemRange items);
  bool try_prepend_items(ItemRange items);
  void keep_subrange(size_t first_index, size_t end_index);

 private:
  using Offset = ItemRange::Offset;

  size_t get_gap_bytes() const { return offsets_position_ - bytes_position_ - byte_count_; }
  size_t get_offsets_end() const { return offsets_position_ + item_count_ * sizeof(Offset); }
  void append_items(ItemRange items);

  char* storage_ = nullptr;
  uint32_t capacity_ = 0;
  uint32_t bytes_position_ = 0;
  uint32_t byte_count_ = 0;
  uint32_t offsets_position_ = 0;
  uint32_t item_count_ = 0;
};

}  // namespace slotkv
