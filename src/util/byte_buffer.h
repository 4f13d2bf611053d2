#pragma once

#include <algorithm>
#include <cstddef>
#include <string_view>
#include <utility>

namespace slotkv {

// A contiguous byte queue: append at the end, consume from the front. Appending invalidates views;
// consuming and truncating do not. Offsets are relative to the first unconsumed byte.
class ByteBuffer {
 public:
  ByteBuffer() = default;
  ByteBuffer(ByteBuffer&& other) noexcept { swap(other); }
  ByteBuffer& operator=(ByteBuffer&& other) noexcept {
    ByteBuffer(std::move(other)).swap(*this);
    return *this;
  }
  ~ByteBuffer() { delete[] storage_; }

  char* data() { return begin_; }
  size_t size() const { return end_ - begin_; }
  bool empty() const { return begin_ == end_; }
  size_t capacity() const { return limit_ - storage_; }
  std::string_view get_view() const { return {begin_, size()}; }

  // Returns room for at least `byte_count` bytes. commit_append adds those that were written.
  char* prepare_append(size_t byte_count) {
    if (static_cast<size_t>(limit_ - end_) < byte_count) [[unlikely]] {
      reserve_tail(byte_count);
    }
    return end_;
  }
  void commit_append(size_t byte_count) { end_ += byte_count; }

  // `bytes` must not point into this buffer.
  void append(std::string_view bytes) {
    end_ = std::copy_n(bytes.data(), bytes.size(), prepare_append(bytes.size()));
  }
  void push_back(char byte) {
    *prepare_append(1) = byte;
    ++end_;
  }

  void consume_front(size_t byte_count) {
    begin_ += byte_count;
    if (empty()) {
      clear();
    }
  }
  void truncate_to(size_t new_size) { end_ = begin_ + new_size; }
  void clear() { begin_ = end_ = storage_; }
  void shrink_to_fit() { reallocate_storage(size()); }

  void swap(ByteBuffer& other) noexcept {
    std::swap(storage_, other.storage_);
    std::swap(begin_, other.begin_);
    std::swap(end_, other.end_);
    std::swap(limit_, other.limit_);
  }

 private:
  void reserve_tail(size_t byte_count);
  void reallocate_storage(size_t new_capacity);

  char* storage_ = nullptr;
  char* begin_ = nullptr;
  char* end_ = nullptr;
  char* limit_ = nullptr;
};

}  // namespace slotkv
