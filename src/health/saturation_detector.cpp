#include "health/saturation_detector.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace slotkv {

bool SaturationDetector::record_sample(MonotonicTime now, Duration cpu_time,
                                       const std::map<uint16_t, uint64_t>& loads,
                                       size_t min_cpu_percent) {
  const bool has_same_nodes =
      std::ranges::equal(loads | std::views::keys, running_totals_ | std::views::keys);
  if (has_same_nodes && now < period_start_time_ + kPeriod) {
    return false;
  }
  period_duration_ = std::max<Duration>(now - std::exchange(period_start_time_, now), 1us);
  const Duration busy_time = cpu_time - std::exchange(cpu_time_, cpu_time);
  cpu_percent_ = 100 * std::clamp(busy_time, {}, period_duration_) / period_duration_;
  const bool is_saturated = has_same_nodes && cpu_percent_ >= min_cpu_percent;
  saturated_period_count_ = is_saturated ? saturated_period_count_ + 1 : 0;
  period_loads_.clear();
  total_load_ = 0;
  for (const auto& [port, load] : loads) {
    // A restarted node counts from zero.
    total_load_ += period_loads_[port] = load - std::min(load, running_totals_[port]);
  }
  running_totals_ = loads;
  return true;
}

size_t SaturationDetector::get_load_percent(uint16_t port) const {
  const auto entry = period_loads_.find(port);
  return entry != period_loads_.end() && saturated_period_count_ >= kMinSaturatedPeriodCount
             ? 100 * entry->second / (total_load_ + 1)
             : 0;
}

}  // namespace slotkv
