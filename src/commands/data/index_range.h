#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "storage/collections/collection_view.h"

namespace slotkv {

// Consecutive indexes of a list or ranks of a sorted set.
struct IndexRange {
  size_t first = 0;
  size_t count = 0;

  size_t get_end() const { return first + count; }

  // Returns up to `max_count` indexes that follow the first `offset` in `order`.
  IndexRange get_part(VisitOrder order, size_t offset, size_t max_count) const {
    offset = std::min(offset, count);
    const size_t part_count = std::min(max_count, count - offset);
    return {order == VisitOrder::kAscending ? first + offset : get_end() - offset - part_count,
            part_count};
  }
};

// Returns the existing indexes from `first` through `last`. A negative one counts from the end.
inline IndexRange clamp_index_range(int64_t first, int64_t last, size_t element_count) {
  const auto size = static_cast<int64_t>(element_count);
  first = std::max<int64_t>(first < 0 ? size + first : first, 0);
  last = std::min(last < 0 ? size + last : last, size - 1);
  if (first > last) {
    return {};
  }
  return {static_cast<size_t>(first), static_cast<size_t>(last - first + 1)};
}

// Returns up to `max_count` indexes at the end from which `order` starts.
inline IndexRange get_leading_range(VisitOrder order, size_t max_count, size_t element_count) {
  return IndexRange{0, element_count}.get_part(order, 0, max_count);
}

}  // namespace slotkv
