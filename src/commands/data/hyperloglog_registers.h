#pragma once

// The HyperLogLog algorithm, with the parameters and the hash function of Redis and Valkey.

#include <array>
#include <cstdint>
#include <string_view>

namespace slotkv::hyperloglog {

inline constexpr size_t kIndexBits = 14;
inline constexpr size_t kRegisterCount = size_t{1} << kIndexBits;
inline constexpr size_t kRegisterBits = 6;

// A register holds the highest *rank* among its elements: one more than the number of trailing
// zeros in the part of an element's hash that does not select the register.
using Registers = std::array<uint8_t, kRegisterCount>;
// The number of registers with each value.
using RankHistogram = std::array<uint32_t, size_t{1} << kRegisterBits>;

struct RegisterUpdate {
  size_t index = 0;
  uint8_t rank = 0;
};

RegisterUpdate hash_element(std::string_view element);
RankHistogram count_ranks(const Registers& registers);
int64_t estimate_cardinality(const RankHistogram& histogram);

}  // namespace slotkv::hyperloglog
