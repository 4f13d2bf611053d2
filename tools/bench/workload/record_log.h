#pragma once

#include <algorithm>
#include <boost/container/deque.hpp>
#include <cstddef>

#include "util/random.h"

namespace slotkv::bench {

// An append-only sequence that grows in blocks, so an append never pauses the load to copy.
template <typename Record>
using RecordLog =
    boost::container::deque<Record, void,
                            boost::container::deque_options_t<boost::container::block_size<4096>>>;

// Returns one of the last `window_size` indexes below `end`, which must be positive.
inline size_t draw_recent_index(Random& random, size_t end, size_t window_size) {
  return end - 1 - random.draw_below(std::min(end, window_size));
}

}  // namespace slotkv::bench
