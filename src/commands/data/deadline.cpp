#include "commands/data/deadline.h"

#include <algorithm>

#include "commands/argument_parsing.h"

namespace slotkv {

Result<UnixTime> parse_deadline(const CommandContext& context, std::string_view text,
                                TimeFormat format, int64_t min_value) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t value, parse_integer(text));
  const int64_t base_ms = format.is_relative ? to_unix_ms(context.now) : 0;
  int64_t unix_ms = 0;
  if (value < min_value || __builtin_mul_overflow(value, format.unit_ms, &unix_ms) ||
      __builtin_add_overflow(unix_ms, base_ms, &unix_ms)) {
    return make_error("ERR invalid expire time in '{}' command",
                      to_lower_case(context.arguments[0]));
  }
  return make_unix_time(std::clamp<int64_t>(unix_ms, 0, to_unix_ms(kNoDeadline) - 1));
}

}  // namespace slotkv
