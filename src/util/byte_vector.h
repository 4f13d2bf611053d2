#pragma once

// 128-bit vectors, which every supported processor has, and unaligned access to memory.

#include <cstdint>
#include <cstring>

namespace slotkv {

using ByteVector [[gnu::vector_size(16)]] = uint8_t;
using WordVector [[gnu::vector_size(16)]] = uint64_t;

template <typename Value>
Value load_unaligned(const void* address) {
  Value value;
  std::memcpy(&value, address, sizeof(value));
  return value;
}

template <typename Value>
void store_unaligned(void* address, Value value) {
  std::memcpy(address, &value, sizeof(value));
}

}  // namespace slotkv
