#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

#include "bench/report/latency_histogram.h"

namespace slotkv::bench {

// What completed during one report interval. Operations that complete after the end of the run add
// their latencies to the last interval, but do not add to its `operation_count`.
struct Interval {
  uint64_t operation_count = 0;
  uint64_t redirect_count = 0;
  uint64_t violation_count = 0;
  LatencyHistogram operation_latency;
  LatencyHistogram checkout_latency;
  std::string longest_checkout;  // Its destination and its attempts.
  uint64_t shed_count = 0;

  void merge_from(const Interval& other) {
    if (other.checkout_latency.get_maximum() > checkout_latency.get_maximum()) {
      longest_checkout = other.longest_checkout;
    }
    operation_count += other.operation_count;
    redirect_count += other.redirect_count;
    shed_count += other.shed_count;
    violation_count += other.violation_count;
    operation_latency.merge_from(other.operation_latency);
    checkout_latency.merge_from(other.checkout_latency);
  }

  friend bool operator==(const Interval&, const Interval&) = default;
};

// Sums the intervals of all worker threads. Thread-safe.
class SharedTimeline {
 public:
  void add_interval(size_t index, const Interval& interval) {
    const std::lock_guard lock(mutex_);
    intervals_.resize(std::max(intervals_.size(), index + 1));
    intervals_[index].merge_from(interval);
  }

  Interval get_interval(size_t index) const {
    const std::lock_guard lock(mutex_);
    return index < intervals_.size() ? intervals_[index] : Interval();
  }

  std::vector<Interval> list_intervals() const {
    const std::lock_guard lock(mutex_);
    return intervals_;
  }

 private:
  mutable std::mutex mutex_;
  std::vector<Interval> intervals_;
};

}  // namespace slotkv::bench
