#include "server/startup_settings.h"

#include "config/settings_table.h"
#include "launch/local_node.h"
#include "runtime/cgroup_limits.h"
#include "runtime/cpu_control.h"
#include "runtime/socket/tcp_socket.h"
#include "server/credential_files.h"
#include "server/memory_defaults.h"
#include "util/config_file.h"

namespace slotkv {
namespace {

Status assign_setting(std::string_view name, std::string_view text, NodeSettings& settings) {
  const SettingSpec* setting = find_setting(name);
  if (setting == nullptr) {
    return make_error("unknown setting '{}'; see --help", sanitize_text(name));
  }
  SLOTKV_RETURN_IF_ERROR(check_node_may_assign(*setting));
  if (const Status status = setting->assign_value(settings, text); !status) {
    return make_error("{}: {}", name, status.get_error().message);
  }
  return {};
}

// Replaces a host name with its address, so that the address that is checked is the one bound.
Status resolve_bind_host(NodeSettings& settings) {
  SLOTKV_ASSIGN_OR_RETURN(const SocketAddress address,
                          resolve_endpoint({.host = settings.bind_host}));
  if (!is_loopback_address(address) &&
      (settings.credentials.empty() || settings.cluster_secret.empty())) {
    return make_error(
        "bind={} is not a loopback address, which requires --password-file and "
        "--cluster-secret-file",
        settings.bind_host);
  }
  settings.bind_host = to_endpoint(address).host;
  return {};
}

Result<NodeSettings> apply_arguments(const ServerArguments& arguments, NodeSettings settings) {
  if (!arguments.config_file.empty()) {
    SLOTKV_RETURN_IF_ERROR(apply_config_file(arguments.config_file, settings));
  }
  for (const auto& [name, text] : arguments.flags) {
    if (const Status status = assign_setting(name, text, settings); !status) {
      return make_error("--{}", status.get_error().message);
    }
  }
  return settings;
}

}  // namespace

size_t count_cgroup_nodes(const NodeSettings& settings) {
  const Result<std::vector<LocalNode>> nodes =
      list_local_nodes(std::filesystem::path(settings.pid_file).parent_path().parent_path());
  return settings.agent_directory.empty() || !nodes ? 1 : std::max<size_t>(nodes->size(), 1);
}

Status apply_config_file(const std::string& path, NodeSettings& settings) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<ConfigLine> lines, read_config_file(path));
  for (const ConfigLine& line : lines) {
    if (const Status status = assign_setting(line.name, line.value, settings); !status) {
      return make_error("{}:{}: {}", path, line.line_number, status.get_error().message);
    }
  }
  return {};
}

Result<NodeSettings> load_settings(const ServerArguments& arguments) {
  SLOTKV_ASSIGN_OR_RETURN(NodeSettings settings, apply_arguments(arguments, {}));
  if (const std::optional<uint64_t> limit = read_cgroup_memory_limit()) {
    // An agent starts at most one server for each core by default.
    const size_t node_count = count_cgroup_nodes(settings);
    NodeSettings defaults = fit_defaults_to_memory(
        *limit / node_count, std::max<size_t>(node_count / count_permitted_cores(), 1));
    if (!settings.tls.certificate_file.empty()) {
      defaults.clients.max_client_count = count_fitting_tls_clients(*limit / node_count);
    }
    // An explicit import-budget must not become invalid by a lower default of maxmemory.
    if (settings.has_explicit_import_budget) {
      defaults.memory.max_memory_bytes =
          std::clamp(2 * settings.memory.import_budget_bytes, defaults.memory.max_memory_bytes,
                     MemoryLimits().max_memory_bytes);
    }
    SLOTKV_ASSIGN_OR_RETURN(settings, apply_arguments(arguments, std::move(defaults)));
  }
  if (settings.address.client_port == 0) {
    return make_error("--port is required; see --help");
  }
  if (settings.data_directory.empty()) {
    return make_error("--data-dir is required; see --help");
  }
  derive_default_address(settings);
  SLOTKV_RETURN_IF_ERROR(load_credential_files(settings));
  SLOTKV_RETURN_IF_ERROR(resolve_bind_host(settings));
  SLOTKV_RETURN_IF_ERROR(validate_settings(settings));
  return settings;
}

}  // namespace slotkv
