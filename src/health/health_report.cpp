#include "health/health_report.h"

#include <algorithm>

namespace slotkv {

bool HealthReport::is_valid() const {
  const auto durations = {send_time.time_since_epoch(), echo_time.time_since_epoch(),
                          delays.sync_delay, delays.loop.longest_iteration,
                          delays.loop.scheduling_delay};
  return std::ranges::all_of(durations, is_in_time_range<Duration>);
}

}  // namespace slotkv
