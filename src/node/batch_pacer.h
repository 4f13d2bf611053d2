#pragma once

#include <cstdint>
#include <optional>

#include "util/byte_size.h"
#include "util/clock.h"

namespace slotkv {

struct BatchSummary {
  MonotonicTime start_time;
  Duration gossip_time{};  // At `start_time`.
  uint64_t request_count = 0;
  uint64_t lockstep_request_count = 0;
  uint64_t input_bytes = 0;
  size_t node_count = 1;  // Of the server.

  // A full batch gains nothing from a delay, and may have left input in its sockets.
  bool is_full() const { return input_bytes >= 128 * kKiB; }
};

// Decides whether the event loop reads clients only at ticks. Starting batches an interval apart
// lets more requests share each wake-up, peer message and log write.
//
// A delay also lowers the throughput of clients that send only after a reply. So there is none
// while most requests come from connections in lockstep. Other closed loops are recognized by a
// *trial*, which counts the requests of a window without ticks and of the next window with ticks.
// The mode changes once several trials contradict it.
//
// A client's requests accumulate at any server that delays them. So all servers run their trials
// at the same times of the GossipClock, and the windows do not depend on a server's mode. There is
// a trial every 1.5 s, and in each period while the mode is in doubt. See
// journal/pacing-trials.md.
class BatchPacer {
 public:
  // Reports a non-empty batch. An `interval` of zero disables pacing.
  void record_batch(const BatchSummary& batch, Duration interval);

  // Whether clients wait for the next tick after the last batch.
  bool should_delay() const { return should_delay_; }

 private:
  struct PeriodCounts {
    uint64_t batch_count = 0;
    uint64_t request_count = 0;
    uint64_t lockstep_request_count = 0;
  };
  struct Trial {
    double unpaced_request_count = 0;
    double paced_request_count = 0;
  };

  void begin_period(int64_t period_index, Duration idle_duration, Duration interval);
  // Takes requests that have arrived between two offsets from the start of the period.
  void record_arrivals(Duration start_offset, Duration end_offset, uint64_t request_count);
  double get_min_evidence() const;
  void finish_trial();

  bool should_delay_ = false;
  bool is_dense_ = false;  // The server has many nodes.
  bool is_paced_ = false;  // The mode outside of trials.
  // How much the trials contradict the mode, as a cumulative sum with a lower bound.
  double contrary_evidence_ = 0;
  std::optional<Trial> trial_;

  MonotonicTime last_batch_time_;
  int64_t period_index_ = 0;
  PeriodCounts period_counts_;
  uint64_t previous_period_request_count_ = 0;
};

}  // namespace slotkv
