#pragma once

#include <algorithm>

#include "util/clock.h"

namespace slotkv {

// The longest duration among the samples of the 5 to 10 s that precede the latest sample.
class RecentPeak {
 public:
  void add_sample(MonotonicTime now, Duration sample) {
    if (now >= period_end_time_) {
      previous_peak_ = now < period_end_time_ + kPeriod ? peak_ : Duration{};
      peak_ = {};
      period_end_time_ = now + kPeriod;
    }
    peak_ = std::max(peak_, sample);
  }
  Duration get_peak() const { return std::max(peak_, previous_peak_); }

 private:
  static constexpr Duration kPeriod = 5s;

  Duration peak_{};  // Of the period that ends at period_end_time_.
  Duration previous_peak_{};
  MonotonicTime period_end_time_;
};

}  // namespace slotkv
