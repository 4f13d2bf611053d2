#pragma once

// What heartbeats and their replies carry for the shard clock. Part of the peer format.

#include <optional>

#include "util/clock.h"

namespace slotkv {

// A follower's clocks, besides its wall clock.
struct ClockReport {
  MonotonicTime monotonic_time;
  // Its count (shard_clock.h). If it is absent, the wall clock stands in.
  std::optional<UnixTime> estimate;
  UnixTime confirmed_time;  // The latest time that it knows a leader to have reached.
  bool is_rate_faulty = false;
};

// The leader's answer to a ClockReport. When the follower took `reading`, the shard time was at
// most `receive_time`, and at least that minus `round_trip`. No delay can falsify this.
struct ClockEcho {
  ClockReading reading;
  UnixTime receive_time;
  Duration round_trip{};      // Plus the lead of a shard time that was standing still.
  bool has_majority = false;  // The shard time follows a majority of wall clocks.
};

}  // namespace slotkv
