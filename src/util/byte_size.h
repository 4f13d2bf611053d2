#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "util/result.h"

namespace slotkv {

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;
inline constexpr size_t kGiB = 1024 * kMiB;

// Parses a size with Valkey's units, in any letter case: b; k, m and g (powers of 1000); kb, mb
// and gb (powers of 1024).
Result<uint64_t> parse_byte_size(std::string_view text);

// Formats a size as INFO does: "512B", "1.50M".
std::string format_byte_size(uint64_t byte_count);

constexpr uint64_t subtract_saturating(uint64_t left, uint64_t right) {
  return left > right ? left - right : 0;
}

}  // namespace slotkv
