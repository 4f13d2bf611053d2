#pragma once

#include <algorithm>
#include <atomic>
#include <thread>

#include "util/clock.h"

namespace slotkv::bench {

// The instants that divide a run into warm-up and measurement. Shared by all threads.
struct RunSchedule {
  MonotonicTime warmup_start;
  MonotonicTime measurement_start;
  std::atomic<MonotonicTime> end;  // SIGINT and SIGTERM move it to the present.

  bool has_ended() const { return read_monotonic_clock() >= end.load(); }

  // Sleeps until `time` or the end of the run, whichever comes first.
  void sleep_until(MonotonicTime time) const {
    constexpr Duration kPollInterval = 20ms;
    while (true) {
      const Duration remaining = std::min(time, end.load()) - read_monotonic_clock();
      if (remaining <= Duration::zero()) {
        return;
      }
      std::this_thread::sleep_for(std::min(remaining, kPollInterval));
    }
  }
};

}  // namespace slotkv::bench
