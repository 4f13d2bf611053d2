// An LD_PRELOAD library that steps, slews and freezes the clocks of a process. The file named by
// SLOTKV_CLOCK_FILE holds two ClockMapping values, which clocks.py replaces atomically: one for the
// wall clock, and one for all monotonic clocks.

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

// The clock shows `start_value_ns` when the true CLOCK_MONOTONIC shows `start_time_ns`.
struct ClockMapping {
  int64_t start_time_ns;
  int64_t start_value_ns;
  double rate;
};

const char* mapping_path = nullptr;

__attribute__((constructor)) void read_environment() {
  mapping_path = secure_getenv("SLOTKV_CLOCK_FILE");
}

}  // namespace

// It makes the system call itself, because dlsym would allocate while the allocator initializes.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) {
  const bool is_monotonic =
      clock_id == CLOCK_MONOTONIC || clock_id == CLOCK_MONOTONIC_RAW || clock_id == CLOCK_BOOTTIME;
  if (mapping_path == nullptr || (!is_monotonic && clock_id != CLOCK_REALTIME)) {
    return static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  }
  std::array<ClockMapping, 2> mappings{};
  const int descriptor = open(mapping_path, O_RDONLY | O_CLOEXEC);
  if (read(descriptor, mappings.data(), sizeof(mappings)) != sizeof(mappings)) {
    std::abort();
  }
  close(descriptor);
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, time);
  const ClockMapping& mapping = mappings[is_monotonic ? 1 : 0];
  const auto elapsed_ns = static_cast<double>(time->tv_sec * kNanosecondsPerSecond + time->tv_nsec -
                                              mapping.start_time_ns);
  const int64_t value_ns = mapping.start_value_ns + static_cast<int64_t>(elapsed_ns * mapping.rate);
  *time = {value_ns / kNanosecondsPerSecond, value_ns % kNanosecondsPerSecond};
  return 0;
}
