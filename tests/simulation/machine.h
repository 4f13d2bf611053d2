#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "commands/server_context.h"
#include "replication/replicated_log.h"
#include "simulation/durability_checker.h"
#include "simulation/host.h"
#include "simulation/network.h"
#include "simulation/socket_server.h"

namespace slotkv::simulation {

// One node's address, data directory and marker, and the production Node while it runs. By default
// it has a host and a server to itself, whose log is in its data directory. On a shared host it can
// run in any of the host's servers, and the faults of its process or host affect the other nodes
// there too.
class Machine final : public SocketServer, PeerSender, DiskQueue, ProcessMonitor {
 public:
  // On a shared host, the index of the machine is added to it.
  static constexpr uint16_t kFirstClientPort = 7000;

  Machine(World& world, Network& network, size_t index, NodeSettings settings,
          Host* shared_host = nullptr);
  ~Machine() override;

  size_t get_index() const { return index_; }
  const NodeAddress& get_address() const { return settings_.address; }
  NodeSettings& get_startup_settings() { return settings_; }
  const std::string& get_name() const override { return settings_.address.host; }
  std::string get_data_path() const { return own_server_.get_log_path(); }
  Host& get_host() const { return host_; }
  // The server in which the node runs, or will run next.
  Server& get_server() const { return *server_; }
  // Selects a server of the host, or with null the node's own. Requires a stopped node.
  void select_server(Server* server);
  // Whether the latest entries of the node may be in the log of `server` only.
  bool may_depend_on(const Server& server) const { return log_holders_.contains(&server); }

  // A node that has stopped runs until it has left its server's log, but no longer listens.
  bool is_running() const { return run_ != nullptr; }
  bool is_listening() const { return is_running() && run_->hosted_node != nullptr; }
  bool has_power() const { return host_.has_power(); }
  bool is_stalled() const {
    return world_.get_elapsed() <
           std::max(server_->get_resume_time(), host_.get_disk_resume_time()) + 100ms;
  }
  // Requires a running node.
  const NodeServices& get_services() const { return run_->node->get_services(); }
  bool has_role(ServingRole role) const {
    return is_listening() && get_services().log.get_serving_role() == role;
  }
  bool is_serving() const {
    return has_role(ServingRole::kPrimary) || has_role(ServingRole::kReplica);
  }

  // Each does nothing if the machine is already in that state.

  // Starts only this node, and its server if necessary.
  void start_process();
  // Like SIGKILL for its server: connections are reset, and the page cache survives.
  void kill_process();
  // Stops only this node, like SIGTERM.
  void stop_process();
  void lose_power();

  // Gives the machine a peer port that it has not had, so its marker no longer applies. Call it
  // only while the node does not run.
  void change_address();
  // The same with a `peer_port` that it has had before.
  void restore_address(uint16_t peer_port);
  // The peer port before the last change_address, if the node has never stored any of the log.
  std::optional<uint16_t> find_former_port_of_new_node() const {
    return has_stored_log_ ? std::nullopt : former_peer_port_;
  }
  // A change applies to the next run.
  NodeSettings& get_settings() { return settings_; }

  // See Server and Host.
  void pause_process(Duration duration) { server_->pause_process(duration); }
  void stall_event_loop(Duration duration, bool is_computing) {
    server_->stall_event_loop(duration, is_computing);
  }
  void throttle_process(Duration duration) { server_->throttle_process(duration); }
  void set_cpu_busy(bool is_busy) { server_->set_cpu_busy(is_busy); }
  void stall_disk(Duration duration) { host_.stall_disk(duration); }
  void disable_disk_outliers() { host_.disable_disk_outliers(); }
  void set_extra_disk_latency(Duration latency) { host_.set_extra_disk_latency(latency); }
  const MachineClock& get_clock() const { return host_.get_clock(); }
  std::optional<Duration> get_monotonic_step_time() const {
    return host_.get_monotonic_step_time();
  }
  void set_wall_clock_error(Duration error) { host_.get_clock().set_wall_error(error); }
  void advance_monotonic_clock(Duration step) { host_.advance_monotonic_clock(step); }
  void set_clock_rates(ClockRates rates) { host_.set_clock_rates(rates); }

  // Makes each of the node's clock reads, and so each timed request, take `duration`.
  void set_request_duration(Duration duration) { request_duration_ = duration; }
  // The data directory. Replace it only while the node does not run.
  MemoryFileSystem& get_disk() { return disk_; }
  // From now on, a load that DurabilityChecker rejects is a violation.
  void enable_durability_checks() { checks_durability_ = true; }
  void expect_data_loss() { durability_checker_.expect_data_loss(); }

