#pragma once

#include "launch/server_process.h"
#include "util/file_descriptor.h"
#include "util/retry_backoff.h"

namespace slotkv {

// Whether a server runs in `data_directory`, whoever has started it.
bool is_data_directory_locked(const std::string& data_directory);

// Watches the processes of a host's nodes, and restarts those that exit, with exponential backoff.
// It adopts a node that something else has started. Use it on a thread that may run on all of the
// agent's cores, because a restarted node inherits them.
class NodeSupervisor {
 public:
  explicit NodeSupervisor(bool restarts_nodes) : restarts_nodes_(restarts_nodes) {}

  // `started_id` is the process that the agent has just forked for the node, or zero.
  void add_node(const LocalNode& files, std::string data_directory, pid_t started_id);
  // Makes run_until_readable start each node that is down now, even without `restarts_nodes`.
  void request_start_of_stopped_nodes();
  void run_until_readable(const FileDescriptor& descriptor);
  std::vector<ServerProcess> list_processes();

 private:
  static constexpr Duration kMaxRestartDelay = 10s;

  struct SupervisedNode {
    LocalNode files;
    std::string data_directory;
    std::optional<ServerProcess> process;
    FileDescriptor exit_event;  // A pidfd, because an adopted node is not a child.
    MonotonicTime start_time;
    RetryBackoff backoff{100ms, kMaxRestartDelay};
    bool is_start_requested = false;
  };

  static void watch_process(SupervisedNode& node, const ServerProcess& process,
                            std::string_view verb);
  static void refresh_process(SupervisedNode& node);
  static void restart_node(SupervisedNode& node);
  // Returns the time after which to call it again, even if no process exits.
  Duration supervise_node(SupervisedNode& node) const;

  bool restarts_nodes_;
  std::vector<SupervisedNode> nodes_;
};

}  // namespace slotkv
