#include "util/identifiers.h"

#include <charconv>

#include "util/random.h"
#include "util/text.h"

namespace slotkv {

std::string format_identifier(uint64_t value) {
  Random check_digits(value);
  const uint64_t middle = check_digits();
  return format_text("{:016x}{:016x}{:08x}", value, middle, check_digits() >> 32);
}

std::optional<uint64_t> parse_identifier(std::string_view text) {
  const std::string_view digits = text.substr(0, 16);
  uint64_t value = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), value, 16);
  if (!equals_ignoring_case(text, format_identifier(value))) {
    return std::nullopt;
  }
  return value;
}

}  // namespace slotkv
