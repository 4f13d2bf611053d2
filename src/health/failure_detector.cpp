#include "health/failure_detector.h"

namespace slotkv {
namespace {

constexpr int kRoundTripsPerTimeout = 4;
constexpr int kRoundTripSmoothing = 8;  // As in TCP (RFC 6298).
constexpr int kMaxTimeoutMultiplier = 8;

}  // namespace

FailureDetector::FailureDetector(const ObserverClock& clock, Duration heartbeat_interval,
                                 Duration min_timeout)
    : clock_(clock),
      heartbeat_interval_(heartbeat_interval),
      min_timeout_(min_timeout),
      timeout_(min_timeout),
      last_activity_time_(clock.get_time()) {}

// A sample counts as one timeout at most, so that a pause does not slow the next failover much.
void FailureDetector::record_round_trip(Duration round_trip) {
  last_round_trip_ = round_trip;
  const Duration sample = std::clamp(round_trip, {}, get_timeout());
  smoothed_round_trip_ += (sample - smoothed_round_trip_) / kRoundTripSmoothing;
  timeout_ =
      std::clamp(heartbeat_interval_ + kRoundTripsPerTimeout * smoothed_round_trip_, min_timeout_,
                 kMaxTimeoutMultiplier * std::max(min_timeout_, kMinResponseTimeout));
}

}  // namespace slotkv
