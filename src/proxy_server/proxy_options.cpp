#include "proxy_server/proxy_options.h"

#include <CLI/CLI.hpp>

#include "config/settings_table.h"
#include "runtime/socket/tcp_socket.h"
#include "server/users_file.h"
#include "util/command_line.h"

namespace slotkv {
namespace {

constexpr uint16_t kDefaultPort = 6379;

// A setting of the server that a proxy has too. An empty description is that of the server.
struct CommonFlag {
  std::string_view name;
  std::string_view description;
};

constexpr auto kCommonFlags = std::to_array<CommonFlag>({
    {"port", "TCP port for clients"},
    {"bind", "Address to listen on; beyond loopback it requires password-file or users-file"},
    {"announce-host", "Address of this proxy in CLUSTER SLOTS (default: bind)"},
    {"availability-zone",
     "Zone of this machine, whose nodes get its replica reads (default: none)"},
    {"password-file", "File with the password of the cluster's user 'default'"},
    {"users-file", "The lines of the nodes' users-file for the users of this proxy"},
    {"tls-cert-file", "PEM certificate chain, which clients and nodes are shown"},
    {"tls-key-file"},
    {"tls-ca-cert-file", "PEM authorities that verify nodes and clients (default: the system's)"},
    {"tls-auth-clients"},
    {"tls-system-groups"},
    {"pid-file", "File that holds the process ID while the proxy runs"},
    {"metrics-port"},
    {"metrics-bind"},
    {"maxclients"},
    {"max-subscriber-output"},
    {"max-subscription-memory"},
    {"max-unauthenticated-clients"},
    {"auth-timeout-ms"},
    {"timeout"},
    {"shed-delay-ms"},
    {"shed-all-clients"},
    {"max-input-memory", "Limit on the unanswered requests of all clients together"},
    {"max-output-memory", "Limit on the unsent replies of all clients together"},
    {"max-transaction-memory", "Limit on the size of one transaction"},
    {"proto-max-bulk-len"},
    {"max-request-size"},
    {"max-inline-size"},
    {"max-argument-count"},
    {"script-cache-size"},
});

void define_duration_flag(CLI::App& app, const std::string& name, Duration& value,
                          const std::string& description) {
  app.add_option_function<int64_t>(
         name, [&value](int64_t count) { value = Milliseconds(count); }, description)
      ->transform(normalize_decimal)
      ->check(CLI::Range(int64_t{0}, int64_t{24h / 1ms}).description(""))
      ->type_name("MS")
      ->default_str(std::to_string(value / 1ms));
}

Status resolve_addresses(NodeSettings& settings) {
  SLOTKV_ASSIGN_OR_RETURN(const SocketAddress address,
                          resolve_endpoint({.host = settings.bind_host}));
  if (!is_loopback_address(address) && settings.credentials.empty()) {
    return make_error(
        "bind={} is not a loopback address, which requires --password-file or --users-file",
        settings.bind_host);
  }
  // An empty host tells a cluster client to use the address that it has connected to.
  if (settings.address.host.empty() && settings.bind_host != "0.0.0.0" &&
      settings.bind_host != "::") {
    settings.address.host = settings.bind_host;
  }
  settings.bind_host = to_endpoint(address).host;
  return {};
}

Status resolve_tls(ProxyOptions& options) {
  const NodeSettings& settings = options.settings.common;
  const bool has_certificate = !settings.tls.certificate_file.empty();
  const bool uses_client_tls = options.uses_client_tls.value_or(has_certificate);
  options.uses_client_tls = uses_client_tls;
  options.uses_link_tls = options.uses_link_tls.value_or(settings.tls != TlsFiles{});
  if (!has_certificate && (uses_client_tls || !settings.tls.key_file.empty())) {
    return make_error("tls-clients=yes and tls-key-file require tls-cert-file");
  }
  if (settings.requires_client_certificate && (settings.tls.ca_file.empty() || !uses_client_tls)) {
    return make_error("tls-auth-clients=yes requires tls-clients=yes and tls-ca-cert-file");
  }
  return {};
}

}  // namespace

void define_proxy_flags(CLI::App& app, ProxyOptions& options) {
  options.settings.common.address.client_port = kDefaultPort;
  app.add_option("--seed", options.seeds, "Nodes of the cluster, of which one must be reachable")
      ->delimiter(',')
      ->type_name("HOST:PORT")
      ->required();
  app.option_defaults()->take_last();
  app.add_option("--unix-socket", options.unix_socket,
                 "Also accept clients on this socket, without TLS")
      ->type_name("PATH");
  for (const CommonFlag& flag : kCommonFlags) {
    const SettingSpec& setting = *find_setting(flag.name);
    const std::string name(flag.name);
    app.add_option_function<std::string>(
           "--" + name,
           [&options, name](const std::string& text) { options.common_flags[name] = text; },
           std::string(flag.description.empty() ? setting.description : flag.description))
        ->type_name(std::string(setting.value_name))
        ->default_str(setting.format_value(options.settings.common));
  }
  app.add_option("--tls-cluster", options.uses_link_tls,
                 "Whether the nodes use TLS (default: yes with any TLS file)")
      ->type_name("yes|no");
  app.add_option("--tls-clients", options.uses_client_tls,
                 "Whether port accepts only TLS (default: yes with tls-cert-file)")
      ->type_name("yes|no");
  app.add_option("--use-agents", "Has no effect")->expected(1)->group("");
  define_duration_flag(app, "--retry-timeout-ms", options.settings.retry_timeout,
                       "How long a request waits for a node that accepts it");
  define_duration_flag(app, "--hedge-delay-ms", options.settings.hedge_delay,
                       "A replica's reads go to another member after this delay; 0 disables it");
}

Status resolve_proxy_options(ProxyOptions& options) {
  NodeSettings& settings = options.settings.common;
  for (const auto& [name, text] : options.common_flags) {
    if (const Status status = find_setting(name)->assign_value(settings, text); !status) {
      return make_error("--{}: {}", name, status.get_error().message);
    }
  }
  for (const std::string& text : options.seeds) {
    const Result<Endpoint> seed = parse_endpoint(text);
    if (!seed) {
      return make_error("--seed: {}", seed.get_error().message);
    }
    options.settings.seeds.push_back(*seed);
  }
  SLOTKV_ASSIGN_OR_RETURN(settings.credentials,
                          read_user_credentials(settings.password_file, settings.users_file));
  if (settings.credentials.empty() && !settings.users_file.empty()) {
    return make_error("users-file={} has no user", settings.users_file);
  }
  if (settings.metrics_port != 0 && settings.metrics_port == settings.address.client_port) {
    return make_error("metrics-port={} must differ from port", settings.metrics_port);
  }
  SLOTKV_RETURN_IF_ERROR(resolve_addresses(settings));
  return resolve_tls(options);
}

}  // namespace slotkv
