#include "bench/workload/hold_lifetime.h"

#include "util/text.h"

namespace slotkv::bench {

void HoldLifetime::set_deadline(RunTime earliest, RunTime latest) {
  live_until_ = earliest;
  expired_after_ = latest;
}

void HoldLifetime::mark_gone() {
  live_until_ = RunTime::min();
  is_gone_ = true;
}

std::optional<Violation> HoldLifetime::check_observation(const Observation& observation) {
  if (is_creation_pending()) {
    return std::nullopt;
  }
  if (observation.is_present) {
    if (expired_after_ == RunTime::max()) {
      return Violation::kPhantomWrite;  // The creation was denied or refused.
    }
    if (is_expired(observation.sent_at)) {
      return Violation::kExpiredHoldSeen;
    }
    if (observation.is_linearizable && observation.was_gone) {
      return Violation::kRevivedHold;
    }
  } else if (observation.is_linearizable) {
    if (pending_write_ != Write::kRemove && observation.received_at < live_until_) {
      return Violation::kLostWrite;
    }
    is_gone_ = true;
  }
  return std::nullopt;
}

std::string HoldLifetime::describe_state() const {
  return format_text("live_until_ms={} expired_after_ms={} is_gone={}", live_until_.count(),
                     expired_after_.count(), is_gone_);
}

}  // namespace slotkv::bench
