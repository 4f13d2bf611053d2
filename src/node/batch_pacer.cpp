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

}  // namespace

void BatchPacer::record_batch(const BatchSummary& batch, Duration interval) {
  interval_ = interval;
  const Duration elapsed = batch.start_time - std::exchange(last_batch_time_, batch.start_time);
  period_request_count_ += batch.request_count;
  period_lockstep_count_ += batch.lockstep_request_count;
  if (batch.gossip_time / kPeriod > period_index_) {
    begin_period(batch.gossip_time / kPeriod);
  } else if (phase_ == Phase::kPacing) {
    check_request_rate(elapsed, batch.request_count);
  } else if (phase_ == Phase::kProbing) {
    probe_request_count_ += batch.request_count;
    ++probe_batch_count_;
    if (batch.gossip_time % kPeriod >= kProbeDuration) {
      finish_probe();
    }
  }
  const bool should_delay = phase_ == Phase::kPacing && !batch.is_full();
  next_batch_time_ = should_delay ? batch.start_time + interval_ : batch.start_time;
}

void BatchPacer::begin_period(int64_t period_index) {
  // After a pause, the requests may come from other clients.
  const bool follows_pause = period_index != period_index_ + 1;
  if (std::exchange(phase_, Phase::kProbing) == Phase::kPacing || follows_pause) {
    failure_count_ = 0;
  }
  period_index_ = period_index;
  is_in_lockstep_ =
      2 * std::exchange(period_lockstep_count_, 0) > std::exchange(period_request_count_, 0);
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
          ? Phase::kPacing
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
    phase_ = Phase::kSuspended;
    failure_count_ = std::min(failure_count_, kMaxBackoffExponent) + 1;
  }
}

}  // namespace slotkv
