#include "supervisor/idle_core_meter.h"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <sstream>
#include <utility>

#include "runtime/cgroup_limits.h"
#include "runtime/cpu_control.h"
#include "util/text.h"

namespace slotkv {
namespace {

constexpr Duration kSampleInterval = 2s;

// A core's line of /proc/stat begins with its user, nice, system, idle and iowait ticks.
Duration read_idle_time() {
  const cpu_set_t cores = read_permitted_cores();
  int64_t tick_count = 0;
  std::ifstream file("/proc/stat");
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    std::istringstream fields(line);
    std::string name;
    std::array<int64_t, 5> ticks{};
    fields >> name >> ticks[0] >> ticks[1] >> ticks[2] >> ticks[3] >> ticks[4];
    if (const auto core = parse_int64(name.substr(3)); core && CPU_ISSET(*core, &cores)) {
      tick_count += ticks[3] + ticks[4];
    }
  }
  return tick_count * (Duration(1s) / ::sysconf(_SC_CLK_TCK));
}

}  // namespace

size_t IdleCoreMeter::count_idle_cores(size_t server_count) {
  if (const MonotonicTime now = read_monotonic_clock(); now >= sample_time_ + kSampleInterval) {
    const Duration previous_idle_time = std::exchange(idle_time_, read_idle_time());
    const MonotonicTime previous_time = std::exchange(sample_time_, now);
    idle_core_count_ = previous_time == MonotonicTime()
                           ? 0
                           : std::max(idle_time_ - previous_idle_time, {}) / (now - previous_time);
    max_core_count_ = read_cgroup_core_limit().value_or(SIZE_MAX);
  }
  return std::min(idle_core_count_, max_core_count_ - std::min(max_core_count_, server_count));
}

}  // namespace slotkv
