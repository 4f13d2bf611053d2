#include "transfer/transfer_pacer.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr Duration kInterval = 100ms;
constexpr size_t kIterationDivisor = 16;
constexpr size_t kBusyWindowDivisor = 32;
constexpr size_t kPeakWindowDivisor = 128;
constexpr size_t kMinScaledBytes = 16 * kKiB;
// Further transfers raise the host's total rate, so that each keeps a useful one.
constexpr uint32_t kMaxHostRateDivisor = 32;

}  // namespace

TransferPacer::RateThreshold::RateThreshold(uint64_t requests_per_second)
    : requests_per_interval_(requests_per_second / (1s / kInterval)) {}

void TransferPacer::RateThreshold::measure_rate(MonotonicTime now, uint64_t request_count) {
  const bool has_interval_ended = now >= interval_end_;
  if (has_interval_ended || request_count - interval_start_count_ >= requests_per_interval_) {
    is_exceeded_ = !has_interval_ended;
    interval_start_count_ = request_count;
    interval_end_ = now + kInterval;
  }
}

void TransferPacer::measure_load(MonotonicTime now, uint64_t request_count) {
  busy_threshold_.measure_rate(now, request_count);
  peak_threshold_.measure_rate(now, request_count);
}

size_t TransferPacer::get_iteration_bytes(bool is_peer_busy) const {
  return scale_limit(config_.max_bytes_per_iteration, kIterationDivisor, is_peer_busy);
}

size_t TransferPacer::get_window_bytes(bool is_peer_busy) const {
  const size_t divisor = peak_threshold_.is_exceeded() ? kPeakWindowDivisor : kBusyWindowDivisor;
  return scale_limit(config_.max_window_bytes, divisor, is_peer_busy);
}

uint64_t TransferPacer::get_bytes_per_second(const HostSharing& host) const {
  return is_busy() && host.transfer_count > 0
             ? config_.host_bytes_per_second / std::min(host.transfer_count, kMaxHostRateDivisor)
             : kUnlimitedRate;
}

size_t TransferPacer::scale_limit(size_t byte_count, size_t divisor, bool is_peer_busy) const {
  if (!is_busy() && !is_peer_busy) {
    return byte_count;
  }
  return std::min(byte_count, std::max(byte_count / divisor, kMinScaledBytes));
}

}  // namespace slotkv
