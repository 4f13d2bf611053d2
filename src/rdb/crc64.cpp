#include "rdb/crc64.h"

#include <array>

#include "util/byte_codec.h"

namespace slotkv {
namespace {

constexpr uint64_t kReflectedPolynomial = 0x95ac9329ac4bc9b5;

// Slicing-by-8: kTables[count][byte] is the CRC of `byte` followed by `count` zero bytes.
constexpr auto kTables = [] {
  std::array<std::array<uint64_t, 256>, 8> tables{};
  for (size_t byte = 0; byte < 256; ++byte) {
    uint64_t crc = byte;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) {
        crc = (crc >> 1) ^ ((crc & 1) * kReflectedPolynomial);
      }
      table[byte] = crc;
    }
  }
  return tables;
}();

}  // namespace

uint64_t extend_crc64(uint64_t crc, std::string_view bytes) {
  for (; bytes.size() >= 8; bytes.remove_prefix(8)) {
    const uint64_t word = std::exchange(crc, 0) ^ load_fixed<uint64_t>(bytes.data());
#pragma GCC unroll 8
    for (size_t index = 0; index < 8; ++index) {
      crc ^= kTables[7 - index][(word >> (8 * index)) & 0xff];
    }
  }
  for (const char byte : bytes) {
    crc = (crc >> 8) ^ kTables[0][(crc ^ static_cast<uint8_t>(byte)) & 0xff];
  }
  return crc;
}

}  // namespace slotkv
