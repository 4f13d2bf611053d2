#include "server/server_resources.h"

#include "runtime/cgroup_limits.h"
#include "runtime/network/http_server.h"
#include "runtime/process.h"
#include "runtime/socket/tcp_socket.h"
#include "server/startup_settings.h"
#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

// HTTP connections, their listener and poller, and two eventfds.
constexpr size_t kMonitoringDescriptorCount = HttpServer::kMaxConnectionCount + 6;
// The files, listeners and log of each node besides the first, and its pollers while it loads.
constexpr size_t kNodeDescriptorCount = 16;

Result<FileDescriptor> bind_endpoint(const Endpoint& endpoint) {
  SLOTKV_ASSIGN_OR_RETURN(const SocketAddress address, resolve_numeric_endpoint(endpoint));
  return bind_socket(address);
}

}  // namespace

size_t count_fitting_nodes(const NodeSettings& settings, uint64_t descriptor_limit) {
  const Result<DescriptorBudget> budget = divide_descriptors(descriptor_limit);
  const size_t node_descriptor_count =
      settings.clients.max_client_count + kNodeDescriptorCount + kMonitoringDescriptorCount;
  return std::max<size_t>(budget ? budget->max_client_count / node_descriptor_count : 0, 1);
}

Result<ServerResources> acquire_server_resources(const NodeSettings& settings, size_t node_count) {
  const uint64_t descriptor_limit = raise_descriptor_limit();
  SLOTKV_ASSIGN_OR_RETURN(const DescriptorBudget budget, divide_descriptors(descriptor_limit));
  const size_t reserved_count =
      (node_count - 1) * kNodeDescriptorCount +
      (settings.metrics_port != 0 ? node_count * kMonitoringDescriptorCount : 0);
  if (reserved_count >= budget.max_client_count) {
    return make_error(
        "the descriptor limit (ulimit -n) of {} leaves none for the clients of {} nodes",
        descriptor_limit, node_count);
  }
  reserve_descriptor_table(descriptor_limit);
  SLOTKV_ASSIGN_OR_RETURN(Poller poller, Poller::create());
  ServerResources resources = {
      .poller = std::move(poller),
      .max_client_count = budget.max_client_count - reserved_count,
      .peer_options = {
          .credentials = {settings.cluster_secret, kLatestFormatVersion, settings.accepted_secret},
          .max_link_count = budget.max_peer_link_count}};
  if (const std::optional<uint64_t> limit = read_cgroup_memory_limit()) {
    resources.memory_limit =
        *limit / std::max(count_cgroup_nodes(settings), node_count) * node_count;
  }

  SLOTKV_ASSIGN_OR_RETURN(resources.tls, load_tls_contexts(settings));
  resources.peer_options.accepting_tls = resources.tls.accepted_peers;
  resources.peer_options.dialing_tls = resources.tls.dialed_peers;
  return resources;
}

Result<NodeResources> acquire_node_resources(const NodeSettings& settings) {
  NodeResources resources;
  SLOTKV_ASSIGN_OR_RETURN(resources.file_system, open_posix_file_system(settings.data_directory));
  SLOTKV_ASSIGN_OR_RETURN(resources.data_path, resolve_directory_path(settings.data_directory));
  SLOTKV_ASSIGN_OR_RETURN(resources.marker_store,
                          open_marker_store(settings.marker_directory, settings.data_directory,
                                            settings.address.get_peer_endpoint()));
  SLOTKV_ASSIGN_OR_RETURN(resources.client_socket,
                          bind_endpoint({settings.bind_host, settings.address.client_port}));
  SLOTKV_ASSIGN_OR_RETURN(resources.peer_socket,
                          bind_endpoint({settings.bind_host, settings.address.peer_port}));
  if (settings.metrics_port != 0) {
    SLOTKV_ASSIGN_OR_RETURN(const SocketAddress address,
                            resolve_endpoint({settings.metrics_bind_host, settings.metrics_port}));
    SLOTKV_ASSIGN_OR_RETURN(resources.metrics_socket, bind_socket(address));
  }
  return resources;
}

}  // namespace slotkv
