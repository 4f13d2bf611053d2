#include "util/crc32c.h"

#include <array>
#include <boost/crc.hpp>

#include "util/byte_codec.h"

#ifdef __x86_64__
#include <nmmintrin.h>
#endif

namespace slotkv {
namespace {

#ifdef __x86_64__
// The instruction has a latency of three cycles, so three lanes are computed at once.
constexpr size_t kLaneBytes = 512;

// Appending kLaneBytes zeros is linear in the state. Element [i][b] is the result for the state
// whose only nonzero byte is b at index i.
constexpr auto kLaneShiftTables = [] {
  constexpr uint32_t kReflectedPolynomial = 0x82f63b78;
  std::array<std::array<uint32_t, 256>, 4> tables{};
  for (unsigned bit = 0; bit < 32; ++bit) {
    uint32_t state = 1U << bit;
    for (size_t step = 0; step < 8 * kLaneBytes; ++step) {
      state = (state >> 1) ^ ((state & 1) * kReflectedPolynomial);
    }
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

[[gnu::target("sse4.2")]] uint32_t compute_sse42_crc32c(std::string_view bytes) {
  uint64_t state = UINT32_MAX;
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
  return ~static_cast<uint32_t>(state);
}
#endif

}  // namespace

uint32_t compute_crc32c(std::string_view bytes) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("sse4.2")) {
    return compute_sse42_crc32c(bytes);
  }
#endif
  return compute_portable_crc32c(bytes);
}

uint32_t compute_portable_crc32c(std::string_view bytes) {
  constexpr uint32_t kCastagnoliPolynomial = 0x1edc6f41;
  return boost::crc<32, kCastagnoliPolynomial, UINT32_MAX, UINT32_MAX, true, true>(bytes.data(),
                                                                                   bytes.size());
}

}  // namespace slotkv
