#include "storage/collections/large_string.h"

#include <algorithm>
#include <cstring>
#include <string>

#include "storage/collections/string_snapshots.h"
#include "storage/table/entry.h"

namespace slotkv {

LargeString::LargeString(LargeString&& other) noexcept
    : allocator_(other.allocator_),
      data_(std::exchange(other.data_, nullptr)),
      size_(other.size_),
      capacity_(other.capacity_),
      snapshots_(std::exchange(other.snapshots_, nullptr)) {
  if (snapshots_ != nullptr) {
    snapshots_->set_link(snapshots_);
  }
}

LargeString::~LargeString() {
  if (snapshots_ != nullptr) {
    snapshots_->preserve_contents();
  }
  if (data_ != nullptr) {
    allocator_.free_block(data_, capacity_);
  }
}

SharedBytes LargeString::share_contents() const {
  if (snapshots_ != nullptr) {
    return snapshots_->take_snapshot();
  }
  const auto snapshots = std::make_shared<StringSnapshots>();
  snapshots->set_link(snapshots_);
  snapshots->set_contents(get_view());
  return snapshots->take_snapshot();
}

void LargeString::modify_contents(size_t offset, size_t end_offset, const auto& modify) {
  cached_cardinality_ = -1;
  if (snapshots_ == nullptr) {
    return modify();
  }
  snapshots_->preserve_range(offset, end_offset);
  modify();
  snapshots_->set_contents(get_view());
}

void LargeString::write_range(size_t offset, std::string_view bytes) {
  const size_t end_offset = offset + bytes.size();
  modify_contents(offset, end_offset, [&] {
    LargeString previous(allocator_);  // Keeps a replaced buffer alive while `bytes` is read.
    if (end_offset > capacity_) {
      reallocate_buffer(std::max(end_offset, std::min(size_ + size_ / 4, kMaxValueBytes)),
                        previous);
    }
    if (offset > size_) {
      std::fill(data_ + size_, data_ + offset, '\0');
    }
    if (!bytes.empty()) {
      std::memmove(data_ + offset, bytes.data(), bytes.size());
    }
    size_ = std::max(size_, end_offset);
  });
}

void LargeString::splice_range(size_t offset, size_t count, std::string_view bytes) {
  const size_t new_size = size_ - count + bytes.size();
  write_range(offset + bytes.size(), get_view().substr(offset + count));
  write_range(offset, bytes);
  truncate_to(new_size);
}

void LargeString::truncate_to(size_t new_size) {
  modify_contents(new_size, size_, [&] { size_ = new_size; });
  if (capacity_ > size_ + size_ / 4) {
    limit_capacity(0);
  }
}

void LargeString::reserve_capacity(size_t min_capacity) {
  if (min_capacity > capacity_) {
    LargeString previous(allocator_);
    modify_contents(0, 0, [&] { reallocate_buffer(min_capacity, previous); });
  }
}

void LargeString::limit_capacity(size_t max_capacity) {
  if (const size_t capacity = std::max({size_, max_capacity, size_t{1}}); capacity < capacity_) {
    LargeString previous(allocator_);
    modify_contents(0, 0, [&] { reallocate_buffer(capacity, previous); });
  }
}

void LargeString::compact_buffer() {
  if (data_ != nullptr && capacity_ <= SlabAllocator::kMaxSlabBlockBytes &&
      allocator_.should_relocate(data_, capacity_)) {
    LargeString previous(allocator_);
    modify_contents(0, 0, [&] { reallocate_buffer(capacity_, previous); });
  }
}

void LargeString::reallocate_buffer(size_t new_capacity, LargeString& previous) {
  previous.capacity_ = std::exchange(capacity_, new_capacity);
  previous.data_ = std::exchange(data_, static_cast<char*>(allocator_.allocate_block(capacity_)));
  std::copy_n(previous.data_, size_, data_);
}

}  // namespace slotkv
