#include "bench/report/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace slotkv::bench {
namespace {

constexpr size_t kBucketsPerOctave = 64;

size_t compute_bucket_index(uint64_t latency_us) {
  const size_t shift = std::bit_width(latency_us / (2 * kBucketsPerOctave));
  return shift * kBucketsPerOctave + (latency_us >> shift);
}

int64_t compute_upper_bound(size_t index) {
  const size_t shift = std::max<size_t>(index / kBucketsPerOctave, 1) - 1;
  return static_cast<int64_t>(((index - shift * kBucketsPerOctave + 1) << shift) - 1);
}

}  // namespace

void LatencyHistogram::record_latency(Duration latency, uint64_t sample_count) {
  const size_t index = compute_bucket_index(std::max<int64_t>(latency.count(), 0));
  if (index >= counts_.size()) {
    counts_.resize(index + 1);
  }
  counts_[index] += sample_count;
  maximum_ = std::max(maximum_, latency);
}

void LatencyHistogram::merge_from(const LatencyHistogram& other) {
  for (const auto& [latency_us, sample_count] : other.list_buckets()) {
    record_latency(Duration(latency_us), sample_count);
  }
}

uint64_t LatencyHistogram::count_samples() const {
  return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
}

Duration LatencyHistogram::compute_percentile(double percentile) const {
  const double rank = static_cast<double>(count_samples()) * percentile / 100;
  uint64_t cumulative_count = 0;
  for (const auto& [latency_us, sample_count] : list_buckets()) {
    cumulative_count += sample_count;
    if (static_cast<double>(cumulative_count) >= rank) {
      return Duration(latency_us);
    }
  }
  return maximum_;
}

std::vector<LatencyHistogram::Bucket> LatencyHistogram::list_buckets() const {
  std::vector<Bucket> buckets;
  for (size_t index = 0; index < counts_.size(); ++index) {
    if (counts_[index] > 0) {
      buckets.emplace_back(std::min(compute_upper_bound(index), maximum_.count()), counts_[index]);
    }
  }
  return buckets;
}

}  // namespace slotkv::bench
