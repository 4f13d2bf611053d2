#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "util/clock.h"

namespace slotkv::bench {

// A log-linear histogram. A percentile is never too low, and at most 1/64 too high.
class LatencyHistogram {
 public:
  // A bucket's highest latency in microseconds, and its sample count.
  using Bucket = std::pair<int64_t, uint64_t>;

  void record_latency(Duration latency, uint64_t sample_count = 1);
  void merge_from(const LatencyHistogram& other);

  uint64_t count_samples() const;
  Duration get_maximum() const { return maximum_; }
  // `percentile` is in (0, 100]. Returns zero if there are no samples.
  Duration compute_percentile(double percentile) const;
  // Lists the buckets that have samples. Recording them reproduces the histogram exactly.
  std::vector<Bucket> list_buckets() const;

  friend bool operator==(const LatencyHistogram&, const LatencyHistogram&) = default;

 private:
  std::vector<uint64_t> counts_;
  Duration maximum_{};
};

}  // namespace slotkv::bench
