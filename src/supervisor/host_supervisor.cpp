#include "supervisor/host_supervisor.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <ranges>

#include "supervisor/server_planner.h"
#include "util/log.h"
#include "util/text_file.h"

namespace slotkv {

HostSupervisor::HostSupervisor(LocalAgent files, Assignment assignment,
                               std::map<uint16_t, std::string> data_directories,
                               bool restarts_servers)
    : files_(std::move(files)),
      assignment_(std::move(assignment)),
      data_directories_(std::move(data_directories)),
      start_deadline_(restarts_servers ? MonotonicTime::max() : MonotonicTime::min()) {
  for (const auto& [port, index] : assignment_.servers_by_port) {
    get_server(port, index);
  }
}

HostSupervisor::ServerEntry& HostSupervisor::get_server(uint16_t port, ServerIndex index) {
  const bool is_dedicated = index == kDedicatedServer;
  ServerEntry entry{is_dedicated ? SupervisedProcess(LocalNode{files_.cluster_directory, port})
                                 : SupervisedProcess(LocalServer{files_, index})};
  return servers_.try_emplace({index, is_dedicated ? port : 0}, std::move(entry)).first->second;
}

void HostSupervisor::request_start_of_stopped_servers() {
  start_deadline_ = std::max(start_deadline_, read_monotonic_clock() + kServerExitTimeout);
}

void HostSupervisor::run_until_readable(const FileDescriptor& descriptor,
                                        const FileDescriptor& agent_socket) {
  for (pollfd interest{.fd = descriptor.get(), .events = POLLIN}; interest.revents == 0;
       ::poll(&interest, 1, static_cast<int>(kSupervisionInterval / 1ms))) {
    supervise_servers();
    stop_unsupervised_nodes();
    retire_stale_pid_files();
    move_nodes();
    // Reaps the children that exited while the agent was restarting itself.
    while (::waitpid(-1, nullptr, WNOHANG) > 0) {
    }
    while (FileDescriptor(::accept4(agent_socket.get(), nullptr, nullptr, SOCK_CLOEXEC))) {
    }
  }
}

void HostSupervisor::supervise_servers() {
  const bool starts_all = read_monotonic_clock() < start_deadline_;
  for (auto& [key, server] : servers_) {
    const auto [index, port] = key;
    server.process.refresh_process();
    const bool is_dedicated = index == kDedicatedServer;
    if (is_dedicated && LocalNode{files_.cluster_directory, port}.is_disabled()) {
      server.process.request_stop();
      server.is_start_requested = true;
    } else if (server.process.get_process()) {
      server.is_start_requested = false;
    } else if ((starts_all || server.is_start_requested) &&
               (is_dedicated ? !is_data_directory_locked(data_directories_.at(port))
                             : std::ranges::count(assignment_.servers_by_port | std::views::values,
                                                  index) > 0)) {
      // A shared server cannot start without the file, which something may have changed.
      if (const Status status = is_dedicated ? Status() : write_assignment(files_, assignment_);
          !status) {
        warnings_.write_warning(read_monotonic_clock(), status.get_error().message);
      }
      server.process.start_process();
    }
  }
}

// After an upgrade, a node that is assigned to a shared server can still run in its own process.
void HostSupervisor::stop_unsupervised_nodes() {
  for (const auto& [port, data_directory] : data_directories_) {
    const LocalNode node{files_.cluster_directory, port};
    if (servers_.contains({kDedicatedServer, port}) || !node.is_disabled()) {
      stopped_ports_.erase(port);
    } else if (const auto process = ServerProcess::find_dedicated_server(node);
               process && stopped_ports_.insert(port).second) {
      log_info("stopping the node on port {}", port);
      process->send_signal(SIGTERM);
    }
  }
}

// An operator waits for the PID file of a disabled node to vanish, but a killed server leaves it.
void HostSupervisor::retire_stale_pid_files() const {
  for (const auto& [port, data_directory] : data_directories_) {
    if (const LocalNode node{files_.cluster_directory, port};
        node.is_disabled() && !is_absent(node.get_pid_path()) &&
        !is_data_directory_locked(data_directory)) {
      retire_process_file(node.get_pid_path());
    }
  }
}

void HostSupervisor::move_nodes() {
  std::map<ServerIndex, ServerReport> reports;
  for (const auto& [key, server] : servers_) {
    if (const auto& process = server.process.get_process();
        process && key.first != kDedicatedServer) {
      reports[key.first] = read_server_report({files_, key.first}, process->get_id());
    }
  }
  const bool may_split = !reports.empty() && assignment_.requested_server_count == 0;
  Assignment assignment = assignment_;
  const std::vector<NodeMove> moves = plan_moves(
      assignment, reports, may_split ? idle_cores_.count_idle_cores(servers_.size()) : 0);
  // The servers write their reports at different times, so a plan must outlast a few of them.
  const MonotonicTime now = read_monotonic_clock();
  if (std::exchange(planned_assignment_, assignment) != assignment) {
    plan_time_ = now;
  }
  if (moves.empty() || now < plan_time_ + 3 * kSupervisionInterval) {
    return;
  }
  if (const Status status = write_assignment(files_, assignment); !status) {
    return warnings_.write_warning(now, "cannot move nodes: " + status.get_error().message);
  }
  assignment_ = std::move(assignment);
  for (const NodeMove& move : moves) {
    log_info("moving the node on port {} to {}, because {}", move.port,
             move.target == kDedicatedServer ? "a dedicated server"
                                             : format_text("server {}", move.target),
             move.reason);
    get_server(move.port, move.target).is_start_requested = true;
    if (const auto path = LocalServer{files_, move.target}.get_primary_request_path(move.port);
        move.restores_primary) {
      if (const Status status = replace_text_file(path, {}); !status) {
        warnings_.write_warning(now, status.get_error().message);
      }
    }
  }
}

std::vector<ServerProcess> HostSupervisor::list_processes() {
  std::vector<LocalNode> nodes;
  nodes.reserve(assignment_.servers_by_port.size());
  for (const auto& [port, index] : assignment_.servers_by_port) {
    nodes.push_back({files_.cluster_directory, port});
  }
  std::vector<ServerProcess> processes = find_servers(nodes);
  std::ranges::copy(find_shared_servers(files_), std::back_inserter(processes));
  for (auto& [key, server] : servers_) {
    // A process that has just started has no PID file yet.
    if (server.process.refresh_process(); server.process.get_process()) {
      processes.push_back(*server.process.get_process());
    }
  }
  return remove_duplicate_processes(std::move(processes));
}

}  // namespace slotkv
