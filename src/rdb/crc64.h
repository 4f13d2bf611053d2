#pragma once

#include <cstdint>
#include <string_view>

namespace slotkv {

// Extends `crc`, which starts at zero, with `bytes`. This is the reflected CRC-64/Jones of RDB.
uint64_t extend_crc64(uint64_t crc, std::string_view bytes);

}  // namespace slotkv
