#pragma once

#include <string>
#include <string_view>

namespace slotkv {

// Replaces `output` with the decompressed `input`. Returns false unless `input` is valid LZF that
// expands to exactly `output_size` bytes.
[[nodiscard]] bool decompress_lzf(std::string_view input, size_t output_size, std::string& output);

}  // namespace slotkv
