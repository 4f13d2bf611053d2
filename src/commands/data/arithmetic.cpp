#include "commands/data/arithmetic.h"

#include <cmath>
#include <limits>

namespace slotkv {

Result<std::string> format_float_sum(long double left, long double right) {
  const long double sum = left + right;
  if (!std::isfinite(sum)) {
    return Error{"ERR increment would produce NaN or Infinity"};
  }
  constexpr int kDecimalCount = 17;
  std::array<char, std::numeric_limits<long double>::max_exponent10 + kDecimalCount + 4> buffer;
  std::string_view text(buffer.data(), std::to_chars(buffer.begin(), buffer.end(), sum,
                                                     std::chars_format::fixed, kDecimalCount)
                                           .ptr);
  text = text.substr(0, text.find_last_not_of('0') + 1);
  text.remove_suffix(text.ends_with('.') ? 1 : 0);
  return std::string(text == "-0" ? "0" : text);
}

}  // namespace slotkv
