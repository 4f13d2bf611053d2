// Shows and changes the cluster settings.

#include <algorithm>

#include "cli/cluster/settings_report.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"
#include "config/settings_table.h"
#include "util/glob.h"

namespace slotkv::cli {
namespace {

client::Command make_change_command(const std::string& subcommand,
                                    const std::vector<std::string>& arguments, bool is_dry_run) {
  client::Command command{"CLUSTER", subcommand};
  if (is_dry_run) {
    command.emplace_back("DRYRUN");
  }
  command.insert(command.end(), arguments.begin(), arguments.end());
  return command;
}

Status check_all_primaries(ClusterClient& cluster) {
  SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
  for (const auto& [id, shard] : cluster.get_map().get_shards()) {
    if (const Result<NodeState> state = cluster.fetch_primary_state(id); !state) {
      return make_error("no setting was changed, because shard {} has no primary: {}",
                        abbreviate_id(id), state.get_error().message);
    }
  }
  return {};
}

// A node that is running but has not received the change is an error. One that has stopped is not.
Status check_change_received(ClusterClient& cluster, const std::vector<std::string>& names,
                             SettingReports& previous_reports) {
  const std::vector<Endpoint> endpoints = fetch_active_endpoints(cluster);
  std::vector<Result<StoredSettings>> settings = fetch_stored_settings(cluster, endpoints);
  for (size_t index = 0; index < endpoints.size(); ++index) {
    SLOTKV_RETURN_IF_ERROR(settings[index]);
    for (const std::string& name : names) {
      if ((*settings[index])[name].sequence <= previous_reports[name].stored.sequence) {
        return make_error("{} is stored, but {} has not received it yet", name,
                          format_endpoint(endpoints[index]));
      }
    }
  }
  return {};
}

void print_setting(const std::string& name, const SettingReport& report) {
  const std::string value = report.stored.value ? format_setting_value(*report.stored.value)
                            : report.has_difference()
                                ? "-"
                                : format_setting_value(report.endpoints_by_value.begin()->first);
  print_line("{:28} {:12} {}{}", name, value, report.stored.value ? "cluster" : "node",
             report.has_difference() ? ": " + report.describe_values() : "");
}

// Prints the settings that satisfy `is_selected`, and returns their number.
Result<size_t> print_settings(
    ClusterClient& cluster, std::span<const Endpoint> endpoints,
    const std::function<bool(const std::string& name, const SettingReport&)>& is_selected) {
  SLOTKV_ASSIGN_OR_RETURN(SettingReports reports, fetch_setting_reports(cluster, endpoints));
  std::erase_if(reports, [&](const auto& entry) {
    return entry.second.endpoints_by_value.empty() || !is_selected(entry.first, entry.second);
  });
  if (!reports.empty()) {
    print_line("{:28} {:12} {}", "NAME", "VALUE", "SOURCE");
  }
  for (const auto& [name, report] : reports) {
    print_setting(name, report);
  }
  return reports.size();
}

// `arguments` has `stride` elements for each setting, of which the first is its name.
Status change_settings(ClusterClient& cluster, const std::string& subcommand,
                       const std::vector<std::string>& arguments, size_t stride) {
  std::vector<std::string> names;
  for (size_t index = 0; index < arguments.size(); index += stride) {
    names.push_back(to_lower_case(arguments[index]));
    if (find_setting(names.back()) == nullptr) {
      return make_error("unknown setting '{}'; `slotkv config get '*'` lists the settings",
                        sanitize_text(names.back().substr(0, names.back().find('='))));
    }
  }
  std::vector<Endpoint> endpoints = fetch_active_endpoints(cluster);
  SLOTKV_RETURN_IF_ERROR(check_feature_enabled(cluster, kClusterSettingsFeature, endpoints));
  for (const Result<client::Reply>& reply : cluster.get_connections().broadcast_command(
           endpoints, make_change_command(subcommand, arguments, /*is_dry_run=*/true))) {
    SLOTKV_RETURN_IF_ERROR(reply);
  }
  SLOTKV_RETURN_IF_ERROR(
      retry_until_success(cluster.get_timeout(), [&] { return check_all_primaries(cluster); }));
  SLOTKV_ASSIGN_OR_RETURN(SettingReports previous_reports,
                          fetch_setting_reports(cluster, endpoints));

  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
    SLOTKV_RETURN_IF_ERROR(
        cluster.run_on_primary(cluster.get_map().get_shards().begin()->first,
                               make_change_command(subcommand, arguments, /*is_dry_run=*/false)));
    return {};
  }));
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&] {
    return check_change_received(cluster, names, previous_reports);
  }));

  endpoints = fetch_active_endpoints(cluster);
  SLOTKV_RETURN_IF_ERROR(
      print_settings(cluster, endpoints, [&](const std::string& name, const SettingReport&) {
        return std::ranges::count(names, name) > 0;
      }));
  const ClusterMap& map = cluster.get_map();
  print_line("{} of {} nodes have the change. Any others receive it when they return.",
             endpoints.size(), map.list_members().size() + map.get_spares().size());
  return {};
}

}  // namespace

Status run_config_get(ClusterClient& cluster, const std::vector<std::string>& patterns) {
  const auto is_selected = [&](const std::string& name, const SettingReport& report) {
    return patterns.empty() ? report.stored.value || report.has_difference()
                            : std::ranges::any_of(patterns, [&](const std::string& pattern) {
                                return matches_glob(to_lower_case(pattern), name);
                              });
  };
  SLOTKV_ASSIGN_OR_RETURN(const size_t setting_count,
                          print_settings(cluster, fetch_active_endpoints(cluster), is_selected));
  if (setting_count == 0 && !patterns.empty()) {
    return Error{"no cluster setting matches; CONFIG GET shows the other settings of a node"};
  }
  if (setting_count == 0) {
    print_line("No cluster setting is set, and the nodes do not differ.");
  }
  return {};
}

Status run_config_set(ClusterClient& cluster, const std::vector<std::string>& names_and_values) {
  if (names_and_values.size() % 2 != 0) {
    return Error{"expected NAME VALUE [NAME VALUE ...], but the argument count is odd"};
  }
  return change_settings(cluster, "SETCONFIG", names_and_values, /*stride=*/2);
}

Status run_config_unset(ClusterClient& cluster, const std::vector<std::string>& names) {
  return change_settings(cluster, "UNSETCONFIG", names, /*stride=*/1);
}

}  // namespace slotkv::cli
