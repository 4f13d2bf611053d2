#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "util/clock.h"

namespace slotkv {

// Estimates, by Little's law, how long a client's next request would wait for the replies to its
// earlier ones. Unlike their latency, that reacts before the nodes have a backlog.
class PipelineDelayEstimator {
 public:
  // `answered_count` is a running total. Returns zero for a short pipeline, and for a stalled one,
  // which awaits a failover rather than its turn.
  Duration estimate_delay(uint64_t unanswered_count, uint64_t answered_count, MonotonicTime now) {
    const Duration elapsed = now - sample_time_;
    // A node with a backlog sends its replies in bursts, so a sample extends to the next one.
    if (elapsed >= (answered_count == last_answered_count_ ? kStallTimeout : kMinSampleDuration)) {
      sample_count_ = elapsed < 2 * kStallTimeout ? answered_count - last_answered_count_ : 0;
      sample_duration_ = elapsed;
      sample_time_ = now;
      last_answered_count_ = answered_count;
      sample_latency_ = std::exchange(open_latency_, {});
    }
    return sample_count_ == 0 || unanswered_count < kMinQueueLength
               ? Duration{}
               : Duration(sample_duration_.count() * unanswered_count / sample_count_);
  }

  void record_latency(Duration latency) { open_latency_ = std::max(open_latency_, latency); }
  // Like estimate_delay, without the round trip and the commit, which take about a third of it.
  // Idle nodes answer at the client's own rate, by which each of its bursts would seem to last
  // until the next one. So the result never exceeds the latency of a recent request.
  Duration estimate_queueing_delay(uint64_t unanswered_count, uint64_t answered_count,
                                   MonotonicTime now) {
    const Duration delay = estimate_delay(unanswered_count, answered_count, now);
    return std::min(delay * 2 / 3, std::max(sample_latency_, open_latency_));
  }

 private:
  static constexpr Duration kMinSampleDuration = 20ms;
  static constexpr Duration kStallTimeout = 100ms;
  static constexpr uint64_t kMinQueueLength = 32;

  MonotonicTime sample_time_;
  Duration sample_duration_{};
  Duration sample_latency_{};  // The highest one.
  Duration open_latency_{};    // Likewise since `sample_time_`.
  uint64_t sample_count_ = 0;
  uint64_t last_answered_count_ = 0;
};

}  // namespace slotkv
