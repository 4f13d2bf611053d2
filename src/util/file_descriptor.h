#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <system_error>
#include <utility>

#include "util/result.h"

namespace slotkv {

// Owns a POSIX file descriptor and closes it on destruction.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    FileDescriptor replacement(std::move(other));
    std::swap(descriptor_, replacement.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (descriptor_ >= 0) {
      ::close(descriptor_);
    }
  }

  explicit operator bool() const { return descriptor_ >= 0; }
  int get() const { return descriptor_; }

 private:
  int descriptor_ = -1;
};

// Describes a failed system call as "<operation>: <text of error_number>".
inline Error make_system_error(std::string_view operation, int error_number = errno) {
  return make_error("{}: {}", operation, std::generic_category().message(error_number))
      .with_code(error_number == ECONNRESET || error_number == EPIPE ? ErrorCode::kConnectionClosed
                                                                     : ErrorCode::kOther);
}

}  // namespace slotkv
