#include "runtime/network/peer_transport.h"

#include <algorithm>
#include <ranges>

namespace slotkv {
namespace {

constexpr Duration kResolverPollInterval = 2ms;
// The longest time between two runs of the timers, which also free unused buffers and routes.
constexpr Duration kSweepInterval = 5s;
constexpr Duration kWithdrawalInterval = 2s;
constexpr const char* kWithdrawalReason = "its cluster secret was withdrawn";
constexpr size_t kMaxUnauthenticatedLinkCount = 512;
constexpr Duration kBusySignalLifetime = 2s;
constexpr Duration kAliasLinkLifetime = 2s;

}  // namespace

PeerTransport::PeerTransport(Poller& poller, FileDescriptor socket, PeerTransportOptions options)
    : poller_(poller),
      listener_(poller, EventSource::kPeerListener, std::move(socket)),
      options_(std::move(options)) {}

void PeerTransport::handle_events(std::span<const PollEvent> events, MonotonicTime now,
                                  PeerReceiver& receiver) {
  // A longer gap is a pause or a clock step. Closing active links for it would start an election.
  if (const Duration excess = now - now_ - 2 * kSweepInterval; excess > Duration{}) [[unlikely]] {
    for (auto& [id, entry] : links_) {
      entry.activity_time += excess;
    }
  }
  now_ = now;
  receiver_ = &receiver;
  has_advanced_tls_handshake_ = false;
  if (has_new_secrets_.load(std::memory_order_relaxed)) [[unlikely]] {
    adopt_new_secrets();
  }
  listener_.run_timers(now);
  for (const PollEvent& event : events) {
    if (event.token.source == EventSource::kPeerLink) {
      handle_link_event(event);
    } else if (event.token.source == EventSource::kPeerListener) {
      listener_.accept_connections(
          now, [this](AcceptedSocket accepted) { accept_link(std::move(accepted)); });
    }
  }
  if (events.size() == Poller::kMaxEventCount) {
    serve_replication_links();
  }
  if (now >= timer_time_) {
    timer_time_ = now + kSweepInterval;
    close_withdrawn_links();
    run_link_timers();
    run_route_timers();
  }
  for (const auto& [endpoint, channel] : std::exchange(unreported_disconnects_, {})) {
    receiver_->handle_peer_disconnect(endpoint, channel);
  }
}

void PeerTransport::send_parts(const Endpoint& recipient, PeerChannel channel,
                               std::span<const std::string_view> parts) {
  Route& route = get_route(recipient, channel);
  const bool is_connected = route.link != nullptr && route.link->link.get_handshake().is_complete();
  if (route.link == nullptr) {
    schedule_timers(std::max(now_, route.backoff.get_retry_time()));
  } else if (is_connected) {
    schedule_flush(*route.link);
  }
  if (!(is_connected ? route.link->link.send_message(parts)
                     : enqueue_frame(route.backlog, parts))) {
    const size_t queued_bytes =
        is_connected ? route.link->link.count_queued_bytes() : route.backlog.size();
    warnings_.write_warning(now_, format_text("dropping messages to peer {}: queued_bytes={}",
                                              format_endpoint(recipient), queued_bytes));
  }
}

std::optional<FormatVersion> PeerTransport::find_peer_version(const Endpoint& peer) const {
  for (const std::map<Endpoint, Route>& routes : routes_) {
    const auto route = routes.find(peer);
    if (route == routes.end() || route->second.link == nullptr) {
      continue;
    }
    if (const PeerHandshake& handshake = route->second.link->link.get_handshake();
        handshake.is_complete()) {
      return handshake.get_common_version();
    }
  }
  return std::nullopt;
}

void PeerTransport::flush_messages() {
  for (const uint64_t id : unflushed_link_ids_) {
    const auto found = links_.find(id);
    if (found == links_.end()) {
      continue;
    }
    LinkEntry& entry = found->second;
    entry.is_flush_scheduled = false;
    if (const Status status = entry.link.send_output(); !status) {
      fail_link(entry, status.get_error());
    }
  }
  unflushed_link_ids_.clear();
}

void PeerTransport::send_busy_signals() {
  const std::lock_guard lock(signal_mutex_);
  std::ranges::for_each(signal_links_, &PeerLink::try_send_empty_frame);
}

MonotonicTime PeerTransport::get_next_wakeup() const {
  return unreported_disconnects_.empty() ? std::min(timer_time_, listener_.get_next_wakeup())
                                         : now_;
}

PeerTransport::Route& PeerTransport::get_route(const Endpoint& endpoint, PeerChannel channel) {
  const auto [entry, is_new] = routes_[static_cast<size_t>(channel)].try_emplace(endpoint);
  if (is_new) {
    entry->second = {.endpoint = endpoint, .channel = channel, .activity_time = now_};
  }
  return entry->second;
}

void PeerTransport::dial_route(Route& route) {
  const std::optional<Result<SocketAddress>> address = resolver_.poll_address(route.endpoint, now_);
  if (!address) {
    return schedule_timers(now_ + kResolverPollInterval);
  }
  if (route.link != nullptr) {
    detach_link(*route.link);
  }
  const Status status = *address ? connect_route(route, **address) : address->get_error();
  if (!status) {
    warnings_.write_warning(
        now_, format_text("cannot connect to peer {}: {}", format_endpoint(route.endpoint),
                          status.get_error().message));
    fail_route(route);
  }
}

Status PeerTransport::connect_route(Route& route, const SocketAddress& address) {
  SLOTKV_ASSIGN_OR_RETURN(FileDescriptor socket, start_connect(address));
  return add_link(
      {std::move(socket), options_.dialing_tls.create_client_session(route.endpoint.host)},
      route.endpoint, &route);
}

void PeerTransport::fail_route(Route& route) {
  route.backlog = {};
  route.activity_time = now_;
  if (std::exchange(route.has_failed, true)) {
    route.backoff.record_failure(now_);
  }
  unreported_disconnects_.emplace_back(route.endpoint, route.channel);
}

void PeerTransport::accept_link(AcceptedSocket accepted) {
  // Evicting the oldest keeps silent connections from locking out a real peer.
  if (unauthenticated_link_ids_.size() >
      std::min(kMaxUnauthenticatedLinkCount, options_.max_link_count / 4)) {
    close_link(links_.at(*unauthenticated_link_ids_.begin()));
  }
  const Status status =
      add_link({std::move(accepted.socket), options_.accepting_tls.create_server_session()},
               to_endpoint(accepted.remote_address), nullptr);
  if (!status) {
    warnings_.write_warning(now_, "refusing peers: " + status.get_error().message);
  }
}

Status PeerTransport::add_link(SocketStream stream, Endpoint remote_address, Route* dialed_route) {
  if (links_.size() >= options_.max_link_count) {
    return make_error("the descriptor limit (ulimit -n) allows only {} peer links", links_.size());
  }
  const uint64_t id = ++last_link_id_;
  const std::optional<PeerChannel> dialed_channel =
      dialed_route != nullptr ? std::optional(dialed_route->channel) : std::nullopt;
  PeerLink link(poller_, id, std::move(stream),
                PeerHandshake(options_.credentials, dialed_channel, generate_nonce()));
  SLOTKV_RETURN_IF_ERROR(link.start_polling());
  LinkEntry& entry =
      links_.emplace(id, LinkEntry{std::move(link), std::move(remote_address), dialed_route, now_})
          .first->second;
  if (dialed_route != nullptr) {
    dialed_route->link = &entry;
  } else {
    unauthenticated_link_ids_.insert(id);
  }
  schedule_flush(entry);
  schedule_timers(now_ + options_.handshake_timeout);
  return {};
}

void PeerTransport::detach_link(LinkEntry& entry) {
  Route* route = std::exchange(entry.route, nullptr);
  if (route == nullptr) {
    return;
  }
  route->link = nullptr;
  route->needs_new_link = false;
  if (route->channel == PeerChannel::kReplication) {
    const std::lock_guard lock(signal_mutex_);
    std::erase(signal_links_, &entry.link);
  }
}

void PeerTransport::close_link(LinkEntry& entry) {
  detach_link(entry);
  const uint64_t id = entry.link.get_id();
  unauthenticated_link_ids_.erase(id);
  links_.erase(id);
}

void PeerTransport::fail_link(LinkEntry& entry, const Error& error) {
  const PeerHandshake& handshake = entry.link.get_handshake();
  if (!handshake.is_complete()) {
    const bool was_proof_sent = handshake.is_dialer() && handshake.has_remote_hello();
    warnings_.write_warning(
        now_, format_text("handshake with peer {} failed: {}{}",
                          format_endpoint(entry.remote_address), error.message,
                          was_proof_sent ? " (it may have a different cluster secret)" : ""));
  }
  // The peer closes idle links too, which is no sign of a failure.
  const bool is_idle =
      handshake.is_complete() && now_ - entry.activity_time > options_.idle_timeout / 2;
  if (entry.route != nullptr && !is_idle) {
    fail_route(*entry.route);
  }
  close_link(entry);
}

void PeerTransport::serve_replication_links() {
  for (const auto& [endpoint, route] : routes_[static_cast<size_t>(PeerChannel::kReplication)]) {
    if (route.link != nullptr) {
      handle_link_event({{EventSource::kPeerLink, route.link->link.get_id()}, EPOLLIN | EPOLLOUT});
    }
  }
}

void PeerTransport::handle_link_event(const PollEvent& event) {
  const auto found = links_.find(event.token.id);
  if (found == links_.end()) {
    return;
  }
  LinkEntry& entry = found->second;
  if (entry.link.is_tls_handshake_pending() && std::exchange(has_advanced_tls_handshake_, true)) {
    return;  // The next poll reports it again.
  }
  if (event.is_readable() || event.is_broken()) {
    if (const Status status = receive_messages(entry); !status) {
      return fail_link(entry, status.get_error());
    }
  }
  if (event.is_writable()) {
    entry.link.mark_writable();
  }
  schedule_flush(entry);
}

Status PeerTransport::receive_messages(LinkEntry& entry) {
  PeerSession& session = entry.link.get_session();
  const size_t old_input_size = session.get_input().size();
  Status stream_status = entry.link.receive_input();
  const PeerHandshake& handshake = session.get_handshake();
  if (!handshake.is_complete()) {
    SLOTKV_RETURN_IF_ERROR(session.advance_handshake());
    if (!handshake.is_complete()) {
      return stream_status;
    }
    entry.link.enqueue_renewal();
    activate_link(entry);
  }
  while (true) {
    SLOTKV_ASSIGN_OR_RETURN(const std::optional<std::string_view> message, session.take_message());
    if (!message) {
      if (session.get_input().size() > old_input_size) {
        receiver_->handle_peer_progress(handshake.get_remote_endpoint(), handshake.get_channel());
      }
      return stream_status;
    }
    deliver_message(entry, *message);
  }
}

void PeerTransport::deliver_message(LinkEntry& entry, std::string_view message) {
  const Endpoint& sender = entry.link.get_handshake().get_remote_endpoint();
  const PeerChannel channel = entry.link.get_handshake().get_channel();
  if (!is_busy_signal(channel, message)) [[likely]] {
    return receiver_->handle_peer_message(sender, channel, message);
  }
  if (!std::exchange(entry.busy_deadline, now_ + kBusySignalLifetime)) {
    entry.link.set_peer_busy(true);
    schedule_timers(now_ + kBusySignalLifetime);
  }
  receiver_->handle_peer_busy(sender);
}

// A peer dials only if it has no link, so an accepted link normally supersedes the present one,
// which is dead. If both nodes dial at once, both choose the link of the lower endpoint.
void PeerTransport::activate_link(LinkEntry& entry) {
  const PeerHandshake& handshake = entry.link.get_handshake();
  if (!handshake.is_dialer()) {
    unauthenticated_link_ids_.erase(entry.link.get_id());
    Route& route = get_route(handshake.get_remote_endpoint(), handshake.get_channel());
    if (LinkEntry* previous = route.link) {
      if (wins_simultaneous_dial(*previous)) {
        return;
      }
      detach_link(*previous);
      if (!previous->link.get_handshake().has_remote_hello()) {
        close_link(*previous);  // It has sent no proof, so the peer cannot have chosen it.
      }
    }
    route.link = &entry;
    entry.route = &route;
  } else if (handshake.get_remote_endpoint() != entry.remote_address) {
    entry.redial_time = now_ + kAliasLinkLifetime;
    schedule_timers(entry.redial_time);
  }
  if (entry.route != nullptr) {
    entry.link.get_session().get_output().append(
        std::exchange(entry.route->backlog, {}).get_view());
    entry.route->has_failed = false;
    entry.route->backoff.clear_failures();
    if (entry.route->channel == PeerChannel::kReplication) {
      const std::lock_guard lock(signal_mutex_);
      signal_links_.push_back(&entry.link);
    }
  }
}

bool PeerTransport::wins_simultaneous_dial(const LinkEntry& entry) const {
  const PeerHandshake& handshake = entry.link.get_handshake();
  return handshake.is_dialer() && handshake.has_remote_hello() &&
         now_ - entry.start_time < options_.handshake_timeout &&
         options_.credentials.endpoint < handshake.get_remote_endpoint();
}

void PeerTransport::schedule_flush(LinkEntry& entry) {
  entry.activity_time = now_;
  if (!std::exchange(entry.is_flush_scheduled, true)) {
    unflushed_link_ids_.push_back(entry.link.get_id());
  }
}

void PeerTransport::run_busy_timer(LinkEntry& entry) {
  if (!entry.busy_deadline) {
    return;
  }
  if (now_ < *entry.busy_deadline) {
    return schedule_timers(*entry.busy_deadline);
  }
  entry.busy_deadline.reset();
  entry.link.set_peer_busy(false);
}

void PeerTransport::replace_secrets(std::string cluster_secret, std::string accepted_secret) {
  const std::lock_guard lock(secret_mutex_);
  new_secrets_ = {std::move(cluster_secret), std::move(accepted_secret)};
  has_new_secrets_ = true;
}

void PeerTransport::adopt_new_secrets() {
  const std::lock_guard lock(secret_mutex_);
  std::tie(options_.credentials.cluster_secret, options_.credentials.accepted_secret) =
      new_secrets_;
  has_new_secrets_ = false;
  for (auto& [id, entry] : links_) {
    if (entry.link.enqueue_renewal()) {
      schedule_flush(entry);
    }
  }
  withdrawal_time_ = std::min(withdrawal_time_, now_ + kWithdrawalInterval);
  schedule_timers(withdrawal_time_);
}

void PeerTransport::close_withdrawn_links() {
  constexpr size_t kClosedLinkDivisor = 4;
  if (now_ >= withdrawal_time_) {
    std::vector<LinkEntry*> entries;
    for (auto next = links_.begin(); next != links_.end();) {
      LinkEntry& entry = (next++)->second;
      if (entry.is_replaced) {
        fail_link(entry, Error{kWithdrawalReason});
      } else if (entry.link.get_handshake().is_secret_withdrawn()) {
        entries.push_back(&entry);
      }
    }
    // A running handshake may yet complete with the secret of its start.
    const bool is_finished = entries.empty() && std::ranges::all_of(links_, [](const auto& entry) {
                               return entry.second.link.get_handshake().is_complete();
                             });
    withdrawal_time_ = is_finished ? MonotonicTime::max() : now_ + kWithdrawalInterval;
    std::ranges::partition(entries, [](const LinkEntry* entry) {
      return entry->link.get_handshake().get_channel() != PeerChannel::kReplication;
    });
    const size_t count = std::max<size_t>(entries.size() / kClosedLinkDivisor, 1);
    for (LinkEntry* entry : entries | std::views::take(count)) {
      withdraw_link(*entry);
    }
  }
  schedule_timers(withdrawal_time_);
}

void PeerTransport::withdraw_link(LinkEntry& entry) {
  log_info("closing the link to {}: {}", format_endpoint(entry.remote_address), kWithdrawalReason);
  if (entry.link.get_handshake().get_channel() != PeerChannel::kReplication) {
    return fail_link(entry, Error{kWithdrawalReason});
  }
  // A replica takes a disconnect for the death of its primary. Neither end reports one for a
  // superseded link.
  if (entry.route != nullptr) {
    entry.route->needs_new_link = true;
    entry.activity_time = now_;
  }
  entry.is_replaced = true;
}

void PeerTransport::run_link_timers() {
  for (auto next = links_.begin(); next != links_.end();) {
    LinkEntry& entry = (next++)->second;
    run_busy_timer(entry);
    now_ < entry.redial_time ? schedule_timers(entry.redial_time) : detach_link(entry);
    const bool is_authenticated = entry.link.get_handshake().is_complete();
    const Duration idle_timeout =
        entry.route != nullptr ? options_.idle_timeout : options_.handshake_timeout;
    const MonotonicTime deadline = is_authenticated ? entry.activity_time + idle_timeout
                                                    : entry.start_time + options_.handshake_timeout;
    if (now_ < deadline) {
      entry.link.release_memory();
      schedule_timers(deadline);
    } else if (is_authenticated) {
      close_link(entry);
    } else {
      fail_link(entry, make_error("timeout after {} ms", options_.handshake_timeout / 1ms));
    }
  }
}

void PeerTransport::run_route_timers() {
  for (std::map<Endpoint, Route>& routes : routes_) {
    std::erase_if(routes, [&](const auto& entry) {
      const Route& route = entry.second;
      return route.link == nullptr && route.backlog.empty() &&
             now_ - route.activity_time > kSweepInterval;
    });
    for (auto& [endpoint, route] : routes) {
      if (!route.needs_new_link && (route.link != nullptr || route.backlog.empty())) {
        continue;
      }
      if (now_ < route.backoff.get_retry_time()) {
        schedule_timers(route.backoff.get_retry_time());
      } else {
        dial_route(route);
      }
    }
  }
}

}  // namespace slotkv
