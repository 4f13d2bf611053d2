#pragma once

#include <optional>

#include "node/node.h"
#include "runtime/disk_threads.h"
#include "runtime/memory_prefaulter.h"
#include "runtime/network/client_transport.h"
#include "runtime/network/peer_transport.h"
#include "runtime/process.h"
#include "server/batch_pacer.h"
#include "server/loop_watchdog.h"
#include "server/monitoring_endpoint.h"
#include "server/server_resources.h"
#include "util/warning_throttle.h"

namespace slotkv {

// Connects a Node to sockets, a disk, clocks and signals, and runs its event loop.
class Server final : private PeerReceiver {
 public:
  Server(NodeSettings settings, ServerResources resources);

  // Loads the data directory, and serves until SIGTERM or SIGINT has stopped the node. A second
  // signal ends it at once.
  Status run_until_stopped();

 private:
  Status load_node();
  Status start_serving();
  // Returns false once the node has stopped.
  bool run_iteration();
  std::span<const PollEvent> wait_for_events();
  // Tells the other threads that the loop is about to poll, and returns the timeout.
  Duration prepare_poll();
  void handle_signal();

  void handle_peer_message(const Endpoint& sender, PeerChannel channel,
                           std::string_view message) override;
  void handle_peer_progress(const Endpoint& sender, PeerChannel channel) override;
  void handle_peer_busy(const Endpoint& sender) override;
  void handle_peer_disconnect(const Endpoint& peer, PeerChannel channel) override;

  NodeSettings settings_;  // As of the start. The node has the current ones.
  Poller poller_;
  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<MarkerStore> marker_store_;
  DataDirectory directory_;
  DiskThreads disk_;
  ClientTransport clients_;
  PeerTransport peers_;
  SystemProcessMonitor process_monitor_;
  MemoryPrefaulter prefaulter_;
  std::optional<Node> node_;
  LoopWatchdog watchdog_;
  FileDescriptor metrics_socket_;                   // Until `monitoring_` takes it.
  std::unique_ptr<MonitoringEndpoint> monitoring_;  // Null without metrics-port.

  FileDescriptor signals_;
  size_t signal_count_ = 0;
  WarningThrottle warnings_;
  BatchPacer pacer_;
};

}  // namespace slotkv
