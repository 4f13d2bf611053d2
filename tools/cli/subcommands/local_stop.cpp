#include "cli/console.h"
#include "cli/subcommands/subcommands.h"
#include "launch/server_process.h"

namespace slotkv::cli {

Status run_local_stop(const std::filesystem::path& directory) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, list_local_nodes(directory));
  const size_t running_count = find_servers(nodes).size();
  // Each agent stops its own nodes. A second SIGTERM would cut their shutdown short.
  SLOTKV_RETURN_IF_ERROR(stop_servers(find_agents(directory)));
  SLOTKV_RETURN_IF_ERROR(stop_servers(find_servers(nodes)));
  print_line("Stopped {} nodes in {}.", running_count, directory.native());
  return {};
}

}  // namespace slotkv::cli
