#include "server/loop_watchdog.h"

#include <pthread.h>

#include <ctime>
#include <utility>

#include "runtime/cpu_control.h"
#include "runtime/interruptible_sleep.h"
#include "runtime/time_slice.h"
#include "util/check.h"

namespace slotkv {

std::jthread start_loop_watchdog(LoopMonitor& monitor, std::function<void()> send_busy_signals) {
  clockid_t cpu_clock_id = 0;
  SLOTKV_CHECK(::pthread_getcpuclockid(::pthread_self(), &cpu_clock_id) == 0);
  return std::jthread([&monitor, cpu_clock_id, send_signals = std::move(send_busy_signals)](
                          const std::stop_token& stop_token) {
    request_time_slice(kWatchdogTimeSlice);
    Duration cpu_time = read_cpu_time(cpu_clock_id);
    MonotonicTime now = read_monotonic_clock();
    while (sleep_unless_stopped(stop_token, monitor.get_sample_interval())) {
      const MonotonicTime old_time = std::exchange(now, read_monotonic_clock());
      const Duration old_cpu_time = std::exchange(cpu_time, read_cpu_time(cpu_clock_id));
      if (monitor.record_sample({now, now - old_time, cpu_time - old_cpu_time})) {
        send_signals();
      }
    }
  });
}

}  // namespace slotkv
