#pragma once

#include "util/clock.h"

namespace slotkv {

// Since Linux 6.12, a thread that wakes up preempts one with a longer time slice. Otherwise it may
// wait for milliseconds behind a background thread on the same core. CPU shares do not change. See
// journal/first-run-latency.md.
inline constexpr Duration kWatchdogTimeSlice = 100us;  // The kernel's minimum.
inline constexpr Duration kLogThreadTimeSlice = 200us;
inline constexpr Duration kEventLoopTimeSlice = 600us;  // The kernel's default is at least 700 us.

// Sets the time slice of the calling thread, if the kernel supports and permits that. Its timers
// also lose their slack of 50 us.
void request_time_slice(Duration time_slice);

}  // namespace slotkv
