#pragma once

#include <map>

#include "util/clock.h"

namespace slotkv {

// Decides whether an event loop has been saturated for seconds, and which nodes cause its load.
class SaturationDetector {
 public:
  // `cpu_time` is that of the loop's thread. `request_counts` has the nodes' counters by port.
  void record_sample(MonotonicTime now, Duration cpu_time,
                     const std::map<uint16_t, uint64_t>& request_counts);
  // The node's share of the requests in the last period. Zero unless the loop is saturated.
  size_t get_load_percent(uint16_t port) const;

 private:
  MonotonicTime period_start_time_;
  Duration cpu_time_{};
  std::map<uint16_t, uint64_t> request_counts_;
  size_t saturated_period_count_ = 0;  // Consecutive ones with the same nodes.
  std::map<uint16_t, size_t> load_percents_;
};

}  // namespace slotkv
