#include "wal/posix_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <filesystem>
#include <tuple>

#include "util/byte_parts.h"
#include "util/byte_size.h"
#include "util/file_descriptor.h"
#include "util/huge_page.h"

namespace slotkv {
namespace {

constexpr mode_t kFileMode = 0600;
constexpr mode_t kDirectoryMode = 0700;
constexpr size_t kBlockBytes = 4 * kKiB;

uint64_t round_up_to_block(uint64_t offset, size_t block_bytes = kBlockBytes) {
  return (offset + block_bytes - 1) / block_bytes * block_bytes;
}

Error make_path_error(std::string_view action, std::string_view path, int error_number = errno) {
  return make_system_error(format_text("cannot {} {}", action, path), error_number);
}

class PosixFile : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Result<uint64_t> get_size() override {
    const off_t size = ::lseek(descriptor_.get(), 0, SEEK_END);
    if (size < 0) {
      return make_path_error("seek in", path_);
    }
    return static_cast<uint64_t>(size);
  }

  Status read_at(uint64_t offset, std::span<char> destination) override {
    return read_at_least(offset, destination, destination.size());
  }

  Status write_parts_at(uint64_t offset, std::span<const std::string_view> parts) override {
    vectors_.clear();
    for (const std::string_view part : parts) {
      vectors_.push_back({const_cast<char*>(part.data()), part.size()});
    }
    for (std::span<iovec> remaining = vectors_; !remaining.empty();) {
      const ssize_t byte_count =
          ::pwritev2(descriptor_.get(), remaining.data(),
                     static_cast<int>(std::min<size_t>(remaining.size(), IOV_MAX)),
                     static_cast<off_t>(offset), write_flags_);
      if (byte_count < 0) {
        return make_path_error("write", path_);
      }
      offset += byte_count;
      remaining = skip_bytes(remaining, byte_count);
    }
    return {};
  }

  Status sync_data() override {
    if (::fdatasync(descriptor_.get()) != 0) {
      return make_path_error("sync", path_);
    }
    return {};
  }

  Status write_header_durably(std::string_view bytes) override {
    write_flags_ = RWF_DSYNC;
    Status status = write_at(0, bytes);
    write_flags_ = 0;
    return status;
  }

  void drop_cache() override { ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED); }

  void allocate_blocks(uint64_t byte_count) override {
    ::fallocate(descriptor_.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(byte_count));
  }

  void prefetch_range(uint64_t offset, uint64_t byte_count) override {
    ::posix_fadvise(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(byte_count),
                    POSIX_FADV_WILLNEED);
  }

 protected:
  // A range that repeatedly fails with EIO is as lost as one with a wrong checksum.
  Status read_at_least(uint64_t offset, std::span<char> destination, size_t min_bytes) {
    constexpr int kMaxAttemptCount = 3;
    int failure_count = 0;
    for (size_t filled_bytes = 0; filled_bytes < min_bytes;) {
      const ssize_t byte_count =
          ::pread(descriptor_.get(), destination.data() + filled_bytes,
                  destination.size() - filled_bytes, static_cast<off_t>(offset + filled_bytes));
      if (byte_count < 0 && errno == EIO) {
        if (++failure_count < kMaxAttemptCount) {
          continue;
        }
        return make_corruption_error(path_, offset + filled_bytes, "each read fails with EIO");
      }
      if (byte_count < 0) {
        return make_path_error("read", path_);
      }
      if (byte_count == 0) {
        return make_error("cannot read {}: it ends before offset {}", path_, offset + min_bytes);
      }
      filled_bytes += byte_count;
      failure_count = 0;
    }
    return {};
  }

 private:
  static std::span<iovec> skip_bytes(std::span<iovec> vectors, size_t byte_count) {
    for (; !vectors.empty() && vectors[0].iov_len <= byte_count; vectors = vectors.subspan(1)) {
      byte_count -= vectors[0].iov_len;
    }
    if (!vectors.empty()) {
      vectors[0] = {static_cast<char*>(vectors[0].iov_base) + byte_count,
                    vectors[0].iov_len - byte_count};
    }
    return vectors;
  }

  FileDescriptor descriptor_;
  std::string path_;
  std::vector<iovec> vectors_;
  int write_flags_ = 0;
};

// The first write to a block covers all of it. Otherwise the kernel would read an evicted block.
class SequentialFile final : public PosixFile {
 public:
  using PosixFile::PosixFile;

  Status write_parts_at(uint64_t offset, std::span<const std::string_view> parts) override {
    static constexpr std::array<char, kBlockBytes> kZeros{};
    const uint64_t end_offset = offset + count_part_bytes(parts);
    if (end_offset <= round_up_to_block(offset)) {
      return PosixFile::write_parts_at(offset, parts);
    }
    padded_parts_.assign(parts.begin(), parts.end());
    padded_parts_.emplace_back(kZeros.data(), round_up_to_block(end_offset) - end_offset);
    return PosixFile::write_parts_at(offset, padded_parts_);
  }

