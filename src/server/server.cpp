#include "server/server.h"

#include <algorithm>

#include "commands/server_context.h"
#include "runtime/agent/partition_recovery.h"
#include "runtime/termination_signals.h"
#include "runtime/time_slice.h"
#include "server/loading_responder.h"
#include "server/loop_watchdog.h"
#include "util/log.h"
#include "wal/posix_file_system.h"

namespace slotkv {

Server::Server(NodeSettings settings, ServerResources resources, ServerControl& control)
    : settings_(std::move(settings)),
      control_(control),
      poller_(std::move(resources.poller)),
      file_system_(std::move(resources.file_system)),
      marker_store_(std::move(resources.marker_store)),
      log_(*file_system_, resources.data_path, open_posix_directory,
           {.durability = settings_.durability,
            .reads_ahead = true,
            .read_clock = read_monotonic_clock},
           generate_random_seed()),
      directory_(*file_system_, resources.data_path, *marker_store_, log_, generate_random_seed()),
      clients_(poller_, resources.tls.clients, resources.max_client_count),
      peers_(poller_, std::move(resources.peer_options)),
      peer_port_(
          peers_.add_node(settings_.address.get_peer_endpoint(), std::move(resources.peer_socket))),
      client_tls_(resources.tls.clients),
      client_socket_(std::move(resources.client_socket)),
      metrics_socket_(std::move(resources.metrics_socket)) {}

Status Server::run_until_stopped() {
  if (metrics_socket_) {
    SLOTKV_ASSIGN_OR_RETURN(monitoring_,
                            MonitoringEndpoint::start_endpoint(std::move(metrics_socket_)));
  }
  SLOTKV_RETURN_IF_ERROR(load_node());
  SLOTKV_RETURN_IF_ERROR(start_serving());
  request_time_slice(kEventLoopTimeSlice);
  while (!node_->is_shutdown_complete()) {
    loop_.run_iteration(wait_for_events());
  }
  log_info("stopped");
  return {};
}

Status Server::load_node() {
  SLOTKV_ASSIGN_OR_RETURN(const std::jthread responder_thread,
                          LoadingResponder::start_thread(client_socket_, client_tls_,
                                                         clients_.get_max_connection_count()));
  const MonotonicTime start_time = read_monotonic_clock();
  prefaulter_.start_threads();
  const auto prefault_handler = std::bind_front(&MemoryPrefaulter::request_prefault, &prefaulter_);
  // The second attempt follows a quarantine, and finds an empty directory.
  for (int attempt = 0; attempt < 2; ++attempt) {
    node_.emplace(settings_,
                  NodeIo{client_io_, peer_port_, disk_, *this, prefault_handler, &control_},
                  read_clocks(), generate_random_seed());
    const Result<LoadOutcome> outcome =
        directory_.load_contents(node_->get_loader(), [this](SharedPartitionId id) {
          return recover_shared_partition(settings_.agent_directory, settings_.marker_directory,
                                          id);
        });
    if (!outcome) {
      return make_error("cannot load data directory {}: {}", settings_.data_directory,
                        outcome.get_error().message);
    }
    if (*outcome == LoadOutcome::kLoaded) {
      log_info("loaded data directory {} in {} ms", settings_.data_directory,
               (read_monotonic_clock() - start_time) / 1ms);
      return {};
    }
  }
  return make_error("data directory {} corrupts newly written files", settings_.data_directory);
}

Status Server::start_serving() {
  hosted_node_ = &loop_.add_node(*node_);
  SLOTKV_RETURN_IF_ERROR(clients_.add_listener(std::move(client_socket_), *hosted_node_));
  client_io_.start_links(*hosted_node_);
  block_termination_signals();
  SLOTKV_RETURN_IF_ERROR(disk_threads_.attach_poller(poller_));
  disk_scheduler_.add_node(disk_,
                           std::bind_front(&HostedNode::handle_disk_completion, hosted_node_));
  watchdog_ = start_loop_watchdog(loop_.get_monitor(), [this] { peers_.send_busy_signals(); });
  SLOTKV_RETURN_IF_ERROR(handle_termination_signals(poller_, settings_.pid_file));
  SLOTKV_RETURN_IF_ERROR(control_.attach_event_loop(poller_, *node_, peers_));
  SLOTKV_RETURN_IF_ERROR(peers_.start_node(peer_port_, *hosted_node_));
  if (monitoring_) {
    SLOTKV_RETURN_IF_ERROR(monitoring_->attach_event_loop(poller_));
  }
  log_info("listening on {} with port={} peer-port={}", settings_.bind_host,
           settings_.address.client_port, settings_.address.peer_port);
  return {};
}

bool Server::wait_for_events() {
  const PollPlan plan =
      loop_.plan_poll(std::min(peers_.get_next_wakeup(), clients_.get_next_wakeup()));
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
    if (event.token.source == EventSource::kSignal && event.token.id == kControlEventId) {
      hosted_node_->modify_node();
      control_.handle_event();
    } else if (event.token.source == EventSource::kSignal) {
      log_info("received {}: stopping", get_termination_signal_name());
      hosted_node_->modify_node().begin_shutdown();
    } else if (event.token.source == EventSource::kMonitoring) {
      monitoring_->publish_report(build_monitoring_report(node_->get_services()));
    }
  }
}

}  // namespace slotkv
