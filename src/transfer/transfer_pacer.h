#pragma once

#include <algorithm>

#include "transfer/transfer_config.h"

namespace slotkv {

// Reduces the transfer data that client requests can queue behind, in the event loop and in the
// log, while the node serves more than 1,000 of them per second.
class TransferPacer {
 public:
  explicit TransferPacer(const TransferConfig& config) : config_(config) {}

  // `request_count` is the running total of the requests of connections that are no import source.
  void measure_load(MonotonicTime now, uint64_t request_count) {
    if (request_count - interval_start_count_ >= kMinBusyRequestCount) {
      is_busy_ = now < interval_end_;
    } else if (now >= interval_end_) {
      is_busy_ = false;
    } else {
      return;
    }
    interval_start_count_ = request_count;
    interval_end_ = now + kInterval;
  }

  bool is_busy() const { return is_busy_; }
  size_t get_iteration_bytes(bool is_peer_busy = false) const {
    return scale_limit(config_.max_bytes_per_iteration, kIterationDivisor, is_peer_busy);
  }
  size_t get_window_bytes(bool is_peer_busy) const {
    return scale_limit(config_.max_window_bytes, kWindowDivisor, is_peer_busy);
  }

 private:
  static constexpr Duration kInterval = 100ms;
  static constexpr uint64_t kMinBusyRequestCount = 100;
  static constexpr size_t kIterationDivisor = 16;
  static constexpr size_t kWindowDivisor = 32;
  static constexpr size_t kMinScaledBytes = 16 * kKiB;

  size_t scale_limit(size_t byte_count, size_t divisor, bool is_peer_busy) const {
    return is_busy_ || is_peer_busy
               ? std::min(byte_count, std::max(byte_count / divisor, kMinScaledBytes))
               : byte_count;
  }

  const TransferConfig& config_;
  MonotonicTime interval_end_;
  uint64_t interval_start_count_ = 0;
  bool is_busy_ = false;
};

}  // namespace slotkv
