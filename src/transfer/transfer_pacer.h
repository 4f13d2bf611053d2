#pragma once

#include "transfer/transfer_scheduler.h"

namespace slotkv {

// Reduces the transfer data that client requests can queue behind, in the event loop and in the
// log, while the node serves more than 1,000 of them per second, and further above 200,000. It is
// also the node's interface to its server's TransferScheduler.
class TransferPacer {
 public:
  explicit TransferPacer(const TransferConfig& config) : config_(config) {}

  // `request_count` is the running total of the requests of connections that are no import source.
  // `scheduler` may be null.
  void measure_load(MonotonicTime now, uint64_t request_count,
                    TransferScheduler* scheduler = nullptr);

  bool is_busy() const { return busy_threshold_.is_exceeded() || needs_turns(); }
  size_t get_iteration_bytes(bool is_peer_busy = false) const;
  size_t get_window_bytes(bool is_peer_busy) const;

  // See the functions of TransferScheduler. Without turns, no stream has a delay.
  bool needs_turns() const { return scheduler_ != nullptr && scheduler_->is_limiting(); }
  // Returns the result of get_delay.
  Duration reserve_turn(TransferStream& stream);
  Duration get_delay(const TransferStream& stream) const;
  void charge_bytes(TransferStream& stream, size_t byte_count) const;

 private:
  size_t scale_limit(size_t byte_count, size_t divisor, bool is_peer_busy) const;

  const TransferConfig& config_;
  TransferScheduler* scheduler_ = nullptr;
  uint64_t request_count_ = 0;
  RateThreshold busy_threshold_{kBusyRequestsPerSecond};
  RateThreshold peak_threshold_{200'000};
};

}  // namespace slotkv
