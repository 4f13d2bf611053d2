#include "protocol/double_text.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstdint>

namespace slotkv {
namespace {

// `exponent` is the power of ten of the first of `digit_count` significant digits.
bool uses_fixed_notation(int digit_count, int exponent) {
  const int last_digit_exponent = exponent - digit_count + 1;
  if (last_digit_exponent >= 0) {
    return last_digit_exponent < 8;
  }
  return last_digit_exponent > -7 || std::abs(exponent) < 4;
}

char* encode_double(char* begin, char* limit, double value) {
  if (!std::isfinite(value) || value == 0) {
    return std::to_chars(begin, limit, value).ptr;
  }
  if (std::abs(value) <= 0x1p62 && value == static_cast<double>(static_cast<int64_t>(value))) {
    return std::to_chars(begin, limit, static_cast<int64_t>(value)).ptr;
  }
  char* end = std::to_chars(begin, limit, value, std::chars_format::scientific).ptr;
  char* marker = std::find(begin, end, 'e');
  const auto digit_count = std::count_if(begin, marker, [](char byte) { return byte >= '0'; });
  int exponent = 0;
  std::from_chars(marker + 2, end, exponent);
  if (uses_fixed_notation(static_cast<int>(digit_count), marker[1] == '-' ? -exponent : exponent)) {
    // std::chars_format::fixed would print a large value's exact digits instead of zeros.
    if (marker[1] == '+' && exponent >= digit_count) {
      return std::fill_n(std::remove(begin, marker, '.'), exponent - digit_count + 1, '0');
    }
    return std::to_chars(begin, limit, value, std::chars_format::fixed).ptr;
  }
  // std::to_chars pads the exponent to two digits.
  return marker[2] == '0' ? std::copy(marker + 3, end, marker + 2) : end;
}

}  // namespace

DoubleText::DoubleText(double value) {
  size_ = encode_double(buffer_.begin(), buffer_.end(), value) - buffer_.begin();
}

}  // namespace slotkv
