#include "proxy/tick_tracker.h"

#include <algorithm>
#include <utility>

#include "util/tick_schedule.h"

namespace slotkv {
namespace {

// An eighth of the samples end up before the estimate.
constexpr Duration kMaxDecrease = 7us;
constexpr Duration kMaxIncrease = 1us;
// The clocks may have drifted apart after this long without a sample.
constexpr Duration kMaxEstimateAge = 500ms;
constexpr int kMinRequestsPerTick = 3;

}  // namespace

void TickTracker::record_deadline(MonotonicTime deadline, Duration interval) {
  if (std::exchange(interval_, interval) != interval || deadline - deadline_ > kMaxEstimateAge) {
    deadline_ = deadline;
    return;
  }
  const Duration error =
      compute_phase(deadline - deadline_ + interval / 4, interval) - interval / 4;
  deadline_ = deadline - error + std::clamp(error, -kMaxDecrease, kMaxIncrease);
}

void TickTracker::record_request(MonotonicTime now) {
  load_end_time_ =
      std::clamp(load_end_time_, now, now + 8 * interval_) + interval_ / kMinRequestsPerTick;
}

MonotonicTime TickTracker::get_client_time(MonotonicTime now) const {
  return std::max(now, get_next_deadline(now) - interval_ / 2);
}

MonotonicTime TickTracker::get_next_deadline(MonotonicTime now) const {
  return now + interval_ - compute_phase(now - deadline_, interval_);
}

}  // namespace slotkv
