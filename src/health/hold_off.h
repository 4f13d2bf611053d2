#pragma once

#include <algorithm>

#include "util/clock.h"

namespace slotkv {

// The time after a fault in which a member is not trusted yet. It doubles with each relapse, so a
// flapping host disturbs clients ever more rarely.
class HoldOff {
 public:
  bool is_active(MonotonicTime now) const { return now < end_time_; }
  Duration get_duration(Duration base_duration) const { return multiplier_ * base_duration; }

  // Call it repeatedly while the fault lasts.
  void record_fault(MonotonicTime now, Duration base_duration) {
    if (now - kRelapseInterval > end_time_) {
      multiplier_ = 1;
    } else if (!is_active(now)) {
      multiplier_ = std::min(2 * multiplier_, kMaxMultiplier);
    }
    end_time_ = now + get_duration(base_duration);
  }

 private:
  // A fault is a relapse if it begins within this time after the previous hold-off.
  static constexpr Duration kRelapseInterval = 600s;
  static constexpr int kMaxMultiplier = 64;

  MonotonicTime end_time_ = MonotonicTime::min();
  int multiplier_ = 1;
};

}  // namespace slotkv
