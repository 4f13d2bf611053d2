#pragma once

#include "util/clock.h"

namespace slotkv {

// When an event loop reads its clients.
struct TickSchedule {
  Duration interval{};  // Zero if it reads them at once.
  MonotonicTime next_tick_time;
};

// Returns `value` modulo `interval`, which is never negative.
inline Duration compute_phase(Duration value, Duration interval) {
  return (value % interval + interval) % interval;
}

}  // namespace slotkv
