#pragma once

#include <chrono>
#include <cstdint>

namespace slotkv {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;
using Milliseconds = std::chrono::milliseconds;

// Time since an arbitrary origin. It never decreases, and no time daemon adjusts it.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// Milliseconds since the Unix epoch: wall clocks, shard time and key deadlines.
using UnixTime = std::chrono::sys_time<Milliseconds>;

inline constexpr UnixTime kNoDeadline = UnixTime::max();

constexpr UnixTime make_unix_time(int64_t unix_ms) { return UnixTime(Milliseconds(unix_ms)); }
constexpr int64_t to_unix_ms(UnixTime time) { return time.time_since_epoch().count(); }

// Validates a decoded time or duration.
template <typename Unit>
constexpr bool is_in_time_range(Unit time) {
  // Beyond the year 10000, and small enough that sums of times in microseconds cannot overflow.
  constexpr Milliseconds kMaxTime{int64_t{1} << 48};
  return time > -kMaxTime && time < kMaxTime;
}

// One reading of a machine's clocks. State machines receive it as input and read no clock.
struct ClockReading {
  MonotonicTime monotonic;
  UnixTime wall;
};

// Reads CLOCK_MONOTONIC_RAW and CLOCK_REALTIME. For the server's event loop and the tools only.
MonotonicTime read_monotonic_clock();
ClockReading read_clocks();

}  // namespace slotkv
