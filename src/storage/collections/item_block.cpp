#include "storage/collections/item_block.h"

namespace slotkv {

void ItemBlock::assign_items(SlabAllocator& allocator, std::initializer_list<ItemRange> parts,
                             SpareCapacity spare) {
  size_t byte_count = spare.byte_count;
  size_t item_count = spare.item_count;
  for (const ItemRange& part : parts) {
    byte_count += part.get_bytes().size();
    item_count += part.count_items();
  }
  ItemBlock block;
  block.capacity_ = byte_count + item_count * sizeof(Offset);
  block.storage_ = static_cast<char*>(allocator.allocate_block(block.capacity_));
  block.bytes_position_ = spare.is_at_front ? spare.byte_count : 0;
  block.offsets_position_ =
      byte_count + (spare.is_at_front ? spare.item_count * sizeof(Offset) : 0);
  for (const ItemRange& part : parts) {
    block.append_items(part);
  }
  free_storage(allocator);
  *this = block;
}

void ItemBlock::free_storage(SlabAllocator& allocator) {
  if (storage_ != nullptr) {
    allocator.free_block(storage_, capacity_);
  }
}

void ItemBlock::append_items(ItemRange items) {
  const std::string_view bytes = items.get_bytes();
  bytes.copy(storage_ + bytes_position_ + byte_count_, bytes.size());
  items.store_offsets(storage_ + get_offsets_end(), get_items().get_first_offset() + byte_count_);
  byte_count_ += bytes.size();
  item_count_ += items.count_items();
}

bool ItemBlock::try_append_items(ItemRange items) {
  if (items.get_bytes().size() > get_gap_bytes() ||
      items.count_items() * sizeof(Offset) > capacity_ - get_offsets_end()) {
    return false;
  }
  append_items(items);
  return true;
}

bool ItemBlock::try_prepend_items(ItemRange items) {
  const std::string_view bytes = items.get_bytes();
  if (bytes.size() > bytes_position_ || items.count_items() * sizeof(Offset) > get_gap_bytes()) {
    return false;
  }
  const Offset first_offset = get_items().get_first_offset() - bytes.size();
  bytes_position_ -= bytes.size();
  offsets_position_ -= items.count_items() * sizeof(Offset);
  bytes.copy(storage_ + bytes_position_, bytes.size());
  items.store_offsets(storage_ + offsets_position_, first_offset);
  byte_count_ += bytes.size();
  item_count_ += items.count_items();
  return true;
}

void ItemBlock::keep_subrange(size_t first_index, size_t end_index) {
  const std::string_view bytes = get_items().get_subrange(first_index, end_index).get_bytes();
  bytes_position_ = bytes.data() - storage_;
  offsets_position_ += first_index * sizeof(Offset);
  byte_count_ = bytes.size();
  item_count_ = end_index - first_index;
}

}  // namespace slotkv
