#pragma once

// The nodes of a shared server, which its agent assigns to it.

#include "server/server.h"
#include "util/retry_backoff.h"
#include "util/warning_throttle.h"

namespace slotkv {

Result<NodeSettings> load_node_settings(const LocalServer& files, uint16_t port);

struct SharedServerSettings {
  NodeSettings settings;  // Has the process-wide settings of the most nodes.
  size_t node_count = 0;
};

// Fails if the settings of all assigned nodes are invalid, or, with `is_strict`, those of any.
Result<SharedServerSettings> load_shared_server_settings(const LocalServer& files, bool is_strict);

// Starts the nodes that are assigned and enabled, stops the others, and writes the server's report.
class AssignedNodes {
 public:
  AssignedNodes(LocalServer files, NodeSettings server_settings, Server& server)
      : files_(std::move(files)), server_settings_(std::move(server_settings)), server_(server) {}

  void run_until_stopped(const std::stop_token& stop_token);

 private:
  static constexpr Duration kMaxRestartDelay = 10s;

  struct NodeEntry {
    // While `thread` runs, it owns these three.
    NodePhase phase = NodePhase::kLoading;
    RetryBackoff backoff{100ms, kMaxRestartDelay};
    std::string locked_directory;  // The data directory, if another process had locked it.

    bool is_assigned = false;
    MonotonicTime primary_request_deadline = MonotonicTime::max();
    MonotonicTime next_primary_request_time;
    std::atomic<bool> is_running = false;
    std::jthread thread;
  };

  void apply_assignment();
  void update_node(uint16_t port, NodeEntry& entry);
  void run_node(uint16_t port, NodeEntry& entry, const std::stop_token& stop_token);
  Status start_node(uint16_t port, NodeEntry& entry, const std::stop_token& stop_token);
  void process_primary_request(uint16_t port, const NodeReport& node);
  void write_report(ServerReport report);

  LocalServer files_;
  NodeSettings server_settings_;
  Server& server_;
  std::optional<ServerReport> written_report_;
  WarningThrottle warnings_;
  std::map<uint16_t, NodeEntry> nodes_;
};

}  // namespace slotkv
