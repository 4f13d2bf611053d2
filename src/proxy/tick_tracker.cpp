#include "proxy/tick_tracker.h"

#include <algorithm>
#include <utility>

namespace slotkv {
namespace {

// An eighth of the samples end up before the estimate.
constexpr Duration kMaxDecrease = 7us;
constexpr Duration kMaxIncrease = 1us;
// The clocks may have drifted apart after this long without a sample.
constexpr Duration kMaxEstimateAge = 500ms;
constexpr Duration kMinTickedDuration = 20ms;
constexpr int kMinRequestsPerTick = 3;

Duration compute_remainder(Duration value, Duration interval) {
  return (value % interval + interval) % interval;
}

}  // namespace

void TickTracker::record_deadline(MonotonicTime deadline, Duration interval) {
  if (std::exchange(interval_, interval) != interval || deadline - deadline_ > kMaxEstimateAge) {
    deadline_ = deadline;
    return;
  }
  const Duration error =
      compute_remainder(deadline - deadline_ + interval / 4, interval) - interval / 4;
  deadline_ = deadline - error + std::clamp(error, -kMaxDecrease, kMaxIncrease);
}

void TickTracker::record_request(MonotonicTime now, bool is_ticked) {
  load_end_time_ =
      std::clamp(load_end_time_, now, now + 8 * interval_) + interval_ / kMinRequestsPerTick;
  unticked_request_time_ = is_ticked ? unticked_request_time_ : now;
}

MonotonicTime TickTracker::get_client_time(MonotonicTime now) const {
  const bool is_ticked = interval_ > Duration{} && now - deadline_ < interval_ && is_loaded(now) &&
                         now - unticked_request_time_ >= kMinTickedDuration;
  return is_ticked ? std::max(now, get_next_deadline(now) - interval_ / 2) : now;
}

MonotonicTime TickTracker::get_next_deadline(MonotonicTime now) const {
  return now + interval_ - compute_remainder(now - deadline_, interval_);
}

}  // namespace slotkv
