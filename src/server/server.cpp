#include "server/server.h"

#include <algorithm>

#include "commands/cluster/member_stop.h"
#include "commands/server_context.h"
#include "launch/own_command.h"
#include "replication/replicated_log.h"
#include "runtime/cgroup_limits.h"
#include "runtime/core_binder.h"
#include "runtime/process.h"
#include "runtime/termination_signals.h"
#include "runtime/time_slice.h"
#include "server/loop_watchdog.h"
#include "topology/cluster_map.h"
#include "util/log.h"
#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

NodeReport describe_node(const ServedNode& node) {
  NodeReport report{.phase = node.get_phase()};
  if (const NodeServices* services = node.find_services()) {
    const NodeId id = services->log.get_node_id();
    if (const ShardRecord* shard = services->cluster_map.find_shard_of_node(id)) {
      report.shard_id = shard->id;
      report.is_primary = services->log.get_serving_role() == ServingRole::kPrimary;
      // The tool that has drained a node expects it to stay reachable.
      report.can_stop =
          !services->settings.profile.is_draining &&
          (!shard->find_node(id)->is_voter || check_member_can_stop(*services, *shard, id));
      const MoveAdvice advice = services->shard.get_move_advice();
      report.load_percent = advice.load_percent;
      report.has_move_lease = advice.has_move_lease;
      report.must_stay = advice.must_stay;
    }
  }
  return report;
}

// Reading ahead takes three segments of the log instead of one.
constexpr uint64_t kMinReadAheadMemoryBytes = 512 * kMiB;

}  // namespace

Server::Server(ServerOptions options, ServerResources resources)
    : options_(std::move(options)),
      run_id_(generate_random_seed()),
      poller_(std::move(resources.poller)),
      tls_(std::move(resources.tls)),
      clients_(poller_, tls_.clients, resources.max_client_count, resources.memory_limit),
      peers_(poller_, std::move(resources.peer_options)),
      log_(*options_.log_directory, options_.log_path, open_posix_directory,
           {.durability = options_.settings.durability,
            .reads_ahead =
                read_cgroup_memory_limit().value_or(UINT64_MAX) >= kMinReadAheadMemoryBytes,
            .read_free_bytes = [this] { return read_available_bytes(options_.log_path); },
            .read_clock = read_monotonic_clock},
           generate_random_seed()) {}

Status Server::initialize_loop() {
  block_termination_signals();
  SLOTKV_RETURN_IF_ERROR(tasks_.attach_poller(poller_));
  SLOTKV_RETURN_IF_ERROR(disk_threads_.attach_poller(poller_));
  prefaulter_.start_threads();
  watchdog_ = start_loop_watchdog(loop_.get_monitor(), [this] { peers_.send_busy_signals(); });
  return handle_termination_signals(poller_, options_.pid_file);
}

void Server::run_until_stopped() {
  request_time_slice(kEventLoopTimeSlice);
  CoreBinder core_binder;
  while (!check_finished()) {
    core_binder.update_binding(read_monotonic_clock());
    loop_.run_iteration(wait_for_events());
    tasks_.run_posted_tasks();
    if (may_have_stopping_node_) [[unlikely]] {
      advance_stops();
    }
  }
  for (const auto& [port, node] : nodes_) {
    node->retire_pid_file();
  }
  tasks_.close_queue();
}

void Server::advance_stops() {
  may_have_stopping_node_ = false;
  for (const auto& [port, node] : nodes_) {
    if (node->get_phase() == NodePhase::kStopping) {
      may_have_stopping_node_ = true;
      node->advance_stop();
    }
  }
}

// A stalled disk must not prevent the exit. The writes that it has not exported stay in the log.
bool Server::check_finished() {
  constexpr Duration kExportTimeout = 10s;
  if (!is_stopping_ || std::ranges::any_of(nodes_, [](const auto& entry) {
        return entry.second->find_services() != nullptr;
      })) {
    return false;
  }
  const MonotonicTime now = read_monotonic_clock();
  exit_deadline_ = std::min(exit_deadline_, now + kExportTimeout);
  if (now >= exit_deadline_) {
    log_warning("the disk has not finished after {} s, so the latest writes remain in {}",
                kExportTimeout / 1s, options_.log_path);
    return true;
  }
  return std::ranges::all_of(
      nodes_, [](const auto& entry) { return entry.second->get_phase() == NodePhase::kLoading; });
}

Status Server::run_node(NodeSettings settings, NodeResources resources,
                        const std::stop_token& stop_token) {
  const uint16_t port = settings.address.client_port;
  const LogScope scope(port);
  auto node = std::make_unique<ServedNode>(std::move(settings), std::move(resources),
                                           ServerIo{*this, poller_, loop_, clients_, tls_.clients,
                                                    multiplexer_, peers_, log_, disk_scheduler_});
  usage_divider_.add_node(port, read_process_usage());
  tasks_.run_task([&] {
    node->attach_transports();
    nodes_[port] = node.get();
  });
  Status status = serve_node(*node, stop_token);
  node->retire_pid_file();
  status ? log_info("stopped") : log_error("{}", status.get_error().message);
  tasks_.run_task([&] {
    node->detach_transports();
    nodes_.erase(port);
  });
  usage_divider_.remove_node(port, read_process_usage());
  return status;
}

