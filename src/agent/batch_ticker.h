#pragma once

#include <cstdint>

#include "agent/tick_scaler.h"
#include "util/clock.h"
#include "util/retry_backoff.h"

namespace slotkv {

// Decides whether a host's nodes read their clients together, once per interval.
//
// Ticks pay only for clients that send without waiting for replies. So the request rate is compared
// with the undelayed one: when ticks start, and afterwards in a short probe every second. Ticks and
// probes fall on multiples of the wall clock, so that hosts act together. A wrong clock only costs
// efficiency. See journal/host-agent.md.
class BatchTicker {
 public:
  enum class Mode : uint8_t { kOff, kTicking, kProbing };

  // An `interval` of zero disables ticks.
  explicit BatchTicker(Duration interval) : interval_(interval), scaler_(interval) {}

  // Call it at get_next_time, with the requests and commits since the last call, and the nodes that
  // had any requests.
  void advance(MonotonicTime now, Duration wall_time, uint64_t request_count, size_t node_count,
               CommitTotals commits = {});
  // Ends the ticks for a time that grows with each repetition.
  void suspend_ticks(MonotonicTime now);

  Mode get_mode() const { return mode_; }
  // Whether a probe runs or is about to. Requests that a proxy holds would distort it.
  bool is_probe_near() const { return is_probe_near_; }
  Duration get_interval() const { return interval_; }
  // Of the present tick: the interval, or a multiple that TickScaler has chosen.
  Duration get_tick_duration() const { return factor_ * interval_; }
  MonotonicTime get_next_time() const { return next_time_; }

 private:
  struct RateSample {
    double request_count = 0;
    Duration duration{};

    // The requests that `other_duration` has at this rate.
    double scale_to(Duration other_duration) const {
      return duration > Duration{} ? request_count * other_duration / duration : 0;
    }
  };

  void finish_period(MonotonicTime now, size_t node_count);
  int64_t get_cycle_tick(Duration wall_time) const;
  // Adds the `step` that ends at `wall_time` to `sample` if it lies within these ticks of the
  // cycle.
  void add_step(RateSample& sample, int64_t first_tick, int64_t end_tick, Duration wall_time,
                RateSample step) const;
  // Clears the samples. Returns whether the rate is lower on both sides of `middle`.
  static bool take_rate_verdict(RateSample& before, RateSample& middle, RateSample& after);
  void advance_probe(MonotonicTime now, Duration wall_time, RateSample step);
  void advance_scaler(MonotonicTime now, Duration wall_time, RateSample step, CommitTotals commits);

  Duration interval_;
  TickScaler scaler_;
  int factor_ = 1;
  Mode mode_ = Mode::kOff;
  bool is_probe_near_ = false;
  MonotonicTime last_time_;
  MonotonicTime next_time_;
  MonotonicTime start_time_;  // Of the present ticks.
  RetryBackoff backoff_{200ms, 30s};

  int64_t period_index_ = 0;
  RateSample period_;
  RateSample previous_period_;
  RateSample undelayed_;  // Before the present ticks. Empty after their first period.
  RateSample before_probe_;
  RateSample probe_;
  RateSample after_probe_;
  RateSample before_window_;
  RateSample window_;
  RateSample after_window_;
};

}  // namespace slotkv
