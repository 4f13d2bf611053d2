// An LD_PRELOAD library that adds 45 ms to each sync while the file SLOW_SYNC_FILE exists.

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>

namespace {

bool is_fault_active() {
  static const char* const path = std::getenv("SLOW_SYNC_FILE");
  return path != nullptr && access(path, F_OK) == 0;
}

void delay_sync() {
  if (is_fault_active()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(45));
  }
}

}  // namespace

// The system headers declare these functions with reserved parameter names.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t pwritev2(int descriptor, const iovec* buffers, int count, off_t offset, int flags) {
  if ((flags & RWF_DSYNC) != 0) {
    delay_sync();
  }
  return syscall(SYS_pwritev2, descriptor, buffers, count, offset, 0, flags);
}

int fdatasync(int descriptor) {
  delay_sync();
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
