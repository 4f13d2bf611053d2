#pragma once

#include <vector>

#include "util/clock.h"

namespace slotkv {

// Measures the idle time of the cores that this process may use.
class IdleCoreMeter {
 public:
  // Returns the idle time of the last complete sample, in whole cores. A CPU quota limits it to
  // the cores beyond one for each of `server_count` servers.
  size_t count_idle_cores(size_t server_count);

 private:
  MonotonicTime sample_time_;
  Duration idle_time_{};
  size_t idle_core_count_ = 0;
  size_t max_core_count_ = SIZE_MAX;
};

}  // namespace slotkv
