#pragma once

#include <deque>

#include "util/clock.h"

namespace slotkv::cli {

// Converts readings of one node's monotonic clock to the local one. The error is at most half of
// the shortest recent round trip, and does not depend on any wall clock.
class ClockMapping {
 public:
  // The node's clock has shown `node_time` between the local `send_time` and `receive_time`.
  void add_sample(MonotonicTime node_time, MonotonicTime send_time, MonotonicTime receive_time);
  // Interpolates between the samples around `node_time`. Returns `node_time` if there is none.
  MonotonicTime convert_time(MonotonicTime node_time) const;
  // Keeps only the samples that readings from `node_time` on need.
  void discard_samples_before(MonotonicTime node_time);

 private:
  // Bounds of the local time minus the node's.
  struct Sample {
    MonotonicTime node_time;
    Duration min_offset;
    Duration max_offset;

    Duration get_offset() const { return min_offset + (max_offset - min_offset) / 2; }
  };

  std::deque<Sample> samples_;  // Ascending.
};

}  // namespace slotkv::cli
