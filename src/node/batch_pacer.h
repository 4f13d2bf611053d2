#pragma once

#include <cstdint>

#include "util/byte_size.h"
#include "util/clock.h"

namespace slotkv {

struct BatchSummary {
  MonotonicTime start_time;
  Duration gossip_time{};  // At `start_time`.
  uint64_t request_count = 0;
  uint64_t lockstep_request_count = 0;
  uint64_t input_count = 0;  // Connections that sent something.
  uint64_t input_bytes = 0;

  // A full batch gains nothing from a delay, and may have left input in its sockets.
  bool is_full() const { return input_bytes >= 128 * kKiB; }
};

// Decides whether the event loop reads clients only at ticks. Starting batches an interval apart
// lets more requests share each wake-up, peer message and log write.
//
// A delay also lowers the throughput of clients that send only after a reply. So there is none
// while most requests come from connections in lockstep. For other closed loops, each period begins
// with a short probe, which measures the request rate without delays, and pacing stops as soon as
// the rate falls below that. After several matches, only one period in a second has a probe.
// Periods follow the GossipClock, because a probe would show nothing while other nodes delay the
// same clients. See journal/batch-pacing.md.
class BatchPacer {
 public:
  // Reports a non-empty batch. An `interval` of zero disables pacing.
  void record_batch(const BatchSummary& batch, Duration interval);

  // Whether clients wait for the next tick after the last batch.
  bool should_delay() const { return should_delay_; }

 private:
  enum class Phase : uint8_t { kProbing, kVerifying, kPacing, kSuspended };

  void begin_period(int64_t period_index);
  void finish_probe();
  double count_expected_requests(Duration duration) const;
  bool has_shortfall() const;
  void check_request_rate(Duration elapsed, uint64_t request_count);

  Duration interval_{};
  MonotonicTime last_batch_time_;
  bool should_delay_ = false;
  Phase phase_ = Phase::kSuspended;
  int64_t period_index_ = 0;

  uint64_t period_request_count_ = 0;
  uint64_t previous_period_request_count_ = 0;
  uint64_t period_lockstep_count_ = 0;
  bool is_in_lockstep_ = false;  // As of the previous period.

  uint64_t probe_request_count_ = 0;
  uint64_t previous_probe_request_count_ = 0;
  uint64_t probe_batch_count_ = 0;
  double missing_request_count_ = 0;  // A cumulative sum that never falls below zero.
  int success_count_ = 0;             // Consecutive probes that the paced rate has matched.
  int failure_count_ = 0;             // Consecutive periods in which the rate fell.
};

}  // namespace slotkv
