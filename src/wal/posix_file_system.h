#pragma once

#include <memory>
#include <string>

#include "wal/file_system.h"

namespace slotkv {

// Creates the directory `path` if it is missing, and locks it for the lifetime of the result.
Result<std::unique_ptr<FileSystem>> open_posix_file_system(const std::string& path);
// A DirectoryOpener.
Result<std::shared_ptr<FileSystem>> open_posix_directory(const std::string& path,
                                                         DirectoryAccess access);
// Returns the absolute path of an existing directory, without symbolic links.
Result<std::string> resolve_directory_path(const std::string& path);

// Returns the maximum value if the file system of `path` does not report its size.
uint64_t read_available_bytes(const std::string& path);

}  // namespace slotkv
