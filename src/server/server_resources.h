#pragma once

#include <memory>

#include "config/node_settings.h"
#include "runtime/network/peer_transport.h"
#include "server/server_tls.h"
#include "wal/file_system.h"
#include "wal/marker_store.h"

namespace slotkv {

// What a server needs from the operating system. All of it is acquired before the data is loaded,
// so that a wrong setting is reported at once and changes no data.
struct ServerResources {
  Poller poller;
  std::unique_ptr<FileSystem> file_system;  // Locked.
  std::string data_path;                    // Canonical.
  std::unique_ptr<MarkerStore> marker_store;
  ServerTlsContexts tls;

  FileDescriptor client_socket;  // Bound, but not yet listening.
  size_t max_client_count = 0;

  FileDescriptor peer_socket;
  PeerTransportOptions peer_options;

  FileDescriptor metrics_socket;  // Only with metrics-port.
};

Result<ServerResources> acquire_server_resources(const NodeSettings& settings);

}  // namespace slotkv
