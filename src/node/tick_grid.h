#pragma once

#include "util/clock.h"

namespace slotkv {

// More nodes share the cost of each tick, but each has fewer requests in it. With many, a tick's
// work and log write outlast two intervals, and delay the next tick. See journal/tick-length.md.
constexpr Duration scale_tick_interval(Duration batch_interval, size_t node_count) {
  constexpr size_t kMinNodeCountOfLongTicks = 16;
  return batch_interval * (node_count >= kMinNodeCountOfLongTicks ? 3 : node_count > 1 ? 2 : 1);
}

// The times at which a paced event loop reads its clients. They are multiples of the interval on
// the wall clock, so that the entries of a server's primaries and those from its peers arrive
// together and share one log write. A wrong wall clock costs only that sharing.
class TickGrid {
 public:
  // Reports that clients were read at `now`, when the wall clock showed `wall_time`.
  void record_tick(MonotonicTime now, Duration wall_time, Duration interval) {
    interval_ = interval;
    next_time_ = interval > Duration{} ? get_time_after(now, wall_time) : now;
  }

  Duration get_interval() const { return interval_; }
  // The time for which the last tick was due.
  MonotonicTime get_time() const { return next_time_ - interval_; }
  MonotonicTime get_next_time() const { return next_time_; }

 private:
  // A read at most this much before a tick replaces it.
  Duration get_margin() const { return interval_ / 4; }
  MonotonicTime get_time_after(MonotonicTime now, Duration wall_time) const {
    return now + get_margin() + interval_ - (wall_time + get_margin()) % interval_;
  }

  Duration interval_{};
  MonotonicTime next_time_;
};

}  // namespace slotkv
