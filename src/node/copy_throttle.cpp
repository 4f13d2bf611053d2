#include "node/copy_throttle.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr int kBaselineSampleCount = 8;
constexpr Duration kMinToleratedDelay = 1ms;
constexpr double kDecreaseFactor = 0.7;
constexpr double kShareIncrement = 0.04;

}  // namespace

void CopyThrottle::record_sample(std::optional<Duration> commit_duration, bool is_copying) {
  if (commit_duration && (!is_copying || !baseline_)) {
    const Duration previous = baseline_.value_or(*commit_duration);
    baseline_ = previous + (*commit_duration - previous) / kBaselineSampleCount;
  }
  if (!is_copying) {
    share_ = kMinShare;
  } else if (commit_duration &&
             *commit_duration > *baseline_ + std::max(*baseline_ / 2, kMinToleratedDelay)) {
    share_ = std::max(share_ * kDecreaseFactor, kMinShare);
  } else {
    share_ = std::min(commit_duration ? share_ + kShareIncrement : 2 * share_, 1.0);
  }
}

}  // namespace slotkv
