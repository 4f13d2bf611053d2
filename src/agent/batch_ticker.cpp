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
// Each cycle starts with a window of base ticks, which includes the probe. The rate of longer ticks
// is sampled for about as long on either side.
constexpr int kWindowTicks = 24;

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
                          size_t node_count, CommitTotals commits) {
  if (interval_ == Duration{}) {
    next_time_ = MonotonicTime::max();
    return;
  }
  const RateSample step{static_cast<double>(request_count), now - std::exchange(last_time_, now)};
  period_.request_count += step.request_count;
  period_.duration += step.duration;
  if (mode_ != Mode::kOff) {
    advance_probe(now, wall_time, step);
    advance_scaler(now, wall_time, step, commits);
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
  const Duration step_duration = mode_ == Mode::kOff ? period : get_tick_duration();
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
    scaler_ = TickScaler(interval_);
    factor_ = 1;
    before_window_ = window_ = after_window_ = {};
    undelayed_ = lower;
  }
}

int64_t BatchTicker::get_cycle_tick(Duration wall_time) const {
  return wall_time / interval_ % kTicksPerProbeCycle;
}

void BatchTicker::add_step(RateSample& sample, int64_t first_tick, int64_t end_tick,
                           Duration wall_time, RateSample step) const {
  const int64_t tick = get_cycle_tick(wall_time);
  if (get_cycle_tick(wall_time - step.duration) >= first_tick && tick > first_tick &&
      tick <= end_tick) {
    sample.request_count += step.request_count;
    sample.duration += step.duration;
  }
}

bool BatchTicker::take_rate_verdict(RateSample& before, RateSample& middle, RateSample& after) {
  const RateSample sample = std::exchange(middle, {});
  const double count = std::max(std::exchange(before, {}).scale_to(sample.duration),
                                std::exchange(after, {}).scale_to(sample.duration));
  return has_rate_fallen(count, sample.request_count);
}

void BatchTicker::advance_probe(MonotonicTime now, Duration wall_time, RateSample step) {
  constexpr int kProbeEnd = kReferenceTicks + kProbeTicks;
  const int64_t tick = get_cycle_tick(wall_time);
  add_step(before_probe_, 0, kReferenceTicks, wall_time, step);
  add_step(probe_, kReferenceTicks + 1, kProbeEnd, wall_time, step);
  add_step(after_probe_, kProbeEnd + 1, kProbeEnd + kReferenceTicks, wall_time, step);
  mode_ = tick >= kReferenceTicks && tick < kProbeEnd ? Mode::kProbing : Mode::kTicking;
  is_probe_near_ = tick >= kReferenceTicks - kProbeTicks && tick < kProbeEnd;
  if (tick >= kProbeEnd + kReferenceTicks &&
      take_rate_verdict(before_probe_, probe_, after_probe_)) {
    suspend_ticks(now);
  }
}

void BatchTicker::advance_scaler(MonotonicTime now, Duration wall_time, RateSample step,
                                 CommitTotals commits) {
  // After a change of the factor, the requests and commits of one long tick are left out.
  constexpr int kMargin = TickScaler::kMaxFactor;
  const int64_t tick = get_cycle_tick(wall_time);
  add_step(before_window_, kTicksPerProbeCycle - kWindowTicks, kTicksPerProbeCycle, wall_time,
           step);
  add_step(window_, kMargin, kWindowTicks, wall_time, step);
  add_step(after_window_, kWindowTicks + kMargin, int64_t{2} * kWindowTicks, wall_time, step);
  if (tick >= int64_t{2} * kWindowTicks &&
      take_rate_verdict(before_window_, window_, after_window_) && factor_ > 1) {
    scaler_.back_off(now);
  }
  if (tick >= kWindowTicks) {
    scaler_.finish_window(now);
  } else if (tick > kMargin) {
    scaler_.record_commits(commits);
  }
  factor_ = tick < kWindowTicks ? 1 : scaler_.get_factor();
}

}  // namespace slotkv
