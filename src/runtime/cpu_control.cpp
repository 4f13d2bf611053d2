#include "runtime/cpu_control.h"

#include <sched.h>
#include <unistd.h>

#include <bit>
#include <cstdio>
#include <fstream>
#include <string>

namespace slotkv {

Duration read_cpu_time(clockid_t clock_id) {
  timespec time{};
  ::clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

std::vector<Duration> read_core_idle_times() {
  std::vector<Duration> idle_times;
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum over all cores.
  size_t core = 0;
  int64_t idle_ticks = 0;
  int64_t io_wait_ticks = 0;
  // NOLINTNEXTLINE(cert-err34-c)
  while (std::getline(file, line) && std::sscanf(line.c_str(), "cpu%zu %*d %*d %*d %ld %ld", &core,
                                                 &idle_ticks, &io_wait_ticks) == 3) {
    idle_times.resize(core + 1);
    idle_times[core] = Duration(1s) * (idle_ticks + io_wait_ticks) / ::sysconf(_SC_CLK_TCK);
  }
  return idle_times;
}

const CoreSet& CoreConfinement::read_permitted_cores() {
  cpu_set_t mask{};
  ::sched_getaffinity(0, sizeof(mask), &mask);
  if (const auto cores = std::bit_cast<CoreSet>(mask); cores != assigned_cores_) {
    permitted_cores_ = assigned_cores_ = cores;
  }
  return permitted_cores_;
}

void CoreConfinement::confine_thread(const CoreSet& cores) {
  const CoreSet common_cores = cores & read_permitted_cores();
  const CoreSet& selected_cores = common_cores.any() ? common_cores : permitted_cores_;
  const auto mask = std::bit_cast<cpu_set_t>(selected_cores);
  if (selected_cores != assigned_cores_ && ::sched_setaffinity(0, sizeof(mask), &mask) == 0) {
    assigned_cores_ = selected_cores;
  }
}

}  // namespace slotkv
