#pragma once

#include <map>
#include <optional>

#include "proxy/proxy_settings.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace slotkv {

// The command line of slotkv-proxy.
struct ProxyOptions {
  ProxySettings settings;
  std::map<std::string, std::string> common_flags;  // The keys are names from the settings table.
  std::vector<std::string> seeds;
  std::string unix_socket;
  std::optional<bool> uses_link_tls;
  std::optional<bool> uses_client_tls;
};

void define_proxy_flags(CLI::App& app, ProxyOptions& options);
// Completes `options` after parsing, and reads the secrets. Refuses to bind beyond loopback without
// credentials.
Status resolve_proxy_options(ProxyOptions& options);

}  // namespace slotkv
