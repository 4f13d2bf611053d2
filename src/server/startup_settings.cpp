#include "server/startup_settings.h"

#include "config/settings_table.h"
#include "runtime/socket/tcp_socket.h"
#include "server/credential_files.h"
#include "util/config_file.h"

namespace slotkv {
namespace {

Status assign_setting(std::string_view name, std::string_view text, NodeSettings& settings) {
  const SettingSpec* setting = find_setting(name);
  if (setting == nullptr) {
    return make_error("unknown setting '{}'; see --help", sanitize_text(name));
  }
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

}  // namespace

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
  NodeSettings settings;
  if (!arguments.config_file.empty()) {
    SLOTKV_RETURN_IF_ERROR(apply_config_file(arguments.config_file, settings));
  }
  for (const auto& [name, text] : arguments.flags) {
    if (const Status status = assign_setting(name, text, settings); !status) {
      return make_error("--{}", status.get_error().message);
    }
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
