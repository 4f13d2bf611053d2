#pragma once

#include <deque>
#include <map>

#include "simulation/actor.h"
#include "simulation/proxy_machine.h"

namespace slotkv::simulation {

// Pushes unique jobs to lists, from which workers take them with blocking commands. Reports a job
// that is lost, delivered twice, or taken by a request that has failed or timed out, and a worker
// that stays blocked beside a job.
class QueueWorkload final : public Actor {
 public:
  // With a `proxy`, a second list has workers that use it.
  QueueWorkload(Cluster& cluster, Duration end_time, Slot moving_slot, ProxyMachine* proxy);

  // Requires a healed cluster. Stops the workers and advances the simulation.
  void check_jobs();
  size_t count_deliveries() const { return delivery_count_; }

 private:
  enum class Outcome : uint8_t { kUnknown, kApplied, kNotApplied };
  struct Worker {
    std::string list;
    bool has_timeout = false;
    bool uses_proxy = false;
    Machine* machine = nullptr;  // Of the last redirect.
    std::shared_ptr<Socket> socket;
  };
  // One blocking command. A BLMOVE has a `destination` of its own, which shows what it has taken.
  struct Take {
    std::string destination;
    Outcome outcome = Outcome::kUnknown;
    std::string job;
  };

  void run_step() override;
  void push_jobs(const std::string& list, Machine& machine);
  void take_job(Worker& worker);
  void finish_take(Worker& worker, Take& take, const std::vector<Reply>& replies);
  std::vector<std::string> read_list(const std::string& key);
  void check_locations(const std::map<std::string, size_t>& location_counts,
                       size_t unknown_pop_count);

  Slot slot_;
  ProxyMachine* proxy_;
  std::vector<std::string> lists_;
  std::deque<Worker> workers_;
  std::deque<Take> takes_;
  std::map<std::string, Outcome> pushes_;
  size_t delivery_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace slotkv::simulation
