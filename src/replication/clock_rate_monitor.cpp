#include "replication/clock_rate_monitor.h"

#include <algorithm>
#include <cstdlib>

#include "util/log.h"

namespace slotkv {
namespace {

constexpr Duration kWindowDuration = 1s;
constexpr double kMaxRateError = 0.02;
constexpr double kMinLeaderRate = 0.6;
constexpr int kFaultyScore = 3;

}  // namespace

void ClockRateMonitor::record_sample(MonotonicTime now, Duration shard_time, bool has_majority) {
  if (window_start_) {
    const Duration elapsed = shard_time - window_start_shard_time_;
    if (elapsed < kWindowDuration) {
      return;
    }
    rate_ = std::chrono::duration<double>(now - *window_start_) / elapsed;
    if (std::abs(rate_ - 1) <= kMaxRateError) {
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
  window_start_ = now;
  window_start_shard_time_ = shard_time;
}

bool ClockRateMonitor::is_too_slow_to_lead() const { return is_faulty_ && rate_ < kMinLeaderRate; }

}  // namespace slotkv
