#include "health/contention_monitor.h"

#include <algorithm>
#include <functional>
#include <ranges>

namespace slotkv {
namespace {

constexpr size_t kOutlierCount = 3;
// A thread can wait this long behind a few others on a machine that is busy but not overloaded.
constexpr Duration kOrdinaryDelay = 8ms;
// The longest delay among hundreds of nodes is many times the 95th percentile of one node.
constexpr int kExtensionPerDelay = 50;
constexpr Duration kMaxExtension = 2s;
// So many consecutive ordinary delays, about 1 s of samples, end the extension. A primary that
// stops receiving needs nearly as long to step down, so past contention hardly delays its failover.
constexpr size_t kRecentSampleCount = 20;

}  // namespace

Duration ContentionMonitor::record_wakeup_delay(Duration delay) {
  delays_[sample_count_++ % delays_.size()] = delay;
  const auto is_ordinary = [this](size_t age) {
    return delays_[(sample_count_ - 1 - age) % delays_.size()] <= kOrdinaryDelay;
  };
  if (std::ranges::all_of(std::views::iota(size_t{0}, kRecentSampleCount), is_ordinary)) {
    return {};
  }
  std::array<Duration, kOutlierCount + 1> longest_delays{};
  std::ranges::partial_sort_copy(delays_, longest_delays, std::greater{});
  return std::clamp(kExtensionPerDelay * (longest_delays.back() - kOrdinaryDelay), Duration{},
                    kMaxExtension);
}

}  // namespace slotkv
