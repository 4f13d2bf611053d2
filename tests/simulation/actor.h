#pragma once

#include "simulation/cluster.h"

namespace slotkv::simulation {

inline constexpr Duration kClientTimeout = 2500ms;

// Something that acts on the cluster repeatedly until `end_time`.
class Actor {
 public:
  Actor(Cluster& cluster, Duration end_time)
      : cluster_(cluster),
        world_(cluster.get_world()),
        random_(world_.get_random()),
        end_time_(end_time) {
    schedule_step(50ms);
  }
  Actor(const Actor&) = delete;
  Actor& operator=(const Actor&) = delete;
  virtual ~Actor() = default;

 protected:
  // Receives the error CLOSED if the connection closes or times out before the reply.
  using ReplyHandler = std::function<void(const Reply&)>;

  virtual void run_step() = 0;

  // Logs the command and its reply. Does nothing if `machine` is null.
  void send_admin_command(Machine* machine, const Command& command,
                          const ReplyHandler& handler = {});
  // A replica may answer a read.
  void send_with_redirects(Machine& machine, const Command& command, const ReplyHandler& handler,
                           size_t max_redirect_count = 4);

  void cut_link_for(const Machine& sender, const Machine& recipient, Duration duration);

  // Runs one more step within `max_delay`, unless the end time has passed by then.
  void schedule_step(Duration max_delay) {
    schedule_before_end(world_.draw_duration({}, max_delay), [this] { run_step(); });
  }

  void schedule_before_end(Duration delay, std::function<void()> event) {
    if (world_.get_elapsed() + delay < end_time_) {
      world_.schedule_event(delay, std::move(event));
    }
  }

  // Returns an element with a probability proportional to its member `weight`.
  template <typename Choices>
  const auto& draw_weighted(const Choices& choices) {
    uint64_t total_weight = 0;
    const auto* chosen = &choices[0];
    for (const auto& choice : choices) {
      total_weight += choice.weight;
      chosen = random_.draw_below(total_weight) < choice.weight ? &choice : chosen;
    }
    return *chosen;
  }

  Cluster& cluster_;
  World& world_;
  Random& random_;

 private:
  void send_on_new_connection(Machine& machine, const Command& command, ReplyHandler handler);

  Duration end_time_;
};

}  // namespace slotkv::simulation
