#pragma once

#include <optional>

#include "util/clock.h"

namespace slotkv {

// Makes a primary's copy to a learner yield to its clients. The commit time shows a saturated link,
// disk or core alike, so the rate falls multiplicatively while that is well above its value without
// the copy, and otherwise rises additively.
class CopyThrottle {
 public:
  static constexpr double kMinShare = 0.1;  // So the copy always ends.

  // `commit_duration` is the mean since the last call, and absent if the shard was idle.
  void record_sample(std::optional<Duration> commit_duration, bool is_copying);
  // The part of the configured rate that the copy may use.
  double get_share() const { return share_; }

 private:
  std::optional<Duration> baseline_;
  double share_ = kMinShare;
};

}  // namespace slotkv
