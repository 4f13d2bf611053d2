#include "cli/cluster/settings_report.h"

#include <algorithm>

#include "config/settings_table.h"

namespace slotkv::cli {
namespace {

Result<StoredSettings> parse_stored_settings(const Result<client::Reply>& reply) {
  SLOTKV_RETURN_IF_ERROR(reply);
  StoredSettings settings;
  for (const client::Reply& entry : reply->elements) {
    const client::Reply& value = entry.get_field("value");
    settings[entry.get_field("name").text] = {
        static_cast<uint64_t>(entry.get_field("sequence").integer),
        value.is_null() ? std::nullopt : std::optional(value.text)};
  }
  return settings;
}

}  // namespace

bool SettingReport::has_difference() const {
  return endpoints_by_value.size() > 1 ||
         (stored.value && !endpoints_by_value.contains(*stored.value));
}

std::string SettingReport::describe_values() const {
  constexpr size_t kMaxListedEndpointCount = 3;
  std::string text;
  for (const auto& [value, endpoints] : endpoints_by_value) {
    text += format_text("{}{} on", text.empty() ? "" : ", ", format_setting_value(value));
    if (endpoints.size() > kMaxListedEndpointCount) {
      text += format_text(" {} nodes", endpoints.size());
      continue;
    }
    for (const Endpoint& endpoint : endpoints) {
      text += " " + format_endpoint(endpoint);
    }
  }
  return text;
}

std::vector<Endpoint> fetch_active_endpoints(ClusterClient& cluster) {
  ClusterSnapshot snapshot = fetch_snapshot(cluster);
  snapshot.running_spares = fetch_running_spares(cluster);
  return list_active_endpoints(snapshot);
}

std::vector<Endpoint> list_active_endpoints(const ClusterSnapshot& snapshot) {
  std::vector<Endpoint> endpoints;
  for (const auto& [id, state] : snapshot.states) {
    if (state && state->is_serving() && state->cluster_id == snapshot.map.get_cluster_id()) {
      endpoints.push_back(state->address.get_client_endpoint());
    }
  }
  for (const NodeRecord& spare : snapshot.running_spares) {
    endpoints.push_back(spare.address.get_client_endpoint());
  }
  std::ranges::sort(endpoints);
  return endpoints;
}

std::vector<Result<StoredSettings>> fetch_stored_settings(ClusterClient& cluster,
                                                          std::span<const Endpoint> endpoints) {
  std::vector<Result<StoredSettings>> settings;
  std::ranges::transform(
      cluster.get_connections().broadcast_command(endpoints, {"CLUSTER", "GETCONFIG"}),
      std::back_inserter(settings), parse_stored_settings);
  return settings;
}

Result<SettingReports> fetch_setting_reports(ClusterClient& cluster,
                                             std::span<const Endpoint> endpoints) {
  const auto replies =
      cluster.get_connections().broadcast_command(endpoints, {"CONFIG", "GET", "*"});
  SettingReports reports;
  for (size_t index = 0; index < endpoints.size(); ++index) {
    for (const SettingSpec& setting : get_settings_table()) {
      if (!replies[index] || !setting.can_be_cluster_setting()) {
        continue;
      }
      if (const client::Reply& value = replies[index]->get_field(setting.name); !value.is_null()) {
        reports[std::string(setting.name)].endpoints_by_value[value.text].push_back(
            endpoints[index]);
      }
    }
  }
  if (reports.empty()) {
    return replies.empty() || replies.front() ? Error{"no node is serving"}
                                              : replies.front().get_error();
  }
  for (const Result<StoredSettings>& settings : fetch_stored_settings(cluster, endpoints)) {
    for (const auto& [name, stored] : settings ? *settings : StoredSettings{}) {
      if (StoredSetting& latest = reports[name].stored; latest.sequence < stored.sequence) {
        latest = stored;
      }
    }
  }
  return reports;
}

std::string fetch_primary_zone(ClusterClient& cluster) {
  for (const auto& [id, shard] : cluster.get_map().get_shards()) {
    if (const auto reply = cluster.run_on_primary(id, {"CONFIG", "GET", "primary-zone"})) {
      return reply->get_field("primary-zone").text;
    }
  }
  return {};
}

std::vector<std::string> find_setting_problems(const SettingReports& reports) {
  std::vector<std::string> problems;
  for (const auto& [name, report] : reports) {
    if (report.stored.value && report.has_difference()) {
      problems.push_back(format_text(
          "the cluster setting {} is {}, but the nodes have {}; repeat `slotkv config set`", name,
          format_setting_value(*report.stored.value), report.describe_values()));
    }
  }
  return problems;
}

std::vector<std::string> find_setting_warnings(const SettingReports& reports) {
  std::vector<std::string> warnings;
  for (const auto& [name, report] : reports) {
    if (!report.stored.value && report.has_difference()) {
      warnings.push_back(format_text("{} differs: {}", name, report.describe_values()));
    }
  }
  return warnings;
}

std::string format_setting_value(std::string_view value) {
  return value.empty() ? "\"\"" : sanitize_text(value);
}

}  // namespace slotkv::cli
