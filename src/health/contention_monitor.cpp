#include "health/contention_monitor.h"

#include <algorithm>
#include <functional>

namespace slotkv {
namespace {

constexpr size_t kOutlierCount = 3;
// A thread can wait this long behind a few others on a machine that is busy but not overloaded.
constexpr Duration kOrdinaryDelay = 8ms;
// The longest delay among hundreds of nodes is many times the 95th percentile of one node.
constexpr int kExtensionPerDelay = 50;
constexpr Duration kMaxExtension = 2s;

}  // namespace

Duration ContentionMonitor::record_wakeup_delay(Duration delay) {
  delays_[sample_count_++ % delays_.size()] = delay;
  std::array<Duration, kOutlierCount + 1> longest_delays{};
  std::ranges::partial_sort_copy(delays_, longest_delays, std::greater{});
  return std::clamp(kExtensionPerDelay * (longest_delays.back() - kOrdinaryDelay), Duration{},
                    kMaxExtension);
}

}  // namespace slotkv
