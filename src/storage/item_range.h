#pragma once

#include <cstdint>
#include <string_view>

#include "util/byte_codec.h"

namespace slotkv {

// A view of consecutive list items: their concatenated bytes, and a 16-bit start offset for each.
// Only the differences of the offsets matter, and the last item may have any size.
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

  // Writes the offsets of a copy whose bytes start at `first_offset`. Returns the end of the
  // output.
  char* store_offsets(char* output, size_t first_offset) const {
    const char* const input = offsets_;
    const size_t byte_count = item_count_ * sizeof(Offset);
    const Offset shift = item_count_ == 0 ? 0 : first_offset - load_offset(0);
    for (size_t position = 0; position < byte_count; position += sizeof(Offset)) {
      store_fixed<Offset>(output + position, load_fixed<Offset>(input + position) + shift);
    }
    return output + byte_count;
  }

 private:
  size_t load_offset(size_t index) const {
    return load_fixed<Offset>(offsets_ + index * sizeof(Offset));
  }
  size_t get_start(size_t index) const {
    return index == item_count_ ? byte_count_ : load_offset(index) - load_offset(0);
  }

  const char* bytes_ = nullptr;
  const char* offsets_ = nullptr;
  uint32_t byte_count_ = 0;
  uint32_t item_count_ = 0;
};

}  // namespace slotkv
