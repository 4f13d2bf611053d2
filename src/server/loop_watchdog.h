#pragma once

#include <atomic>
#include <ctime>
#include <functional>
#include <thread>

#include "util/clock.h"

namespace slotkv {

// Tells an event loop that computes for a long time, as in KEYS or ZUNIONSTORE, from one that is
// blocked or never finishes. See journal/slow-commands.md.
class LoopWatchdog {
 public:
  // While an iteration lasts and consumes CPU time, another
  // thread calls `handle_busy_loop` once per `interval`, until the iteration is `timeout` old.
  void start_thread(Duration interval, Duration timeout, std::function<void()> handle_busy_loop);

  // Any thread may run an iteration.
  void begin_iteration(MonotonicTime now);
  void end_iteration() { start_time_.store(MonotonicTime::max(), std::memory_order_relaxed); }

 private:
  // Zero between iterations.
  Duration read_iteration_age() const;

  std::atomic<MonotonicTime> start_time_ = MonotonicTime::max();
  std::atomic<clockid_t> cpu_clock_id_ = CLOCK_THREAD_CPUTIME_ID;
  std::jthread thread_;
};

}  // namespace slotkv
