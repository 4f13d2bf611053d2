#include "util/crc32c.h"

#include <array>
#include <boost/crc.hpp>

#include "util/byte_codec.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace slotkv {
namespace {

#ifdef __x86_64__
// Multiplies `state` by x^bit_count modulo the polynomial. Bit 31 is the coefficient of x^0.
constexpr uint32_t append_zero_bits(uint32_t state, size_t bit_count) {
  constexpr uint32_t kReflectedPolynomial = 0x82f63b78;
  for (; bit_count > 0; --bit_count) {
    state = (state >> 1) ^ ((state & 1) * kReflectedPolynomial);
  }
  return state;
}

// The instruction has a latency of three cycles, so three lanes are computed at once.
constexpr size_t kLaneBytes = 512;

// Appending kLaneBytes zeros is linear in the state. Element [i][b] is the result for the state
// whose only nonzero byte is b at index i.
constexpr auto kLaneShiftTables = [] {
  std::array<std::array<uint32_t, 256>, 4> tables{};
  for (unsigned bit = 0; bit < 32; ++bit) {
    const uint32_t state = append_zero_bits(1U << bit, 8 * kLaneBytes);
    for (unsigned byte = 0; byte < 256; ++byte) {
      tables[bit / 8][byte] ^= (byte >> bit % 8 & 1) * state;
    }
  }
  return tables;
}();

uint64_t shift_by_lane(uint64_t state) {
  return kLaneShiftTables[0][state & 0xff] ^ kLaneShiftTables[1][state >> 8 & 0xff] ^
         kLaneShiftTables[2][state >> 16 & 0xff] ^ kLaneShiftTables[3][state >> 24];
}

[[gnu::target("sse4.2")]] uint32_t extend_with_sse42(uint64_t state, std::string_view bytes) {
  for (; bytes.size() >= 3 * kLaneBytes; bytes.remove_prefix(3 * kLaneBytes)) {
    uint64_t second_state = 0;
    uint64_t third_state = 0;
    for (size_t offset = 0; offset < kLaneBytes; offset += sizeof(uint64_t)) {
      const char* word = bytes.data() + offset;
      state = _mm_crc32_u64(state, load_fixed<uint64_t>(word));
      second_state = _mm_crc32_u64(second_state, load_fixed<uint64_t>(word + kLaneBytes));
      third_state = _mm_crc32_u64(third_state, load_fixed<uint64_t>(word + 2 * kLaneBytes));
    }
    state = shift_by_lane(shift_by_lane(state) ^ second_state) ^ third_state;
  }
  for (; bytes.size() >= sizeof(uint64_t); bytes.remove_prefix(sizeof(uint64_t))) {
    state = _mm_crc32_u64(state, load_fixed<uint64_t>(bytes.data()));
  }
  for (const char byte : bytes) {
    state = _mm_crc32_u8(static_cast<uint32_t>(state), static_cast<uint8_t>(byte));
  }
  return static_cast<uint32_t>(state);
}

constexpr size_t kVectorBytes = 64;
constexpr size_t kFoldedBytes = 4 * kVectorBytes;

// Adds to `addend` a value that has the same remainder as `value` would have kDistanceBytes earlier
// in the message. Each 64-bit word is multiplied by the remainder of a power of x.
template <size_t kDistanceBytes>
[[gnu::target("avx512f,vpclmulqdq")]] __m512i fold_vector(__m512i value, __m512i addend) {
  constexpr int64_t kLow = append_zero_bits(1U << 31, 8 * kDistanceBytes + 31);
  constexpr int64_t kHigh = append_zero_bits(1U << 31, 8 * kDistanceBytes - 33);
  const __m512i factors = _mm512_set4_epi64(kHigh, kLow, kHigh, kLow);
  return _mm512_clmulepi64_epi128(value, factors, 0x00) ^
         _mm512_clmulepi64_epi128(value, factors, 0x11) ^ addend;
}

// Requires at least kFoldedBytes.
[[gnu::target("avx512f,vpclmulqdq")]] uint32_t extend_with_avx512(uint32_t state,
                                                                  std::string_view bytes) {
  __m512i sums[kFoldedBytes / kVectorBytes];
  std::memcpy(sums, bytes.data(), kFoldedBytes);
  bytes.remove_prefix(kFoldedBytes);
  sums[0] ^= _mm512_maskz_set1_epi64(1, state);
  for (; bytes.size() >= kFoldedBytes; bytes.remove_prefix(kFoldedBytes)) {
#pragma GCC unroll 4
    for (size_t index = 0; index < std::size(sums); ++index) {
      sums[index] =
          fold_vector<kFoldedBytes>(sums[index], _mm512_loadu_si512(&bytes[index * kVectorBytes]));
    }
  }
  for (size_t index = 1; index < std::size(sums); ++index) {
    sums[0] = fold_vector<kVectorBytes>(sums[0], sums[index]);
  }
  std::array<char, kVectorBytes> sum{};
  _mm512_storeu_si512(sum.data(), sums[0]);
  _mm256_zeroupper();
  return extend_with_sse42(extend_with_sse42(0, {sum.data(), sum.size()}), bytes);
}
#endif

}  // namespace

uint32_t compute_crc32c(std::string_view bytes, [[maybe_unused]] CrcInstructions max_instructions) {
#ifdef __x86_64__
  if (bytes.size() >= kFoldedBytes && max_instructions >= CrcInstructions::kAvx512 &&
      __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("vpclmulqdq")) {
    return ~extend_with_avx512(UINT32_MAX, bytes);
  }
  if (max_instructions >= CrcInstructions::kSse42 && __builtin_cpu_supports("sse4.2")) {
    return ~extend_with_sse42(UINT32_MAX, bytes);
  }
#endif
  constexpr uint32_t kCastagnoliPolynomial = 0x1edc6f41;
  return boost::crc<32, kCastagnoliPolynomial, UINT32_MAX, UINT32_MAX, true, true>(bytes.data(),
                                                                                   bytes.size());
}

}  // namespace slotkv
