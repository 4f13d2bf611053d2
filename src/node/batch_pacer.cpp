#include "node/batch_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace slotkv {
namespace {

constexpr Duration kPeriod = 48ms;
constexpr int64_t kPeriodsPerRegularTrial = 32;
// After this long without a request, the next ones are probably from other clients.
constexpr Duration kMaxIdleDuration = 1s;

constexpr Duration kWindowDuration = 12ms;
// The start of a window is not counted. It covers the last tick, the proxies' reaction and the
// difference between the servers' clocks.
constexpr Duration kSettlingDuration = 4ms;

// Ticks throttle the clients if the rate without them is higher by this factor.
constexpr double kMaxRateRatio = 1.125;
// The *excess* of a trial is what its unpaced window has beyond that factor. A unit of evidence
// needs this many requests of excess or shortfall, so a trial with few requests has little weight.
constexpr double kRequestsPerEvidence = 40;
// An excess must also be this share of both windows. Behind busy proxies, the requests of an open
// loop arrive in clumps, and a third of its trials have a small excess.
constexpr double kExcessSharePerEvidence = 0.15;
// A burst or a stall can falsify a trial by any amount, so none decides alone.
constexpr double kMaxOpenLoopEvidence = 1;
constexpr double kMaxClosedLoopEvidence = 1.5;
constexpr double kEvidenceToStartTicks = 2.5;
constexpr double kEvidenceToStopTicks = 5;
// After a change of the load or of the mode.
constexpr double kInitialEvidence = 0.75;

// A *dense* server needs twice the CPU time without ticks, so the noise of a trial must not stop
// them. Its excess is reduced by this multiple of the square root of the trial's requests, as long
// as that raises the factor to no more than kMaxDenseRateRatio.
constexpr size_t kMinDenseNodeCount = 8;
constexpr double kDenseNoiseFactor = 4;
constexpr double kMaxDenseRateRatio = 1.5;
// Without ticks, it repeats its trials until their evidence has fallen to this.
constexpr double kMinDenseEvidence = -1.5;

}  // namespace

void BatchPacer::record_batch(const BatchSummary& batch, Duration interval) {
  // The durations above are multiplied, so that kSettlingDuration covers two intervals.
  const int64_t scale = 1 + std::max<Duration>(2 * interval - 1us, {}) / kSettlingDuration;
  const Duration time = batch.gossip_time / scale;
  const Duration elapsed =
      (batch.start_time - std::exchange(last_batch_time_, batch.start_time)) / scale;
  // The GossipClock can step back by a few milliseconds.
  if (const int64_t index = time / kPeriod; index > period_index_ || index < period_index_ - 1) {
    begin_period(index, elapsed, interval / scale);
  }
  is_dense_ = batch.node_count >= kMinDenseNodeCount;
  ++period_counts_.batch_count;
  period_counts_.request_count += batch.request_count;
  period_counts_.lockstep_request_count += batch.lockstep_request_count;

  const Duration offset = time - period_index_ * kPeriod;
  if (trial_) {
    record_arrivals(offset - std::max<Duration>(elapsed, 1us), offset, batch.request_count);
    if (offset >= 2 * kWindowDuration) {
      finish_trial();
    }
  }
  should_delay_ =
      (trial_ ? offset >= kWindowDuration : is_paced_) && !batch.is_full() && interval > Duration{};
}

void BatchPacer::begin_period(int64_t period_index, Duration idle_duration, Duration interval) {
  period_index_ = period_index;
  const PeriodCounts counts = std::exchange(period_counts_, {});
  const uint64_t previous_count =
      std::exchange(previous_period_request_count_, counts.request_count);
  const bool has_load_changed = idle_duration > kPeriod ||
                                counts.request_count > 2 * previous_count ||
                                2 * counts.request_count < previous_count;
  // Ticks cannot merge the requests of one sequential client, or fewer than two in an interval.
  const bool can_merge_requests =
      counts.request_count > counts.batch_count &&
      static_cast<int64_t>(counts.request_count) * interval >= 2 * kPeriod;
  const bool is_in_lockstep = 2 * counts.lockstep_request_count > counts.request_count;
  // A stall can leave a period with a single request, so that alone does not end the pacing.
  if (is_in_lockstep || idle_duration > kMaxIdleDuration ||
      (!can_merge_requests && !has_load_changed)) {
    is_paced_ = false;
    contrary_evidence_ = kInitialEvidence;
  } else if (has_load_changed) {
    contrary_evidence_ = std::max(contrary_evidence_, kInitialEvidence);
  }
  const bool is_trial_due =
      contrary_evidence_ > get_min_evidence() || period_index % kPeriodsPerRegularTrial == 0;
  trial_ =
      is_trial_due && can_merge_requests && !is_in_lockstep ? std::optional(Trial{}) : std::nullopt;
}

// The requests count as evenly spread over that time, so the backlog of a stall counts for the
// windows in which it has accumulated.
void BatchPacer::record_arrivals(Duration start_offset, Duration end_offset,
                                 uint64_t request_count) {
  const auto count_requests = [&](Duration window_offset) {
    const Duration overlap = std::min(end_offset, window_offset + kWindowDuration) -
                             std::max(start_offset, window_offset + kSettlingDuration);
    return static_cast<double>(request_count) * std::max(overlap, {}) / (end_offset - start_offset);
  };
  trial_->unpaced_request_count += count_requests({});
  trial_->paced_request_count += count_requests(kWindowDuration);
}

double BatchPacer::get_min_evidence() const {
  return is_dense_ && !is_paced_ ? kMinDenseEvidence : 0;
}

void BatchPacer::finish_trial() {
  const auto [unpaced_count, paced_count] = *trial_;
  trial_.reset();
  // Stalls falsify trials in both directions, whereas throttled clients never gain from ticks.
  if (is_paced_ && paced_count > unpaced_count + kRequestsPerEvidence) {
    contrary_evidence_ = 0;
    return;
  }
  const double noise_margin =
      is_dense_ ? std::min(kDenseNoiseFactor * std::sqrt(unpaced_count + paced_count),
                           (kMaxDenseRateRatio - kMaxRateRatio) * paced_count)
                : 0;
  const double excess = unpaced_count - kMaxRateRatio * paced_count - noise_margin;
  const double throttling_evidence = std::clamp(
      excess / std::max(kRequestsPerEvidence,
                        excess > 0 ? kExcessSharePerEvidence * (unpaced_count + paced_count) : 0),
      -kMaxOpenLoopEvidence, kMaxClosedLoopEvidence);
  contrary_evidence_ =
      std::max(contrary_evidence_ + (is_paced_ ? throttling_evidence : -throttling_evidence),
               get_min_evidence());
  if (contrary_evidence_ >= (is_paced_ ? kEvidenceToStopTicks : kEvidenceToStartTicks)) {
    is_paced_ = !is_paced_;
    contrary_evidence_ = kInitialEvidence;
  }
}

}  // namespace slotkv
