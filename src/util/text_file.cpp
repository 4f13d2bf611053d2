#include "util/text_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

namespace slotkv {
namespace {

Status check_replaceable(const std::string& path) {
  for (const std::string& replaced_path : {path, get_temporary_path(path)}) {
    struct stat status = {};
    if (::lstat(replaced_path.c_str(), &status) == 0 && !S_ISREG(status.st_mode)) {
      return make_error("cannot replace {}: it is not a regular file", replaced_path);
    }
  }
  return {};
}

}  // namespace

Result<std::string> read_text_file(const std::string& path, size_t max_bytes) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) {
    return make_system_error("cannot open " + path);
  }
  std::string text;
  std::array<char, 4 * kKiB> block;
  while (const ssize_t byte_count = ::read(file.get(), block.data(), block.size())) {
    if (byte_count < 0) {
      return make_system_error("cannot read " + path);
    }
    text.append(block.data(), byte_count);
    if (text.size() > max_bytes) {
      return make_error("{} is larger than the limit of {} bytes", path, max_bytes);
    }
  }
  if (text.find('\0') != std::string::npos) {
    return make_error("{} contains zero bytes: save it as UTF-8 text", path);
  }
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

Status check_reloadable_files(std::initializer_list<std::string> paths) {
  for (const std::string& path : paths) {
    if (struct stat status = {}; ::stat(path.c_str(), &status) == 0 && !S_ISREG(status.st_mode)) {
      return make_error("{} is not a regular file", path);
    }
  }
  return {};
}

Status replace_text_file(const std::string& path, std::string_view text, bool should_sync) {
  SLOTKV_RETURN_IF_ERROR(check_replaceable(path));
  // Truncating first would free the block that a retired process file has kept.
  const std::string temporary_path = get_temporary_path(path);
  const FileDescriptor file(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  if (!file) {
    return make_system_error("cannot write " + path);
  }
  SLOTKV_RETURN_IF_ERROR(write_fully(file, 0, text, path));
  if (::ftruncate(file.get(), static_cast<off_t>(text.size())) != 0 ||
      (should_sync && ::fsync(file.get()) != 0) ||
      ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error("cannot write " + path);
  }
  return {};
}

Status replace_process_file(const std::string& path, std::string_view text) {
  SLOTKV_RETURN_IF_ERROR(check_replaceable(path));
  retire_process_file(path);
  return replace_text_file(path, text, /*should_sync=*/false);
}

void retire_process_file(const std::string& path) {
  ::rename(path.c_str(), get_temporary_path(path).c_str());
}

Status write_fully(const FileDescriptor& file, uint64_t offset, std::string_view bytes,
                   const std::string& path) {
  while (!bytes.empty()) {
    const ssize_t byte_count =
        ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (byte_count < 0) {
      return make_system_error("cannot write " + path);
    }
    offset += byte_count;
    bytes.remove_prefix(byte_count);
  }
  return {};
}

std::string_view trim_secret(std::string_view secret) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  secret = secret.substr(0, secret.find_last_not_of(kWhitespace) + 1);
  return secret.substr(std::min(secret.find_first_not_of(kWhitespace), secret.size()));
}

Result<std::string> read_secret_file(const std::string& path) {
  if (path.empty()) {
    return std::string();
  }
  SLOTKV_ASSIGN_OR_RETURN(std::string secret, read_text_file(path));
  secret.erase(secret.find_last_not_of("\r\n") + 1);
  if (secret.empty()) {
    return make_error("{} is empty, but must contain a password or secret", path);
  }
  return secret;
}

}  // namespace slotkv
