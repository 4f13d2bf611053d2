#include "commands/data/deadline.h"

#include <algorithm>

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

int64_t convert_deadline(ReadContext& context, UnixTime deadline, TimeFormat format) {
  if (deadline == kNoDeadline) {
    return -1;
  }
  context.uses_now |= format.is_relative;
  const int64_t base_ms = format.is_relative ? to_unix_ms(context.now) : 0;
  const uint64_t time_ms = std::max<int64_t>(to_unix_ms(deadline) - base_ms, 0);
  return static_cast<int64_t>((time_ms + format.unit_ms / 2) / format.unit_ms);
}

Result<DeadlineCondition> parse_deadline_condition(Arguments arguments) {
  DeadlineCondition condition;
  for (OptionReader reader(arguments, 3); reader.has_more();) {
    if (reader.consume_keyword("nx")) {
      condition.requires_persistent = true;
    } else if (reader.consume_keyword("xx")) {
      condition.requires_expiring = true;
    } else if (reader.consume_keyword("gt")) {
      condition.requires_later = true;
    } else if (reader.consume_keyword("lt")) {
      condition.requires_earlier = true;
    } else {
      return make_error("ERR Unsupported option {}", sanitize_text(reader.consume_argument()));
    }
  }
  if (condition.requires_persistent &&
      (condition.requires_expiring || condition.requires_later || condition.requires_earlier)) {
    return Error{"ERR NX and XX, GT or LT options at the same time are not compatible"};
  }
  if (condition.requires_later && condition.requires_earlier) {
    return Error{"ERR GT and LT options at the same time are not compatible"};
  }
  return condition;
}

}  // namespace slotkv
