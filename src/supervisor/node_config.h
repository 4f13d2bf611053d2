#pragma once

// The configuration files that an agent writes for its nodes. It marks its own lines with a comment
// and replaces them at each start. All other lines belong to the node, stay, and take precedence.

#include "launch/server_config.h"
#include "server/startup_settings.h"

namespace slotkv {

// Merges the agent's --config file and flags.
Result<ServerConfig> load_shared_config(const ServerArguments& arguments);

struct NodeConfig {
  std::string text;
  ServerConfig values;
  std::vector<std::string>
      overridden_names;  // Shared settings for which the node has another value.
};

// Combines `shared_config` with the node's present file, and writes nothing.
Result<NodeConfig> plan_node_config(const LocalNode& node, ServerConfig shared_config);

}  // namespace slotkv
