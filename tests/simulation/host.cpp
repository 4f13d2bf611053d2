#include "simulation/host.h"

#include "simulation/machine.h"

namespace slotkv::simulation {

Host::Host(World& world, const std::string& name, size_t shared_server_count) : world_(world) {
  for (size_t index = 0; index < shared_server_count; ++index) {
    shared_servers_.emplace_back(world, *this, format_text("{}.{}", name, index),
                                 log_directories_.emplace_back(world.get_random()()));
  }
}

std::vector<MemoryFileSystem*> Host::list_directories() {
  std::vector<MemoryFileSystem*> directories;
  directories.reserve(machines_.size() + log_directories_.size());
  for (Machine* machine : machines_) {
    directories.push_back(&machine->get_disk());
  }
  for (MemoryFileSystem& directory : log_directories_) {
    directories.push_back(&directory);
  }
  return directories;
}

Result<std::shared_ptr<FileSystem>> Host::open_directory(const std::string& path,
                                                         DirectoryAccess access) {
  const auto open_unless_locked = [&](FileSystem& directory,
                                      bool is_locked) -> Result<std::shared_ptr<FileSystem>> {
    if (is_locked && access == DirectoryAccess::kLocked) {
      return make_error("{} is locked by another process", path);
    }
    return std::shared_ptr<FileSystem>(std::shared_ptr<void>(), &directory);
  };
  for (Machine* machine : machines_) {
    if (machine->get_data_path() == path) {
      return open_unless_locked(machine->get_disk(), machine->is_running());
    }
  }
  for (Server& server : shared_servers_) {
    if (server.get_log_path() == path) {
      ++server.get_coverage().foreign_read_count;
      return open_unless_locked(server.get_log_directory(), server.is_running());
    }
  }
  return {nullptr};
}

void Host::restore_power() {
  if (!std::exchange(has_power_, true)) {
    clock_.set_monotonic_time(MonotonicTime(world_.draw_duration(1s, 1h)));
  }
}

void Host::lose_power() {
  for (Machine* machine : machines_) {
    machine->get_server().end_process(/*resets_links=*/false);
  }
  has_power_ = false;
  for (MemoryFileSystem* directory : list_directories()) {
    directory->lose_power();
  }
  for (Machine* machine : machines_) {
    machine->handle_power_loss();
  }
}

void Host::advance_monotonic_clock(Duration step) {
  clock_.set_monotonic_time(clock_.read_clocks().monotonic + step);
  monotonic_step_time_ = world_.get_elapsed();
  wake_servers();
}

void Host::set_clock_rates(ClockRates rates) {
  clock_.set_rates(rates);
  wake_servers();
}

Duration Host::draw_disk_latency(DiskTaskKind kind) {
  const Duration max_latency =
      world_.get_random().draw_boolean(0.02) && has_disk_outliers_ ? 30ms : 1ms;
  const Duration resume_time =
      std::max(disk_resume_time_, task_resume_times_[static_cast<size_t>(kind)]);
  return std::max(world_.draw_duration(50us, max_latency) + extra_disk_latency_,
                  resume_time - world_.get_elapsed());
}

uint64_t Host::count_used_disk_bytes() {
  uint64_t byte_count = 0;
  for (const MemoryFileSystem* directory : list_directories()) {
    byte_count += directory->count_used_bytes();
  }
  return byte_count;
}

std::optional<uint64_t> Host::count_free_disk_bytes() {
  return disk_capacity_
             ? std::optional(subtract_saturating(*disk_capacity_, count_used_disk_bytes()))
             : std::nullopt;
}

void Host::run_disk_task(const DiskTask& task) {
  const uint64_t old_bytes = is_disk_capacity_checked_ ? count_used_disk_bytes() : 0;
  task.run_io();
  if (is_disk_capacity_checked_ && old_bytes <= *disk_capacity_ &&
      count_used_disk_bytes() > *disk_capacity_) {
    world_.report_violation(format_text("a task of kind {} has filled the disk of {}: capacity={}",
                                        static_cast<int>(task.kind), machines_.front()->get_name(),
                                        *disk_capacity_));
  }
}

DiskDemand Host::exchange_demand(const Server& server, const DiskDemand& demand) {
  demands_[&server] = demand;
  std::erase_if(demands_, [](const auto& entry) { return !entry.first->is_running(); });
  DiskDemand total;
  for (const auto& [owner, server_demand] : demands_) {
    total.add_demand(server_demand);
  }
  return total;
}

void Host::wake_servers() {
  for (Machine* machine : machines_) {
    machine->post_input([](Node& /*node*/) {});
  }
}

}  // namespace slotkv::simulation
