#pragma once

#include <stop_token>

#include "agent/core_allocator.h"
#include "agent/host_agent.h"
#include "runtime/agent/agent_socket.h"
#include "runtime/agent/posix_shared_log.h"
#include "runtime/cpu_control.h"
#include "runtime/network/listener.h"
#include "runtime/shared_memory.h"
#include "server/relay_listener.h"
#include "server/server_resources.h"
#include "util/process_monitor.h"

namespace slotkv {

// Connects a HostAgent to its nodes, its disk, the other agents and the clocks.
class AgentService final : private NodeSignals, private PeerReceiver {
 public:
  // Locks `settings.agent_directory`, loads its shared log and binds the sockets. The other
  // settings are those of the nodes, of which there are at most `node_count`. Starts no thread.
  static Result<std::unique_ptr<AgentService>> open_service(const NodeSettings& settings,
                                                            size_t node_count);

  // For reload_certificates.
  const ServerTlsContexts& get_tls_contexts() const { return tls_; }
  // Any thread may call it.
  void replace_secrets(const NodeSettings& settings) {
    agents_.replace_secrets(settings.cluster_secret, settings.accepted_secret);
  }
  // The calling thread is confined to a few cores meanwhile, so it should start no process.
  void run_until_stopped(const std::stop_token& stop_token);

 private:
  struct Resources;
  struct NodeConnection {
    FileDescriptor socket;
    uint16_t port = 0;  // Zero until the node is attached.
    FileDescriptor event;
    MemoryMapping memory;
  };

  AgentService(const NodeSettings& settings, size_t node_count, Resources resources);

  void run_iteration();
  void set_timer(MonotonicTime time);
  void accept_nodes();
  void handle_node_socket(uint64_t connection_id);
  Status attach_node(NodeConnection& connection, const AgentRequest& request);
  Status send_partition(const FileDescriptor& socket, SharedPartitionId id);
  void sample_load(MonotonicTime now);

  void wake_node(uint16_t port) override;
  void disconnect_node(uint16_t port) override;
  void handle_peer_message(const Endpoint& sender, PeerChannel channel,
                           std::string_view message) override;
  void handle_peer_disconnect(const Endpoint& /*peer*/, PeerChannel /*channel*/) override {}

  Durability durability_;
  size_t node_count_;
  Endpoint endpoint_;
  ServerTlsContexts tls_;
  Poller poller_;
  std::unique_ptr<FileSystem> file_system_;  // Holds the directory's lock.
  std::unique_ptr<MarkerStore> marker_store_;
  Listener listener_;
  FileDescriptor event_;  // Of the nodes and the disk. Edge-triggered, like the timer.
  FileDescriptor timer_;
  FileDescriptor host_memory_file_;
  MemoryMapping host_memory_;
  PeerTransport agents_;
  PosixSharedLog device_;
  SharedLogWriter log_;
  HostAgent agent_;
  std::unique_ptr<RelayListener> relay_listener_;

  std::map<uint64_t, NodeConnection> connections_;
  std::map<uint16_t, const NodeConnection*> attached_;  // By port.
  uint64_t last_connection_id_ = 0;
  MonotonicTime now_;
  MonotonicTime timer_time_;
  WarningThrottle warnings_;

  CoreAllocator core_allocator_;
  CoreConfinement confinement_;
  CoreSet shared_cores_;
  MonotonicTime sample_time_;
  std::vector<Duration> core_idle_times_;
  ProcessUsage usage_;
};

}  // namespace slotkv
