#include "cli/console.h"
#include "cli/local/server_process.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {

Status run_local_stop(const std::filesystem::path& directory) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, list_local_nodes(directory));
  std::vector<ServerProcess> processes;
  for (const LocalNode& node : nodes) {
    if (const std::optional<ServerProcess> process = ServerProcess::find_server(node)) {
      processes.push_back(*process);
    }
  }
  SLOTKV_RETURN_IF_ERROR(stop_servers(processes));
  print_line("Stopped {} nodes in {}.", processes.size(), directory.native());
  return {};
}

}  // namespace slotkv::cli
