#pragma once

#include <map>
#include <set>

#include "simulation/actor.h"
#include "simulation/feature_set.h"
#include "simulation/forced_recovery.h"
#include "simulation/liveness_probe.h"
#include "simulation/recovery_operator.h"

namespace slotkv::simulation {

// Injects faults, and undoes each after a random time.
//
// Any number of machines may crash, pause, lose power or be cut off at once. It stays within the
// guarantees in two respects: in each shard at most one node at a time lacks data that it has
// acknowledged, and at most one has wrong clocks.
class FaultInjector final : public Actor {
 public:
  struct Fault {
    Feature feature;
    void (FaultInjector::*inject)(Machine&);                  // Requires a running process.
    Duration max_outage = LivenessProbe::kMaxFailoverOutage;  // If it is the only fault.
  };

  static std::span<const Fault> list_faults();

  FaultInjector(Cluster& cluster, Duration end_time, Durability durability, bool is_single_fault,
                bool has_spares);

  // Restarts the process with a program of the latest format version.
  void upgrade_program(Machine& machine);
  // Ends every fault and starts every machine.
  void heal_cluster();

  // When the last of the faults so far is undone.
  Duration get_last_end_time() const { return last_end_time_; }
  // The duration of the slow command, if any, that has begun on a primary since the last call.
  std::optional<Duration> take_slow_command_duration() {
    return std::exchange(slow_command_duration_, std::nullopt);
  }
  size_t count_forced_recoveries() const { return forced_recoveries_.size(); }
  // Fails while a forced recovery has not restored its shard's three voters.
  Status check_forced_recoveries() const;

 private:
  // From the second power loss of reset_beside_dead_peer to the first return.
  static constexpr Duration kMaxResetDuration = 1s;

  void run_step() override {}
  // Returns the duration of a fault that starts now.
  Duration draw_outage();
  void start_unless_fenced(Machine& machine);
  void schedule_restart(Machine& machine, Duration delay);
  // Sends SIGTERM, and calls `handler` once the process has exited.
  void terminate_process(Machine& machine, const std::function<void()>& handler);
  void wait_for_exit(Machine& machine, const std::function<void()>& handler);

  void kill_process(Machine& machine);
  void stop_process(Machine& machine);
  void pause_process(Machine& machine);
  void stall_event_loop(Machine& machine);
  void slow_down_host(Machine& machine);
  void cut_power(Machine& machine);
  void cut_all_power(Machine& machine);

  void isolate_machine(Machine& machine);
  void cut_random_links(Machine& machine);
  void cut_member_link(Machine& machine);
  void cut_shard_link(Machine& machine);
  void delay_links(Machine& machine);
  void degrade_network(Machine& machine);
  // Cuts the links between `machine` and `peers`, in one direction or both.
  void cut_links(const Machine& machine, const std::vector<Machine*>& peers);

  void change_address(Machine& machine);
  // Kills a peer, then stops `machine` in order and cuts its power. Its disk may return later.
  void reboot_beside_dead_peer(Machine& machine);
  // Cuts the power of `machine`, and then that of a peer. One of the two returns first, possibly
  // with an old disk, and the shard must then serve.
  void reset_beside_dead_peer(Machine& machine);
  void restore_old_disk(Machine& machine);
  void restore_recent_copy(Machine& machine);
  void restore_copy_after_lag(Machine& machine, const MemoryFileSystem& copy);
  void empty_disk(Machine& machine);
  void corrupt_disk(Machine& machine);
  void fail_disk(Machine& machine);
  void fail_file_system(MemoryFileSystem& file_system);
  void stall_disk(Machine& machine);
  void force_recovery(Machine& survivor);
  // The loss of a node's recent writes matters most if one peer lacks them and the other is silent.
  // So
  // this often cuts off one peer until it calls `inject_fault`, and pauses the others if that
  // succeeds.
  void schedule_after_lag(Machine& machine, std::function<bool()> inject_fault);
  // Returns whether `machine` may lose data now, and if so records that it has.
  bool claim_data_loss(Machine& machine) { return claim_data_losses({&machine}); }
  // The same for all of `machines` or none.
  bool claim_data_losses(const std::vector<Machine*>& machines);
  // The same for what the host of `machine` loses with its power.
  bool claim_power_loss(const Machine& machine);
  // Stops the process if it may lose data, and schedules its restart.
  bool stop_for_data_loss(Machine& machine);

  // Does nothing if the node runs, or its program or host cannot share a server.
  void select_random_server(Machine& machine);
  void move_node(Machine& machine);
  void move_crashed_nodes(Machine& machine);
  void stop_server(Machine& machine);
  void kill_during_disk_task(Machine& machine);
  void kill_during_load(Machine& machine);
  void saturate_cpu(Machine& machine);
  void break_server_link(Machine& machine);
  void fail_common_log(Machine& machine);
  void fail_host_disk(Machine& machine);
  void stall_disk_tasks(Machine& machine);
  void restore_stopped_node(Machine& machine);
  void restore_old_host_disk(Machine& machine);
  void restore_old_common_log(Machine& machine);
  void empty_common_log(Machine& machine);
  void corrupt_common_log(Machine& machine);
  // After a lag, ends the server of `machine` and damages its log, if its nodes may lose data.
  void schedule_log_loss(Machine& machine, std::function<void(MemoryFileSystem&)> damage_log);

  void step_wall_clock(Machine& machine);
  void skew_wall_clock(Machine& machine);
  void change_wall_clock(Machine& machine, Duration error);
  void step_monotonic_clock(Machine& machine);
  void slew_clocks(Machine& machine);
  void freeze_clocks(Machine& machine);
  void slow_both_clocks(Machine& machine);
  void change_clock_rates(Machine& machine, ClockRates rates);
  // Returns the machine of the same shard as `candidate` whose clocks may be wrong, and may end its
  // last clock fault. Schedules the end of the fault and, at random, a failover to that machine.
  // Returns null if the other shards of its host forbid that.
  Machine* begin_clock_fault(Machine& candidate);
  // Returns whether the clocks of the host of `machine` may be wrong, and if so records that.
  bool claim_wrong_clocks(const Machine& machine);

  Durability durability_;
  bool is_single_fault_;
  bool has_spares_;
  Duration last_end_time_{};
  std::optional<Duration> slow_command_duration_;
  std::map<size_t, MemoryFileSystem> old_disks_;
  std::map<ShardId, const Machine*> last_data_losses_;
  std::set<const Machine*> moved_machines_;  // That may not have served at their new address yet.
  std::map<ShardId, Machine*> faulty_clocks_;
  std::map<ShardId, ForcedRecovery> forced_recoveries_;
  RecoveryOperator recovery_operator_{cluster_};
};

}  // namespace slotkv::simulation
