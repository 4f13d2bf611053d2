#pragma once

#include <cstdint>
#include <string_view>

namespace slotkv {

enum class CrcInstructions : uint8_t { kPortable, kSse42, kAvx512 };

// Returns the CRC-32C (Castagnoli) of `bytes`, using the best instructions up to `max_instructions`
// that the processor has.
uint32_t compute_crc32c(std::string_view bytes,
                        CrcInstructions max_instructions = CrcInstructions::kAvx512);

}  // namespace slotkv
