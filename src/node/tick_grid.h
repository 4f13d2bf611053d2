#pragma once

#include "util/clock.h"

namespace slotkv {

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
  MonotonicTime get_next_time() const { return next_time_; }

  // The end of the time in which the log write of the present or imminent tick waits for entries.
  MonotonicTime get_gather_deadline(MonotonicTime now) const {
    return get_nearest_time(now) + 2 * get_margin();
  }
  // Whether a node that last appended at `append_time` did so in time for the previous tick's
  // write, and so is expected to do it again.
  bool is_append_expected(MonotonicTime now, MonotonicTime append_time) const {
    const Duration delay = append_time - (get_nearest_time(now) - interval_);
    return delay > -get_margin() && delay < 2 * get_margin();
  }

 private:
  // The entries of a tick arrive at most this much before it, and twice this after it.
  Duration get_margin() const { return interval_ / 4; }
  MonotonicTime get_time_after(MonotonicTime now, Duration wall_time) const {
    return now + get_margin() + interval_ - (wall_time + get_margin()) % interval_;
  }
  MonotonicTime get_nearest_time(MonotonicTime now) const {
    return now + get_margin() < next_time_ ? next_time_ - interval_ : next_time_;
  }

  Duration interval_{};
  MonotonicTime next_time_;
};

}  // namespace slotkv
