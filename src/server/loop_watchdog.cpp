#include "server/loop_watchdog.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "runtime/interruptible_sleep.h"
#include "runtime/time_slice.h"
#include "server/contention_monitor.h"
#include "util/check.h"

namespace slotkv {
namespace {

// A loop that runs for less than this share of an interval counts as blocked.
constexpr int kMinCpuPercent = 2;

// Returns zero if the thread has exited.
Duration read_cpu_time(clockid_t clock_id) {
  timespec time{};
  ::clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace

bool BusyLoopDetector::record_sample(Duration overdue_time, Duration used_cpu_time) {
  const bool is_computing = used_cpu_time * 100 >= interval_ * kMinCpuPercent;
  blocked_time_ = is_computing ? Duration{} : std::min(blocked_time_ + interval_, overdue_time);
  return overdue_time > interval_ / 2 && overdue_time < busy_timeout_ &&
         blocked_time_ <= kMaxBlockedTime;
}

void LoopWatchdog::start_thread(Duration interval, Duration busy_timeout,
                                std::function<void()> handle_busy_loop) {
  thread_ = std::jthread(
      [=, this, handler = std::move(handle_busy_loop)](const std::stop_token& stop_token) {
        request_time_slice(kWatchdogTimeSlice);
        BusyLoopDetector detector(interval, busy_timeout);
        ContentionMonitor contention;
        Duration cpu_time = read_cpu_time(cpu_clock_id_);
        MonotonicTime now = read_monotonic_clock();
        while (sleep_unless_stopped(stop_token, interval)) {
          const MonotonicTime wakeup_time = std::exchange(now, read_monotonic_clock()) + interval;
          timeout_extension_ = contention.record_wakeup_delay(now - wakeup_time);
          const Duration old_cpu_time = std::exchange(cpu_time, read_cpu_time(cpu_clock_id_));
          if (detector.record_sample(get_overdue_time(now), cpu_time - old_cpu_time)) {
            handler();
          }
        }
      });
}

// A timer that expired during the last iteration stays overdue, so consecutive delays add up.
void LoopWatchdog::begin_wait(MonotonicTime wakeup_time) {
  due_time_.store(std::max(wakeup_time, iteration_start_time_), std::memory_order_relaxed);
}

void LoopWatchdog::begin_iteration(MonotonicTime now) {
  clockid_t clock_id = 0;
  SLOTKV_CHECK(::pthread_getcpuclockid(::pthread_self(), &clock_id) == 0);
  cpu_clock_id_.store(clock_id, std::memory_order_relaxed);
  iteration_start_time_ = now;
  due_time_.store(now - get_overdue_time(now), std::memory_order_relaxed);
}

Duration LoopWatchdog::get_overdue_time(MonotonicTime now) const {
  return now - std::min(now, due_time_.load(std::memory_order_relaxed));
}

}  // namespace slotkv
