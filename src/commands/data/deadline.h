#pragma once

#include <cstdint>
#include <string_view>

#include "commands/argument_parsing.h"
#include "commands/command_context.h"

namespace slotkv {

// How an argument or a reply expresses a deadline.
struct TimeFormat {
  int64_t unit_ms = 1;
  bool is_relative = false;  // To the command's instant, instead of the Unix epoch.

  friend bool operator==(const TimeFormat&, const TimeFormat&) = default;
};

inline constexpr TimeFormat kRelativeSeconds{1000, true};
inline constexpr TimeFormat kRelativeMilliseconds{1, true};
inline constexpr TimeFormat kUnixSeconds{1000, false};
inline constexpr TimeFormat kUnixMilliseconds{1, false};

// Converts `text`, an integer of at least `min_value`, to a deadline, which may be in the past. It
// is never before the epoch and never kNoDeadline.
Result<UnixTime> parse_deadline(const CommandContext& context, std::string_view text,
                                TimeFormat format, int64_t min_value = 1);

// Returns the reply of TTL and its variants for `deadline`: -1 for kNoDeadline.
int64_t convert_deadline(ReadContext& context, UnixTime deadline, TimeFormat format);

struct DeadlineCondition {
  bool requires_persistent = false;  // NX
  bool requires_expiring = false;    // XX
  bool requires_later = false;       // GT
  bool requires_earlier = false;     // LT

  // kNoDeadline is later than every deadline.
  bool allows_change(UnixTime old_deadline, UnixTime new_deadline) const {
    return (!requires_persistent || old_deadline == kNoDeadline) &&
           (!requires_expiring || old_deadline != kNoDeadline) &&
           (!requires_later || new_deadline > old_deadline) &&
           (!requires_earlier || new_deadline < old_deadline);
  }
};

// Parses the options after `name key time`.
Result<DeadlineCondition> parse_deadline_condition(Arguments arguments);

struct DeadlineOption {
  enum class Kind : uint8_t { kKeep, kPersist, kExplicit };

  Kind kind = Kind::kKeep;
  TimeFormat format;
  std::string_view text;

  bool contradicts_option(const DeadlineOption& other) const {
    return kind != other.kind || format != other.format;
  }
};

// Consumes EX, PX, EXAT, PXAT, and KEEPTTL of an assignment or otherwise PERSIST, if one is next.
[[gnu::always_inline]] inline std::optional<DeadlineOption> consume_deadline_option(
    OptionReader& reader, bool is_assignment) {
  using enum DeadlineOption::Kind;
  if (reader.consume_keyword("ex", 1)) {
    return {{kExplicit, kRelativeSeconds, reader.consume_argument()}};
  }
  if (reader.consume_keyword("px", 1)) {
    return {{kExplicit, kRelativeMilliseconds, reader.consume_argument()}};
  }
  if (reader.consume_keyword("exat", 1)) {
    return {{kExplicit, kUnixSeconds, reader.consume_argument()}};
  }
  if (reader.consume_keyword("pxat", 1)) {
    return {{kExplicit, kUnixMilliseconds, reader.consume_argument()}};
  }
  if (!is_assignment && reader.consume_keyword("persist")) {
    return {{kPersist}};
  }
  if (is_assignment && reader.consume_keyword("keepttl")) {
    return {{kKeep}};
  }
  return std::nullopt;
}

}  // namespace slotkv
