#include "node/batch_pacer.h"

#include <algorithm>
#include <utility>

namespace slotkv {
namespace {

constexpr Duration kPeriod = 128ms;
constexpr Duration kProbeDuration = 6ms;

// Random arrivals stay within this share of the probe's rate, apart from a bounded shortfall.
constexpr double kMinRateShare = 0.9;
constexpr Duration kMaxMissingTime = 4ms;
constexpr double kMaxMissingRequests = 64;
// After repeated failures, pacing is tried in one of every 2^kMaxBackoffExponent periods.
constexpr int kMaxBackoffExponent = 3;
// After this many successes, a period has a probe only if the rate has fallen to kMinSteadyShare of
// the previous period's, or if it is one of those in which pacing is always tried.
constexpr int kStableSuccessCount = 3;
constexpr double kMinSteadyShare = 0.75;

}  // namespace

void BatchPacer::record_batch(const BatchSummary& batch, Duration interval) {
  interval_ = interval;
  const Duration elapsed = batch.start_time - std::exchange(last_batch_time_, batch.start_time);
  period_request_count_ += batch.request_count;
  period_lockstep_count_ += batch.lockstep_request_count;
  if (batch.gossip_time / kPeriod > period_index_) {
    begin_period(batch.gossip_time / kPeriod);
  } else if (phase_ == Phase::kVerifying) {
    check_request_rate(elapsed, batch.request_count);
  } else if (phase_ == Phase::kProbing) {
    probe_request_count_ += batch.request_count;
    ++probe_batch_count_;
    if (batch.gossip_time % kPeriod >= kProbeDuration) {
      finish_probe();
    }
  }
  should_delay_ = (phase_ == Phase::kVerifying || phase_ == Phase::kPacing) && !batch.is_full() &&
                  interval > Duration{};
}

void BatchPacer::begin_period(int64_t period_index) {
  // After a pause, the requests may come from other clients.
  const bool follows_pause = period_index != std::exchange(period_index_, period_index) + 1;
  const uint64_t request_count = std::exchange(period_request_count_, 0);
  const auto previous_count =
      static_cast<double>(std::exchange(previous_period_request_count_, request_count));
  is_in_lockstep_ = 2 * std::exchange(period_lockstep_count_, 0) > request_count;
  if (phase_ == Phase::kVerifying || follows_pause) {
    failure_count_ = 0;
  }
  if (follows_pause || is_in_lockstep_ || phase_ == Phase::kSuspended ||
      static_cast<double>(request_count) < kMinSteadyShare * previous_count) {
    success_count_ = 0;
  } else if (phase_ == Phase::kVerifying) {
    success_count_ = std::min(success_count_ + 1, kStableSuccessCount);
  }
  if (success_count_ == kStableSuccessCount && period_index % (1 << kMaxBackoffExponent) != 0) {
    phase_ = Phase::kPacing;
    return;
  }
  phase_ = Phase::kProbing;
  previous_probe_request_count_ = std::exchange(probe_request_count_, 0);
  probe_batch_count_ = 0;
}

void BatchPacer::finish_probe() {
  const bool has_concurrency = probe_request_count_ > probe_batch_count_;
  const bool can_merge_batches = probe_batch_count_ * interval_ > kProbeDuration;
  const bool is_rate_steady = probe_request_count_ <= 4 * previous_probe_request_count_;
  const bool is_attempt_due = period_index_ % (1 << std::max(failure_count_ - 1, 0)) == 0;
  phase_ =
      has_concurrency && can_merge_batches && is_rate_steady && is_attempt_due && !is_in_lockstep_
          ? Phase::kVerifying
          : Phase::kSuspended;
  missing_request_count_ = 0;
}

void BatchPacer::check_request_rate(Duration elapsed, uint64_t request_count) {
  // The lower of two probes is not misled by a burst.
  const auto probe_count =
      static_cast<double>(std::min(probe_request_count_, previous_probe_request_count_));
  const auto count_expected_requests = [probe_count](Duration duration) {
    return kMinRateShare * probe_count * duration / kProbeDuration;
  };
  missing_request_count_ += count_expected_requests(elapsed) - static_cast<double>(request_count);
  missing_request_count_ = std::max(missing_request_count_, 0.0);
  if (missing_request_count_ > kMaxMissingRequests + count_expected_requests(kMaxMissingTime)) {
    // One shortfall after many matches is more likely a stall, so the next probe decides.
    const bool was_stable = std::exchange(success_count_, 0) == kStableSuccessCount;
    phase_ = was_stable ? Phase::kPacing : Phase::kSuspended;
    failure_count_ = was_stable ? 0 : std::min(failure_count_, kMaxBackoffExponent) + 1;
  }
}

}  // namespace slotkv
