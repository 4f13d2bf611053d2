#pragma once

#include <array>
#include <cstddef>
#include <string_view>

namespace slotkv {

// The shortest decimal text that parses back to a double, in Valkey's notation: "3", "0.25",
// "1e+30", "1.5e-9", "inf".
class DoubleText {
 public:
  explicit DoubleText(double value);

  std::string_view get_view() const { return {buffer_.data(), size_}; }

 private:
  std::array<char, 32> buffer_;
  size_t size_;
};

}  // namespace slotkv
