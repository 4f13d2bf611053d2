#pragma once

// The one table behind the server's flags, its configuration file and CONFIG GET and SET. It names
// the files that hold secrets, but gives no access to the secrets.

#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "config/node_settings.h"
#include "util/result.h"

namespace slotkv {

enum class Mutability : uint8_t {
  kStartup,      // Only by a flag or a file.
  kNodeRuntime,  // Also by CONFIG SET.
  kRuntime,      // Also as a cluster setting.
  kClusterOnly,  // Only as a cluster setting, because the members of a shard must agree on it.
};

struct SettingSpec {
  std::string_view name;  // In lower case: "import-budget" is the flag --import-budget.
  std::string_view description;
  Mutability mutability = Mutability::kStartup;
  std::string_view value_name;  // For --help: "SIZE", "MS".
  std::function<std::string(const NodeSettings&)> format_value;
  // Changes nothing on failure. The error names the text, but not the setting.
  std::function<Status(NodeSettings&, std::string_view text)> assign_value;

  bool can_be_cluster_setting() const {
    return mutability == Mutability::kRuntime || mutability == Mutability::kClusterOnly;
  }
};

std::span<const SettingSpec> get_settings_table();

// Ignores letter case. Returns null for an unknown name.
const SettingSpec* find_setting(std::string_view name);

// Fails for a setting that a flag, a file or CONFIG SET must not assign.
Status check_node_may_assign(const SettingSpec& setting);

// Gives `setting` its value in `source`. A derived value remains derived.
void copy_setting(const SettingSpec& setting, const NodeSettings& source, NodeSettings& target);

// Fills in the peer port and the announced host, unless they were assigned.
void derive_default_address(NodeSettings& settings);

// Checks the constraints between settings. To change settings atomically, assign to a copy,
// validate it, and then replace the original. Errors have no RESP error code.
Status validate_settings(const NodeSettings& settings);

}  // namespace slotkv
