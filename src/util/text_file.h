#pragma once

#include <string>

#include "util/byte_size.h"
#include "util/file_descriptor.h"
#include "util/result.h"

namespace slotkv {

// Reads a UTF-8 file of at most `max_bytes`, and drops its byte order mark.
Result<std::string> read_text_file(const std::string& path, size_t max_bytes = kMiB);

// Fails if one of `paths` exists and is not a regular file. Opening a FIFO can block for ever, and
// a pipe that was read at startup is now empty.
Status check_reloadable_files(std::initializer_list<std::string> paths);

// Atomically creates or replaces a regular file. Fails if `path` names any other kind of file.
// Without `should_sync`, a power loss can leave the file empty.
Status replace_text_file(const std::string& path, std::string_view text, bool should_sync);

inline std::string get_temporary_path(const std::string& path) { return path + ".tmp"; }

// A *process file*, such as a PID file, is valid only while its writer runs. Each start reuses the
// disk block of the previous run's file, so that it succeeds on a full disk.
Status replace_process_file(const std::string& path, std::string_view text);
// Renames the file to get_temporary_path(path), where it keeps its block.
void retire_process_file(const std::string& path);

// Continues after a short write. `path` is for the error message.
Status write_fully(const FileDescriptor& file, uint64_t offset, std::string_view bytes,
                   const std::string& path);

// Reads a password or other secret, without trailing line breaks. An empty `path` gives an empty
// secret, and an empty file is an error.
Result<std::string> read_secret_file(const std::string& path);

// Returns `secret` without leading and trailing whitespace, which a user rarely intends.
std::string_view trim_secret(std::string_view secret);

}  // namespace slotkv
