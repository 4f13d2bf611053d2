#pragma once

#include <vector>

#include "util/clock.h"

namespace slotkv {

// Measures the idle time of the cores that this process may use.
class IdleCoreMeter {
 public:
  // Returns the idle time of the last complete sample, in whole cores.
  size_t count_idle_cores();

 private:
  MonotonicTime sample_time_;
  Duration idle_time_{};
  size_t idle_core_count_ = 0;
};

}  // namespace slotkv
