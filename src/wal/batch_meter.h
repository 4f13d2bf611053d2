#pragma once

#include <algorithm>
#include <cstdint>

#include "util/clock.h"

namespace slotkv {

struct BatchStatistics {
  uint64_t mean_bytes = 0;
  // Whether the writes took several times as long as the fastest one, and so were mostly queued.
  bool is_device_congested = false;
};

// Summarizes the log writes between two calls of take_statistics.
class BatchMeter {
 public:
  void record_batch(uint64_t byte_count, Duration duration) {
    ++batch_count_;
    total_bytes_ += byte_count;
    min_duration_ = std::clamp(duration, kMinDeviceDuration, min_duration_);
    slow_batch_count_ += duration / kCongestionFactor > min_duration_ ? 1 : 0;
  }

  BatchStatistics take_statistics() {
    const BatchStatistics statistics{
        .mean_bytes = total_bytes_ / std::max<uint64_t>(batch_count_, 1),
        .is_device_congested = 2 * slow_batch_count_ > batch_count_};
    batch_count_ = slow_batch_count_ = total_bytes_ = 0;
    return statistics;
  }

 private:
  static constexpr int kCongestionFactor = 5;
  // A faster write has reached no device, as on tmpfs, so its duration only reflects its size.
  static constexpr Duration kMinDeviceDuration = 50us;

  uint64_t batch_count_ = 0;
  uint64_t slow_batch_count_ = 0;
  uint64_t total_bytes_ = 0;
  Duration min_duration_ = Duration::max();  // Since the start of the process.
};

}  // namespace slotkv