Status Server::serve_node(ServedNode& node, const std::stop_token& stop_token) {
  SLOTKV_RETURN_IF_ERROR(node.load_data());
  bool is_serving = false;
  tasks_.run_task([&] {
    if (is_serving = !is_stopping_; is_serving) {
      node.start_serving();
    }
  });
  if (!is_serving) {
    return node.leave_log();
  }
  const std::stop_callback stop_callback(
      stop_token, [&] { stop_node_later(node.get_initial_settings().address.client_port); });
  return node.wait_until_stopped();
}

void Server::stop_node_later(uint16_t port) {
  tasks_.post_task([this, port] {
    if (nodes_.contains(port)) {
      nodes_.at(port)->begin_stop();
    }
  });
}

void Server::stop_nodes(std::string_view cause) {
  is_stopping_ = true;
  for (const auto& [port, node] : nodes_) {
    const LogScope scope(port);
    log_info("{}", cause);
    node->begin_stop();
  }
}

void Server::request_stop() {
  tasks_.post_task([this] { stop_nodes("the server is stopping"); });
}

ServerReport Server::collect_report() {
  ServerReport report;
  tasks_.run_task([&] {
    for (const auto& [port, node] : nodes_) {
      report[port] = describe_node(*node);
    }
  });
  return report;
}

bool Server::request_primary_role(uint16_t port) {
  bool is_accepted = false;
  tasks_.run_task(
      [&] { is_accepted = nodes_.contains(port) && nodes_.at(port)->request_primary_role(); });
  return is_accepted;
}

void Server::reload_files() {
  tasks_.post_task([this] {
    for (const auto& [port, node] : nodes_) {
      node->request_credential_reload();
    }
  });
  if (tls_.clients.is_enabled()) {
    reload_certificates(options_.settings, tls_);
  }
}

ProcessUsage Server::read_usage_share(uint16_t port) {
  ProcessUsage usage = usage_divider_.compute_share(port, read_process_usage());
  usage.server_id = run_id_;
  return usage;
}

Status Server::restart_node(uint16_t port, const std::function<Status()>& prepare_restart) {
  if (!options_.check_node_restart) {
    return restart_server([&](const NodeServices& /*node*/) { return prepare_restart(); });
  }
  SLOTKV_RETURN_IF_ERROR(options_.check_node_restart(port));
  SLOTKV_RETURN_IF_ERROR(prepare_restart());
  log_info("restarting at an admin's request");
  stop_node_later(port);
  return {};
}

Status Server::restart_server(const NodeCheck& check_node) {
  SLOTKV_RETURN_IF_ERROR(check_own_command());
  for (const auto& [port, node] : nodes_) {
    const NodeServices* services = node->find_services();
    if (const Status status = services != nullptr ? check_node(*services) : Status(); !status) {
      return nodes_.size() == 1 ? status
                                : make_error("port {}: {}", port, status.get_error().message);
    }
  }
  is_restart_requested_ = true;
  tasks_.post_task([this] { stop_nodes("restarting at an admin's request"); });
  return {};
}

bool Server::wait_for_events() {
  const PollPlan plan = loop_.plan_poll(
      std::min({peers_.get_next_wakeup(), clients_.get_next_wakeup(), exit_deadline_}));
  if (plan.client_time > plan.now) {
    const Duration timeout = prepare_poll(plan.now, std::min(plan.deadline, plan.client_time));
    events_ = poller_.wait_for_events(timeout, PollScope::kUrgent);
    if (timeout == Duration::zero() || !events_.empty() || plan.deadline < plan.client_time) {
      return false;
    }
  }
  events_ = poller_.wait_for_events(prepare_poll(plan.client_time, plan.deadline));
  return true;
}

Duration Server::prepare_poll(MonotonicTime now, MonotonicTime deadline) {
  return deadline > now && disk_threads_.prepare_to_block() ? deadline - now : Duration::zero();
}

void Server::deliver_client_events(MonotonicTime now) {
  clients_.handle_events(events_, now);
  for (const PollEvent& event : events_) {
    if (event.token.source == EventSource::kSignal) {
      stop_nodes(format_text("received {}: stopping", get_termination_signal_name()));
    } else if (event.token.source == EventSource::kMonitoring) {
      if (const auto node = nodes_.find(static_cast<uint16_t>(event.token.id));
          node != nodes_.end()) {
        node->second->publish_monitoring_report();
      }
    }
  }
}

}  // namespace slotkv
