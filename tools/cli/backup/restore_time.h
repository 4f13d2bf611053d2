#pragma once

#include "util/clock.h"
#include "util/result.h"

namespace slotkv::cli {

// Parses Unix seconds with up to three decimals.
Result<UnixTime> parse_restore_time(std::string_view text);
// The inverse of parse_restore_time.
std::string format_unix_seconds(UnixTime time);
// Adds the date and time in UTC to that.
std::string describe_restore_time(UnixTime time);

}  // namespace slotkv::cli
