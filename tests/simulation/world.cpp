#include "simulation/world.h"

#include <xxhash.h>

#include "util/log.h"

namespace slotkv::simulation {

Duration World::draw_duration(Duration minimum, Duration maximum) {
  return minimum + Duration(random_.draw_below((maximum - minimum).count() + 1));
}

UnixTime World::to_wall_time(Duration elapsed) {
  constexpr UnixTime kStartTime = make_unix_time(1'800'000'000'000);
  return kStartTime + std::chrono::floor<Milliseconds>(elapsed);
}

void World::schedule_event(Duration delay, std::function<void()> event) {
  events_.emplace(elapsed_ + delay, std::move(event));
}

void World::run_for(Duration duration) {
  const Duration end_time = elapsed_ + duration;
  while (!events_.empty() && events_.begin()->first <= end_time) {
    const auto event = events_.extract(events_.begin());
    elapsed_ = event.key();
    event.mapped()();
    actor_name_ = {};
  }
  elapsed_ = end_time;
}

bool World::run_until(const std::function<bool()>& condition, Duration timeout, Duration interval) {
  for (const Duration deadline = elapsed_ + timeout; !condition(); run_for(interval)) {
    if (elapsed_ >= deadline) {
      return false;
    }
  }
  return true;
}

void World::report_violation(std::string description) {
  log_error("VIOLATION: {}", description);
  violations_.push_back(std::move(description));
}

void World::add_to_trace(std::string_view bytes) {
  trace_digest_ = XXH64(bytes.data(), bytes.size(), trace_digest_ + elapsed_.count());
}

}  // namespace slotkv::simulation
