#include <set>

#include "cli/console.h"
#include "cli/subcommands/subcommands.h"
#include "launch/server_process.h"

namespace slotkv::cli {
namespace {

std::vector<ServerProcess> find_agents(const std::filesystem::path& directory,
                                       std::span<const LocalNode> nodes) {
  std::set<std::filesystem::path> candidates;
  std::error_code error;
  // An agent may have outlived the directories of its nodes.
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    candidates.insert(std::filesystem::canonical(entry, error));
  }
  for (const LocalNode& node : nodes) {
    if (Result<ServerConfig> config = read_server_config(node.get_config_path())) {
      candidates.insert(std::filesystem::canonical((*config)["agent-dir"], error));
    }
  }
  std::vector<ServerProcess> agents;
  for (const std::filesystem::path& candidate : candidates) {
    if (const std::optional<ServerProcess> agent =
            ServerProcess::find_agent({directory, candidate})) {
      agents.push_back(*agent);
    }
  }
  return agents;
}

}  // namespace

Status run_local_stop(const std::filesystem::path& directory) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, list_local_nodes(directory));
  const size_t running_count = find_servers(nodes).size();
  // Each agent stops its own nodes. A second SIGTERM would cut their shutdown short.
  SLOTKV_RETURN_IF_ERROR(stop_servers(find_agents(directory, nodes)));
  SLOTKV_RETURN_IF_ERROR(stop_servers(find_servers(nodes)));
  print_line("Stopped {} nodes in {}.", running_count, directory.native());
  return {};
}

}  // namespace slotkv::cli
