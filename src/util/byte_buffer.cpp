#include "util/byte_buffer.h"

namespace slotkv {

void ByteBuffer::reserve_tail(size_t byte_count) {
  constexpr size_t kMinCapacity = 256;
  const size_t required_capacity = size() + byte_count;
  const size_t consumed_bytes = begin_ - storage_;
  // Moving no more bytes than were consumed keeps compaction amortized constant per byte.
  if (required_capacity <= capacity() && size() <= consumed_bytes) {
    end_ = std::copy(begin_, end_, storage_);
    begin_ = storage_;
    return;
  }
  reallocate_storage(std::max({required_capacity, 2 * size(), kMinCapacity}));
}

void ByteBuffer::reallocate_storage(size_t new_capacity) {
  char* new_storage = new_capacity == 0 ? nullptr : new char[new_capacity];
  end_ = empty() ? new_storage : std::copy(begin_, end_, new_storage);
  delete[] storage_;
  storage_ = begin_ = new_storage;
  limit_ = new_storage + new_capacity;
}

}  // namespace slotkv
