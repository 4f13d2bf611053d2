#pragma once

#include <cstddef>

namespace slotkv {

inline constexpr size_t kCacheLineBytes = 64;

// Starts loading all cache lines of `object`, so that their misses overlap. They go to the L2
// cache, which can hold a large object and has more outstanding misses than the L1 cache.
template <typename Object>
void prefetch_object(const Object& object) {
  const char* bytes = reinterpret_cast<const char*>(&object);
  for (size_t offset = 0; offset < sizeof(Object); offset += kCacheLineBytes) {
    __builtin_prefetch(bytes + offset, /*rw=*/0, /*locality=*/2);
  }
  asm volatile("");  // GCC otherwise removes the calls of a function that only prefetches.
}

}  // namespace slotkv
