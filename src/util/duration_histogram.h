#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "util/clock.h"

namespace slotkv {

// Counts durations in buckets whose inclusive upper bounds are 1 us, 2 us, 4 us, ... 8.4 s.
class DurationHistogram {
 public:
  static constexpr size_t kBoundCount = 24;

  static constexpr Duration get_bound(size_t index) { return Duration(int64_t{1} << index); }

  // `duration` must not be negative. A sample stands for `weight` events.
  void add_sample(Duration duration, uint32_t weight = 1) {
    const auto microseconds = static_cast<uint64_t>(std::max<int64_t>(duration.count(), 1));
    counts_[std::min<size_t>(std::bit_width(microseconds - 1), kBoundCount)] += weight;
    count_ += weight;
    sum_ += duration * weight;
  }

  // Counts the events that took at most get_bound(index).
  uint64_t count_through_bound(size_t index) const {
    return std::accumulate(counts_.begin(), counts_.begin() + index + 1, uint64_t{0});
  }
  uint64_t count_events() const { return count_; }
  Duration get_sum() const { return sum_; }

 private:
  uint64_t count_ = 0;
  Duration sum_{};
  std::array<uint64_t, kBoundCount + 1> counts_{};  // The last bucket has no bound.
};

}  // namespace slotkv