  // The latest version that the installed program reads. Change it only while the node is stopped.
  FormatVersion get_format_version() const { return settings_.replication.initial_format_version; }
  void set_format_version(FormatVersion version) {
    settings_.replication.initial_format_version = version;
  }
  // The node knows the version of `peer` while it has a link to it.
  void set_link_state(const Machine& peer, bool is_established);

  // Passes `input` to the next iteration of the node's present run, if there is one.
  void post_input(std::function<void(Node&)> input);
  void post_peer_input(std::function<void(PeerReceiver&)> input);
  ClientId accept_socket(std::shared_ptr<Socket> socket) override;
  void post_client_input(ClientId id, std::function<void(ClientReceiver&)> input) override;
  // Runs after every iteration.
  void set_observer(std::function<void(const Machine&)> observer) {
    observer_ = std::move(observer);
  }
  // Runs when kill_process or lose_power of another machine has ended this node.
  void set_shared_crash_handler(std::function<void()> handler) {
    shared_crash_handler_ = std::move(handler);
  }

 private:
  friend class Host;
  friend class Server;

  struct NodeRun {
    std::optional<DataDirectory> directory;
    std::optional<NodeDiskQueue> disk_queue;
    std::optional<MultiplexedClientIo> client_io;
    std::optional<Node> node;
    HostedNode* hosted_node = nullptr;  // Null while the node loads or leaves.
    std::vector<std::function<void(Node&)>> inputs;
    std::vector<std::function<void(PeerReceiver&)>> peer_inputs;
    std::map<Endpoint, FormatVersion> link_versions;
    bool is_storing_log = false;  // By the last request of the log lane.
  };

  // For Server and Host.
  void deliver_inputs();
  void deliver_peer_inputs();
  void finish_iteration();
  void send_busy_signals();
  void handle_crash(bool resets_links);
  void handle_power_loss();

  void send_parts(const Endpoint& recipient, PeerChannel channel,
                  std::span<const std::string_view> parts) override;
  std::optional<FormatVersion> find_peer_version(const Endpoint& peer) const override;
  bool is_link_shared(const Endpoint& peer) const override;
  void submit_request(DiskRequest request) override;
  bool poll_checkpoint_turn(bool is_due) override {
    return run_->disk_queue->poll_checkpoint_turn(is_due);
  }
  std::optional<uint64_t> read_free_bytes() override { return host_.count_free_disk_bytes(); }
  DiskDemand exchange_demand(const DiskDemand& demand) override {
    return run_->disk_queue->exchange_demand(demand);
  }
  void set_export_advice(const ExportAdvice& advice) override {
    run_->disk_queue->set_export_advice(advice);
  }
  bool is_checkpoint_required() const override {
    return run_->disk_queue->is_checkpoint_required();
  }
  uint64_t count_other_log_bytes() const override {
    return run_->disk_queue->count_other_log_bytes();
  }
  void request_probe() override { run_->disk_queue->request_probe(); }
  DirectoryProbeState get_probe_state() const override {
    return run_->disk_queue->get_probe_state();
  }
  ProcessUsage read_process_usage() override { return {}; }
  MonotonicTime read_time() override;

  Status load_node();
  void handle_failed_start(const Error& error);
  void join_server();
  void leave_server();
  void end_run();
  // Calls `crash`, and then the handlers of the other machines whose nodes it has ended.
  void report_shared_crashes(const std::function<void()>& crash);

  World& world_;
  Network& network_;
  size_t index_;
  NodeSettings settings_;
  uint16_t highest_peer_port_ = 0;  // Of all calls of change_address.
  std::optional<uint16_t> former_peer_port_;
  bool has_stored_log_ = false;  // Since the last start without an identity.
  MemoryFileSystem disk_;
  MemoryMarkerStore marker_store_;
  std::unique_ptr<Host> own_host_;
  Host& host_;
  Server own_server_;
  Server* server_ = &own_server_;
  std::set<const Server*> log_holders_;
  DurabilityChecker durability_checker_;
  bool checks_durability_ = false;
  std::function<void(const Machine&)> observer_;
  std::function<void()> shared_crash_handler_;
  Duration request_duration_{};
  std::unique_ptr<NodeRun> run_;
};

}  // namespace slotkv::simulation
