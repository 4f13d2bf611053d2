#include "server/startup_settings.h"

#include "commands/settings_table.h"
#include "server/config_file.h"
#include "socket/tcp_socket.h"
#include "util/text_file.h"

namespace slotkv {
namespace {

Status apply_config_file(const std::string& path, NodeSettings& settings) {
  const Result<std::string> text = read_text_file(path);
  SLOTKV_RETURN_IF_ERROR(text);
  if (const Status status = apply_config_text(*text, settings); !status) {
    return make_error("{}, {}", path, status.get_error().message);
  }
  return {};
}

Status load_secret(const std::string& path, std::string& secret) {
  Result<std::string> contents = read_secret_file(path);
  SLOTKV_RETURN_IF_ERROR(contents);
  secret = *std::move(contents);
  return {};
}

// Replaces a host name with its address, so that the address that is checked is the one bound.
Status resolve_bind_host(NodeSettings& settings) {
  const Result<SocketAddress> address = resolve_endpoint({.host = settings.bind_host});
  SLOTKV_RETURN_IF_ERROR(address);
  if (!is_loopback_address(*address) &&
      (settings.password.empty() || settings.cluster_secret.empty())) {
    return make_error(
        "bind={} is not a loopback address, which requires --password-file and "
        "--cluster-secret-file",
        settings.bind_host);
  }
  settings.bind_host = to_endpoint(*address).host;
  return {};
}

}  // namespace

Result<NodeSettings> load_settings(const ServerArguments& arguments) {
  NodeSettings settings;
  if (!arguments.config_file.empty()) {
    SLOTKV_RETURN_IF_ERROR(apply_config_file(arguments.config_file, settings));
  }
  for (const auto& [name, text] : arguments.flags) {
    if (const Status status = find_setting(name)->assign_value(settings, text); !status) {
      return make_error("--{}: {}", name, status.get_error().message);
    }
  }
  if (settings.address.client_port == 0) {
    return make_error("--port is required; see --help");
  }
  if (settings.data_directory.empty()) {
    return make_error("--data-dir is required; see --help");
  }
  derive_default_address(settings);
  SLOTKV_RETURN_IF_ERROR(load_secret(settings.password_file, settings.password));
  SLOTKV_RETURN_IF_ERROR(load_secret(settings.cluster_secret_file, settings.cluster_secret));
  SLOTKV_RETURN_IF_ERROR(resolve_bind_host(settings));
  SLOTKV_RETURN_IF_ERROR(validate_settings(settings));
  return settings;
}

}  // namespace slotkv
