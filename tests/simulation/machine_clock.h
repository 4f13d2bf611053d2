#pragma once

#include "simulation/world.h"

namespace slotkv::simulation {

// Clock seconds per true second. Zero freezes a clock.
struct ClockRates {
  double monotonic = 1;
  double wall = 1;
};

// The monotonic clock and the wall clock of one machine. Each can step and run at any rate.
class MachineClock {
 public:
  explicit MachineClock(const World& world) : world_(world) {}

  ClockReading read_clocks() const;
  // Returns the true time in which the monotonic clock advances by `duration`, at most an hour.
  Duration to_true_duration(Duration duration) const;

  void set_monotonic_time(MonotonicTime time);
  // Sets the wall clock to the true time plus `error`.
  void set_wall_error(Duration error);
  void set_rates(ClockRates rates);

 private:
  // A linear function of the true time.
  struct Counter {
    Duration start_time{};
    Duration start_value{};
    double rate = 1;

    Duration read_value(Duration now) const;
  };

  const World& world_;
  Counter monotonic_;
  Counter wall_;
};

}  // namespace slotkv::simulation
