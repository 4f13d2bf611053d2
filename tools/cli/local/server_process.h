#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <string>

#include "cli/local/local_node.h"

namespace slotkv::cli {

// Identifies a process by its ID and start time, so a later process with the same ID is never
// mistaken for it.
class ServerProcess {
 public:
  // Runs the slotkv-server beside this program in a new session, with its output in the node's log.
  static Result<ServerProcess> spawn_server(const LocalNode& node);
  // Returns the process in the node's PID file, if it was started with the node's configuration.
  static std::optional<ServerProcess> find_server(const LocalNode& node);

  pid_t get_id() const { return id_; }
  bool is_running() const;
  // Does nothing if the process has exited.
  void send_signal(int signal_number) const;

 private:
  explicit ServerProcess(pid_t id);

  pid_t id_;
  std::optional<std::string> start_time_;
};

// Sends SIGTERM and waits for the processes to exit. Sends SIGKILL to those that take too long.
Status stop_servers(std::span<const ServerProcess> processes);

}  // namespace slotkv::cli
