#pragma once

#include <algorithm>

#include "util/check.h"
#include "util/clock.h"

namespace slotkv {

// The time by which a node judges its peers and its disk, and schedules retries. It keeps the
// node's own delays from counting as the failures of others: it omits the intervals in which the
// process did not run, and carries the timeout extension of an overloaded machine.
class ObserverClock {
 public:
  // The longest sleep exceeds `heartbeat_interval`, so an idle follower wakes only for heartbeats.
  ObserverClock(ClockReading start, Duration heartbeat_interval)
      : reading_(start), time_(start.monotonic), max_sleep_(heartbeat_interval * 3 / 2) {}

  void set_reading(ClockReading reading) {
    SLOTKV_CHECK(reading.monotonic >= reading_.monotonic);  // MonotonicClock ensures it.
    time_ += std::min(reading.monotonic - reading_.monotonic, max_sleep_);
    reading_ = reading;
  }
  // The machine's clocks, which include pauses.
  const ClockReading& get_reading() const { return reading_; }
  MonotonicTime get_time() const { return time_; }
  // Converts `deadline` from the scale of get_time to the reading at which the node must run again.
  MonotonicTime compute_wakeup(MonotonicTime deadline) const {
    return reading_.monotonic + (std::clamp(deadline, time_, time_ + max_sleep_) - time_);
  }

  // `extension` is the result of a ContentionMonitor.
  void set_timeout_extension(Duration extension) { timeout_extension_ = extension; }
  Duration extend_timeout(Duration timeout) const { return timeout + timeout_extension_; }

 private:
  ClockReading reading_;
  MonotonicTime time_;
  Duration max_sleep_;  // A longer gap between readings means that the process was not scheduled.
  Duration timeout_extension_{};
};

}  // namespace slotkv
