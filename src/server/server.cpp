#include "server/server.h"

#include <algorithm>

#include "commands/server_context.h"
#include "runtime/time_slice.h"
#include "server/loading_responder.h"
#include "util/log.h"

namespace slotkv {
namespace {

uint64_t generate_random_seed() {
  uint64_t seed = 0;
  SLOTKV_CHECK(::getentropy(&seed, sizeof(seed)) == 0);
  return seed;
}

}  // namespace

Server::Server(NodeSettings settings, ServerResources resources)
    : settings_(std::move(settings)),
      poller_(std::move(resources.poller)),
      file_system_(std::move(resources.file_system)),
      marker_store_(std::move(resources.marker_store)),
      directory_(*file_system_, *marker_store_,
                 {.durability = settings_.durability, .read_clock = read_monotonic_clock},
                 generate_random_seed()),
      disk_(directory_),
      clients_(poller_, std::move(resources.client_socket), std::move(resources.tls.clients),
               resources.max_client_count),
      peers_(poller_, std::move(resources.peer_socket), std::move(resources.peer_options), *this),
      metrics_socket_(std::move(resources.metrics_socket)) {}

Status Server::run_until_stopped() {
  if (metrics_socket_) {
    SLOTKV_ASSIGN_OR_RETURN(monitoring_,
                            MonitoringEndpoint::start_endpoint(std::move(metrics_socket_)));
  }
  SLOTKV_RETURN_IF_ERROR(load_node());
  SLOTKV_RETURN_IF_ERROR(start_serving());
  request_time_slice(kEventLoopTimeSlice);
  while (run_iteration()) {
  }
  log_info("stopped");
  return {};
}

Status Server::load_node() {
  SLOTKV_RETURN_IF_ERROR(clients_.start_listening());
  const std::jthread responder_thread([this](const std::stop_token& stop_token) {
    LoadingResponder(poller_, clients_).run_until_stopped(stop_token);
  });
  const MonotonicTime start_time = read_monotonic_clock();
  const auto prefault_handler = std::bind_front(&MemoryPrefaulter::request_prefault, &prefaulter_);
  // The second attempt follows a quarantine, and finds an empty directory.
  for (int attempt = 0; attempt < 2; ++attempt) {
    node_.emplace(settings_, NodeIo{clients_, peers_, disk_, process_monitor_, prefault_handler},
                  read_clocks(), generate_random_seed());
    const Result<LoadOutcome> outcome = directory_.load_contents(node_->get_loader());
    if (!outcome) {
      return make_error("cannot load data directory {}: {}", settings_.data_directory,
                        outcome.get_error().message);
    }
    if (*outcome == LoadOutcome::kLoaded) {
      log_info("loaded data directory {} in {} ms", settings_.data_directory,
               (read_monotonic_clock() - start_time) / 1ms);
      return node_->verify_stored_identity();
    }
  }
  return make_error("data directory {} corrupts newly written files", settings_.data_directory);
}

Status Server::start_serving() {
  SLOTKV_ASSIGN_OR_RETURN(signals_, open_termination_signals());
  SLOTKV_RETURN_IF_ERROR(poller_.add_descriptor(signals_, {EventSource::kSignal}, EPOLLIN));
  SLOTKV_RETURN_IF_ERROR(disk_.start_threads(poller_));
  prefaulter_.start_threads();
  watchdog_.start_thread(settings_.replication.heartbeat_interval, settings_.busy_timeout,
                         [this] { peers_.send_busy_signals(); });
  SLOTKV_RETURN_IF_ERROR(peers_.start_listening());
  if (monitoring_) {
    SLOTKV_RETURN_IF_ERROR(monitoring_->attach_event_loop(poller_));
  }
  log_info("listening on {} with port={} peer-port={}", settings_.bind_host,
           settings_.address.client_port, settings_.address.peer_port);
  return {};
}

bool Server::run_iteration() {
  const NodeServices& services = node_->get_services();
  const NodeStatistics& statistics = services.statistics;
  const uint64_t old_request_count = statistics.request_count;
  const uint64_t old_lockstep_count = statistics.lockstep_request_count;
  const uint64_t old_input_bytes = statistics.input_bytes;
  const std::span<const PollEvent> events = wait_for_events();
  const ClockReading now = read_clocks();
  watchdog_.begin_iteration(now.monotonic);
  node_->set_time(now);
  node_->set_timeout_extension(watchdog_.get_timeout_extension());

  for (const DiskCompletion& completion : disk_.take_completions()) {
    node_->handle_disk_completion(completion);
  }
  peers_.flush_messages();  // A replica acknowledges its write before it applies further entries.
  peers_.handle_events(events, now.monotonic);
  clients_.handle_events(events, now.monotonic, *node_);
  for (const PollEvent& event : events) {
    if (event.token.source == EventSource::kSignal) {
      handle_signal();
    } else if (event.token.source == EventSource::kMonitoring) {
      monitoring_->publish_report(build_monitoring_report(node_->get_services()));
    }
  }

  node_->set_time(read_clocks());
  node_->run_batch();
  peers_.flush_messages();  // The replicas work on this batch while earlier replies are sent.
  node_->send_replies();
  peers_.flush_messages();  // Closing a connection can produce messages.

  if (statistics.request_count > old_request_count) {  // CONFIG RESETSTAT lowers it.
    pacer_.record_batch(
        {.start_time = now.monotonic,
         .gossip_time = node_->get_gossip_time(now.monotonic),
         .request_count = statistics.request_count - old_request_count,
         .lockstep_request_count = statistics.lockstep_request_count - old_lockstep_count,
         .input_bytes = statistics.input_bytes - old_input_bytes},
        services.settings.batch_interval);
  }
  return signal_count_ == 0 || (signal_count_ == 1 && !node_->is_shutdown_complete());
}

// While clients wait for the next batch, so do the timers that are not due yet.
std::span<const PollEvent> Server::wait_for_events() {
  if (const Duration delay = pacer_.get_delay(read_monotonic_clock()); delay > Duration::zero()) {
    const bool has_work = prepare_poll() == Duration::zero();
    const std::span<const PollEvent> events =
        poller_.wait_for_events(has_work ? Duration::zero() : delay, PollScope::kWithoutClients);
    if (has_work || !events.empty()) {
      return events;
    }
  }
  return poller_.wait_for_events(prepare_poll());
}

Duration Server::prepare_poll() {
  const MonotonicTime wakeup =
      std::min({node_->get_next_wakeup(), peers_.get_next_wakeup(), clients_.get_next_wakeup()});
  const MonotonicTime now = read_monotonic_clock();
  if (const Duration delay = watchdog_.get_overdue_time(now);
      delay >= settings_.replication.election_timeout) [[unlikely]] {
    warnings_.write_warning(now, format_text("the event loop was delayed by {} ms", delay / 1ms));
  }
  watchdog_.begin_wait(wakeup);
  return wakeup > now && disk_.prepare_to_block() ? wakeup - now : Duration::zero();
}

void Server::handle_signal() {
  log_info("received {}: stopping", read_signal(signals_));
  if (++signal_count_ == 1) {
    node_->begin_shutdown();
  }
}

void Server::handle_peer_message(const Endpoint& sender, PeerChannel channel,
                                 std::string_view message) {
  node_->set_time(read_clocks());
  node_->handle_peer_message(sender, channel, message);
}

void Server::handle_peer_progress(const Endpoint& sender, PeerChannel channel) {
  node_->handle_peer_progress(sender, channel);
}

void Server::handle_peer_busy(const Endpoint& sender) {
  node_->set_time(read_clocks());
  node_->handle_peer_busy(sender);
}

void Server::handle_peer_disconnect(const Endpoint& peer, PeerChannel channel) {
  node_->handle_peer_disconnect(peer, channel);
}

}  // namespace slotkv
