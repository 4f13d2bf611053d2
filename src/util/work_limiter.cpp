#include "util/work_limiter.h"

namespace slotkv {

void WorkLimiter::check_limit() {
  reset_steps();
  if (const Status status = check_time_(); !status) {
    throw LimitExceeded(status.get_error().message);
  }
}

}  // namespace slotkv
