#include "cli/retry.h"

#include <algorithm>
#include <thread>

namespace slotkv::cli {

Status retry_until_success(Duration timeout, const std::function<Status()>& attempt,
                           const std::function<Status()>& check_precondition) {
  constexpr Duration kInitialDelay = 5ms;
  constexpr Duration kMaxDelay = 200ms;
  const MonotonicTime deadline = read_monotonic_clock() + timeout;
  for (Duration delay = kInitialDelay;; delay = std::min(delay * 3 / 2, kMaxDelay)) {
    const Status status = attempt();
    if (status) {
      return {};
    }
    if (check_precondition) {
      SLOTKV_RETURN_IF_ERROR(check_precondition());
    }
    if (read_monotonic_clock() >= deadline) {
      return make_error("timed out after {} s: {}", timeout / 1s, status.get_error().message);
    }
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace slotkv::cli
