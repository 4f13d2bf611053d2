#pragma once

#include <cstdint>
#include <limits>

namespace slotkv {

// SplitMix64. Equal seeds give equal sequences with every standard library, which the standard
// distributions do not guarantee. Not cryptographic.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

  uint64_t operator()() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  // Returns an integer in [0, bound).
  uint64_t draw_below(uint64_t bound) {
    return static_cast<uint64_t>((static_cast<__uint128_t>((*this)()) * bound) >> 64);
  }

  // Returns a number in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

  bool draw_boolean(double probability) { return draw_fraction() < probability; }

 private:
  uint64_t state_;
};

}  // namespace slotkv
