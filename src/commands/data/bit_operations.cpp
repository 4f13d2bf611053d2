#include "commands/data/bit_operations.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include <array>
#include <bit>
#include <numeric>

#include "util/byte_vector.h"

namespace slotkv {
namespace {

using FieldWindow = unsigned __int128;  // An unaligned field spans up to nine bytes.

[[gnu::always_inline]] inline size_t count_by_words(std::string_view bytes) {
  size_t count = 0;
  for (; bytes.size() >= 32; bytes.remove_prefix(32)) {
#pragma GCC unroll 4
    for (size_t offset = 0; offset < 32; offset += 8) {
      count += std::popcount(load_unaligned<uint64_t>(bytes.data() + offset));
    }
  }
  for (const char byte : bytes) {
    count += std::popcount(static_cast<uint8_t>(byte));
  }
  return count;
}

#if defined(__x86_64__)
[[gnu::target("popcnt")]] size_t count_with_popcnt(std::string_view bytes) {
  return count_by_words(bytes);
}

[[gnu::target("popcnt,avx512f,avx512vpopcntdq")]] size_t count_with_avx512(std::string_view bytes) {
  __m512i sums = _mm512_setzero_si512();
  for (; bytes.size() >= sizeof(sums); bytes.remove_prefix(sizeof(sums))) {
    sums += _mm512_popcnt_epi64(_mm512_loadu_si512(bytes.begin()));
  }
  const auto counts = std::bit_cast<std::array<size_t, 8>>(sums);
  return std::accumulate(counts.begin(), counts.end(), count_by_words(bytes));
}
#endif

// Returns the length of the prefix of `bytes` that consists of `byte`.
size_t count_leading_bytes(std::string_view bytes, char byte) {
  constexpr size_t kBlockBytes = 256;
  size_t offset = 0;
  if (bytes.starts_with(byte)) {
    // A block that equals itself shifted by one byte is uniform, and memcmp is vectorized.
    for (const size_t block_bytes : {32 * kBlockBytes, kBlockBytes}) {
      while (offset + block_bytes < bytes.size() &&
             std::memcmp(&bytes[offset], &bytes[offset + 1], block_bytes) == 0) {
        offset += block_bytes;
      }
    }
  }
  return std::min(bytes.find_first_not_of(byte, offset), bytes.size());
}

// Returns the number of bits between the end of `bits` and the end of its last byte.
size_t count_padding_bits(IndexRange bits) { return -bits.get_end() % 8; }

uint64_t make_field_mask(IndexRange bits) { return UINT64_MAX >> (64 - bits.count); }

FieldWindow read_field_window(std::string_view bytes, IndexRange range) {
  FieldWindow window = 0;
  for (size_t index = range.first; index < range.get_end(); ++index) {
    window = window << 8 | (index < bytes.size() ? static_cast<uint8_t>(bytes[index]) : 0);
  }
  return window;
}

void transform_bytes(std::string_view operand, char* result, const auto& combine) {
  size_t offset = 0;
  const size_t vector_bytes = operand.size() - operand.size() % sizeof(ByteVector);
#pragma GCC unroll 4
  for (; offset < vector_bytes; offset += sizeof(ByteVector)) {
    store_unaligned(result + offset, combine(load_unaligned<ByteVector>(result + offset),
                                             load_unaligned<ByteVector>(&operand[offset])));
  }
  for (; offset < operand.size(); ++offset) {
    result[offset] = static_cast<char>(combine(result[offset], operand[offset]));
  }
}

}  // namespace

size_t count_set_bits(std::string_view bytes,
                      [[maybe_unused]] PopcountInstructions max_instructions) {
#if defined(__x86_64__)
  if (max_instructions >= PopcountInstructions::kAvx512 &&
      __builtin_cpu_supports("avx512vpopcntdq")) {
    return count_with_avx512(bytes);
  }
  if (max_instructions >= PopcountInstructions::kPopcnt && __builtin_cpu_supports("popcnt")) {
    return count_with_popcnt(bytes);
  }
#endif
  return count_by_words(bytes);
}

size_t count_set_bits(std::string_view bytes, IndexRange bits) {
  if (bits.count == 0) {
    return 0;
  }
  const IndexRange range = get_enclosing_bytes(bits);
  bytes = bytes.substr(range.first, range.count);
  const unsigned preceding_bits = static_cast<uint8_t>(bytes.front()) >> (8 - bits.first % 8);
  const unsigned following_bits = bytes.back() & ((1U << count_padding_bits(bits)) - 1);
  return count_set_bits(bytes) - std::popcount(preceding_bits << 8 | following_bits);
}

std::optional<size_t> find_first_bit(std::string_view bytes, IndexRange bits, bool is_set) {
  if (bits.count == 0) {
    return std::nullopt;
  }
  const IndexRange range = get_enclosing_bytes(bits);
  const char skipped_byte = is_set ? '\0' : '\xff';
  size_t index = range.first;
  auto matches = static_cast<uint8_t>((bytes[index] ^ skipped_byte) & (0xff >> bits.first % 8));
  if (matches == 0 && range.count > 1) {
    index += 1 + count_leading_bytes(bytes.substr(index + 1, range.count - 2), skipped_byte);
    matches = bytes[index] ^ skipped_byte;
  }
  const size_t position = 8 * index + std::countl_zero(matches);
  return position < bits.get_end() ? std::optional(position) : std::nullopt;
}

uint64_t read_bit_field(std::string_view bytes, IndexRange bits) {
  return read_field_window(bytes, get_enclosing_bytes(bits)) >> count_padding_bits(bits) &
         make_field_mask(bits);
}

void write_bit_field(char* bytes, IndexRange bits, uint64_t value) {
  const IndexRange range = get_enclosing_bytes(bits);
  const size_t shift = count_padding_bits(bits);
  FieldWindow window = read_field_window({bytes, range.get_end()}, range);
  window ^= ((window >> shift ^ value) & make_field_mask(bits)) << shift;
  for (size_t index = range.get_end(); index > range.first; window >>= 8) {
    bytes[--index] = static_cast<char>(window);
  }
}

void combine_bytes(BitOperator bit_operator, std::string_view operand, char* result) {
  switch (bit_operator) {
    case BitOperator::kAnd:
      return transform_bytes(operand, result, [](auto left, auto right) { return left & right; });
    case BitOperator::kOr:
      return transform_bytes(operand, result, [](auto left, auto right) { return left | right; });
    case BitOperator::kXor:
      return transform_bytes(operand, result, [](auto left, auto right) { return left ^ right; });
    case BitOperator::kNot:
      return transform_bytes(operand, result, [](auto /*left*/, auto right) { return ~right; });
  }
}

}  // namespace slotkv
