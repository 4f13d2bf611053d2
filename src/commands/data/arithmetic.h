#pragma once

// Arithmetic on numbers that are stored as text.

#include <array>
#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

#include "commands/command_errors.h"

namespace slotkv {

class IntegerText {
 public:
  explicit IntegerText(int64_t value) {
    size_ = std::to_chars(digits_.begin(), digits_.end(), value).ptr - digits_.begin();
  }

  std::string_view get_view() const { return {digits_.data(), size_}; }

 private:
  std::array<char, 20> digits_;
  size_t size_;
};

inline Result<int64_t> add_integers(int64_t left, int64_t right) {
  int64_t sum = 0;
  if (__builtin_add_overflow(left, right, &sum)) [[unlikely]] {
    return make_error("ERR increment or decrement would overflow");
  }
  return sum;
}

// Returns the finite sum in fixed notation, with up to 17 decimals and no trailing zeros.
Result<std::string> format_float_sum(long double left, long double right);

}  // namespace slotkv
