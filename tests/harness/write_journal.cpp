#include "write_journal.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace slotkv::harness {
namespace {

constexpr size_t kDirectAlignmentBytes = 4096;

void check_success(bool is_successful, const char* action) {
  if (!is_successful) {
    std::perror(action);
    std::abort();
  }
}

struct stat read_file_status(int descriptor) {
  struct stat status = {};
  check_success(fstat(descriptor, &status) == 0, "write journal: fstat");
  return status;
}

std::string make_descriptor_path(int descriptor) {
  return "/proc/self/fd/" + std::to_string(descriptor);
}

template <typename... Numbers>
std::string format_fields(Numbers... numbers) {
  return (("\t" + std::to_string(numbers)) + ...);
}

// Reads through an aligned buffer, because `descriptor` may have O_DIRECT.
std::string read_range(int descriptor, size_t offset, size_t byte_count) {
  const size_t prefix_bytes = offset % kDirectAlignmentBytes;
  const size_t aligned_bytes =
      ((prefix_bytes + byte_count) / kDirectAlignmentBytes + 1) * kDirectAlignmentBytes;
  std::vector<char> storage(aligned_bytes + kDirectAlignmentBytes);
  void* buffer = storage.data();
  size_t storage_bytes = storage.size();
  std::align(kDirectAlignmentBytes, aligned_bytes, buffer, storage_bytes);
  const ssize_t read_bytes =
      pread(descriptor, buffer, aligned_bytes, static_cast<off_t>(offset - prefix_bytes));
  check_success(read_bytes >= static_cast<ssize_t>(prefix_bytes + byte_count),
                "write journal: pread");
  return {static_cast<const char*>(buffer) + prefix_bytes, byte_count};
}

// One system call with O_APPEND keeps the records of different threads apart.
void append_record(int records, std::string line, std::string_view payload = {}) {
  line += '\n';
  const std::array<iovec, 2> parts{
      {{line.data(), line.size()}, {const_cast<char*>(payload.data()), payload.size()}}};
  const ssize_t byte_count = writev(records, parts.data(), parts.size());
  check_success(byte_count == static_cast<ssize_t>(line.size() + payload.size()),
                "write journal: writev");
}

}  // namespace

int64_t read_monotonic_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

WriteJournal::WriteJournal(const char* directory_path)
    : directory_(open(directory_path, O_RDONLY | O_DIRECTORY | O_CLOEXEC)),
      records_(open(
          (std::string(directory_path) + "/records-" + std::to_string(read_monotonic_ns())).c_str(),
          O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600)) {
  check_success(directory_ >= 0 && records_ >= 0, "write journal: open");
}

void WriteJournal::record_write(int descriptor, off_t offset, size_t byte_count) const {
  const struct stat status = read_file_status(descriptor);
  if (status.st_nlink == 0) {
    return;  // The file was removed before the journal began.
  }
  link_file(AT_FDCWD, make_descriptor_path(descriptor).c_str(), status.st_ino);
  const std::string old_bytes =
      offset < status.st_size
          ? read_range(descriptor, offset, std::min<size_t>(byte_count, status.st_size - offset))
          : "";
  const std::string fields =
      format_fields(read_monotonic_ns(), status.st_ino, offset, byte_count, status.st_size);
  append_record(records_, "write" + fields, old_bytes);
}

void WriteJournal::record_name_change(int directory,
                                      std::initializer_list<const char*> names) const {
  std::array<char, PATH_MAX> path{};
  check_success(readlink(make_descriptor_path(directory).c_str(), path.data(), PATH_MAX - 1) > 0,
                "write journal: readlink");
  std::string line = "names" +
                     format_fields(read_monotonic_ns(), read_file_status(directory).st_ino) + "\t" +
                     path.data();
  for (const char* name : names) {
    struct stat status = {};
    if (fstatat(directory, name, &status, 0) == 0) {
      link_file(directory, name, status.st_ino);
    }
    line.append("\t").append(name).append(format_fields(status.st_ino));
  }
  append_record(records_, line);
}

void WriteJournal::record_sync(int descriptor, int64_t start_time_ns) const {
  append_record(records_,
                "sync" + format_fields(start_time_ns, read_file_status(descriptor).st_ino));
}

void WriteJournal::record_range_sync(int descriptor, int64_t start_time_ns, off_t offset,
                                     size_t byte_count) const {
  const ino_t inode = read_file_status(descriptor).st_ino;
  append_record(records_, "sync_range" + format_fields(start_time_ns, inode, offset, byte_count));
}

// The link keeps a removed file's contents, and prevents the reuse of its inode number.
void WriteJournal::link_file(int directory, const char* name, ino_t inode) const {
  const int result =
      linkat(directory, name, directory_, std::to_string(inode).c_str(), AT_SYMLINK_FOLLOW);
  check_success(result == 0 || errno == EEXIST, "write journal: linkat");
}

}  // namespace slotkv::harness
