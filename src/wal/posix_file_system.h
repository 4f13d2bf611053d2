#pragma once

#include <memory>
#include <string>

#include "wal/file_system.h"

namespace slotkv {

// Creates the directory `path` if it is missing, and locks it for the lifetime of the result.
Result<std::unique_ptr<FileSystem>> open_posix_file_system(const std::string& path);
// Opens an existing directory that another process may have locked, and may be changing.
Result<std::unique_ptr<FileSystem>> open_posix_file_system_unlocked(const std::string& path);

}  // namespace slotkv
