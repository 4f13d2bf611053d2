#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace slotkv {

std::string format_erased(fmt::string_view pattern, fmt::format_args arguments);

// fmt::format, with the formatting engine compiled once instead of in each translation unit.
template <typename... Arguments>
std::string format_text(fmt::format_string<Arguments...> pattern, Arguments&&... arguments) {
  static_assert((!std::is_same_v<std::remove_cvref_t<Arguments>, long double> && ...),
                "fmt 9 misformats a long double, such as `duration / 1.0s`");
  return format_erased(pattern, fmt::make_format_args(arguments...));
}

constexpr char to_lower_ascii(char byte) {
  return byte >= 'A' && byte <= 'Z' ? static_cast<char>(byte + ('a' - 'A')) : byte;
}

constexpr bool equals_ignoring_case(std::string_view left, std::string_view right) {
  if (left.size() != right.size()) {
    return false;
  }
  for (size_t index = 0; index < left.size(); ++index) {
    if (to_lower_ascii(left[index]) != to_lower_ascii(right[index])) {
      return false;
    }
  }
  return true;
}

std::string to_lower_case(std::string_view text);
std::string to_upper_case(std::string_view text);

// Parses the canonical decimal form only: no spaces, plus sign, leading zeros or "-0".
std::optional<int64_t> parse_int64(std::string_view text);

// Makes untrusted `text` safe inside one reply line or log line: keeps its first `max_bytes` bytes
// and replaces control characters with spaces.
std::string sanitize_text(std::string_view text, size_t max_bytes = 128);

}  // namespace slotkv
