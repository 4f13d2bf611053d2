#pragma once

// Operations on a string as an array of bits. Bit 0 is the most significant bit of the first byte.

#include <cstdint>
#include <optional>
#include <string_view>

#include "commands/data/index_range.h"

namespace slotkv {

// In ascending order of speed.
enum class PopcountInstructions : uint8_t { kPortable, kPopcnt, kAvx512 };
enum class BitOperator : uint8_t { kAnd, kOr, kXor, kNot };

// Uses the fastest instructions, up to `max_instructions`, that the processor has.
size_t count_set_bits(std::string_view bytes,
                      PopcountInstructions max_instructions = PopcountInstructions::kAvx512);

// For both, `bits` must lie within `bytes`.
size_t count_set_bits(std::string_view bytes, IndexRange bits);
std::optional<size_t> find_first_bit(std::string_view bytes, IndexRange bits, bool is_set);

// Returns 1 to 64 `bits` as an unsigned integer. Those beyond the end of `bytes` are zero.
uint64_t read_bit_field(std::string_view bytes, IndexRange bits);
// Stores the low bits of `value` in 1 to 64 `bits`, which must lie within `bytes`.
void write_bit_field(char* bytes, IndexRange bits, uint64_t value);

// Combines the first operand.size() bytes of `result` with `operand`. kNot overwrites them.
void combine_bytes(BitOperator bit_operator, std::string_view operand, char* result);

// Returns the indexes of the bytes that contain `bits`, which must not be empty.
inline IndexRange get_enclosing_bytes(IndexRange bits) {
  return {bits.first / 8, (bits.first % 8 + bits.count + 7) / 8};
}

}  // namespace slotkv
