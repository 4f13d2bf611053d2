#include "cli/cluster/health.h"
#include "cli/cluster/settings_report.h"
#include "cli/cluster/status_report.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {

Status run_check(ClusterClient& cluster, PlacementPolicy policy, bool is_verbose) {
  constexpr Duration kComparisonInterval = 1s;
  ClusterSnapshot earlier;  // One or two intervals old, or the first.
  std::optional<ClusterSnapshot> next_earlier;
  MonotonicTime rotation_time;
  ClusterSnapshot snapshot;
  SettingReports settings;
  // The nodes are not read at one instant, so a change that is spreading looks like a problem.
  std::ignore = retry_until_success(cluster.get_timeout(), [&]() -> Status {
    const Status refresh_status = cluster.refresh_map();
    snapshot = fetch_snapshot(cluster);
    if (const MonotonicTime now = read_monotonic_clock(); now >= rotation_time) {
      rotation_time = now + kComparisonInterval;
      earlier = std::exchange(next_earlier, snapshot).value_or(snapshot);
    }
    snapshot.running_spares = fetch_running_spares(cluster);
    // A user who may not run CONFIG GET still gets the other checks.
    const auto reports = fetch_setting_reports(cluster, list_active_endpoints(snapshot));
    settings = reports ? *reports : SettingReports{};
    std::vector<std::string> problems = find_problems(snapshot);
    std::ranges::move(find_setting_problems(settings), std::back_inserter(problems));
    return problems.empty() ? refresh_status : Error{problems.front()};
  });
  std::vector<std::string> problems = find_problems(snapshot, &earlier);
  if (policy == PlacementPolicy::kSafe) {
    std::ranges::move(inspect_placement(snapshot.map).problems, std::back_inserter(problems));
  }
  std::ranges::move(find_setting_problems(settings), std::back_inserter(problems));
  snapshot.setting_warnings = find_setting_warnings(settings);
  print_lines(format_summary(snapshot, is_verbose));
  print_lines(format_health(snapshot, problems, is_verbose));
  if (!problems.empty()) {
    return make_error("the cluster is not healthy: problem_count={}", problems.size());
  }
  return {};
}

}  // namespace slotkv::cli
