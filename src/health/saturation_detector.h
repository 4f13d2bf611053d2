#pragma once

#include <map>

#include "util/clock.h"

namespace slotkv {

// Decides whether an event loop has been saturated for seconds, and which nodes cause its load.
class SaturationDetector {
 public:
  static constexpr Duration kPeriod = 1s;
  // Longer than the bursts of a checkpoint or a failover.
  static constexpr size_t kMinSaturatedPeriodCount = 5;

  // `cpu_time` is that of the loop's thread. `loads` has the nodes' running totals by port, in any
  // unit. Returns whether a period has ended.
  bool record_sample(MonotonicTime now, Duration cpu_time,
                     const std::map<uint16_t, uint64_t>& loads, size_t min_cpu_percent = 90);

  // These describe the last period.
  Duration get_period_duration() const { return period_duration_; }
  size_t get_cpu_percent() const { return cpu_percent_; }
  size_t count_saturated_periods() const { return saturated_period_count_; }
  uint64_t get_total_load() const { return total_load_; }
  // The node's share of the load. Zero until kMinSaturatedPeriodCount.
  size_t get_load_percent(uint16_t port) const;

 private:
  MonotonicTime period_start_time_;
  Duration period_duration_{};
  Duration cpu_time_{};
  size_t cpu_percent_ = 0;
  size_t saturated_period_count_ = 0;  // Consecutive ones with the same nodes.
  std::map<uint16_t, uint64_t> running_totals_;
  std::map<uint16_t, uint64_t> period_loads_;
  uint64_t total_load_ = 0;
};

}  // namespace slotkv
