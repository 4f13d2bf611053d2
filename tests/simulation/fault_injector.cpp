#include "simulation/fault_injector.h"

#include <algorithm>

#include "transfer/transfer_manager.h"
#include "util/log.h"

namespace slotkv::simulation {

FaultInjector::FaultInjector(Cluster& cluster, Duration end_time, Durability durability)
    : Actor(cluster, end_time),
      durability_(durability),
      max_interval_(world_.draw_duration(200ms, 1500ms)),
      faults_{{"kill process", &FaultInjector::kill_process},
              {"stop process", &FaultInjector::stop_process},
              {"pause process", &FaultInjector::pause_process},
              {"cut power", &FaultInjector::cut_power},
              {"cut all power", &FaultInjector::cut_all_power},
              {"isolate", &FaultInjector::isolate_machine},
              {"cut links", &FaultInjector::cut_random_links},
              {"degrade network", &FaultInjector::degrade_network},
              {"old disk", &FaultInjector::restore_old_disk},
              {"empty disk", &FaultInjector::empty_disk},
              {"corrupt disk", &FaultInjector::corrupt_disk},
              {"fail disk", &FaultInjector::fail_disk},
              {"stall disk", &FaultInjector::stall_disk},
              {"step clock", &FaultInjector::step_clock}} {
  for (Fault& fault : faults_) {
    fault.weight = random_.draw_boolean(0.45) ? 1 + random_.draw_below(8) : 0;
  }
}

void FaultInjector::heal_cluster() {
  cluster_.get_network().restore_all_links();
  cluster_.get_network().get_conditions() = {};
  for (Machine& machine : cluster_.get_machines()) {
    machine.get_disk().get_faults() = {};
    machine.start_process();
  }
}

void FaultInjector::run_step() {
  schedule_step(random_.draw_boolean(0.25) ? 20ms : max_interval_);
  const Fault& fault = draw_weighted(faults_);
  // A handoff lasts a few milliseconds, so faults at random times would rarely interrupt one.
  inject_during_transfer(fault, random_.draw_boolean(0.5) ? 100 : 0);
}

void FaultInjector::inject_during_transfer(const Fault& fault, int remaining_poll_count) {
  Machine* machine = Cluster::find_primary(world_.draw_element(cluster_.get_shards()));
  if (machine == nullptr || machine->get_services().transfers.list_moving_slots().empty()) {
    if (remaining_poll_count > 0) {
      return schedule_before_end(world_.draw_duration({}, 8ms), [=, this, &fault] {
        inject_during_transfer(fault, remaining_poll_count - 1);
      });
    }
    if (machine == nullptr || random_.draw_boolean(0.6)) {
      machine = &world_.draw_element(cluster_.get_machines());
    }
  }
  if (machine->is_running()) {
    ++fault_count_;
    log_info("fault: {}, {}", fault.name, machine->get_name());
    (this->*fault.inject)(*machine);
  }
}

Duration FaultInjector::draw_outage() {
  constexpr std::array<Duration, 5> kMaxOutages{5ms, 100ms, 1s, 2s, 7s};
  return world_.draw_duration(1ms, world_.draw_element(kMaxOutages));
}

void FaultInjector::schedule_restart(Machine& machine) {
  schedule_before_end(draw_outage(), [this, &machine] {
    log_info("restarting {}", machine.get_name());
    machine.start_process();
    if (!machine.is_running()) {
      schedule_restart(machine);
    }
  });
}

bool FaultInjector::claim_data_loss(const Machine& machine) {
  const Machine*& last_loser = last_data_losses_[cluster_.get_shard_of(machine).id];
  if (last_loser != nullptr && last_loser != &machine && !last_loser->is_serving()) {
    return false;
  }
  last_loser = &machine;
  return true;
}

void FaultInjector::kill_process(Machine& machine) {
  machine.kill_process();
  schedule_restart(machine);
}

void FaultInjector::stop_process(Machine& machine) {
  machine.stop_process();
  schedule_before_end(100ms, [this, &machine] { schedule_restart(machine); });
}

void FaultInjector::pause_process(Machine& machine) { machine.pause_process(draw_outage()); }

void FaultInjector::cut_power(Machine& machine) {
  if (durability_ == Durability::kFsync || claim_data_loss(machine)) {
    machine.lose_power();
    schedule_restart(machine);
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

void FaultInjector::isolate_machine(Machine& machine) {
  const Duration outage = draw_outage();
  const uint64_t open_direction = random_.draw_below(4);
  for (const Machine& other : cluster_.get_machines()) {
    if (open_direction != 0) {
      cut_link_for(machine, other, outage);
    }
    if (open_direction != 1) {
      cut_link_for(other, machine, outage);
    }
  }
}

void FaultInjector::cut_random_links(Machine& machine) {
  const Duration outage = draw_outage();
  for (const Machine* sender : cluster_.get_shard_of(machine).machines) {
    for (const Machine& recipient : cluster_.get_machines()) {
      if (random_.draw_boolean(0.3)) {
        cut_link_for(*sender, recipient, outage);
      }
    }
  }
}

void FaultInjector::degrade_network(Machine& /*machine*/) {
  NetworkConditions& conditions = cluster_.get_network().get_conditions();
  conditions.max_delay = world_.draw_duration(500us, 20ms);
  conditions.loss_probability = 0.2 * random_.draw_fraction();
  conditions.duplicate_probability = 0.2 * random_.draw_fraction();
  conditions.late_probability = 0.2 * random_.draw_fraction();
  schedule_before_end(draw_outage(), [&conditions] { conditions = {}; });
}

void FaultInjector::restore_old_disk(Machine& machine) {
  const auto [old_disk, is_new] = old_disks_.emplace(machine.get_index(), machine.get_disk());
  if (!is_new && stop_for_data_loss(machine)) {
    std::swap(machine.get_disk(), old_disk->second);
    machine.get_disk().get_faults() = {};
  }
}

void FaultInjector::empty_disk(Machine& machine) {
  if (stop_for_data_loss(machine)) {
    machine.get_disk() = MemoryFileSystem(random_());
  }
}

void FaultInjector::corrupt_disk(Machine& machine) {
  if (stop_for_data_loss(machine)) {
    machine.get_disk().corrupt_random_byte();
  }
}

void FaultInjector::fail_disk(Machine& machine) {
  const bool is_full = random_.draw_boolean(0.5);
  // After a failed sync the page cache may lose what was acknowledged without one.
  if (is_full || durability_ == Durability::kFsync) {
    machine.get_disk().get_faults() = {.is_full = is_full,
                                       .error_probability = is_full ? 0 : random_.draw_fraction()};
    schedule_before_end(draw_outage(), [&machine] { machine.get_disk().get_faults() = {}; });
  }
}

void FaultInjector::stall_disk(Machine& machine) { machine.stall_disk(draw_outage()); }

void FaultInjector::step_clock(Machine& machine) {
  constexpr std::array<Duration, 5> kErrors{-1h, -3s, 0s, 3s, 1h};
  Machine* stepped =
      stepped_clocks_.emplace(cluster_.get_shard_of(machine).id, &machine).first->second;
  const Duration error = world_.draw_element(kErrors);
  log_info("the wall clock of {} is off by {} s", stepped->get_name(), error / 1s);
  stepped->set_wall_clock_error(error);
}

void FaultInjector::cut_link_for(const Machine& sender, const Machine& recipient,
                                 Duration duration) {
  cluster_.get_network().cut_link(sender, recipient);
  schedule_before_end(duration, [this, &sender, &recipient] {
    cluster_.get_network().restore_link(sender, recipient);
  });
}

bool FaultInjector::stop_for_data_loss(Machine& machine) {
  if (!claim_data_loss(machine)) {
    return false;
  }
  const bool is_reboot = random_.draw_boolean(0.5);
  log_info("{} loses data{}", machine.get_name(), is_reboot ? " and reboots" : "");
  is_reboot ? machine.lose_power() : machine.kill_process();
  schedule_restart(machine);
  return true;
}

}  // namespace slotkv::simulation
