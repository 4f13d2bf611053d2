#pragma once

#include "proxy/proxy.h"
#include "simulation/cluster.h"

namespace slotkv::simulation {

// A machine whose process runs the production Proxy. Its links are client sockets of the nodes.
class ProxyMachine final : public SocketServer, ClientIo, LinkIo, ProcessMonitor {
 public:
  // Starts the process. Without seeds in `settings`, the first shard's machines are the seeds.
  explicit ProxyMachine(Cluster& cluster, ProxySettings settings = {});

  const std::string& get_name() const override { return name_; }
  bool is_running() const { return process_ != nullptr; }
  // Requires a running process.
  const ProxyServices& get_services() const { return process_->proxy->get_services(); }
  bool has_unanswered_requests() const;  // Other than blocked ones.
  BlockingClient connect() { return {world_, *this}; }

  // Each does nothing if the machine is already in that state.
  void start_process();
  void kill_process();
  // Like SIGSTOP, and SIGCONT after `duration`.
  void pause_process(Duration duration) { resume_time_ = world_.get_elapsed() + duration; }
  // Resets the link to `machine`, whose process continues.
  void reset_link(const Machine& machine);
  // Later links to the name of `machine` reach `target`.
  void resolve_name(const Machine& machine, const Machine& target) {
    resolved_names_[machine.get_name()] = target.get_name();
  }
  // While disabled, the bytes from `machine` do not arrive.
  void set_link_reading(const Machine& machine, bool is_enabled);
  // Delays all bytes of the present link to `machine`, and loses its close. Later links work.
  void hold_link(const Machine& machine);
  // Delivers the held sends 5 ms apart, which advances the simulation.
  void release_links(const Machine* excluded = nullptr);

  ClientId accept_socket(std::shared_ptr<Socket> socket) override;
  void post_client_input(ClientId id, std::function<void(ClientReceiver&)> input) override;

 private:
  struct Process {
    std::map<ClientId, std::shared_ptr<Socket>> sockets;
    std::map<LinkId, std::shared_ptr<Socket>> links;
    std::vector<std::function<void()>> inputs;
    Duration next_iteration_time = Duration::max();
    std::optional<Proxy> proxy;
  };

  struct HeldLink {
    std::shared_ptr<Socket> socket;
    std::deque<std::string> sends;
  };

  size_t send_to_client(ClientId id, std::string_view bytes) override;
  size_t send_parts_to_client(ClientId id, std::span<const std::string_view> parts) override;
  void set_client_reading(ClientId id, bool is_enabled) override;
  size_t count_unread_bytes(ClientId id) override;
  bool has_hung_up(ClientId id) override;
  Duration measure_accept_delay(ClientId id) override;
  void close_client(ClientId id) override;
  uint64_t generate_token() override { return world_.get_random()(); }
  Duration read_min_round_trip(LinkId /*id*/) override { return 300us; }
  LinkId open_link(const Endpoint& endpoint) override;
  size_t send_on_link(LinkId id, std::string_view bytes) override;
  void close_link(LinkId id) override;
  ProcessUsage read_process_usage() override { return {}; }
  MonotonicTime read_time() override { return MonotonicTime(world_.get_elapsed()); }

  void post_link_input(LinkId id, std::function<void(LinkReceiver&)> input);
  void schedule_iteration(Duration delay);
  void run_iteration();

  Cluster& cluster_;
  World& world_;
  ProxySettings settings_;
  std::string name_ = "proxy";
  uint64_t last_id_ = 0;  // Of clients and links, over all processes.
  Duration resume_time_{};
  std::unique_ptr<Process> process_;
  std::map<LinkId, HeldLink> held_links_;
  std::map<std::string, std::string> resolved_names_;
};

}  // namespace slotkv::simulation
