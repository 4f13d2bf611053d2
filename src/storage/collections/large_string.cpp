#include "storage/collections/large_string.h"

#include <algorithm>
#include <cstring>
#include <string>

#include "storage/table/entry.h"

namespace slotkv {

struct LargeString::Snapshot : std::enable_shared_from_this<Snapshot> {
  explicit Snapshot(const LargeString& string) : source(&string), view(string.get_view()) {}
  ~Snapshot() {
    if (source != nullptr) {
      source->snapshot_ = nullptr;
    }
  }

  const LargeString* source;  // Null once `view` refers to `copy`.
  std::string_view view;
  std::string copy;
};

LargeString::LargeString(LargeString&& other) noexcept
    : allocator_(other.allocator_),
      data_(std::exchange(other.data_, nullptr)),
      size_(other.size_),
      capacity_(other.capacity_),
      snapshot_(std::exchange(other.snapshot_, nullptr)) {
  if (snapshot_ != nullptr) {
    snapshot_->source = this;
  }
}

LargeString::~LargeString() {
  detach_snapshot();
  if (data_ != nullptr) {
    allocator_.free_block(data_, capacity_);
  }
}

SharedBytes LargeString::share_contents() const {
  const std::shared_ptr<Snapshot> snapshot =
      snapshot_ != nullptr ? snapshot_->shared_from_this() : std::make_shared<Snapshot>(*this);
  snapshot_ = snapshot.get();
  return {snapshot, &snapshot->view};
}

void LargeString::detach_snapshot() {
  cached_cardinality_ = -1;
  if (Snapshot* snapshot = std::exchange(snapshot_, nullptr)) {
    snapshot->source = nullptr;
    snapshot->view = snapshot->copy.assign(snapshot->view);
  }
}

void LargeString::write_range(size_t offset, std::string_view bytes) {
  detach_snapshot();
  const size_t end_offset = offset + bytes.size();
  LargeString previous(allocator_);  // Keeps a replaced buffer alive while `bytes` is read.
  if (end_offset > capacity_) {
    reallocate_buffer(std::max(end_offset, std::min(size_ + size_ / 4, kMaxValueBytes)), previous);
  }
  if (offset > size_) {
    std::fill(data_ + size_, data_ + offset, '\0');
  }
  if (!bytes.empty()) {
    std::memmove(data_ + offset, bytes.data(), bytes.size());
  }
  size_ = std::max(size_, end_offset);
}

void LargeString::truncate_to(size_t new_size) {
  detach_snapshot();
  size_ = new_size;
  if (capacity_ > size_ + size_ / 4) {
    LargeString previous(allocator_);
    reallocate_buffer(std::max<size_t>(size_, 1), previous);
  }
}

void LargeString::compact_buffer() {
  if (data_ != nullptr && capacity_ <= SlabAllocator::kMaxSlabBlockBytes &&
      allocator_.should_relocate(data_, capacity_)) {
    detach_snapshot();
    LargeString previous(allocator_);
    reallocate_buffer(capacity_, previous);
  }
}

void LargeString::reallocate_buffer(size_t new_capacity, LargeString& previous) {
  previous.capacity_ = std::exchange(capacity_, new_capacity);
  previous.data_ = std::exchange(data_, static_cast<char*>(allocator_.allocate_block(capacity_)));
  std::copy_n(previous.data_, size_, data_);
}

}  // namespace slotkv
