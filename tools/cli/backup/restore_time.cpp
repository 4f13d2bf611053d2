#include "cli/backup/restore_time.h"

#include <fmt/chrono.h>

namespace slotkv::cli {

Result<UnixTime> parse_restore_time(std::string_view text) {
  constexpr size_t kMaxSecondDigitCount = 11;
  constexpr size_t kFractionDigitCount = 3;
  const std::string_view seconds = text.substr(0, text.find('.'));
  std::string fraction(text.substr(std::min(seconds.size() + 1, text.size())));
  fraction.resize(std::max(fraction.size(), kFractionDigitCount), '0');
  const std::string digits = std::string(seconds) + fraction;
  if (seconds.empty() || seconds.size() > kMaxSecondDigitCount ||
      fraction.size() > kFractionDigitCount ||
      digits.find_first_not_of("0123456789") != std::string::npos) {
    return make_error(
        "expected Unix seconds with at most three decimals, such as 1800000000.250, not '{}'",
        sanitize_text(text));
  }
  return make_unix_time(std::stoll(digits));
}

std::string format_unix_seconds(UnixTime time) {
  return format_text("{}.{:03}", to_unix_ms(time) / 1000, to_unix_ms(time) % 1000);
}

std::string describe_restore_time(UnixTime time) {
  return format_text("{} ({:%F %T} UTC)", format_unix_seconds(time),
                     fmt::gmtime(std::time_t{to_unix_ms(time) / 1000}));
}

}  // namespace slotkv::cli
