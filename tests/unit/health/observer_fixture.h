#pragma once

#include <gtest/gtest.h>

#include "health/observer_clock.h"

namespace slotkv {

class ObserverFixture : public testing::Test {
 protected:
  static constexpr Duration kHeartbeatInterval = 100ms;

  void pause_for(Duration duration) {
    ClockReading reading = clock.get_reading();
    reading.monotonic += duration;
    clock.set_reading(reading);
  }

  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      pause_for(1ms);
    }
  }

  ObserverClock clock{ClockReading{}, kHeartbeatInterval};
};

}  // namespace slotkv
