#pragma once

#include <string>

#include "util/result.h"

namespace slotkv {

// Reads a UTF-8 file of at most 1 MiB, and drops its byte order mark.
Result<std::string> read_text_file(const std::string& path);

// Reads a password or other secret, without trailing line breaks. An empty `path` gives an empty
// secret, and an empty file is an error.
Result<std::string> read_secret_file(const std::string& path);

}  // namespace slotkv
