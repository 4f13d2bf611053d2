#pragma once

#include <functional>
#include <thread>

#include "config/node_settings.h"
#include "runtime/socket/tls_context.h"

namespace slotkv {

// All three are disabled without tls-cert-file.
struct ServerTlsContexts {
  TlsContext clients;
  TlsContext accepted_peers;
  TlsContext dialed_peers;
};

Result<ServerTlsContexts> load_tls_contexts(const NodeSettings& settings);

// Reloads the files of `settings` into `contexts`, which must be enabled. If any file is invalid,
// it logs the error and changes nothing.
void reload_certificates(const NodeSettings& settings, const ServerTlsContexts& contexts);

// Starts a thread that calls `reload_files` at each SIGHUP, and logs the result.
Result<std::jthread> start_certificate_reloader(std::function<Status()> reload_files);

}  // namespace slotkv
