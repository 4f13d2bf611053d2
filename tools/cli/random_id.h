#pragma once

#include <cstdint>
#include <random>

namespace slotkv::cli {

inline uint64_t draw_random_id() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

}  // namespace slotkv::cli
