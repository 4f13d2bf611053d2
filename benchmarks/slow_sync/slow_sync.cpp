// An LD_PRELOAD library that adds 45 ms to each sync while the file SLOW_SYNC_FILE exists.

#include <dlfcn.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstdarg>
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

// The agent writes its log with one asynchronous request at a time, and must not block meanwhile.
long syscall(long number, ...) noexcept {
  static const auto original = reinterpret_cast<long (*)(long, ...)>(dlsym(RTLD_NEXT, "syscall"));
  std::array<void*, 6> values{};
  va_list arguments;
  va_start(arguments, number);
  for (void*& value : values) {
    value = va_arg(arguments, void*);
  }
  va_end(arguments);
  if (number != SYS_io_submit || !is_fault_active()) {
    return original(number, values[0], values[1], values[2], values[3], values[4], values[5]);
  }
  std::thread([context = values[0], request = **static_cast<iocb**>(values[2])] {
    delay_sync();
    const iocb* requests = &request;
    original(SYS_io_submit, context, 1L, &requests);
  }).detach();
  return 1;
}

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
