#pragma once

#include <optional>

#include "simulation/world.h"
#include "util/monotonic_clock.h"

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

  ClockRates get_rates() const { return {monotonic_.rate, wall_.rate}; }
  Duration compute_wall_error() const {
    return wall_.read_value(world_.get_elapsed()) - world_.get_elapsed();
  }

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

  MonotonicTime read_monotonic_time() const;

  const World& world_;
  Counter monotonic_;
  Counter wall_;
  // While the monotonic clock is frozen, a process continues it on the kernel's tick counter.
  mutable std::optional<MonotonicClock> tick_fallback_;
};

}  // namespace slotkv::simulation
