#pragma once

#include <sys/types.h>

#include <array>
#include <filesystem>
#include <string>
#include <vector>

#include "util/result.h"

namespace slotkv {

inline constexpr uint16_t kDefaultBasePort = 7000;
inline constexpr std::string_view kAgentDirectoryPrefix = "agent";
inline constexpr std::string_view kNodeConfigName = "slotkv.conf";
inline constexpr auto kPerNodeSettings =
    std::to_array<std::string_view>({"port", "peer-port", "data-dir", "pid-file"});

// The files of one node of an agent or a local cluster.
struct LocalNode {
  std::filesystem::path cluster_directory;
  uint16_t port = 0;

  std::filesystem::path get_directory() const { return cluster_directory / std::to_string(port); }
  std::filesystem::path get_config_path() const { return get_directory() / kNodeConfigName; }
  std::filesystem::path get_data_path() const { return get_directory() / "data"; }
  std::filesystem::path get_pid_path() const { return get_directory() / "slotkv.pid"; }
  std::filesystem::path get_log_path() const { return get_directory() / "slotkv.log"; }
  // While this file exists, the node is stopped.
  std::filesystem::path get_disabled_path() const { return get_directory() / "disabled"; }
  bool is_disabled() const;
};

// The files of an agent, besides its socket and its servers' directories.
struct LocalAgent {
  std::filesystem::path cluster_directory;
  std::filesystem::path directory;  // The setting agent-dir.

  std::filesystem::path get_pid_path() const { return directory / "agent.pid"; }
  std::filesystem::path get_log_path() const { return directory / "agent.log"; }
  std::filesystem::path get_assignment_path() const { return directory / "assignment"; }
};

// Returns nodes on consecutive ports. Fails unless all their peer ports exist.
Result<std::vector<LocalNode>> plan_local_nodes(const std::filesystem::path& cluster_directory,
                                                uint16_t base_port, size_t node_count);
// Returns the nodes that have a configuration file, ordered by port.
Result<std::vector<LocalNode>> list_local_nodes(const std::filesystem::path& cluster_directory);

// Whether a server runs in `data_directory`, whoever has started it.
bool is_data_directory_locked(const std::string& data_directory);
bool is_absent(const std::filesystem::path& path);
// Returns the canonical path of --dir, which need not exist.
Result<std::filesystem::path> resolve_directory(const std::filesystem::path& path);
// Creates the parent directory and replaces the file with a synced one, unless it holds `text`.
Status replace_text_file(const std::filesystem::path& path, const std::string& text);

}  // namespace slotkv
