#include "runtime/cpu_control.h"

namespace slotkv {

Duration read_cpu_time(clockid_t clock_id) {
  timespec time{};
  ::clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

cpu_set_t read_permitted_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  return cores;
}

size_t count_permitted_cores() {
  const cpu_set_t cores = read_permitted_cores();
  return CPU_COUNT(&cores);
}

}  // namespace slotkv
