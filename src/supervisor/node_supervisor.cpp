#include "supervisor/node_supervisor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "util/log.h"

namespace slotkv {
namespace {

// For a process whose exit causes no event.
constexpr Duration kPollInterval = 250ms;

// Only the parent of a process learns its exit status.
std::string reap_and_describe_exit(pid_t process_id) {
  int status = 0;
  if (::waitpid(process_id, &status, WNOHANG) != process_id) {
    return "exited";
  }
  return WIFSIGNALED(status) ? format_text("was killed by signal {}", WTERMSIG(status))
                             : format_text("exited with status {}", WEXITSTATUS(status));
}

}  // namespace

bool is_data_directory_locked(const std::string& data_directory) {
  const FileDescriptor directory(
      ::open(data_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return directory && ::flock(directory.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

void NodeSupervisor::add_node(const LocalNode& files, std::string data_directory,
                              pid_t started_id) {
  SupervisedNode& node = nodes_.emplace_back(SupervisedNode{files, std::move(data_directory)});
  if (started_id != 0) {
    return watch_process(node, ServerProcess(started_id), "started");
  }
  refresh_process(node);
  if (!node.process && restarts_nodes_) {
    log_info("the node on port {} starts once no other process locks {}", files.port,
             node.data_directory);
  }
}

void NodeSupervisor::request_start_of_stopped_nodes() {
  for (SupervisedNode& node : nodes_) {
    refresh_process(node);
    node.is_start_requested = !node.process;
  }
}

void NodeSupervisor::run_until_readable(const FileDescriptor& descriptor) {
  std::vector<pollfd> interests;
  do {
    interests = {{.fd = descriptor.get(), .events = POLLIN}};
    Duration timeout = 1h;
    for (SupervisedNode& node : nodes_) {
      timeout = std::min(timeout, supervise_node(node));
      interests.push_back({.fd = node.exit_event.get(), .events = POLLIN});
    }
    // Reaps the children that exited while the agent was restarting itself.
    while (::waitpid(-1, nullptr, WNOHANG) > 0) {
    }
    ::poll(interests.data(), interests.size(),
           static_cast<int>(std::chrono::ceil<Milliseconds>(timeout).count()));
  } while (interests.front().revents == 0);
}

std::vector<ServerProcess> NodeSupervisor::list_processes() {
  std::vector<ServerProcess> processes;
  for (SupervisedNode& node : nodes_) {
    if (refresh_process(node); node.process) {
      processes.push_back(*node.process);
    }
  }
  return processes;
}

void NodeSupervisor::watch_process(SupervisedNode& node, const ServerProcess& process,
                                   std::string_view verb) {
  node.process = process;
  node.is_start_requested = false;
  node.exit_event =
      FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, process.get_id(), 0)));
  node.start_time = read_monotonic_clock();
  log_info("{} the node on port {}: pid={}", verb, node.files.port, process.get_id());
}

void NodeSupervisor::refresh_process(SupervisedNode& node) {
  if (node.process && node.process->is_running()) {
    return;
  }
  if (const std::optional<ServerProcess> process = std::exchange(node.process, std::nullopt)) {
    log_warning("the node on port {} {}; its log ends with: {}", node.files.port,
                reap_and_describe_exit(process->get_id()),
                read_last_log_line(node.files.get_log_path()));
    node.exit_event = {};
    const MonotonicTime now = read_monotonic_clock();
    if (now - node.start_time >= kMaxRestartDelay) {
      node.backoff.clear_failures();
    }
    node.backoff.record_failure(now);
  }
  if (const std::optional<ServerProcess> process = ServerProcess::find_server(node.files)) {
    watch_process(node, *process, "adopted");
  }
}

void NodeSupervisor::restart_node(SupervisedNode& node) {
  const Result<ServerProcess> process = ServerProcess::spawn_server(node.files);
  if (process) {
    return watch_process(node, *process, "restarted");
  }
  log_error("cannot restart the node on port {}: {}", node.files.port, process.get_error().message);
  node.backoff.record_failure(read_monotonic_clock());
}

Duration NodeSupervisor::supervise_node(SupervisedNode& node) const {
  refresh_process(node);
  if (!restarts_nodes_ && !node.is_start_requested) {
    return Duration::max();
  }
  if (const MonotonicTime now = read_monotonic_clock(); now < node.backoff.get_retry_time()) {
    return node.backoff.get_retry_time() - now;
  }
  if (!node.process && !is_data_directory_locked(node.data_directory)) {
    restart_node(node);
  }
  return node.exit_event ? Duration::max() : kPollInterval;
}

}  // namespace slotkv
