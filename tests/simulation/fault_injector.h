#pragma once

#include <map>
#include <set>

#include "simulation/actor.h"

namespace slotkv::simulation {

// Injects faults, of a random subset of kinds in each run, and undoes each after a random time.
//
// Any number of machines may crash, pause, lose power or be cut off at once. It stays within the
// guarantees in two respects: in each shard at most one node at a time lacks data that it has
// acknowledged, and at most one has a wrong wall clock.
class FaultInjector final : public Actor {
 public:
  FaultInjector(Cluster& cluster, Duration end_time, Durability durability);

  // Ends every fault and starts every machine.
  void heal_cluster();

  size_t count_faults() const { return fault_count_; }

 private:
  struct Fault {
    std::string_view name;
    void (FaultInjector::*inject)(Machine&);
    uint64_t weight = 0;
  };

  void run_step() override;
  // Injects `fault` into a primary that is moving slots, or else, after the last poll, anywhere.
  void inject_during_transfer(const Fault& fault, int remaining_poll_count);
  Duration draw_outage();
  void schedule_restart(Machine& machine);
  // Returns whether `machine` may lose data now, and if so records that it has.
  bool claim_data_loss(const Machine& machine);

  void kill_process(Machine& machine);
  void stop_process(Machine& machine);
  void pause_process(Machine& machine);
  void cut_power(Machine& machine);
  void cut_all_power(Machine& machine);
  void isolate_machine(Machine& machine);
  void cut_random_links(Machine& machine);
  void degrade_network(Machine& machine);
  void restore_old_disk(Machine& machine);
  void empty_disk(Machine& machine);
  void corrupt_disk(Machine& machine);
  void fail_disk(Machine& machine);
  void stall_disk(Machine& machine);
  void step_clock(Machine& machine);

  void cut_link_for(const Machine& sender, const Machine& recipient, Duration duration);
  // Stops the process if it may lose data, and schedules its restart.
  bool stop_for_data_loss(Machine& machine);

  Durability durability_;
  Duration max_interval_;
  std::vector<Fault> faults_;
  size_t fault_count_ = 0;
  std::map<size_t, MemoryFileSystem> old_disks_;
  std::map<ShardId, const Machine*> last_data_losses_;
  std::map<ShardId, Machine*> stepped_clocks_;
};

}  // namespace slotkv::simulation
