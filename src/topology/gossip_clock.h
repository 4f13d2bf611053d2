#pragma once

#include <algorithm>

#include "util/clock.h"

namespace slotkv {

// A time on which the nodes of a cluster converge to within a few message delays, whatever their
// wall clocks show. It can step in both directions, so no guarantee may depend on it.
//
// A node adopts a time that is far ahead of its own, and otherwise averages the two. Message
// delays then slow all clocks equally instead of adding up along a path.
class GossipClock {
 public:
  Duration get_time(MonotonicTime now) const { return now.time_since_epoch() + offset_; }

  void merge_time(Duration remote_time, MonotonicTime now) {
    const Duration difference = remote_time - get_time(now);
    offset_ += difference > kMaxAveragedDifference ? difference
                                                   : std::max(difference / 2, -kMaxBackwardStep);
  }

 private:
  static constexpr Duration kMaxAveragedDifference = 8ms;
  // Limits the effect of a delayed message, and of a sender that has just started.
  static constexpr Duration kMaxBackwardStep = 1ms;

  Duration offset_{};
};

}  // namespace slotkv
