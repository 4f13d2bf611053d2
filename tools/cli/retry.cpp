#include "cli/retry.h"

#include <thread>

#include "cli/console.h"
#include "util/retry_backoff.h"

namespace slotkv::cli {

Status retry_until_success(Duration timeout, const std::function<Status()>& attempt,
                           const std::function<Status()>& check_precondition) {
  constexpr Duration kProgressInterval = 5s;
  const MonotonicTime deadline = read_monotonic_clock() + timeout;
  MonotonicTime next_progress_time = read_monotonic_clock() + kProgressInterval;
  RetryBackoff backoff(5ms, 200ms);
  while (true) {
    const Status status = attempt();
    if (status) {
      return {};
    }
    if (check_precondition) {
      SLOTKV_RETURN_IF_ERROR(check_precondition());
    }
    const MonotonicTime now = read_monotonic_clock();
    if (now >= deadline) {
      return make_error("timed out after {} s: {}", timeout / 1s, status.get_error().message);
    }
    if (now >= next_progress_time) {
      next_progress_time = now + kProgressInterval;
      print_line("Waiting: {}", status.get_error().message);
    }
    backoff.record_failure(now);
    std::this_thread::sleep_for(backoff.get_delay());
  }
}

}  // namespace slotkv::cli
