#pragma once

#include <array>

#include "util/clock.h"

namespace slotkv {

// Estimates from one thread's scheduling delays how much longer a live peer may be silent. A node
// on an overloaded machine reads messages late, and peers on the same machine also send them late.
// See journal/false-elections.md.
class ContentionMonitor {
 public:
  // `delay` is the time from the end of a sleep until the thread ran. Returns the time to add to
  // the failure detection timeouts. It is zero unless several recent delays were long, so a pause
  // of the process or of its virtual machine does not slow the next failover.
  Duration record_wakeup_delay(Duration delay);

 private:
  std::array<Duration, 64> delays_{};  // A ring buffer.
  size_t sample_count_ = 0;
};

}  // namespace slotkv
