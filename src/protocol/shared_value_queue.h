#pragma once

#include <cstdint>
#include <list>
#include <vector>

#include "util/shared_bytes.h"

namespace slotkv {

// A part of a reply that was not copied. It precedes the buffered byte at `offset`.
struct SharedValue {
  uint64_t offset = 0;
  SharedBytes bytes;
};

// The shared values among a connection's unsent replies. The buffers hold all other bytes, which
// include the line end after each value, so the queue is empty whenever the buffers are.
class SharedValueQueue {
 public:
  bool empty() const { return values_.empty(); }
  // A partly sent value counts in full, because all of it stays in memory.
  size_t get_value_bytes() const { return value_bytes_; }

  // Empties `values`, whose offsets refer to a buffer that follows `preceding_bytes` unsent
  // buffered bytes.
  void append_values(std::vector<SharedValue>& values, size_t preceding_bytes);
  // Reports that `new_size` bytes replace the `old_size` buffered bytes after the first
  // `preceding_bytes`. Drops the values among those.
  void replace_range(size_t preceding_bytes, size_t old_size, size_t new_size);

  // Returns the unsent bytes in order, up to the end of `buffered` or of the `max_value_count`th
  // value, or less if values have several parts. `buffered` starts at the first unsent buffered
  // byte, and ends with a whole reply.
  std::vector<std::string_view> list_parts(std::string_view buffered, size_t max_value_count) const;
  // Reports that the first `sent_bytes` of the parts were sent. Returns how many were buffered.
  size_t consume_front(size_t sent_bytes);

 private:
  std::list<SharedValue> values_;  // Unlike a deque, an empty list allocates nothing.
  uint64_t front_offset_ = 0;      // Of the first unsent buffered byte.
  size_t front_sent_bytes_ = 0;    // Of the first value.
  size_t value_bytes_ = 0;
};

}  // namespace slotkv
