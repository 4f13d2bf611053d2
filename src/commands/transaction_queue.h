#pragma once

#include <cstddef>

namespace slotkv {

// One connection's MULTI queue and watched keys.
class TransactionQueue {
 public:
  bool is_open() const;
  size_t count_requests() const;
  size_t count_watches() const;
  size_t get_memory_bytes() const;

  void clear_watches();
  // Leaves MULTI and clears the watches.
  void reset();
};

}  // namespace slotkv
