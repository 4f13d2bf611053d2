#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/cluster/health.h"

namespace slotkv::cli {

struct StoredSetting {
  uint64_t sequence = 0;
  std::optional<std::string> value;  // Absent if it is unset.
};

// The cluster settings that one node has received, by name.
using StoredSettings = std::map<std::string, StoredSetting>;

// The state of a setting that can be a cluster setting.
struct SettingReport {
  StoredSetting stored;                                             // The latest that any node has.
  std::map<std::string, std::vector<Endpoint>> endpoints_by_value;  // The values in effect.

  // Whether a node has another value than the cluster setting, or than another node.
  bool has_difference() const;
  // "100 on 8 nodes, 250 on 127.0.0.1:7001"
  std::string describe_values() const;
};

using SettingReports = std::map<std::string, SettingReport>;

// Returns the client endpoints of the members and spares of `snapshot` that answered, except
// members that are not serving.
std::vector<Endpoint> list_active_endpoints(const ClusterSnapshot& snapshot);
std::vector<Endpoint> fetch_active_endpoints(ClusterClient& cluster);
// The results are parallel to `endpoints`.
std::vector<Result<StoredSettings>> fetch_stored_settings(ClusterClient& cluster,
                                                          std::span<const Endpoint> endpoints);
// Omits the nodes that do not answer, and fails if none does.
Result<SettingReports> fetch_setting_reports(ClusterClient& cluster,
                                             std::span<const Endpoint> endpoints);
// Returns the primary-zone of the first primary that answers. Empty without a preference.
std::string fetch_primary_zone(ClusterClient& cluster);

// Describes the nodes that differ from a cluster setting.
std::vector<std::string> find_setting_problems(const SettingReports& reports);
// Describes the other settings that differ between nodes, which may be intended.
std::vector<std::string> find_setting_warnings(const SettingReports& reports);

// Shows the empty value as "".
std::string format_setting_value(std::string_view value);

}  // namespace slotkv::cli
