#include "simulation/machine_clock.h"

namespace slotkv::simulation {

Duration MachineClock::Counter::read_value(Duration now) const {
  return start_value + std::chrono::floor<Duration>((now - start_time) * rate);
}

ClockReading MachineClock::read_clocks() const {
  return {read_monotonic_time(), World::to_wall_time(wall_.read_value(world_.get_elapsed()))};
}

MonotonicTime MachineClock::read_monotonic_time() const {
  const Duration now = world_.get_elapsed();
  const auto read_raw = [&] { return monotonic_.read_value(now); };
  const auto read_ticks = [&] { return now - now % MonotonicClock::kTickInterval; };
  return tick_fallback_ ? tick_fallback_->read_time(read_raw, read_ticks)
                        : MonotonicTime(read_raw());
}

Duration MachineClock::to_true_duration(Duration duration) const {
  constexpr Duration kMaxDuration = 1h;
  if (duration == Duration{} || tick_fallback_) {
    return duration;
  }
  return duration < kMaxDuration * monotonic_.rate
             ? std::chrono::ceil<Duration>(duration / monotonic_.rate)
             : kMaxDuration;
}

void MachineClock::set_monotonic_time(MonotonicTime time) {
  monotonic_ = {world_.get_elapsed(), time.time_since_epoch(), monotonic_.rate};
  tick_fallback_.reset();
  if (monotonic_.rate == 0) {
    tick_fallback_.emplace();
    read_monotonic_time();  // The first reading relates the two counters.
  }
}

void MachineClock::set_wall_error(Duration error) {
  wall_ = {world_.get_elapsed(), world_.get_elapsed() + error, wall_.rate};
}

void MachineClock::set_rates(ClockRates rates) {
  const Duration now = world_.get_elapsed();
  const MonotonicTime monotonic_time = read_monotonic_time();
  monotonic_.rate = rates.monotonic;
  set_monotonic_time(monotonic_time);
  wall_ = {now, wall_.read_value(now), rates.wall};
}

}  // namespace slotkv::simulation
