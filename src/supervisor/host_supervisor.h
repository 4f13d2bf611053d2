#pragma once

#include <set>

#include "supervisor/idle_core_meter.h"
#include "supervisor/supervised_process.h"
#include "util/warning_throttle.h"

namespace slotkv {

// Keeps the servers of an assignment running, and changes the assignment as plan_moves decides.
class HostSupervisor {
 public:
  // `data_directories` has an entry for each port of `assignment`. Without `restarts_servers`, a
  // server starts only as the target of a move, or after request_start_of_stopped_servers.
  HostSupervisor(LocalAgent files, Assignment assignment,
                 std::map<uint16_t, std::string> data_directories, bool restarts_servers);

  // Also covers the servers that are about to exit.
  void request_start_of_stopped_servers();
  // Closes the connections that `agent_socket`, which may be empty, receives meanwhile.
  void run_until_readable(const FileDescriptor& descriptor, const FileDescriptor& agent_socket);
  // Includes a process that holds a node without being assigned to it.
  std::vector<ServerProcess> list_processes();

 private:
  // A dedicated server has the port of its node, and a shared one has port zero.
  using ServerKey = std::pair<ServerIndex, uint16_t>;
  struct ServerEntry {
    SupervisedProcess process;
    bool is_start_requested = false;
  };

  ServerEntry& get_server(uint16_t port, ServerIndex index);
  void supervise_servers();
  void stop_unsupervised_nodes();
  void retire_stale_pid_files() const;
  void move_nodes();

  LocalAgent files_;
  Assignment assignment_;
  std::map<uint16_t, std::string> data_directories_;
  MonotonicTime start_deadline_;  // Until then, each server that is down is started.
  std::map<ServerKey, ServerEntry> servers_;
  Assignment planned_assignment_;
  MonotonicTime plan_time_;  // When `planned_assignment_` last changed.
  IdleCoreMeter idle_cores_;
  std::set<uint16_t> stopped_ports_;  // stop_unsupervised_nodes has signaled their processes.
  WarningThrottle warnings_;
};

}  // namespace slotkv
