#include "transfer/transfer_pacer.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr size_t kIterationDivisor = 16;
constexpr size_t kBusyWindowDivisor = 32;
constexpr size_t kPeakWindowDivisor = 128;
constexpr size_t kMinScaledBytes = 16 * kKiB;

}  // namespace

void TransferPacer::measure_load(MonotonicTime now, uint64_t request_count,
                                 TransferScheduler* scheduler) {
  scheduler_ = scheduler;
  if (scheduler != nullptr) {
    scheduler->add_requests(request_count - request_count_);
  }
  request_count_ = request_count;
  busy_threshold_.measure_rate(now, request_count);
  peak_threshold_.measure_rate(now, request_count);
}

size_t TransferPacer::get_iteration_bytes(bool is_peer_busy) const {
  return needs_turns()
             ? TransferScheduler::compute_turn_bytes(config_)
             : scale_limit(config_.max_bytes_per_iteration, kIterationDivisor, is_peer_busy);
}

size_t TransferPacer::get_window_bytes(bool is_peer_busy) const {
  const size_t divisor = peak_threshold_.is_exceeded() ? kPeakWindowDivisor : kBusyWindowDivisor;
  return scale_limit(config_.max_window_bytes, divisor, is_peer_busy);
}

Duration TransferPacer::reserve_turn(TransferStream& stream) {
  if (needs_turns()) {
    scheduler_->reserve_turn(stream, config_);
  }
  return get_delay(stream);
}

Duration TransferPacer::get_delay(const TransferStream& stream) const {
  return scheduler_ != nullptr ? scheduler_->get_delay(stream) : Duration{};
}

void TransferPacer::charge_bytes(TransferStream& stream, size_t byte_count) const {
  if (scheduler_ != nullptr) {
    scheduler_->charge_bytes(stream, byte_count);
  }
}

size_t TransferPacer::scale_limit(size_t byte_count, size_t divisor, bool is_peer_busy) const {
  if (!is_busy() && !is_peer_busy) {
    return byte_count;
  }
  return std::min(byte_count, std::max(byte_count / divisor, kMinScaledBytes));
}

}  // namespace slotkv
