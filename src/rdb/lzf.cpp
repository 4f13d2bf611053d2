#include "rdb/lzf.h"

#include "util/byte_codec.h"

namespace slotkv {

// A control byte below 32 precedes that many literal bytes, plus one. Any other starts a back
// reference: 3 bits of length (7 adds a length byte) and 13 bits of distance.
bool decompress_lzf(std::string_view input, size_t output_size, std::string& output) {
  constexpr size_t kMaxExpansionRatio = 88;  // A back reference of 3 bytes copies at most 264.
  if (output_size > input.size() * kMaxExpansionRatio) {
    return false;
  }
  output.resize(output_size);
  size_t offset = 0;
  ByteReader reader(input);
  while (!reader.is_at_end()) {
    const size_t control = reader.read_fixed<uint8_t>();
    if (control < 32) {
      const std::string_view literal = reader.read_bytes(control + 1);
      if (literal.size() > output_size - offset) {
        return false;
      }
      offset += literal.copy(output.data() + offset, literal.size());
      continue;
    }
    const size_t length_code = control >> 5;
    const size_t length = length_code + 2 + (length_code == 7 ? reader.read_fixed<uint8_t>() : 0);
    const size_t distance = ((control & 31) << 8) + reader.read_fixed<uint8_t>() + 1;
    if (distance > offset || length > output_size - offset) {
      return false;
    }
    // Where the ranges overlap, each copy doubles the repeated pattern.
    const size_t source_offset = offset - distance;
    for (const size_t end_offset = offset + length; offset < end_offset;) {
      const size_t byte_count = std::min(end_offset - offset, offset - source_offset);
      offset += output.copy(output.data() + offset, byte_count, source_offset);
    }
  }
  return !reader.has_failed() && offset == output_size;
}

}  // namespace slotkv
