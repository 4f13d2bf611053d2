#include "proxy/proxy.h"

namespace slotkv {
namespace {

// All timeouts are checked at these intervals, so that a request needs no timer.
constexpr Duration kBusyMaintenanceInterval = 4ms;
constexpr Duration kIdleMaintenanceInterval = 50ms;
constexpr Duration kMaxWaitAfterEndOfInput = 10s;
constexpr Duration kEndedClientCheckInterval = 250ms;
constexpr Duration kShutdownTimeout = 2s;

}  // namespace

Proxy::Proxy(ProxySettings settings, const ProxyIo& io, MonotonicTime now, uint64_t random_seed)
    : settings_(std::move(settings)),
      sockets_(io.clients),
      now_(now),
      maintenance_time_(now),
      random_(random_seed),
      client_statistics_{.start_time = now, .run_id = random_()},
      links_(settings_, statistics_, io.links, now_, random_()),
      services_{settings_,           client_statistics_, statistics_, connections_, *this, links_,
                links_.get_routes(), scripts_,           io.process,  random_,      now_} {
  services_.tracking_relay = &tracking_relay_;
  services_.cross_shard.last_id.origin = client_statistics_.run_id ^ settings_.transaction_secret;
}

void Proxy::set_time(MonotonicTime now) {
  now_ = now;
  connections_.set_time(now);
  links_.flush_links();
}

void Proxy::handle_client_connected(ClientId id, std::string remote_address) {
  connections_.open_connection(id, std::move(remote_address));
  clients_.emplace(id, std::make_unique<ProxyClient>(services_, connections_.get_connection(id)));
}

void Proxy::handle_client_input(ClientId id, std::string_view bytes) {
  connections_.receive_input(id, bytes);
  flush_overdue_links();
}

void Proxy::handle_client_end_of_input(ClientId id) {
  ProxyClient& client = *clients_.at(id);
  if (client.has_ended_input()) {
    return;
  }
  client.end_input();
  handle_client_hangup(id);
  connections_.wake_connection(client.get_connection());
}

void Proxy::handle_client_hangup(ClientId id) {
  if (ProxyClient& client = *clients_.at(id); !client.get_connection().has_hung_up) {
    connections_.record_hangup(id);
    client.get_pipeline().handle_hangup();
    client.restart_operation_timer();
    ended_clients_.emplace_back(now_ + kEndedClientCheckInterval, id);
  }
}

void Proxy::handle_client_writable(ClientId id) {
  clients_.at(id)->reset_stall_timer();  // The full socket has caused the stall.
  connections_.resume_sending(id);
}

// The requests that have arrived still run, up to a blocking pop, and their replies are discarded.
void Proxy::handle_client_error(ClientId id) {
  connections_.get_connection(id).forbids_blocking_pops = true;
  disconnected_client_ids_.insert(id);
  sockets_.close_client(id);
  connections_.resume_sending(id);
  handle_client_end_of_input(id);
}

void Proxy::close_client(ClientId id) {
  clients_.erase(id);
  if (disconnected_client_ids_.erase(id) == 0) {
    sockets_.close_client(id);
  }
}

void Proxy::run_iteration() {
  for (const ClientId id : std::exchange(services_.advancing_client_ids, {})) {
    if (const auto entry = clients_.find(id); entry != clients_.end()) {
      entry->second->get_pipeline().run_deferred_advance();
    }
  }
  const bool has_route_changed = links_.take_route_change();
  if (has_route_changed) {
    feeds_.handle_route_change();
    tracking_relay_.handle_route_change();
    for (const CrossShardPop& pop : services_.cross_shard_pops) {
      pop.get_pipeline().defer_advance();
    }
  }
  if (has_route_changed || now_ >= maintenance_time_) {
    run_maintenance();
  }
  if (!services_.blocked_clients.empty()) {
    wake_blocked_clients(has_route_changed);
  }
  if (links_.take_user_denial()) [[unlikely]] {
    close_denied_subscribers();
  }
  for (const ClientId id : std::exchange(services_.yielding_client_ids, {})) {
    if (ClientConnection* connection = connections_.find_connection(id)) {
      connections_.wake_connection(*connection);
    }
  }
  services_.reply_budget.run_turns();
  services_.cross_shard.attempts.run_turns();
  run_ready_clients();
  tracking_relay_.update_if_due();
  feeds_.update_if_due();
  links_.flush_links();  // The nodes work while the replies are sent.
  connections_.flush_connections();
  links_.flush_links();  // Closing a client closes its circuits.
  if (!services_.shared_reads.circuits.empty() || !services_.circuits.empty() ||
      !services_.waiting_client_ids.empty() || services_.cross_shard.has_timers()) {
    maintenance_time_ = std::min(maintenance_time_, now_ + kBusyMaintenanceInterval);
  }
}

// Requests that waited for the end of a long iteration would miss their tick.
void Proxy::flush_overdue_links() {
  const MonotonicTime flush_time = links_.get_next_flush_time();
  if (flush_time <= now_ || flush_time == MonotonicTime::max()) {
    return;
  }
  if (const MonotonicTime time = services_.process.read_time(); time >= flush_time) {
    set_time(time);
  }
}

void Proxy::run_maintenance() {
  maintenance_time_ = now_ + kIdleMaintenanceInterval;
  links_.maintain_links();
  services_.shared_reads.run_timers(now_);
  check_circuits();
  services_.cross_shard.run_timers();
  check_ended_clients();
  if (std::exchange(lacks_map_, !services_.routes.is_complete())) [[unlikely]] {
    while (!blocked_connections_.empty()) {  // A subscription may await the map.
      connections_.wake_connection(blocked_connections_.front());
    }
  }
  feeds_.update_if_due();  // A new link counts the subscribers before it takes a PUBLISH.
  services_.key_counter.run_timers();
  services_.wake_collecting_client();
  std::ranges::for_each(services_.broadcasts, &NodeBroadcast::check_completion);
  for (const ClientId id : std::exchange(services_.waiting_client_ids, {})) {
    if (const auto entry = clients_.find(id); entry != clients_.end()) {
      entry->second->get_pipeline().retry_requests();
    }
  }
}

// A check can destroy and create circuits.
void Proxy::check_circuits() {
  AutoUnlinkList<ShardCircuit> unchecked;
  unchecked.swap(services_.circuits);
  while (!unchecked.empty()) {
    ShardCircuit& circuit = unchecked.front();
    unchecked.pop_front();
    services_.circuits.push_back(circuit);
    circuit.pipeline.check_circuit(circuit);
  }
}

void Proxy::wake_blocked_clients(bool has_route_changed) {
  for (const auto& [deadline, id] : services_.blocked_clients) {
    if (deadline > now_ && !services_.is_stopping) {
      break;
    }
    connections_.wake_connection(connections_.get_connection(id));
  }
  if (has_route_changed) {
    for (const ShardCircuit& circuit : services_.blocked_circuits) {
      circuit.pipeline.check_waiter_route();
    }
  }
}

// A client that has ended its input may have left, which only a send would reveal. A WAIT without
// a timeout would keep it for ever.
void Proxy::check_ended_clients() {
  while (!ended_clients_.empty() && ended_clients_.front().first <= now_) {
    const auto entry = clients_.find(ended_clients_.front().second);
    ended_clients_.pop_front();
    if (entry != clients_.end() &&
        entry->second->get_operation_duration() >= kMaxWaitAfterEndOfInput) {
      connections_.abort_connection(entry->first);
    } else if (entry != clients_.end()) {
      ended_clients_.emplace_back(now_ + kEndedClientCheckInterval, entry->first);
    }
  }
}

void Proxy::run_ready_clients() {
  for (ScheduleList& ready = connections_.get_ready_connections(); !ready.empty();) {
    ClientConnection& connection = ready.front();
    ProxyClient& client = *clients_.at(connection.session.id);
    const bool is_blocked = !client.run_requests(requests_, scratch_);
    connection.leave_queues();
    if (is_blocked) {
      connection.wait.reason = WaitReason::kOutput;  // Each send wakes it, as does each reply.
      blocked_connections_.push_back(connection);
    }
    client.get_pipeline().advance_after_input();
    flush_overdue_links();
  }
  if (scratch_.capacity() > kSmallBufferBytes) {
    scratch_ = {};
  }
}

void Proxy::close_denied_subscribers() {
  for (const auto& [id, client] : clients_) {
    const Session& session = client->get_connection().session;
    if (session.subscriber != nullptr && links_.denies_reads(session.credential_index)) {
      connections_.abort_connection(id);
    }
  }
}

Status Proxy::replace_credentials(std::vector<UserCredential> credentials) {
  std::vector<UserCredential>& present = settings_.common.credentials;
  if (credentials == present) {
    return {};
  }
  if (present.empty() || credentials.empty()) {
    return make_error("a restart is needed to switch between having users and having none");
  }
  if (credentials.size() > kMaxLinkUserCount) {
    return make_error("{} passwords exceed the limit of {}", credentials.size(), kMaxLinkUserCount);
  }
  for (const auto& [id, client] : clients_) {
    Session& session = client->get_connection().session;
    if (!session.is_authenticated()) {
      continue;
    }
    const auto credential = std::ranges::find(credentials, present[session.credential_index]);
    const bool is_removed = credential == credentials.end();
    session.credential_index = is_removed ? 0 : credential - credentials.begin();
    if (is_removed) {
      connections_.abort_connection(id);
    }
  }
  tracking_relay_.close_channels();
  settings_.retired_user_count += std::exchange(present, std::move(credentials)).size();
  const bool are_indexes_exhausted =
      settings_.retired_user_count + present.size() > kMaxLinkUserCount;
  if (are_indexes_exhausted) {
    settings_.retired_user_count = 0;
  }
  for (auto& [endpoint, link] : links_.get_links()) {
    are_indexes_exhausted ? link.disconnect("it has no unused user index") : link.send_users();
  }
  return {};
}

void Proxy::begin_shutdown() {
  services_.is_stopping = true;
  shutdown_deadline_ = now_ + kShutdownTimeout;
}

bool Proxy::is_shutdown_complete() const {
  const auto is_idle = [](const auto& entry) {
    return entry.second->get_pipeline().is_empty() && entry.second->get_connection().output.empty();
  };
  return services_.is_stopping &&
         (now_ >= shutdown_deadline_ || std::ranges::all_of(clients_, is_idle));
}

MonotonicTime Proxy::get_next_wakeup() const {
  // A client whose deadline has passed awaits the outcome of its request, which then wakes it.
  const auto next_blocked = services_.blocked_clients.upper_bound({now_, ClientId{UINT64_MAX}});
  const MonotonicTime block_deadline =
      next_blocked != services_.blocked_clients.end() ? next_blocked->first : MonotonicTime::max();
  return links_.has_route_changed() || !services_.advancing_client_ids.empty() ||
                 !services_.yielding_client_ids.empty() ||
                 services_.cross_shard.attempts.has_due_turn()
             ? now_
             : std::min({maintenance_time_, block_deadline, connections_.get_next_wakeup(),
                         links_.get_next_flush_time(), feeds_.get_next_wakeup(),
                         tracking_relay_.get_next_wakeup()});
}

}  // namespace slotkv
