#pragma once

// Writes the primitives of RDB.

#include "rdb/rdb_format.h"
#include "util/byte_codec.h"

namespace slotkv {

inline void append_length(ByteBuffer& output, uint64_t length) {
  if (length < kRdbLength14Bits) {
    append_fixed<uint8_t>(output, length);
  } else if (length < 1 << 14) {
    append_fixed(output, __builtin_bswap16(kRdbLength14Bits << 8 | length));
  } else if (length <= UINT32_MAX) {
    append_fixed(output, kRdbLength32Bits);
    append_fixed(output, __builtin_bswap32(length));
  } else {
    append_fixed(output, kRdbLength64Bits);
    append_fixed(output, __builtin_bswap64(length));
  }
}

inline void append_string(ByteBuffer& output, std::string_view text) {
  append_length(output, text.size());
  output.append(text);
}

}  // namespace slotkv
