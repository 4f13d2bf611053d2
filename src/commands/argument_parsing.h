#pragma once

// Conversions of arguments and stored values, with Valkey's rules and error replies.

#include <cstdint>
#include <optional>
#include <string_view>

#include "commands/command_errors.h"
#include "commands/command_table.h"
#include "util/result.h"

namespace slotkv {

// Walks the options at the end of a request.
class OptionReader {
 public:
  OptionReader(Arguments arguments, size_t first_index)
      : remaining_(arguments.subspan(first_index)) {}

  bool has_more() const { return !remaining_.empty(); }
  Arguments get_remaining() const { return remaining_; }

  // Consumes the next argument if it is `keyword`, in any letter case, and at least `value_count`
  // arguments follow it.
  bool consume_keyword(std::string_view keyword, size_t value_count = 0) {
    if (remaining_.size() <= value_count || !equals_ignoring_case(remaining_.front(), keyword)) {
      return false;
    }
    remaining_ = remaining_.subspan(1);
    return true;
  }
  std::string_view consume_argument() {
    const std::string_view argument = remaining_.front();
    remaining_ = remaining_.subspan(1);
    return argument;
  }

 private:
  Arguments remaining_;
};

inline Result<int64_t> parse_integer(std::string_view text,
                                     std::string_view error = kNotIntegerError) {
  if (const std::optional<int64_t> value = parse_int64(text)) [[likely]] {
    return *value;
  }
  return make_error("{}", error);
}

// Parses an integer from `min` through `max`. The error names the bounds.
Result<int64_t> parse_bounded_integer(std::string_view text, int64_t min, int64_t max);
// Parses an integer of at least `min`. Any failure is `error`.
Result<size_t> parse_count(std::string_view text, int64_t min, std::string_view error);

inline size_t convert_zero_to_unlimited(size_t limit) { return limit == 0 ? SIZE_MAX : limit; }
// Parses the value of an option such as LIMIT, for which zero means no limit.
Result<size_t> parse_limit(std::string_view text, std::string_view option_name);

// Returns the glob `text` unless it is too long. Matching can take one step for each pair of a
// pattern byte and a key byte.
Result<std::string_view> parse_pattern(std::string_view text);

// Accepts only database 0.
Status check_database_index(std::string_view text);

// Both accept infinities. They refuse NaN, spaces, overflow and underflow to zero.
Result<double> parse_double(std::string_view text, std::string_view error = kNotFloatError);
Result<long double> parse_long_double(std::string_view text,
                                      std::string_view error = kNotFloatError);

}  // namespace slotkv
