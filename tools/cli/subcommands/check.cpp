#include "cli/cluster/health.h"
#include "cli/console.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {

Status run_check(ClusterClient& cluster) {
  // The nodes are not read at one instant, so a change that is spreading looks like a problem.
  const std::vector<std::string> problems = wait_until_healthy(cluster)
                                                ? std::vector<std::string>()
                                                : find_problems(fetch_snapshot(cluster));
  print_health(cluster.get_map(), problems);
  if (!problems.empty()) {
    return make_error("the cluster is not healthy: problem_count={}", problems.size());
  }
  return {};
}

}  // namespace slotkv::cli
