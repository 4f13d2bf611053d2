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
  // Watches the calling thread. While one of its iterations lasts and consumes CPU time, another
  // thread calls `handle_busy_loop` once per `interval`, until the iteration is `timeout` old.
  void start_thread(Duration interval, Duration timeout, std::function<void()> handle_busy_loop);

  void begin_iteration(MonotonicTime now) { start_time_.store(now, std::memory_order_relaxed); }
  void end_iteration() { start_time_.store(MonotonicTime::max(), std::memory_order_relaxed); }

 private:
  // Zero between iterations.
  Duration read_iteration_age() const;

  std::atomic<MonotonicTime> start_time_ = MonotonicTime::max();
  std::jthread thread_;
};

}  // namespace slotkv
