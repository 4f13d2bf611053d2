#pragma once

#include <string>
#include <string_view>

namespace slotkv {

// Sets the bits of `bitmap` that untrusted `bytes` hold in the portable 64-bit format of Roaring
// bitmaps. Bit 0 is the highest bit of the first byte, as for SETBIT. Returns false if `bytes` is
// malformed or has a bit beyond the size of `bitmap`.
[[nodiscard]] bool decode_roaring_bitmap(std::string_view bytes, std::string& bitmap);

}  // namespace slotkv
