#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "simulation/machine_clock.h"
#include "simulation/server.h"

namespace slotkv::simulation {

// A computer: the power supply, the clocks and the disk that its machines and servers share.
class Host {
 public:
  // Each of the `shared_server_count` servers has a log directory, and can run any of the nodes.
  Host(World& world, const std::string& name, size_t shared_server_count);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  void add_machine(Machine& machine) { machines_.push_back(&machine); }
  const std::vector<Machine*>& get_machines() const { return machines_; }
  std::deque<Server>& get_shared_servers() { return shared_servers_; }
  // Returns the machines' data directories, and then the log directories.
  std::vector<MemoryFileSystem*> list_directories();
  // A DirectoryOpener. A directory is locked while its node or server runs.
  Result<std::shared_ptr<FileSystem>> open_directory(const std::string& path,
                                                     DirectoryAccess access);

  ClientId create_client_id() { return {++last_client_id_}; }

  bool has_power() const { return has_power_; }
  void restore_power();
  // Peers notice nothing. Unsynced writes are lost or torn, and the markers are gone.
  void lose_power();

  MachineClock& get_clock() { return clock_; }
  std::optional<Duration> get_monotonic_step_time() const { return monotonic_step_time_; }
  void advance_monotonic_clock(Duration step);
  void set_clock_rates(ClockRates rates);

  // A stall delays the tasks that start during it.
  void stall_disk(Duration duration) { disk_resume_time_ = world_.get_elapsed() + duration; }
  void stall_disk_tasks(DiskTaskKind kind, Duration duration) {
    task_resume_times_[static_cast<size_t>(kind)] = world_.get_elapsed() + duration;
  }
  Duration get_disk_resume_time() const {
    return std::max(disk_resume_time_, std::ranges::max(task_resume_times_));
  }
  // Otherwise one disk task in 50 takes up to 30 ms, instead of up to 1 ms.
  void disable_disk_outliers() { has_disk_outliers_ = false; }
  void set_extra_disk_latency(Duration latency) { extra_disk_latency_ = latency; }
  Duration draw_disk_latency(DiskTaskKind kind);

  // The space that the directories may use. A disk task that exceeds it succeeds, but is a
  // violation if it `is_checked`.
  void set_disk_capacity(uint64_t byte_count, bool is_checked = true) {
    disk_capacity_ = byte_count;
    is_disk_capacity_checked_ = is_checked;
  }
  uint64_t count_used_disk_bytes();
  std::optional<uint64_t> count_free_disk_bytes();  // Absent without a capacity.
  void run_disk_task(const DiskTask& task);
  // Replaces the DiskLedger.
  DiskDemand exchange_demand(const Server& server, const DiskDemand& demand);

 private:
  // Runs an iteration of each server, which converts its next wake-up to true time again.
  void wake_servers();

  World& world_;
  std::vector<Machine*> machines_;
  std::deque<MemoryFileSystem> log_directories_;
  std::deque<Server> shared_servers_;
  uint64_t last_client_id_ = 0;
  bool has_power_ = false;
  MachineClock clock_{world_};
  std::optional<Duration> monotonic_step_time_;
  Duration disk_resume_time_{};
  std::array<Duration, kDiskTaskKindCount> task_resume_times_{};
  Duration extra_disk_latency_{};
  bool has_disk_outliers_ = true;
  std::optional<uint64_t> disk_capacity_;
  bool is_disk_capacity_checked_ = false;
  std::map<const Server*, DiskDemand> demands_;
};

}  // namespace slotkv::simulation
