#pragma once

// What a server and its nodes need from the operating system. A node acquires all of it before it
// loads its data, so that a wrong setting is reported at once and changes no data.

#include <memory>

#include "config/node_settings.h"
#include "runtime/network/peer_transport.h"
#include "server/server_tls.h"
#include "wal/file_system.h"
#include "wal/marker_store.h"

namespace slotkv {

struct ServerResources {
  Poller poller;
  ServerTlsContexts tls;
  size_t max_client_count = 0;           // For all nodes together.
  std::optional<uint64_t> memory_limit;  // The shares of all nodes in a cgroup's limit, in bytes.
  PeerTransportOptions peer_options;
};

struct NodeResources {
  std::shared_ptr<FileSystem> file_system;  // Locked.
  std::string data_path;                    // Canonical.
  std::unique_ptr<MarkerStore> marker_store;
  // Bound, but not yet listening.
  FileDescriptor client_socket;
  FileDescriptor peer_socket;
  FileDescriptor metrics_socket;  // Only with metrics-port.
};

// Sets aside descriptors for `node_count` nodes with `settings`.
Result<ServerResources> acquire_server_resources(const NodeSettings& settings, size_t node_count);
Result<NodeResources> acquire_node_resources(const NodeSettings& settings);

// The number of nodes, at least one, to which one server can give `maxclients` connections each.
size_t count_fitting_nodes(const NodeSettings& settings, uint64_t descriptor_limit);

}  // namespace slotkv
