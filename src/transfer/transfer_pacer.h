#pragma once

#include "transfer/rate_limiter.h"
#include "transfer/transfer_config.h"
#include "util/host_sharing.h"

namespace slotkv {

// Reduces the transfer data that client requests can queue behind, in the event loop and in the
// log, while the node serves more than 1,000 of them per second, and further above 200,000.
class TransferPacer {
 public:
  explicit TransferPacer(const TransferConfig& config) : config_(config) {}

  // `request_count` is the running total of the requests of connections that are no import source.
  void measure_load(MonotonicTime now, uint64_t request_count);

  bool is_busy() const { return busy_threshold_.is_exceeded(); }
  size_t get_iteration_bytes(bool is_peer_busy = false) const;
  size_t get_window_bytes(bool is_peer_busy) const;
  // Returns this node's share of the host's rate, for its imports and again for its migrations.
  // That is kUnlimitedRate unless the node is busy and shares the agent's log.
  uint64_t get_bytes_per_second(const HostSharing& host) const;

 private:
  // Reacts to a higher rate as soon as one interval's requests have arrived, and to a lower one at
  // the end of an interval.
  class RateThreshold {
   public:
    explicit RateThreshold(uint64_t requests_per_second);

    void measure_rate(MonotonicTime now, uint64_t request_count);
    bool is_exceeded() const { return is_exceeded_; }

   private:
    uint64_t requests_per_interval_;
    MonotonicTime interval_end_;
    uint64_t interval_start_count_ = 0;
    bool is_exceeded_ = false;
  };

  size_t scale_limit(size_t byte_count, size_t divisor, bool is_peer_busy) const;

  const TransferConfig& config_;
  RateThreshold busy_threshold_{1000};
  RateThreshold peak_threshold_{200'000};
};

}  // namespace slotkv
