#include "util/crc32c.h"

#include <boost/crc.hpp>

#include "util/byte_codec.h"

#ifdef __x86_64__
#include <nmmintrin.h>
#endif

namespace slotkv {
namespace {

#ifdef __x86_64__
[[gnu::target("sse4.2")]] uint32_t compute_sse42_crc32c(std::string_view bytes) {
  uint64_t state = UINT32_MAX;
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
