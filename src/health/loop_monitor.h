#pragma once

#include <atomic>

#include "health/contention_monitor.h"
#include "util/clock.h"

namespace slotkv {

// Decides whether an overdue event loop is expected to continue, so that its peers should wait for
// it. See journal/slow-commands.md and journal/false-elections.md.
class BusyLoopDetector {
 public:
  // On an overloaded machine, a loop waits this long for a core, or for a lock whose holder waits
  // for one. A longer wait counts as a failure, as when the loop swaps or its log output blocks.
  static constexpr Duration kMaxBlockedTime = 2s;

  BusyLoopDetector(Duration interval, Duration busy_timeout)
      : interval_(interval), busy_timeout_(busy_timeout) {}

  // Call once per `interval`, with the CPU time that the loop used in it. Returns whether to send a
  // busy signal.
  bool record_sample(Duration overdue_time, Duration used_cpu_time);

 private:
  Duration interval_;
  Duration busy_timeout_;
  Duration blocked_time_{};
};

// What the watchdog measures after each of its sleeps.
struct LoopSample {
  MonotonicTime now;
  Duration elapsed{};        // Since the previous sample.
  Duration used_cpu_time{};  // By the event loop, in that time.
};

// The state that the event loop shares with its watchdog, which signals liveness while the loop
// cannot. Reads no clock.
class LoopMonitor {
 public:
  LoopMonitor(Duration sample_interval, Duration busy_timeout)
      : sample_interval_(sample_interval), detector_(sample_interval, busy_timeout) {}

  // For the event loop. It is overdue from the earlier of `wakeup_time` and the start of its next
  // iteration, until it waits again.
  void begin_wait(MonotonicTime wakeup_time);
  void begin_iteration(MonotonicTime now);
  Duration get_overdue_time(MonotonicTime now) const;
  // The latest result of the ContentionMonitor.
  Duration get_timeout_extension() const {
    return timeout_extension_.load(std::memory_order_relaxed);
  }

  // For the watchdog, which may be another thread.
  Duration get_sample_interval() const { return sample_interval_; }
  // Returns whether to send a busy signal.
  bool record_sample(const LoopSample& sample);

 private:
  Duration sample_interval_;
  MonotonicTime iteration_start_time_ = MonotonicTime::max();
  std::atomic<MonotonicTime> due_time_ = MonotonicTime::max();
  std::atomic<Duration> timeout_extension_{};
  BusyLoopDetector detector_;
  ContentionMonitor contention_;
};

}  // namespace slotkv
