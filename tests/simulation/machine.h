#pragma once

#include <array>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "clients/link_multiplexer.h"
#include "commands/server_context.h"
#include "node/event_loop.h"
#include "replication/replicated_log.h"
#include "simulation/machine_clock.h"
#include "simulation/network.h"
#include "simulation/socket_server.h"
#include "support/memory_file_system.h"
#include "wal/disk_scheduler.h"

namespace slotkv::simulation {

// A machine with a disk, clocks and at most one process. The process runs the production EventLoop,
// Node and DataDirectory; this class replaces the server's sockets and threads.
class Machine final : public SocketServer,
                      ClientIo,
                      PeerSender,
                      DiskQueue,
                      DiskExecutor,
                      ProcessMonitor,
                      LoopHost {
 public:
  Machine(World& world, Network& network, size_t index, NodeSettings settings);
  ~Machine() override;

  size_t get_index() const { return index_; }
  const NodeAddress& get_address() const { return settings_.address; }
  NodeSettings& get_startup_settings() { return settings_; }
  const std::string& get_name() const override { return settings_.address.host; }
  bool is_running() const { return process_ != nullptr; }
  bool has_power() const { return has_power_; }
  bool is_stalled() const {
    return world_.get_elapsed() <
           std::max({resume_time_, loop_resume_time_, disk_resume_time_}) + 100ms;
  }
  // Requires a running process.
  const NodeServices& get_services() const { return process_->node->get_services(); }
  bool has_role(ServingRole role) const {
    return is_running() && get_services().log.get_serving_role() == role;
  }
  bool is_serving() const {
    return has_role(ServingRole::kPrimary) || has_role(ServingRole::kReplica);
  }

  // Each does nothing if the machine is already in that state.
  void start_process();
  // Like SIGKILL: connections are reset, and the page cache survives.
  void kill_process();
  // Like SIGTERM.
  void stop_process();
  // Peers notice nothing. Unsynced writes are lost or torn, and the marker is gone.
  void lose_power();

  // Gives the machine a peer port that it has not had, so its marker no longer applies. Call it
  // only while no process runs.
  void change_address();
  // The same with a `peer_port` that it has had before.
  void restore_address(uint16_t peer_port);
  // The peer port before the last change_address, if the node has never stored any of the log.
  std::optional<uint16_t> find_former_port_of_new_node() const {
    return has_stored_log_ ? std::nullopt : former_peer_port_;
  }
  // A change applies to the next process.
  NodeSettings& get_settings() { return settings_; }

  void pause_process(Duration duration) { resume_time_ = world_.get_elapsed() + duration; }
  // The watchdog continues to run. The loop computes, as in a slow command, or is blocked.
  void stall_event_loop(Duration duration, bool is_computing);
  // Makes each clock read within an iteration, and so each timed request, take `duration`.
  void set_request_duration(Duration duration) { request_duration_ = duration; }
  // Whether the event loop reports that it uses a whole core.
  void set_cpu_busy(bool is_busy) { is_cpu_busy_ = is_busy; }
  void stall_disk(Duration duration) { disk_resume_time_ = world_.get_elapsed() + duration; }
  // Otherwise one disk request in 50 takes up to 30 ms, instead of up to 1 ms.
  void disable_disk_outliers() { has_disk_outliers_ = false; }
  void set_extra_disk_latency(Duration latency) { extra_disk_latency_ = latency; }
  // Lets the process run for a tenth of each 100 ms, as a CPU quota does.
  void throttle_process(Duration duration);
  // Replace it only while no process runs.
  MemoryFileSystem& get_disk() { return disk_; }

  const MachineClock& get_clock() const { return clock_; }
  std::optional<Duration> get_monotonic_step_time() const { return monotonic_step_time_; }
  void set_wall_clock_error(Duration error) { clock_.set_wall_error(error); }
  void advance_monotonic_clock(Duration step);
  void set_clock_rates(ClockRates rates);

  // The latest version that the installed program reads. Change it only while no process runs.
  FormatVersion get_format_version() const { return settings_.replication.initial_format_version; }
  void set_format_version(FormatVersion version) {
    settings_.replication.initial_format_version = version;
  }
  // The process knows the version of `peer` while it has a link to it.
  void set_link_state(const Machine& peer, bool is_established);

  // Passes `input` to the next iteration of the present process, if there is one.
  void post_input(std::function<void(Node&)> input);
  void post_peer_input(std::function<void(PeerReceiver&)> input);
  ClientId accept_socket(std::shared_ptr<Socket> socket) override;
  void post_client_input(ClientId id, std::function<void(ClientReceiver&)> input) override;
  // Runs after every iteration.
  void set_observer(std::function<void(const Machine&)> observer) {
    observer_ = std::move(observer);
  }

 private:
  struct Process {
    std::optional<CommonLog> common_log;
    std::optional<DataDirectory> directory;
    std::optional<LinkMultiplexer> multiplexer;
    std::optional<MultiplexedClientIo> client_io;
    std::set<ClientId> multiplexed_socket_ids;
    std::optional<NodeDiskQueue> disk_queue;
    std::optional<DiskScheduler> disk_scheduler;
    std::optional<Node> node;
    std::optional<EventLoop> loop;
    HostedNode* hosted_node = nullptr;
    std::vector<std::function<void(Node&)>> inputs;
    std::vector<std::function<void(ClientReceiver&)>> client_inputs;
    std::vector<std::function<void(PeerReceiver&)>> peer_inputs;
    std::list<DiskTask> running_disk_tasks;
    std::vector<DiskTask> completed_disk_tasks;
    bool is_storing_log = false;  // By the last request of the log lane.
    std::map<ClientId, std::shared_ptr<Socket>> sockets;
    std::map<Endpoint, FormatVersion> link_versions;
    Duration next_iteration_time = Duration::max();
    Duration client_poll_time{};
    Duration iteration_duration{};    // As read_time has reported it so far.
    size_t idle_iteration_count = 0;  // Consecutive ones that neither had input nor slept.
  };

  size_t send_to_client(ClientId id, std::string_view bytes) override;
  size_t send_parts_to_client(ClientId id, std::span<const std::string_view> parts) override;
  void set_client_reading(ClientId id, bool is_enabled) override;
  bool has_unread_input(ClientId id) override;
  void close_client(ClientId id) override;
  void send_parts(const Endpoint& recipient, PeerChannel channel,
                  std::span<const std::string_view> parts) override;
  std::optional<FormatVersion> find_peer_version(const Endpoint& peer) const override;
  void submit_request(DiskRequest request) override;
  void start_task(DiskTask task) override;
  ProcessUsage read_process_usage() override { return {}; }
  MonotonicTime read_time() override;
  ClockReading read_clocks() override { return clock_.read_clocks(); }
  Duration read_tick_clock() override { return world_.get_elapsed(); }
  void deliver_disk_completions() override;
  void deliver_peer_events(MonotonicTime now) override;
  void deliver_client_events(MonotonicTime now) override;
  void flush_peer_messages() override {}
  void flush_client_output(const TickSchedule& schedule) override {
    process_->multiplexer->flush_output(schedule, read_clocks().monotonic);
  }
  void start_log_write() override { process_->disk_scheduler->start_log_write(); }
  Duration read_loop_cpu_time() override { return cpu_time_ += is_cpu_busy_ ? 1s : 0s; }

  Status load_node();
  void destroy_process();
  // The event is dropped if the process has ended by then.
  void schedule_process_event(Duration delay, std::function<void()> event);
  void schedule_iteration(Duration delay);
  void wake_event_loop(Duration delay = {});
  void run_iteration();
  void schedule_watchdog_sample(MonotonicTime previous_time, Duration delay);

  World& world_;
  Network& network_;
  size_t index_;
  NodeSettings settings_;
  uint16_t highest_peer_port_ = 0;  // Of all calls of change_address.
  std::optional<uint16_t> former_peer_port_;
  bool has_stored_log_ = false;  // Since the last start without an identity.
  MachineClock clock_{world_};
  MemoryFileSystem disk_;
  MemoryMarkerStore marker_store_;
  std::function<void(const Machine&)> observer_;

  bool has_power_ = false;
  std::optional<Duration> monotonic_step_time_;
  Duration resume_time_{};
  Duration loop_resume_time_{};
  bool is_loop_computing_ = false;
  Duration request_duration_{};
  bool is_cpu_busy_ = false;
  Duration cpu_time_{};
  Duration disk_resume_time_{};
  Duration extra_disk_latency_{};
  bool has_disk_outliers_ = true;
  uint64_t last_client_id_ = 0;
  uint64_t ended_process_count_ = 0;
  std::unique_ptr<Process> process_;
};

}  // namespace slotkv::simulation
