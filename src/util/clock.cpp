#include "util/clock.h"

#include <ctime>

namespace slotkv {

MonotonicTime read_monotonic_clock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return MonotonicTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
}

ClockReading read_clocks() {
  return {.monotonic = read_monotonic_clock(),
          .wall = std::chrono::floor<Milliseconds>(std::chrono::system_clock::now())};
}

}  // namespace slotkv
