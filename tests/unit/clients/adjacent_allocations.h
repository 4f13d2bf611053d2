#pragma once

namespace slotkv {

// While it exists, new[] returns consecutive blocks without headers, as a slab allocator does.
class AdjacentAllocations {
 public:
  AdjacentAllocations();
  AdjacentAllocations(const AdjacentAllocations&) = delete;
  AdjacentAllocations& operator=(const AdjacentAllocations&) = delete;
  ~AdjacentAllocations();
};

}  // namespace slotkv
