#pragma once

#include <string>

#include "util/result.h"

namespace slotkv::client {

// Returns the contents of the file at `path` without trailing line breaks. An empty `path` gives an
// empty password, and an empty file is an error.
Result<std::string> read_password_file(const std::string& path);

}  // namespace slotkv::client