 private:
  std::vector<std::string_view> padded_parts_;
};

// Returns the calling thread's aligned buffer for a direct write of `byte_count` bytes, which it
// may hold only in part. The kernel pins a huge page at once and passes it to the device as one
// segment. It is resident as a whole, so a thread gets one only with its first large write.
std::span<char> get_direct_buffer(size_t byte_count) {
  constexpr size_t kMaxSmallPageBytes = 256 * kKiB;
  using Mapping =
      std::unique_ptr<char, decltype([](char* address) { ::munmap(address, kHugePageBytes); })>;
  if (byte_count <= kMaxSmallPageBytes) {
    static thread_local const Mapping small_pages(
        map_aligned_pages(kHugePageBytes, MADV_NOHUGEPAGE));
    return {small_pages.get(), kMaxSmallPageBytes};
  }
  static thread_local const Mapping huge_page(map_aligned_pages(kHugePageBytes, MADV_HUGEPAGE));
  return {huge_page.get(), kHugePageBytes};
}

// Extends each write to whole blocks, as O_DIRECT requires. It keeps the last partial block, so
// sequential writes need no read.
class DirectFile final : public PosixFile {
 public:
  DirectFile(FileDescriptor descriptor, std::string path, size_t block_bytes)
      : PosixFile(std::move(descriptor), std::move(path)), block_bytes_(block_bytes) {}

  Status write_parts_at(uint64_t offset, std::span<const std::string_view> parts) override {
    size_t filled_bytes = offset % block_bytes_;
    uint64_t buffer_offset = offset - filled_bytes;
    const std::span<char> buffer = get_direct_buffer(filled_bytes + count_part_bytes(parts));
    if (std::exchange(end_offset_, 0) == offset) {
      std::memcpy(buffer.data(), last_block_.data(), filled_bytes);
    } else {
      SLOTKV_RETURN_IF_ERROR(
          read_at_least(buffer_offset, buffer.first(block_bytes_), filled_bytes));
    }
    for (std::string_view part : parts) {
      while (!part.empty()) {
        if (filled_bytes == buffer.size()) {
          SLOTKV_RETURN_IF_ERROR(write_blocks(buffer_offset, buffer.data(), filled_bytes));
          buffer_offset += std::exchange(filled_bytes, 0);
        }
        const size_t byte_count = part.copy(&buffer[filled_bytes], buffer.size() - filled_bytes);
        part.remove_prefix(byte_count);
        filled_bytes += byte_count;
      }
    }
    SLOTKV_RETURN_IF_ERROR(write_blocks(buffer_offset, buffer.data(), filled_bytes));
    const size_t partial_bytes = filled_bytes % block_bytes_;
    std::memcpy(last_block_.data(), buffer.data() + filled_bytes - partial_bytes, partial_bytes);
    end_offset_ = buffer_offset + filled_bytes;
    return {};
  }

 private:
  Status write_blocks(uint64_t offset, char* buffer, size_t filled_bytes) {
    const size_t padded_bytes = round_up_to_block(filled_bytes, block_bytes_);
    std::memset(buffer + filled_bytes, 0, padded_bytes - filled_bytes);
    const std::string_view blocks(buffer, padded_bytes);
    return PosixFile::write_parts_at(offset, {&blocks, 1});
  }

  size_t block_bytes_;
  std::array<char, kBlockBytes> last_block_{};  // The partial block that ends at `end_offset_`.
  uint64_t end_offset_ = 0;
};

// A log's batches are small, so each writes only the device's logical blocks that it touches.
size_t find_direct_block_bytes(const FileDescriptor& descriptor, const OpenOptions& options) {
  struct statx status = {};
  if (options.is_sequential) {
    ::statx(descriptor.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status);
  }
  return status.stx_dio_offset_align != 0
             ? std::min<size_t>(status.stx_dio_offset_align, kBlockBytes)
             : kBlockBytes;
}

Status sync_directory_path(const std::filesystem::path& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory || ::fsync(directory.get()) != 0) {
    return make_path_error("sync directory", path.native());
  }
  return {};
}

// Creates `path` and its missing ancestors, and syncs the parent of each.
Status create_directories_durably(const std::filesystem::path& path) {
  if (::access(path.c_str(), F_OK) == 0) {
    return {};
  }
  if (errno != ENOENT) {
    return make_path_error("access directory", path.native());
  }
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  SLOTKV_RETURN_IF_ERROR(create_directories_durably(parent));
  if (::mkdir(path.c_str(), kDirectoryMode) != 0 && errno != EEXIST) {
    return make_path_error("create directory", path.native());
  }
  return sync_directory_path(parent);
}

