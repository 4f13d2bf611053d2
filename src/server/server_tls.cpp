#include "server/server_tls.h"

#include "runtime/process.h"
#include "util/log.h"
#include "util/text_file.h"

namespace slotkv {
namespace {

Status replace_certificates(const NodeSettings& settings, const ServerTlsContexts& contexts) {
  const TlsFiles& files = settings.tls;
  SLOTKV_RETURN_IF_ERROR(
      check_reloadable_files({files.certificate_file, files.key_file, files.ca_file}));
  const Result<ServerTlsContexts> loaded = load_tls_contexts(settings);
  SLOTKV_RETURN_IF_ERROR(loaded);
  contexts.clients.replace_configuration(loaded->clients);
  contexts.accepted_peers.replace_configuration(loaded->accepted_peers);
  contexts.dialed_peers.replace_configuration(loaded->dialed_peers);
  return {};
}

void log_reload(const Status& status) {
  status ? log_info("received SIGHUP: reloaded the TLS certificates")
         : log_error("received SIGHUP: keeping the previous TLS certificates: {}",
                     status.get_error().message);
}

}  // namespace

void reload_certificates(const NodeSettings& settings, const ServerTlsContexts& contexts) {
  log_reload(replace_certificates(settings, contexts));
}

Result<ServerTlsContexts> load_tls_contexts(const NodeSettings& settings) {
  ServerTlsContexts contexts;
  const TlsFiles& files = settings.tls;
  if (files.certificate_file.empty()) {
    return contexts;
  }
  const TlsGroups groups =
      settings.uses_system_tls_groups ? TlsGroups::kSystem : TlsGroups::kPreferFast;
  SLOTKV_ASSIGN_OR_RETURN(
      contexts.clients,
      TlsContext::create_for_server(files, groups, settings.requires_client_certificate));
  // A dialing peer proves the cluster secret instead of presenting a certificate.
  SLOTKV_ASSIGN_OR_RETURN(
      contexts.accepted_peers,
      TlsContext::create_for_server(files, groups, /*requires_client_certificate=*/false));
  SLOTKV_ASSIGN_OR_RETURN(contexts.dialed_peers,
                          TlsContext::create_for_client({.ca_file = files.ca_file}, groups));
  return contexts;
}

Result<std::jthread> start_certificate_reloader(std::function<Status()> reload_files) {
  return start_hangup_handler([reload = std::move(reload_files)] { log_reload(reload()); });
}

}  // namespace slotkv
