#pragma once

#include <cstdint>
#include <string_view>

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

}  // namespace slotkv
