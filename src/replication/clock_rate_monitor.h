#pragma once

#include <optional>

#include "util/clock.h"

namespace slotkv {

// Judges whether the local monotonic clock runs at the rate of the shard time. A step of either
// affects at most two measurement windows, and a verdict needs three.
class ClockRateMonitor {
 public:
  struct Sample {
    MonotonicTime local_time;
    Duration shard_time{};
    Duration uncertainty{};  // Of `shard_time`. The windows grow with it.
  };

  // Without `has_majority` the shard time may follow a wrong clock, so it can only clear a fault.
  void record_sample(const Sample& sample, bool has_majority);

  bool is_faulty() const { return is_faulty_; }
  // Whether heartbeats on this clock would be too rare to keep the shard time within 100 ms.
  bool is_too_slow_to_lead() const;

 private:
  void record_window(double tolerance, bool has_majority);

  std::optional<Sample> window_start_;
  double rate_ = 1;  // In the last window.
  int score_ = 0;    // Fast windows raise it, slow ones lower it, and others move it toward zero.
  bool is_faulty_ = false;
};

}  // namespace slotkv
