#include "runtime/cpu_control.h"

namespace slotkv {

Duration read_cpu_time(clockid_t clock_id) {
  timespec time{};
  ::clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace slotkv
