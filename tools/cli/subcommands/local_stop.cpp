#include <algorithm>

#include "cli/console.h"
#include "cli/subcommands/subcommands.h"
#include "launch/server_process.h"

namespace slotkv::cli {

Status run_local_stop(const std::filesystem::path& directory) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, list_local_nodes(directory));
  const size_t running_count = std::ranges::count_if(
      nodes, [](const LocalNode& node) { return ServerProcess::find_server(node).has_value(); });
  // Each agent stops its own nodes. A second SIGTERM would cut their shutdown short.
  SLOTKV_RETURN_IF_ERROR(stop_servers(find_agents(directory)));
  std::vector<ServerProcess> servers = find_servers(nodes);
  for (const LocalAgent& agent : list_local_agents(directory)) {
    std::ranges::copy(find_shared_servers(agent), std::back_inserter(servers));
  }
  SLOTKV_RETURN_IF_ERROR(stop_servers(remove_duplicate_processes(std::move(servers))));
  print_line("Stopped {} nodes in {}.", running_count, directory.native());
  return {};
}

}  // namespace slotkv::cli
