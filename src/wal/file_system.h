#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "util/byte_buffer.h"
#include "util/result.h"
#include "wal/file_format.h"

namespace slotkv {

// An open file, used by one thread at a time. A power loss keeps any subset of the blocks written
// since the last sync, and never changes a byte that those writes left unchanged.
class File {
 public:
  virtual ~File() = default;

  virtual Result<uint64_t> get_size() = 0;
  // Fills `destination` or fails.
  virtual Status read_at(uint64_t offset, std::span<char> destination) = 0;
  // Writes the concatenation of `parts`. After a failure any prefix may have been written.
  virtual Status write_parts_at(uint64_t offset, std::span<const std::string_view> parts) = 0;
  // After a failure, unsynced writes may stay readable and yet never reach the disk, even if a
  // later sync succeeds. They must be written again.
  virtual Status sync_data() = 0;
  // Writes and syncs `bytes` at offset 0, without waiting for the rest of the file.
  virtual Status write_header_durably(std::string_view bytes) = 0;
  // Evicts the clean pages, so that reads return what the disk holds.
  virtual void drop_cache() = 0;
  // A hint that the file will grow to `byte_count`, so that its syncs have no blocks to allocate.
  virtual void allocate_blocks(uint64_t /*byte_count*/) {}
  // Starts to read a range into the page cache.
  virtual void prefetch_range(uint64_t /*offset*/, uint64_t /*byte_count*/) {}

  Status write_at(uint64_t offset, std::string_view bytes) {
    return write_parts_at(offset, {&bytes, 1});
  }
};

struct OpenOptions {
  bool should_create = false;  // If it is missing. An existing file is not truncated.
  // Writes bypass the page cache where possible, and may zero the rest of their last block. The
  // file cannot be read.
  bool is_direct = false;
  // Writes may zero the rest of their last block, so that overwriting an uncached block needs no
  // read.
  bool is_sequential = false;
};

// The files of one data directory. Several threads call it concurrently, for different files.
// A power loss keeps any subset of the directory operations since the last sync_directory.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Returns the sorted names of the files and subdirectories.
  virtual Result<std::vector<std::string>> list_names() = 0;
  virtual Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) = 0;
  // Atomically replaces `new_name` if it exists.
  virtual Status rename_file(const std::string& name, const std::string& new_name) = 0;
  // Succeeds if the file is missing.
  virtual Status remove_file(const std::string& name) = 0;
  virtual Status sync_directory() = 0;
  // Moves the file durably, and creates `subdirectory` if it is missing.
  virtual Status move_to_subdirectory(const std::string& name, const std::string& subdirectory) = 0;
};

enum class DirectoryAccess : uint8_t {
  kUnlocked,  // Another process may be changing the directory.
  kLocked,    // Fails while the directory is in use.
};

// Opens the directory at an absolute path. Returns null if it does not exist.
using DirectoryOpener =
    std::function<Result<std::shared_ptr<FileSystem>>(const std::string& path, DirectoryAccess)>;

// Returns the path that leads from the directory `origin` to `target`, which are both canonical.
std::string make_relative_path(const std::string& origin, const std::string& target);
std::string resolve_relative_path(const std::string& origin, const std::string& relative_path);

// Syncs the file, then replaces `contents` with what a power loss would leave of it.
Status read_durable_file(FileSystem& file_system, const std::string& name, ByteBuffer& contents);

// Removes the files of `kinds`, in that order.
Status remove_files(FileSystem& file_system, std::span<const FileKind> kinds);
// Moves the files of `kinds`, in that order, to a new subdirectory, and logs `corruption`.
Status quarantine_files(FileSystem& file_system, std::span<const FileKind> kinds,
                        const Error& corruption);

}  // namespace slotkv
