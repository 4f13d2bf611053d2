#include "simulation/fault_injector.h"

#include "util/log.h"

namespace slotkv::simulation {

std::span<const FaultInjector::Fault> FaultInjector::list_faults() {
  using enum Feature;
  static constexpr auto kFaults = std::to_array<Fault>({
      {kKillProcess, &FaultInjector::kill_process},
      {kStopProcess, &FaultInjector::stop_process},
      {kPauseProcess, &FaultInjector::pause_process},
      {kStallEventLoop, &FaultInjector::stall_event_loop, LivenessProbe::kMaxBlockedLoopOutage},
      {kSlowHost, &FaultInjector::slow_down_host},
      {kCutPower, &FaultInjector::cut_power},
      {kCutAllPower, &FaultInjector::cut_all_power},
      {kIsolateNode, &FaultInjector::isolate_machine},
      {kCutRandomLinks, &FaultInjector::cut_random_links},
      {kCutMemberLink, &FaultInjector::cut_member_link},
      {kCutShardLink, &FaultInjector::cut_shard_link, LivenessProbe::kMaxHandoffOutage},
      {kDelayLinks, &FaultInjector::delay_links},
      {kDegradeNetwork, &FaultInjector::degrade_network},
      {kChangeAddress, &FaultInjector::change_address},
      {kRebootBesideDeadPeer, &FaultInjector::reboot_beside_dead_peer},
      {kResetBesideDeadPeer, &FaultInjector::reset_beside_dead_peer,
       kMaxResetDuration + LivenessProbe::kMaxFailoverOutage},
      {kOldDisk, &FaultInjector::restore_old_disk},
      {kRecentCopy, &FaultInjector::restore_recent_copy},
      {kEmptyDisk, &FaultInjector::empty_disk},
      {kCorruptDisk, &FaultInjector::corrupt_disk},
      {kFailDisk, &FaultInjector::fail_disk},
      {kStallDisk, &FaultInjector::stall_disk},
      {kForcedRecovery, &FaultInjector::force_recovery},
      {kStepWallClock, &FaultInjector::step_wall_clock},
      {kSkewWallClock, &FaultInjector::skew_wall_clock},
      {kStepMonotonicClock, &FaultInjector::step_monotonic_clock},
      {kSlewClocks, &FaultInjector::slew_clocks},
      {kSlowBothClocks, &FaultInjector::slow_both_clocks},
      {kFreezeClocks, &FaultInjector::freeze_clocks},
      {kMoveNode, &FaultInjector::move_node},
      {kMoveCrashedNodes, &FaultInjector::move_crashed_nodes},
      {kStopServer, &FaultInjector::stop_server},
      {kKillDuringDiskTask, &FaultInjector::kill_during_disk_task},
      {kKillDuringLoad, &FaultInjector::kill_during_load},
      {kSaturateCpu, &FaultInjector::saturate_cpu},
      {kBreakServerLink, &FaultInjector::break_server_link},
      {kFailCommonLog, &FaultInjector::fail_common_log},
      {kFailHostDisk, &FaultInjector::fail_host_disk},
      {kStallDiskTasks, &FaultInjector::stall_disk_tasks},
      {kOldStoppedNode, &FaultInjector::restore_stopped_node},
      {kOldHostDisk, &FaultInjector::restore_old_host_disk},
      {kOldCommonLog, &FaultInjector::restore_old_common_log},
      {kEmptyCommonLog, &FaultInjector::empty_common_log},
      {kCorruptCommonLog, &FaultInjector::corrupt_common_log},
  });
  return kFaults;
}

FaultInjector::FaultInjector(Cluster& cluster, Duration end_time, Durability durability,
                             bool is_single_fault, bool has_spares)
    : Actor(cluster, end_time),
      durability_(durability),
      is_single_fault_(is_single_fault),
      has_spares_(has_spares) {
  for (Machine& machine : cluster_.get_machines()) {
    machine.enable_durability_checks();
    machine.set_shared_crash_handler(
        [this, &machine] { schedule_restart(machine, draw_outage()); });
  }
}

void FaultInjector::upgrade_program(Machine& machine) {
  terminate_process(machine, [this, &machine] {
    machine.set_format_version(kLatestFormatVersion);
    select_random_server(machine);
    schedule_restart(machine, world_.draw_duration(1ms, 100ms));
  });
}

void FaultInjector::heal_cluster() {
  Network& network = cluster_.get_network();
  network.restore_all_links();
  network.get_conditions() = {};
  for (Machine& machine : cluster_.get_machines()) {
    network.set_extra_delay(machine, {});
    for (MemoryFileSystem* directory : machine.get_host().list_directories()) {
      directory->get_faults() = {};
    }
    machine.set_clock_rates({});
    machine.set_extra_disk_latency({});
    start_unless_fenced(machine);
  }
}

Duration FaultInjector::draw_outage() {
  constexpr std::array<Duration, 5> kMaxOutages{5ms, 100ms, 1s, 2s, 7s};
  // Only a fault that outlasts the liveness bound can exceed it.
  const Duration outage = is_single_fault_ && random_.draw_boolean(0.5)
                              ? world_.draw_duration(LivenessProbe::kMaxFailoverOutage + 200ms,
                                                     LivenessProbe::kMaxBlockedLoopOutage + 1s)
                              : world_.draw_duration(1ms, world_.draw_element(kMaxOutages));
  last_end_time_ = std::max(last_end_time_, world_.get_elapsed() + outage);
  return outage;
}

void FaultInjector::start_unless_fenced(Machine& machine) {
  const auto recovery = forced_recoveries_.find(cluster_.get_shard_of(machine).id);
  if (recovery == forced_recoveries_.end() || !recovery->second.is_fenced(machine)) {
    machine.start_process();
  }
}

void FaultInjector::schedule_restart(Machine& machine, Duration delay) {
  schedule_before_end(delay, [this, &machine] {
    log_info("restarting {}", machine.get_name());
    start_unless_fenced(machine);
    if (!machine.is_running()) {
      schedule_restart(machine, draw_outage());
    }
  });
}

void FaultInjector::terminate_process(Machine& machine, const std::function<void()>& handler) {
  machine.stop_process();
  wait_for_exit(machine, handler);
}

void FaultInjector::wait_for_exit(Machine& machine, const std::function<void()>& handler) {
  constexpr Duration kPollInterval = 10ms;
  if (!machine.is_running()) {
    return handler();
  }
  last_end_time_ = std::max(last_end_time_, world_.get_elapsed() + kPollInterval);
  schedule_before_end(kPollInterval, [=, this, &machine] { wait_for_exit(machine, handler); });
}

void FaultInjector::kill_process(Machine& machine) {
  machine.kill_process();
  schedule_restart(machine, draw_outage());
}

void FaultInjector::stop_process(Machine& machine) {
  terminate_process(machine, [this, &machine] { schedule_restart(machine, draw_outage()); });
}

void FaultInjector::pause_process(Machine& machine) { machine.pause_process(draw_outage()); }

// A loop that computes runs a slow command, which is no fault of the node and causes no failover.
void FaultInjector::stall_event_loop(Machine& machine) {
  const bool is_computing = random_.draw_boolean(0.5);
  const Duration duration = draw_outage();
  machine.stall_event_loop(duration, is_computing);
  if (is_computing &&
      std::ranges::any_of(machine.get_server().list_machines(), [](const Machine* other) {
        return other->has_role(ServingRole::kPrimary);
      })) {
    slow_command_duration_ = duration;
  }
}

// The host flaps: its disk or its CPU is slow for random intervals.
void FaultInjector::slow_down_host(Machine& machine) {
  const Duration outage = draw_outage();
  for (Duration start{}; start < outage; start += world_.draw_duration(1ms, 500ms)) {
    const Duration duration = std::min(world_.draw_duration(100ms, 3s), outage - start);
    if (random_.draw_boolean(0.5)) {
      schedule_before_end(start, [&machine, duration] { machine.throttle_process(duration); });
    } else {
      const Duration latency = world_.draw_duration(20ms, 150ms);
      schedule_before_end(start, [&machine, latency] { machine.set_extra_disk_latency(latency); });
      schedule_before_end(start + duration, [&machine] { machine.set_extra_disk_latency({}); });
    }
    start += duration;
  }
}

void FaultInjector::cut_power(Machine& machine) {
  if (claim_power_loss(machine)) {
    machine.lose_power();
    schedule_restart(machine, draw_outage());
  }
}

void FaultInjector::cut_all_power(Machine& machine) {
  const bool is_whole_cluster = random_.draw_boolean(0.3);
  for (Machine& other : cluster_.get_machines()) {
    if (other.has_power() && (is_whole_cluster || cluster_.get_shard_of(other).id ==
                                                      cluster_.get_shard_of(machine).id)) {
      cut_power(other);
    }
  }
}

}  // namespace slotkv::simulation
