#pragma once

#include <span>
#include <string_view>

namespace slotkv {

// Returns the size of the concatenation of `parts`.
inline size_t count_part_bytes(std::span<const std::string_view> parts) {
  size_t byte_count = 0;
  for (const std::string_view part : parts) {
    byte_count += part.size();
  }
  return byte_count;
}

}  // namespace slotkv
