#pragma once

#include <map>
#include <string>

#include "config/node_settings.h"

namespace slotkv {

struct ServerArguments {
  std::string config_file;
  std::map<std::string, std::string> flags;  // The keys are names from the settings table.
};

// All nodes under an agent's --dir are in its cgroup.
size_t count_cgroup_nodes(const NodeSettings& settings);

Status apply_config_file(const std::string& path, NodeSettings& settings);

// Applies the configuration file and then the flags to the default settings, whose memory limits
// fit the cgroup. Validates the result and reads the secrets. Refuses to bind beyond loopback
// without a password and a cluster secret.
Result<NodeSettings> load_settings(const ServerArguments& arguments);

}  // namespace slotkv
