#include "commands/argument_parsing.h"

#include <cctype>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <string>

#include "util/glob.h"

namespace slotkv {

Result<int64_t> parse_bounded_integer(std::string_view text, int64_t min, int64_t max) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t value, parse_integer(text));
  if (value < min || value > max) {
    return make_error("ERR value is out of range, value must between {} and {}", min, max);
  }
  return value;
}

Result<size_t> parse_count(std::string_view text, int64_t min, std::string_view error) {
  const std::optional<int64_t> count = parse_int64(text);
  if (!count || *count < min) {
    return make_error("{}", error);
  }
  return static_cast<size_t>(*count);
}

Result<size_t> parse_limit(std::string_view text, std::string_view option_name) {
  const std::optional<int64_t> limit = parse_int64(text);
  if (!limit || *limit < 0) {
    return make_error("ERR {} can't be negative", option_name);
  }
  return convert_zero_to_unlimited(*limit);
}

Result<std::string_view> parse_pattern(std::string_view text) {
  if (text.size() > kMaxPatternBytes) {
    return make_error("ERR pattern exceeds the maximum size of {} bytes", kMaxPatternBytes);
  }
  return text;
}

Status check_database_index(std::string_view text) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t index, parse_bounded_integer(text, INT32_MIN, INT32_MAX));
  return index == 0 ? Status() : Error{"ERR DB index is out of range"};
}

Result<double> parse_double(std::string_view text, std::string_view error) {
  if (text.starts_with('+') && !text.starts_with("+-")) {
    text.remove_prefix(1);
  }
  double value = 0;
  const char* end = text.data() + text.size();
  const std::from_chars_result result = std::from_chars(text.data(), end, value);
  if (result.ec != std::errc() || result.ptr != end || std::isnan(value)) {
    return make_error("{}", error);
  }
  return value;
}

Result<long double> parse_long_double(std::string_view text, std::string_view error) {
  constexpr size_t kMaxTextBytes = 5 * 1024 - 1;  // Holds any value in fixed notation.
  if (text.empty() || text.size() > kMaxTextBytes ||
      std::isspace(static_cast<unsigned char>(text.front())) != 0) {
    return make_error("{}", error);
  }
  const std::string terminated(text);
  char* end = nullptr;
  errno = 0;
  const long double value = std::strtold(terminated.c_str(), &end);
  const bool is_out_of_range = errno == ERANGE && (value == 0 || std::isinf(value));
  if (end != terminated.data() + terminated.size() || is_out_of_range || std::isnan(value)) {
    return make_error("{}", error);
  }
  return value;
}

}  // namespace slotkv
