#include "util/slot.h"

#include <array>

#include "util/byte_codec.h"
#include "util/text.h"

namespace slotkv {
namespace {

constexpr uint16_t kCrcPolynomial = 0x1021;

// kCrcTables[index][byte] is the CRC of an 8-byte block that has `byte` at `index` and zeros
// elsewhere.
constexpr auto kCrcTables = [] {
  std::array<std::array<uint16_t, 256>, 8> tables{};
  for (unsigned byte = 0; byte < 256; ++byte) {
    uint16_t crc = byte << 8;
    for (unsigned bit = 0; bit < 64; ++bit) {
      crc = (crc << 1) ^ (crc >= 0x8000 ? kCrcPolynomial : 0);
      tables[7 - bit / 8][byte] = crc;
    }
  }
  return tables;
}();

// CRC-16/XMODEM by slicing-by-8: the table lookups of one block do not depend on each other.
uint16_t compute_crc16(std::string_view bytes) {
  uint16_t crc = 0;
  // The CRC starts at zero, so a short first block equals one with leading zero bytes.
  const size_t head_size = bytes.size() % 8;
  for (size_t index = 0; index < head_size; ++index) {
    crc ^= kCrcTables[8 - head_size + index][static_cast<uint8_t>(bytes[index])];
  }
  for (size_t offset = head_size; offset < bytes.size(); offset += 8) {
    const uint64_t block = load_fixed<uint64_t>(&bytes[offset]) ^ std::rotl(crc, 8);
    crc = 0;
#pragma GCC unroll 8
    for (size_t index = 0; index < 8; ++index) {
      crc ^= kCrcTables[index][(block >> (8 * index)) & 0xff];
    }
  }
  return crc;
}

std::string_view get_hashed_part(std::string_view key) {
  const size_t open = key.find('{');
  if (open == std::string_view::npos) {
    return key;
  }
  const size_t close = key.find('}', open + 1);
  if (close == std::string_view::npos || close == open + 1) {
    return key;
  }
  return key.substr(open + 1, close - open - 1);
}

}  // namespace

Slot compute_slot(std::string_view key) {
  return make_slot(compute_crc16(get_hashed_part(key)) % kSlotCount);
}

std::optional<Slot> parse_slot(std::string_view text) {
  const std::optional<int64_t> index = parse_int64(text);
  if (!index || static_cast<uint64_t>(*index) >= kSlotCount) {
    return std::nullopt;
  }
  return make_slot(*index);
}

}  // namespace slotkv
