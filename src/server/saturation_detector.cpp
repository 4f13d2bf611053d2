#include "server/saturation_detector.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "util/byte_size.h"

namespace slotkv {
namespace {

constexpr Duration kPeriod = 1s;
constexpr int64_t kSaturatedCpuPercent = 90;
// Longer than the bursts of a checkpoint or a failover.
constexpr size_t kMinSaturatedPeriodCount = 5;

}  // namespace

void SaturationDetector::record_sample(MonotonicTime now, Duration cpu_time,
                                       const std::map<uint16_t, uint64_t>& request_counts) {
  const bool has_same_nodes =
      std::ranges::equal(request_counts | std::views::keys, request_counts_ | std::views::keys);
  if (has_same_nodes && now < period_start_time_ + kPeriod) {
    return;
  }
  const Duration elapsed_time = now - std::exchange(period_start_time_, now);
  const Duration busy_time = cpu_time - std::exchange(cpu_time_, cpu_time);
  std::map<uint16_t, uint64_t> increases = std::exchange(request_counts_, request_counts);
  const bool is_saturated =
      has_same_nodes && busy_time >= elapsed_time / 100 * kSaturatedCpuPercent;
  saturated_period_count_ = is_saturated ? saturated_period_count_ + 1 : 0;
  load_percents_.clear();
  if (saturated_period_count_ < kMinSaturatedPeriodCount) {
    return;
  }
  uint64_t total_increase = 1;
  for (auto& [port, count] : increases) {
    count = subtract_saturating(request_counts.at(port), count);  // CONFIG RESETSTAT lowers it.
    total_increase += count;
  }
  for (const auto& [port, count] : increases) {
    load_percents_[port] = 100 * count / total_increase;
  }
}

size_t SaturationDetector::get_load_percent(uint16_t port) const {
  const auto entry = load_percents_.find(port);
  return entry != load_percents_.end() ? entry->second : 0;
}

}  // namespace slotkv