// Another program that has created `path` may not have synced its name. Failures are ignored,
// because an ancestor may be unreadable, or on a read-only file system without fsync.
void sync_ancestor_directories(const std::filesystem::path& path) {
  std::error_code ignored;
  for (auto ancestor = std::filesystem::canonical(path, ignored); ancestor.has_relative_path();) {
    ancestor = ancestor.parent_path();
    std::ignore = sync_directory_path(ancestor);
  }
}

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(FileDescriptor directory, std::filesystem::path path)
      : directory_(std::move(directory)), path_(std::move(path)) {}

  Result<std::vector<std::string>> list_names() override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) {
      return make_path_error("list", path_.native(), error.value());
    }
    std::ranges::sort(names);
    return names;
  }

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    const int flags = O_RDWR | O_CLOEXEC | (options.should_create ? O_CREAT : 0);
    FileDescriptor descriptor(::openat(directory_.get(), name.c_str(), flags, kFileMode));
    if (!descriptor) {
      return make_file_error("open", name);
    }
    if (struct stat status = {};
        ::fstat(descriptor.get(), &status) == 0 && !S_ISREG(status.st_mode)) {
      return make_error("{} is not a regular file", (path_ / name).native());
    }
    // File systems without direct I/O refuse the flag.
    if (options.is_direct && ::fcntl(descriptor.get(), F_SETFL, O_DIRECT) == 0) {
      const size_t block_bytes = find_direct_block_bytes(descriptor, options);
      return {std::make_unique<DirectFile>(std::move(descriptor), path_ / name, block_bytes)};
    }
    if (options.is_sequential) {
      return {std::make_unique<SequentialFile>(std::move(descriptor), path_ / name)};
    }
    return {std::make_unique<PosixFile>(std::move(descriptor), path_ / name)};
  }

  Status rename_file(const std::string& name, const std::string& new_name) override {
    if (::renameat(directory_.get(), name.c_str(), directory_.get(), new_name.c_str()) != 0) {
      return make_file_error("rename", name);
    }
    return {};
  }

  Status remove_file(const std::string& name) override {
    if (::unlinkat(directory_.get(), name.c_str(), 0) != 0 && errno != ENOENT) {
      return make_file_error("remove", name);
    }
    return {};
  }

  Status sync_directory() override {
    if (::fsync(directory_.get()) != 0) {
      return make_path_error("sync directory", path_.native());
    }
    return {};
  }

  Status move_to_subdirectory(const std::string& name, const std::string& subdirectory) override {
    SLOTKV_RETURN_IF_ERROR(create_directories_durably(path_ / subdirectory));
    SLOTKV_RETURN_IF_ERROR(rename_file(name, subdirectory + "/" + name));
    SLOTKV_RETURN_IF_ERROR(sync_directory_path(path_ / subdirectory));
    return sync_directory();
  }

 private:
  Error make_file_error(std::string_view action, const std::string& name,
                        int error_number = errno) const {
    return make_path_error(action, (path_ / name).native(), error_number);
  }

  FileDescriptor directory_;
  std::filesystem::path path_;
};

Result<FileDescriptor> open_data_directory(const std::string& path) {
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory) {
    return make_path_error("open data directory", path);
  }
  return directory;
}

Status lock_data_directory(const FileDescriptor& directory, const std::string& path) {
  if (::flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK ? make_error("data directory {} is locked by another process", path)
                                : make_path_error("lock data directory", path);
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<FileSystem>> open_posix_directory(const std::string& path,
                                                         DirectoryAccess access) {
  if (::access(path.c_str(), F_OK) != 0 && errno == ENOENT) {
    return {nullptr};
  }
  SLOTKV_ASSIGN_OR_RETURN(FileDescriptor directory, open_data_directory(path));
  if (access == DirectoryAccess::kLocked) {
    SLOTKV_RETURN_IF_ERROR(lock_data_directory(directory, path));
  }
  return {std::make_shared<PosixFileSystem>(std::move(directory), path)};
}

uint64_t read_available_bytes(const std::string& path) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(path, error);
  return space.capacity == 0 ? UINT64_MAX : space.available;
}

Result<std::string> resolve_directory_path(const std::string& path) {
  std::error_code error;
  std::string canonical_path = std::filesystem::canonical(path, error);
  if (error) {
    return make_path_error("resolve data directory", path, error.value());
  }
  return canonical_path;
}

Result<std::unique_ptr<FileSystem>> open_posix_file_system(const std::string& path) {
  SLOTKV_RETURN_IF_ERROR(create_directories_durably(path));
  SLOTKV_ASSIGN_OR_RETURN(FileDescriptor directory, open_data_directory(path));
  SLOTKV_RETURN_IF_ERROR(lock_data_directory(directory, path));
  if (std::error_code ignored; std::filesystem::is_empty(path, ignored)) {
    sync_ancestor_directories(path);
  }
  return {std::make_unique<PosixFileSystem>(std::move(directory), path)};
}

}  // namespace slotkv
