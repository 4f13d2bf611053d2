#include "simulation/machine_clock.h"

namespace slotkv::simulation {

Duration MachineClock::Counter::read_value(Duration now) const {
  return start_value + std::chrono::floor<Duration>((now - start_time) * rate);
}

ClockReading MachineClock::read_clocks() const {
  const Duration now = world_.get_elapsed();
  return {MonotonicTime(monotonic_.read_value(now)), World::to_wall_time(wall_.read_value(now))};
}

Duration MachineClock::to_true_duration(Duration duration) const {
  constexpr Duration kMaxDuration = 1h;
  if (duration == Duration{}) {
    return duration;
  }
  return duration < kMaxDuration * monotonic_.rate
             ? std::chrono::ceil<Duration>(duration / monotonic_.rate)
             : kMaxDuration;
}

void MachineClock::set_monotonic_time(MonotonicTime time) {
  monotonic_ = {world_.get_elapsed(), time.time_since_epoch(), monotonic_.rate};
}

void MachineClock::set_wall_error(Duration error) {
  wall_ = {world_.get_elapsed(), world_.get_elapsed() + error, wall_.rate};
}

void MachineClock::set_rates(ClockRates rates) {
  const Duration now = world_.get_elapsed();
  monotonic_ = {now, monotonic_.read_value(now), rates.monotonic};
  wall_ = {now, wall_.read_value(now), rates.wall};
}

}  // namespace slotkv::simulation
