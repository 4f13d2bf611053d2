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
// A fall to this share also discards the successes. The end of a burst causes a smaller one.
constexpr double kMinStableShare = 0.5;
// With this many requests in each interval, only a stall leaves a probe with few batches.
constexpr uint64_t kMinBusyRequestCount = 8;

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
      (phase_ == Phase::kVerifying && has_shortfall()) ||
      static_cast<double>(request_count) < kMinStableShare * previous_count) {
    success_count_ = 0;
  } else if (phase_ == Phase::kVerifying) {
    success_count_ = std::min(success_count_ + 1, kStableSuccessCount);
  }
  if (success_count_ == kStableSuccessCount && period_index % (1 << kMaxBackoffExponent) != 0 &&
      static_cast<double>(request_count) >= kMinSteadyShare * previous_count) {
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
  const bool is_busy = previous_period_request_count_ * interval_ >= kMinBusyRequestCount * kPeriod;
  if (has_concurrency && can_merge_batches && is_rate_steady && is_attempt_due &&
      !is_in_lockstep_) {
    phase_ = Phase::kVerifying;
  } else {
    phase_ = success_count_ == kStableSuccessCount && is_busy ? Phase::kPacing : Phase::kSuspended;
  }
  missing_request_count_ = 0;
}

// The lower of two probes is not misled by a burst.
double BatchPacer::count_expected_requests(Duration duration) const {
  const uint64_t probe_count = std::min(probe_request_count_, previous_probe_request_count_);
  return kMinRateShare * static_cast<double>(probe_count) * duration / kProbeDuration;
}

bool BatchPacer::has_shortfall() const {
  return missing_request_count_ > kMaxMissingRequests + count_expected_requests(kMaxMissingTime);
}

void BatchPacer::check_request_rate(Duration elapsed, uint64_t request_count) {
  missing_request_count_ += count_expected_requests(elapsed) - static_cast<double>(request_count);
  missing_request_count_ = std::max(missing_request_count_, 0.0);
  // After many matches, a shortfall is more likely a stall of the clients, whose backlog follows.
  // It then counts only if it remains at the end of the period.
  if (success_count_ < kStableSuccessCount && has_shortfall()) {
    success_count_ = 0;
    phase_ = Phase::kSuspended;
    failure_count_ = std::min(failure_count_, kMaxBackoffExponent) + 1;
  }
}

}  // namespace slotkv
