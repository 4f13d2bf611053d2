#include "replication/clock_rate_monitor.h"

#include <algorithm>
#include <cstdlib>

#include "util/log.h"

namespace slotkv {
namespace {

constexpr Duration kWindowDuration = 1s;
constexpr double kMaxRateError = 0.02;
constexpr double kMaxRateUncertainty = 0.04;
constexpr double kMinLeaderRate = 0.6;
constexpr int kFaultyScore = 3;

}  // namespace

void ClockRateMonitor::record_sample(const Sample& sample, bool has_majority) {
  // A window from a very uncertain start would last for too long.
  if (window_start_ && window_start_->uncertainty <= kWindowDuration) {
    const std::chrono::duration<double> elapsed = sample.shard_time - window_start_->shard_time;
    const Duration uncertainty = std::max(sample.uncertainty, window_start_->uncertainty);
    if (elapsed < kWindowDuration || uncertainty > kMaxRateUncertainty * elapsed) {
      return;
    }
    rate_ = (sample.local_time - window_start_->local_time) / elapsed;
    record_window(kMaxRateError + uncertainty / elapsed, has_majority);
  }
  window_start_ = sample;
}

void ClockRateMonitor::record_window(double tolerance, bool has_majority) {
  if (std::abs(rate_ - 1) <= tolerance) {
    score_ -= std::clamp(score_, -1, 1);
  } else if (has_majority) {
    score_ = std::clamp(score_ + (rate_ > 1 ? 1 : -1), -kFaultyScore, kFaultyScore);
  }
  if (!is_faulty_ && std::abs(score_) == kFaultyScore) {
    log_warning("the monotonic clock runs at {:.3f} times the rate of the shard time", rate_);
    is_faulty_ = true;
  }
  is_faulty_ = is_faulty_ && score_ != 0;
}

bool ClockRateMonitor::is_too_slow_to_lead() const { return is_faulty_ && rate_ < kMinLeaderRate; }

}  // namespace slotkv
