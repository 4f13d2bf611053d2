#include "agent/batch_ticker.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace slotkv {
namespace {

constexpr int kTicksPerPeriod = 64;
constexpr int kTicksPerProbeCycle = 8 * kTicksPerPeriod;
// In each cycle, the probe lies between two reference samples. The step after either change of mode
// counts requests of the wrong duration, and is left out.
constexpr int kReferenceTicks = 8;
constexpr int kProbeTicks = 3;

constexpr double kMinRequestsToStart = 8;  // Per tick.
constexpr double kMinRequestsToContinue = 4;
constexpr double kMinRateShare = 0.8;
constexpr Duration kRecoveryTime = 5s;

// Whether `count` is below kMinRateShare of `undelayed_count` by more than random arrivals explain.
bool has_rate_fallen(double count, double undelayed_count) {
  return count + 3 * std::sqrt(undelayed_count) < kMinRateShare * undelayed_count;
}

}  // namespace

void BatchTicker::advance(MonotonicTime now, Duration wall_time, uint64_t request_count,
                          size_t node_count) {
  if (interval_ == Duration{}) {
    next_time_ = MonotonicTime::max();
    return;
  }
  const RateSample step{static_cast<double>(request_count), now - std::exchange(last_time_, now)};
  period_.request_count += step.request_count;
  period_.duration += step.duration;
  if (mode_ != Mode::kOff) {
    advance_probe(now, wall_time, step);
  }
  // The requests of the last two intervals may still be waiting.
  if (has_rate_fallen(period_.request_count, undelayed_.scale_to(std::max(
                                                 period_.duration - 2 * interval_, Duration{})))) {
    suspend_ticks(now);
  }
  const Duration period = kTicksPerPeriod * interval_;
  if (std::exchange(period_index_, wall_time / period) != wall_time / period) {
    finish_period(now, node_count);
  }
  const Duration step_duration = mode_ == Mode::kOff ? period : interval_;
  next_time_ = now + step_duration - wall_time % step_duration;
}

void BatchTicker::suspend_ticks(MonotonicTime now) {
  if (std::exchange(mode_, Mode::kOff) == Mode::kOff) {
    return;
  }
  if (now - start_time_ >= kRecoveryTime) {
    backoff_.clear_failures();
  }
  backoff_.record_failure(now);
  undelayed_ = before_probe_ = probe_ = after_probe_ = {};
}

void BatchTicker::finish_period(MonotonicTime now, size_t node_count) {
  const RateSample period = std::exchange(period_, {});
  const RateSample previous = std::exchange(previous_period_, period);
  // The lower of two periods is not misled by a burst.
  const RateSample& lower = period.scale_to(1s) < previous.scale_to(1s) ? period : previous;
  undelayed_ = {};
  if (mode_ != Mode::kOff && period.scale_to(interval_) < kMinRequestsToContinue) {
    suspend_ticks(now);
  } else if (mode_ == Mode::kOff && node_count > 1 &&
             lower.scale_to(interval_) >= kMinRequestsToStart && now >= backoff_.get_retry_time()) {
    mode_ = Mode::kTicking;
    start_time_ = now;
    undelayed_ = lower;
  }
}

void BatchTicker::advance_probe(MonotonicTime now, Duration wall_time, RateSample step) {
  constexpr int kProbeEnd = kReferenceTicks + kProbeTicks;
  const int64_t tick = wall_time / interval_ % kTicksPerProbeCycle;
  const auto add_step_if_within = [&](RateSample& sample, int64_t first_tick, int64_t end_tick) {
    if ((wall_time - step.duration) / interval_ % kTicksPerProbeCycle >= first_tick &&
        tick > first_tick && tick <= end_tick) {
      sample.request_count += step.request_count;
      sample.duration += step.duration;
    }
  };
  add_step_if_within(before_probe_, 0, kReferenceTicks);
  add_step_if_within(probe_, kReferenceTicks + 1, kProbeEnd);
  add_step_if_within(after_probe_, kProbeEnd + 1, kProbeEnd + kReferenceTicks);
  mode_ = tick >= kReferenceTicks && tick < kProbeEnd ? Mode::kProbing : Mode::kTicking;
  is_probe_near_ = tick >= kReferenceTicks - kProbeTicks && tick < kProbeEnd;
  if (tick >= kProbeEnd + kReferenceTicks) {
    const RateSample probe = std::exchange(probe_, {});
    const double ticked_count = std::max(std::exchange(before_probe_, {}).scale_to(probe.duration),
                                         std::exchange(after_probe_, {}).scale_to(probe.duration));
    if (has_rate_fallen(ticked_count, probe.request_count)) {
      suspend_ticks(now);
    }
  }
}

}  // namespace slotkv
