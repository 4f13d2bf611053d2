#pragma once

#include <filesystem>
#include <future>
#include <optional>

#include "clients/link_multiplexer.h"
#include "launch/local_server.h"
#include "node/event_loop.h"
#include "runtime/network/client_transport.h"
#include "runtime/process.h"
#include "server/monitoring_endpoint.h"
#include "server/server_resources.h"
#include "server/stored_requests.h"
#include "util/heap.h"
#include "wal/disk_scheduler.h"

namespace slotkv {

// What a node asks of its server.
class NodeHost {
 public:
  virtual ~NodeHost() = default;

  // Any thread may call these two.
  virtual ProcessUsage read_usage_share(uint16_t port) = 0;
  virtual void request_prefault(std::span<char> range) = 0;

  // The host must now call ServedNode::advance_stop.
  virtual void record_stopping_node() = 0;
  // Fails if the node could not start again, and otherwise calls `prepare_restart` first.
  virtual Status restart_node(uint16_t port, const std::function<Status()>& prepare_restart) = 0;
  virtual Status restart_server(const NodeCheck& check_node) = 0;
};

// The objects that all nodes of a server share.
struct ServerIo {
  NodeHost& host;
  Poller& poller;
  EventLoop& loop;
  ClientTransport& clients;
  const TlsContext& client_tls;
  LinkMultiplexer& multiplexer;
  PeerTransport& peers;
  CommonLog& log;
  DiskScheduler& disk;
};

// One run of a node, from its load to its stop: connects the Node to its sockets and files.
class ServedNode final : private ProcessMonitor, private ProcessControl {
 public:
  // The constructor, the destructor and these two functions belong to the node's own thread.
  ServedNode(NodeSettings settings, NodeResources resources, const ServerIo& io);
  Status load_data();
  // Instead of start_serving: makes the data directory complete by itself.
  Status leave_log() { return directory_.leave_log(); }
  // Returns once the node has left the event loop, and its data directory is complete.
  Status wait_until_stopped() { return stop_result_.get_future().get(); }
  // Any thread may call it.
  void retire_pid_file();

  // The rest belongs to the event loop.

  // These two precede load_data, and follow wait_until_stopped or a failed load.
  void attach_transports();
  void detach_transports();
  // Requires load_data. After a failure, the node stops by itself.
  void start_serving();
  void begin_stop();
  // Call it between iterations, while the phase is NodePhase::kStopping.
  void advance_stop();
  // A node that is loading reloads them when it starts to serve.
  void request_credential_reload();
  bool request_primary_role();
  void publish_monitoring_report();

  NodePhase get_phase() const { return phase_; }
  const NodeSettings& get_initial_settings() const { return settings_; }
  // Null unless the node is in the event loop.
  const NodeServices* find_services() const {
    return hosted_node_ != nullptr ? &hosted_node_->get_services() : nullptr;
  }

 private:
  Status load_node();
  Status open_ports();

  uint64_t read_heap_bytes() override { return slotkv::read_heap_bytes(); }
  ProcessUsage read_process_usage() override { return io_.host.read_usage_share(get_port()); }
  MonotonicTime read_profiling_time() override { return read_time(); }
  MonotonicTime read_time() override { return read_monotonic_clock(); }

  bool is_data_directory_deleted() const override { return requests_.is_data_directory_deleted(); }
  DrainReason get_drain_reason() const override { return requests_.get_drain_reason(); }
  Status store_drain_reason(DrainReason reason) override;
  bool is_drain_reason_synced() const override { return disk_.is_directory_synced(); }
  Status request_restart(bool should_erase_data) override;
  Status request_server_restart(const NodeCheck& check_node) override {
    return io_.host.restart_server(check_node);
  }
  std::string read_agent_run_id() const override;
  Duration read_agent_uptime() const override;
  Status restart_agent() override;
  Status reload_credentials() override;

  uint16_t get_port() const { return settings_.address.client_port; }
  Result<pid_t> find_agent_process() const;
  std::optional<std::filesystem::file_time_type> read_agent_start_time() const;
  uint64_t read_free_disk_bytes() const;

  NodeSettings settings_;  // As of the start. The node has the current ones.
  ServerIo io_;
  NodeResources resources_;
  StoredRequests requests_;
  DataDirectory directory_;
  NodeDiskQueue disk_{directory_, [this] { return read_free_disk_bytes(); }};
  std::optional<MultiplexedClientIo> client_io_;
  PeerPort* peer_port_ = nullptr;
  std::unique_ptr<MonitoringEndpoint> monitoring_;  // Null without metrics-port.
  std::optional<Node> node_;
  HostedNode* hosted_node_ = nullptr;
  NodePhase phase_ = NodePhase::kLoading;
  std::atomic<bool> has_pid_file_ = false;
  bool is_reload_requested_ = false;
  Status start_status_;
  std::promise<Status> stop_result_;
};

}  // namespace slotkv
