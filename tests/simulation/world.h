#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "util/clock.h"
#include "util/random.h"

namespace slotkv::simulation {

// The time, the randomness and the findings of one simulation. Everything else reacts to its
// events, so the seed alone determines a run.
class World {
 public:
  explicit World(uint64_t seed) : random_(seed) {}

  Random& get_random() { return random_; }
  // Returns a duration in [minimum, maximum].
  Duration draw_duration(Duration minimum, Duration maximum);
  template <typename Range>
  auto& draw_element(Range& range) {
    return range[random_.draw_below(range.size())];
  }

  Duration get_elapsed() const { return elapsed_; }
  // What a perfect wall clock shows after `elapsed`.
  static UnixTime to_wall_time(Duration elapsed);

  // Events with equal times run in the order in which they were scheduled.
  void schedule_event(Duration delay, std::function<void()> event);
  void run_for(Duration duration);
  // Checks `condition` after every `interval`. Returns false if it still fails after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout, Duration interval = 1ms);

  void report_violation(std::string description);
  const std::vector<std::string>& get_violations() const { return violations_; }

  // The trace digest covers the time and content of everything sent, to show that a seed replays.
  void add_to_trace(std::string_view bytes);
  uint64_t get_trace_digest() const { return trace_digest_; }

  // Names the machine whose code is running, for log lines.
  void set_actor_name(std::string_view name) { actor_name_ = name; }
  std::string_view get_actor_name() const { return actor_name_; }

 private:
  Random random_;
  Duration elapsed_{};
  std::multimap<Duration, std::function<void()>> events_;
  std::vector<std::string> violations_;
  uint64_t trace_digest_ = 0;
  std::string_view actor_name_;
};

}  // namespace slotkv::simulation
