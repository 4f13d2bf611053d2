#include "server/loop_watchdog.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "server/interruptible_sleep.h"
#include "util/check.h"

namespace slotkv {
namespace {

// A loop that runs for less than this share of an interval counts as blocked, as when it swaps.
constexpr int kMinCpuPercent = 2;

// Returns zero if the thread has exited.
Duration read_cpu_time(clockid_t clock_id) {
  timespec time{};
  ::clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace

void LoopWatchdog::start_thread(Duration interval, Duration timeout,
                                std::function<void()> handle_busy_loop) {
  thread_ = std::jthread(
      [=, this, handler = std::move(handle_busy_loop)](const std::stop_token& stop_token) {
        Duration cpu_time = read_cpu_time(cpu_clock_id_);
        while (sleep_unless_stopped(stop_token, interval)) {
          const Duration old_cpu_time = std::exchange(cpu_time, read_cpu_time(cpu_clock_id_));
          const bool is_computing = (cpu_time - old_cpu_time) * 100 >= interval * kMinCpuPercent;
          const Duration age = read_iteration_age();
          if (is_computing && age > interval / 2 && age < timeout) {
            handler();
          }
        }
      });
}

void LoopWatchdog::begin_iteration(MonotonicTime now) {
  clockid_t clock_id = 0;
  SLOTKV_CHECK(::pthread_getcpuclockid(::pthread_self(), &clock_id) == 0);
  cpu_clock_id_.store(clock_id, std::memory_order_relaxed);
  start_time_.store(now, std::memory_order_relaxed);
}

Duration LoopWatchdog::read_iteration_age() const {
  const MonotonicTime now = read_monotonic_clock();
  return now - std::min(now, start_time_.load(std::memory_order_relaxed));
}

}  // namespace slotkv
