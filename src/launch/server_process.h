#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <string>

#include "launch/local_server.h"

namespace slotkv {

// A server that takes longer to stop is killed.
inline constexpr Duration kServerExitTimeout = 15s;

// Returns the path of the program `name` beside the path by which this process was started. It
// keeps the symbolic links in that path, which an upgrade may change.
std::string get_sibling_program(std::string_view name);
// Returns an argv that points into `command`.
std::vector<char*> make_argument_pointers(std::vector<std::string>& command);

// The process of a server or an agent. It is identified by its ID and start time, so a later
// process with the same ID is never mistaken for it.
class ServerProcess {
 public:
  explicit ServerProcess(pid_t id);

  // Runs `command` in a new session, with its output appended to `log_path`.
  static Result<ServerProcess> spawn_command(std::vector<std::string> command,
                                             const std::filesystem::path& log_path);
  // Starts a dedicated server for `node`.
  static Result<ServerProcess> spawn_server(const LocalNode& node);
  static Result<ServerProcess> spawn_server(const LocalServer& server);
  // Returns the process in the node's PID file, if it was started with the node's configuration, or
  // is a shared server of the node's cluster directory.
  static std::optional<ServerProcess> find_server(const LocalNode& node);
  // Ignores a shared server, which a stale PID file can name after a container has restarted.
  static std::optional<ServerProcess> find_dedicated_server(const LocalNode& node);
  static std::optional<ServerProcess> find_server(const LocalServer& server);
  // Returns the process in the agent's PID file, if it runs in both of the agent's directories.
  static std::optional<ServerProcess> find_agent(const LocalAgent& agent);

  pid_t get_id() const { return id_; }
  bool is_running() const;
  // Does nothing if the process has exited.
  void send_signal(int signal_number) const;

 private:
  pid_t id_;
  uint64_t start_time_;
};

std::vector<ServerProcess> remove_duplicate_processes(std::vector<ServerProcess> processes);
// Lists each process once, however many of `nodes` it holds.
std::vector<ServerProcess> find_servers(std::span<const LocalNode> nodes);
// Includes those that hold no node at present.
std::vector<ServerProcess> find_shared_servers(const LocalAgent& agent);
// Returns the agents that have a directory in `cluster_directory`, or that one of its nodes names.
std::vector<LocalAgent> list_local_agents(const std::filesystem::path& cluster_directory);
// Returns the agents whose --dir is `cluster_directory`.
std::vector<ServerProcess> find_agents(const std::filesystem::path& cluster_directory);

// Sends SIGTERM and waits for the processes to exit. Sends SIGKILL to those that take too long.
Status stop_servers(std::span<const ServerProcess> processes);
Status kill_servers(std::span<const ServerProcess> processes);

// Returns the last line that is not empty, which tells why a process has exited.
std::string read_last_log_line(const std::filesystem::path& path);

}  // namespace slotkv
