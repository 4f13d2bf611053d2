// The faults of FaultInjector that need servers with several nodes and a log directory.

#include "simulation/fault_injector.h"
#include "util/features.h"
#include "util/log.h"

namespace slotkv::simulation {
namespace {

void replace_directory(MemoryFileSystem& directory, const MemoryFileSystem& copy) {
  directory = copy;
  directory.get_faults() = {};
}

}  // namespace

void FaultInjector::select_random_server(Machine& machine) {
  std::deque<Server>& servers = machine.get_host().get_shared_servers();
  if (!machine.is_running() && !servers.empty() &&
      kSharedLinksFeature.is_enabled(machine.get_format_version())) {
    machine.select_server(random_.draw_boolean(0.2) ? nullptr : &world_.draw_element(servers));
    log_info("{} will run in {}", machine.get_name(), machine.get_server().get_name());
  }
}

void FaultInjector::move_node(Machine& machine) {
  terminate_process(machine, [this, &machine] {
    select_random_server(machine);
    schedule_restart(machine, draw_outage());
  });
}

// The new server of each node must read the log of the old one, which may be running again.
void FaultInjector::move_crashed_nodes(Machine& machine) {
  const std::vector<Machine*> machines = machine.get_server().list_machines();
  random_.draw_boolean(0.3) ? cut_power(machine) : kill_process(machine);
  for (Machine* other : machines) {
    if (random_.draw_boolean(0.7)) {
      select_random_server(*other);
    }
  }
}

void FaultInjector::stop_server(Machine& machine) {
  for (Machine* other : machine.get_server().list_machines()) {
    stop_process(*other);
  }
}

// The nodes keep their markers, so nothing would repair the loss of what was not yet written.
void FaultInjector::kill_during_disk_task(Machine& machine) {
  const auto kind = static_cast<DiskTaskKind>(random_.draw_below(kDiskTaskKindCount));
  machine.get_host().stall_disk_tasks(kind, 400ms);
  if (kind == DiskTaskKind::kExport) {
    stop_process(machine);
  }
  schedule_after_lag(machine, [this, &machine] {
    random_.draw_boolean(0.5) ? cut_power(machine) : kill_process(machine);
    return true;
  });
}

void FaultInjector::kill_during_load(Machine& machine) {
  if (forced_recoveries_.contains(cluster_.get_shard_of(machine).id)) {
    return;
  }
  kill_process(machine);
  if (random_.draw_boolean(0.5)) {
    select_random_server(machine);
  }
  const std::vector<MemoryFileSystem*> directories = machine.get_host().list_directories();
  for (MemoryFileSystem* directory : directories) {
    directory->get_faults().remaining_operation_count = random_.draw_below(40);
  }
  machine.start_process();
  for (MemoryFileSystem* directory : directories) {
    directory->get_faults().remaining_operation_count = UINT64_MAX;
  }
  if (random_.draw_boolean(0.5)) {
    cut_power(machine);
  } else if (machine.get_server().is_running()) {
    kill_process(*machine.get_server().list_machines().front());
  }
}

void FaultInjector::saturate_cpu(Machine& machine) {
  Server& server = machine.get_server();
  server.set_cpu_busy(true);
  world_.schedule_event(draw_outage(), [&server] { server.set_cpu_busy(false); });
}

// A broken link between two servers is a disconnect for each pair of their nodes.
void FaultInjector::break_server_link(Machine& machine) {
  const std::vector<Machine*> peers = cluster_.list_running_peers(machine);
  if (peers.empty()) {
    return;
  }
  const Server& remote_server = world_.draw_element(peers)->get_server();
  const Duration outage = random_.draw_boolean(0.3) ? Duration{} : draw_outage();
  for (Machine* local : machine.get_server().list_machines()) {
    for (Machine* remote : remote_server.list_machines()) {
      cluster_.get_network().break_links(*local, *remote);
      cut_link_for(*local, *remote, outage);
      cut_link_for(*remote, *local, outage);
    }
  }
}

void FaultInjector::fail_common_log(Machine& machine) {
  fail_file_system(machine.get_server().get_log_directory());
}

void FaultInjector::fail_host_disk(Machine& machine) {
  for (MemoryFileSystem* directory : machine.get_host().list_directories()) {
    fail_file_system(*directory);
  }
}

void FaultInjector::stall_disk_tasks(Machine& machine) {
  const auto kind = static_cast<DiskTaskKind>(random_.draw_below(kDiskTaskKindCount));
  machine.get_host().stall_disk_tasks(kind, draw_outage());
}

// Unlike restore_recent_copy, it leaves the server and its log running.
void FaultInjector::restore_stopped_node(Machine& machine) {
  schedule_after_lag(machine, [this, &machine, copy = machine.get_disk()] {
    terminate_process(machine, [this, &machine, copy] {
      if (claim_data_loss(machine)) {
        log_info("{} gets its old data directory back", machine.get_name());
        replace_directory(machine.get_disk(), copy);
      }
      schedule_restart(machine, draw_outage());
    });
    return true;
  });
}

void FaultInjector::restore_old_host_disk(Machine& machine) {
  std::vector<MemoryFileSystem> copies;
  for (const MemoryFileSystem* directory : machine.get_host().list_directories()) {
    copies.push_back(*directory);
  }
  schedule_after_lag(machine, [this, &machine, copies] {
    Host& host = machine.get_host();
    if (!claim_data_losses(host.get_machines())) {
      return false;
    }
    log_info("the host of {} gets its old disk back", machine.get_name());
    if (random_.draw_boolean(0.5)) {
      cut_power(machine);
    }
    for (Machine* other : host.get_machines()) {
      kill_process(*other);
    }
    const std::vector<MemoryFileSystem*> directories = host.list_directories();
    for (size_t index = 0; index < copies.size(); ++index) {
      replace_directory(*directories[index], copies[index]);
    }
    return true;
  });
}

void FaultInjector::restore_old_common_log(Machine& machine) {
  schedule_log_loss(machine, [copy = machine.get_server().get_log_directory()](
                                 MemoryFileSystem& log) { replace_directory(log, copy); });
}

void FaultInjector::empty_common_log(Machine& machine) {
  schedule_log_loss(machine, [this](MemoryFileSystem& log) {
    log = MemoryFileSystem(random_());
    if (random_.draw_boolean(0.3)) {  // Only a log without files needs free space.
      fail_file_system(log);
    }
  });
}

void FaultInjector::corrupt_common_log(Machine& machine) {
  schedule_log_loss(machine, [this](MemoryFileSystem& log) {
    // Most of the bytes are padding or obsolete.
    for (uint64_t count = uint64_t{1} << random_.draw_below(8); count > 0; --count) {
      log.corrupt_random_byte();
    }
  });
}

void FaultInjector::schedule_log_loss(Machine& machine,
                                      std::function<void(MemoryFileSystem&)> damage_log) {
  Server& server = machine.get_server();
  schedule_after_lag(machine, [this, &machine, &server, damage_log = std::move(damage_log)] {
    std::vector<Machine*> dependents = machine.get_host().get_machines();
    std::erase_if(dependents, [&](const Machine* other) { return !other->may_depend_on(server); });
    if (&machine.get_server() != &server || !claim_data_losses(dependents)) {
      return false;
    }
    log_info("the log of {} loses data", server.get_name());
    if (random_.draw_boolean(0.5)) {
      cut_power(machine);
    }
    kill_process(machine);
    damage_log(server.get_log_directory());
    if (random_.draw_boolean(0.3)) {
      select_random_server(machine);
    }
    return true;
  });
}

}  // namespace slotkv::simulation
