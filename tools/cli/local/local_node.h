#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "util/result.h"

namespace slotkv::cli {

// Values by the name of the server's flag, without the dashes.
using ServerConfig = std::map<std::string, std::string>;

// The files of one node of a local cluster.
struct LocalNode {
  std::filesystem::path cluster_directory;
  uint16_t port = 0;

  std::filesystem::path get_directory() const { return cluster_directory / std::to_string(port); }
  std::filesystem::path get_config_path() const { return get_directory() / "slotkv.conf"; }
  std::filesystem::path get_data_path() const { return get_directory() / "data"; }
  std::filesystem::path get_pid_path() const { return get_directory() / "slotkv.pid"; }
  std::filesystem::path get_log_path() const { return get_directory() / "slotkv.log"; }
};

// Returns the nodes that have a configuration file, ordered by port.
Result<std::vector<LocalNode>> list_local_nodes(const std::filesystem::path& cluster_directory);

// Parses `--name value` and `--name=value`. Makes paths absolute, so that a node can be restarted
// from any working directory. Refuses the settings that differ between the nodes.
Result<ServerConfig> parse_server_flags(const std::vector<std::string>& flags);

Result<ServerConfig> read_node_config(const LocalNode& node);
// Creates the node's directory and atomically writes `config`, with the node's port and paths.
Status write_node_config(const LocalNode& node, ServerConfig config);

}  // namespace slotkv::cli
