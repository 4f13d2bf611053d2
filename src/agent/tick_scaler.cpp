#include "agent/tick_scaler.h"

#include <bit>
#include <utility>

namespace slotkv {
namespace {

// A request waits for half a tick on average, so at most three quarters of a commit.
constexpr double kMaxCommitsPerTick = 1.5;
constexpr Duration kBackoffDuration = 10s;

}  // namespace

void TickScaler::record_commits(CommitTotals commits) {
  window_.count += commits.count;
  window_.duration += commits.duration;
}

void TickScaler::finish_window(MonotonicTime now) {
  const CommitTotals window = std::exchange(window_, {});
  if (window.count == 0 || now < backoff_end_time_) {
    return;
  }
  const double factor =
      kMaxCommitsPerTick * window.duration / static_cast<double>(window.count) / base_interval_;
  std::shift_right(recent_factors_.begin(), recent_factors_.end(), 1);
  recent_factors_[0] = static_cast<int>(
      std::bit_floor(static_cast<unsigned>(std::clamp<double>(factor, 1, kMaxFactor))));
}

void TickScaler::back_off(MonotonicTime now) {
  recent_factors_.fill(1);
  backoff_end_time_ = now + kBackoffDuration;
}

}  // namespace slotkv
