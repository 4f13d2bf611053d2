// The faults of FaultInjector that affect the agent, the shared log or the whole of a machine's
// host.

#include "simulation/fault_injector.h"
#include "util/log.h"

namespace slotkv::simulation {

void FaultInjector::schedule_agent_restart(Host& host) {
  schedule_before_end(draw_outage(), [this, &host] {
    host.start_agent();
    if (!host.is_agent_running()) {
      schedule_agent_restart(host);
    }
  });
}

void FaultInjector::kill_agent(Machine& machine) {
  machine.find_host()->kill_agent();
  schedule_agent_restart(*machine.find_host());
}

// The node keeps its marker, so nothing would repair the loss of what the agent has not synced.
void FaultInjector::kill_agent_and_node(Machine& machine) {
  machine.find_host()->stall_disk(random_.draw_boolean(0.7) ? 400ms : 0ms);
  schedule_after_lag(machine, [this, &machine] {
    kill_process(machine);
    kill_agent(machine);
    return true;
  });
}

void FaultInjector::pause_agent(Machine& machine) {
  machine.find_host()->pause_agent(draw_outage());
}

// Either the host's load no longer makes the agent tick, or one node is too busy to share.
void FaultInjector::change_host_load(Machine& machine) {
  const bool affects_host = random_.draw_boolean(0.5);
  const auto set_sharing = [&machine, affects_host](bool is_sharing) {
    affects_host ? machine.find_host()->set_load(is_sharing) : machine.set_cpu_busy(!is_sharing);
  };
  set_sharing(false);
  schedule_before_end(draw_outage(), [=] { set_sharing(true); });
}

void FaultInjector::cut_agent_links(Machine& machine) {
  const Duration outage = draw_outage();
  for (Host& other : cluster_.get_hosts()) {
    if (random_.draw_boolean(0.6)) {
      machine.find_host()->cut_link_for(other, outage);
    }
    if (random_.draw_boolean(0.6)) {
      other.cut_link_for(*machine.find_host(), outage);
    }
  }
}

void FaultInjector::cut_host_power(Machine& machine) {
  const bool is_whole_cluster = !is_single_fault_ && random_.draw_boolean(0.5);
  for (Host& host : cluster_.get_hosts()) {
    if ((!is_whole_cluster && &host != machine.find_host()) ||
        (durability_ != Durability::kFsync && !stop_for_shared_log_loss(host))) {
      continue;
    }
    log_info("{} loses power", host.get_endpoint().host);
    for (Machine* other : host.get_machines()) {
      if (other->has_power()) {
        cut_power(*other);
      }
    }
    host.lose_power();
    schedule_agent_restart(host);
  }
}

void FaultInjector::fail_shared_log(Machine& machine) {
  fail_file_system(machine.find_host()->get_disk());
}

void FaultInjector::stall_shared_log(Machine& machine) {
  machine.find_host()->stall_disk(draw_outage());
}

void FaultInjector::restore_old_shared_log(Machine& machine) {
  schedule_shared_log_loss(machine,
                           [copy = machine.find_host()->get_disk()](MemoryFileSystem& disk) {
                             disk = copy;
                             disk.get_faults() = {};
                           });
}

void FaultInjector::empty_shared_log(Machine& machine) {
  schedule_shared_log_loss(machine, [this](MemoryFileSystem& disk) {
    disk = MemoryFileSystem(random_());
    if (random_.draw_boolean(0.3)) {  // Only a log without files needs free space.
      fail_file_system(disk);
    }
  });
}

void FaultInjector::corrupt_shared_log(Machine& machine) {
  schedule_shared_log_loss(machine, [this](MemoryFileSystem& disk) {
    // Most of the bytes are padding or obsolete.
    for (uint64_t count = uint64_t{1} << random_.draw_below(8); count > 0; --count) {
      disk.corrupt_random_byte();
    }
  });
}

void FaultInjector::schedule_shared_log_loss(Machine& machine,
                                             std::function<void(MemoryFileSystem&)> damage_disk) {
  schedule_after_lag(machine,
                     [this, &host = *machine.find_host(), damage_disk = std::move(damage_disk)] {
                       if (!stop_for_shared_log_loss(host)) {
                         return false;
                       }
                       damage_disk(host.get_disk());
                       return true;
                     });
}

// A node that keeps running has the entries in memory, so only one that stops can lose them.
bool FaultInjector::stop_for_shared_log_loss(Host& host) {
  for (Machine* machine : host.get_machines()) {
    if (machine->may_depend_on_shared_log() && !stop_for_data_loss(*machine)) {
      return false;
    }
  }
  const bool is_reboot = random_.draw_boolean(0.5);
  log_info("the shared log of {} loses data{}", host.get_endpoint().host,
           is_reboot ? " and its marker" : "");
  is_reboot ? host.lose_power() : host.kill_agent();
  schedule_agent_restart(host);
  return true;
}

}  // namespace slotkv::simulation
