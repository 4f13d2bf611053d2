#include "util/text.h"

#include <algorithm>
#include <charconv>

namespace slotkv {

std::string format_erased(fmt::string_view pattern, fmt::format_args arguments) {
  return fmt::vformat(pattern, arguments);
}

std::string to_lower_case(std::string_view text) {
  std::string result(text);
  std::ranges::transform(result, result.begin(), to_lower_ascii);
  return result;
}

std::string to_upper_case(std::string_view text) {
  std::string result(text);
  std::ranges::transform(result, result.begin(), [](char byte) {
    return byte >= 'a' && byte <= 'z' ? static_cast<char>(byte - ('a' - 'A')) : byte;
  });
  return result;
}

std::optional<int64_t> parse_int64(std::string_view text) {
  if (text.starts_with("-0") || (text.size() > 1 && text.front() == '0')) {
    return std::nullopt;
  }
  int64_t value = 0;
  const char* end = text.data() + text.size();
  const auto [parsed_end, error] = std::from_chars(text.data(), end, value);
  if (error != std::errc() || parsed_end != end) {
    return std::nullopt;
  }
  return value;
}

std::string sanitize_text(std::string_view text, size_t max_bytes) {
  std::string result(text.substr(0, max_bytes));
  std::ranges::replace_if(
      result, [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; }, ' ');
  return result;
}

}  // namespace slotkv
