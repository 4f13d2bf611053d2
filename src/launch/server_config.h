#pragma once

#include <map>
#include <string>
#include <vector>

#include "launch/local_node.h"

namespace slotkv {

// Values by the name of the server's flag, without the dashes.
using ServerConfig = std::map<std::string, std::string>;

// Makes paths absolute, so that a node can be restarted from any working directory. Refuses the
// settings that differ between the nodes.
Result<ServerConfig> normalize_shared_config(ServerConfig config);
// Parses `--name value` and `--name=value`, and normalizes the result.
Result<ServerConfig> parse_server_flags(const std::vector<std::string>& flags);
// Adds `offset` to the setting `name`, if it is a nonzero port.
void offset_port_setting(ServerConfig& config, const std::string& name, size_t offset);

Result<ServerConfig> read_server_config(const std::string& path);
Result<std::string> format_server_config(const ServerConfig& config,
                                         std::string_view line_suffix = "");
// Creates the node's directory and atomically writes `config`, with the node's port and paths.
Status write_node_config(const LocalNode& node, ServerConfig config);

}  // namespace slotkv
