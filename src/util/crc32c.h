#pragma once

#include <cstdint>
#include <string_view>

namespace slotkv {

// Returns the CRC-32C (Castagnoli) of `bytes`, using SSE4.2 if the processor has it.
uint32_t compute_crc32c(std::string_view bytes);

// The same checksum without special instructions.
uint32_t compute_portable_crc32c(std::string_view bytes);

}  // namespace slotkv
