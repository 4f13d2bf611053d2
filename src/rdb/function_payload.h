#pragma once

// The payload of FUNCTION DUMP and FUNCTION RESTORE, which holds the sources of libraries.

#include <span>
#include <string>
#include <vector>

#include "util/byte_buffer.h"
#include "util/result.h"

namespace slotkv {

ByteBuffer encode_function_payload(std::span<const std::string> sources);
// Fails if the sources have over `max_bytes` together. The errors start with "ERR".
Result<std::vector<std::string>> decode_function_payload(std::string_view payload,
                                                         size_t max_bytes);

}  // namespace slotkv
