#include "util/clock.h"

#include <sys/times.h>
#include <unistd.h>

#include <ctime>

#include "util/monotonic_clock.h"

namespace slotkv {
namespace {

// A time daemon slews every other clock together with the wall clock.
std::chrono::nanoseconds read_raw_clock() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::chrono::nanoseconds read_kernel_ticks() {
  tms usage{};
  return ::times(&usage) * (std::chrono::nanoseconds(1s) / ::sysconf(_SC_CLK_TCK));
}

}  // namespace

MonotonicTime read_monotonic_clock() {
  static constinit MonotonicClock clock;
  return clock.read_time([] { return read_raw_clock(); }, read_kernel_ticks);
}

ClockReading read_clocks() {
  return {.monotonic = read_monotonic_clock(),
          .wall = std::chrono::floor<Milliseconds>(std::chrono::system_clock::now())};
}

}  // namespace slotkv
