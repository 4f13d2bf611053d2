// The part of PeerTransport that opens, selects and closes links.

#include <algorithm>

#include "runtime/network/peer_transport.h"

namespace slotkv {
namespace {

constexpr Duration kResolverPollInterval = 2ms;
constexpr size_t kMaxUnauthenticatedLinkCount = 512;
constexpr Duration kAliasLifetime = 2s;
// The number of concurrent dials to one host and channel that a waiting route tolerates doubles
// with each such interval.
constexpr Duration kDialDoublingInterval = 25ms;

// These channels address members by their announced endpoints, so an alias is an outdated DNS
// record. An empty node that received their messages would adopt the member's identity.
bool is_member_channel(PeerChannel channel) {
  return channel == PeerChannel::kReplication || channel == PeerChannel::kSnapshot;
}

}  // namespace

void PeerTransport::run_dials() {
  dial_time_ = MonotonicTime::max();
  for (PeerRoute* route : router_.collect_waiting_routes()) {
    if (!route->wait_start_time) {
      continue;  // A dial in this loop has failed.
    }
    if (now_ < *route->wait_start_time) {
      schedule_dials(*route->wait_start_time);
    } else if (!defer_dial(*route)) {
      dial_route(*route);
    }
  }
}

// A dial in progress may reach the server of any other port of its host, and then serves the routes
// to that port too. It may also hang, so it delays them only briefly. A handshake takes
// several iterations, so the dials also at most double in each, however long it has taken.
bool PeerTransport::defer_dial(const PeerRoute& route) {
  uint64_t dial_count = 0;
  uint64_t new_dial_count = 0;
  for (const PeerLinkEntry* entry : dialed_links_) {
    if (entry->get_channel() == route.channel &&
        entry->remote_address.host == route.endpoint.host) {
      if (entry->remote_address.port == route.endpoint.port) {
        return true;
      }
      ++dial_count;
      new_dial_count += entry->start_time == now_ ? 1 : 0;
    }
  }
  const MonotonicTime dial_time =
      *route.wait_start_time + static_cast<int>(std::bit_width(dial_count)) * kDialDoublingInterval;
  if (now_ >= dial_time && 2 * new_dial_count <= dial_count) {
    return false;
  }
  schedule_dials(std::max<MonotonicTime>(dial_time, now_ + 1ms));
  return true;
}

void PeerTransport::dial_route(PeerRoute& route) {
  const std::optional<Result<SocketAddress>> address = resolver_.poll_address(route.endpoint, now_);
  if (!address) {
    return schedule_dials(now_ + kResolverPollInterval);
  }
  const Status status = *address ? connect_route(route, **address) : address->get_error();
  if (!status) {
    warnings_.write_warning(
        now_, format_text("cannot connect to peer {}: {}", format_endpoint(route.endpoint),
                          status.get_error().message));
    fail_dial(route.endpoint, route.channel);
  }
}

Status PeerTransport::connect_route(PeerRoute& route, const SocketAddress& address) {
  SLOTKV_ASSIGN_OR_RETURN(FileDescriptor socket, start_connect(address));
  return add_link(
      {std::move(socket), options_.dialing_tls.create_client_session(route.endpoint.host)},
      route.node, route.endpoint, route.channel);
}

std::vector<PeerRoute*> PeerTransport::find_waiting_routes(const Endpoint& endpoint,
                                                           PeerChannel channel) {
  std::vector<PeerRoute*> routes = router_.collect_waiting_routes();
  std::erase_if(routes, [&](const PeerRoute* route) {
    return route->channel != channel || route->endpoint != endpoint;
  });
  return routes;
}

void PeerTransport::fail_dial(const Endpoint& endpoint, PeerChannel channel) {
  for (PeerRoute* route : find_waiting_routes(endpoint, channel)) {
    if (now_ >= *route->wait_start_time) {
      router_.fail_route(*route);
    }
  }
}

void PeerTransport::accept_links(uint64_t node_index) {
  PeerPort* node = router_.find_node(node_index);
  if (node == nullptr) {
    return;
  }
  node->listener_.accept_connections(now_, [&](AcceptedSocket accepted) {
    // Evicting the oldest keeps silent connections from locking out a real peer.
    if (accepted_link_ids_.size() >
        std::min(kMaxUnauthenticatedLinkCount, options_.max_link_count / 4)) {
      close_link(links_.at(*accepted_link_ids_.begin()));
    }
    const Status status =
        add_link({std::move(accepted.socket), options_.accepting_tls.create_server_session()},
                 *node, to_endpoint(accepted.remote_address), std::nullopt);
    if (!status) {
      warnings_.write_warning(now_, "refusing peers: " + status.get_error().message);
    }
  });
  schedule_timers(node->listener_.get_next_wakeup());
}

Status PeerTransport::add_link(SocketStream stream, PeerPort& node, Endpoint remote_address,
                               std::optional<PeerChannel> dialed_channel) {
  if (links_.size() >= options_.max_link_count) {
    return make_error("the descriptor limit (ulimit -n) allows only {} peer links", links_.size());
  }
  const uint64_t id = ++last_link_id_;
  PeerLink link(
      poller_, id, std::move(stream),
      PeerHandshake(options_.credentials, node.endpoint_, dialed_channel, generate_nonce()));
  SLOTKV_RETURN_IF_ERROR(link.start_polling());
  PeerLinkEntry& entry =
      links_.emplace(id, PeerLinkEntry{std::move(link), std::move(remote_address), &node, now_})
          .first->second;
  if (dialed_channel) {
    dialed_links_.push_back(&entry);
  } else {
    accepted_link_ids_.insert(id);
  }
  router_.schedule_flush(entry);
  schedule_timers(now_ + options_.handshake_timeout);
  return {};
}

// A peer dials only if it has no link, so a new link normally supersedes the present one, which is
// dead. If both nodes dial at once, both choose the link of the lower endpoint.
void PeerTransport::select_plain_link(PeerLinkEntry& entry) {
  const Endpoint& peer = entry.link.get_handshake().get_remote_endpoint();
  if (entry.is_dialer() && peer != entry.remote_address) {
    return;
  }
  PeerRoute& route = router_.use_route(*entry.node, peer, entry.get_channel());
  if (PeerLinkEntry* previous = route.link; previous != nullptr && previous->is_shared()) {
    router_.remove_remote_node(*previous, peer);  // The node now runs an older program.
  } else if (previous != nullptr) {
    if (previous->is_dialer() != entry.is_dialer() && !previous->is_replaced &&
        now_ - previous->start_time < options_.handshake_timeout &&
        previous->is_dialer() == (entry.node->endpoint_ < peer)) {
      return supersede_link(entry);
    }
    supersede_link(*previous);
  }
  router_.attach_route(route, entry, 0);
}

void PeerTransport::select_shared_link(PeerLinkEntry& entry, const ServerGreeting& greeting) {
  entry.node = nullptr;
  entry.remote_server_id = greeting.server_id;
  link_clock_ = std::max(link_clock_, greeting.link_clock);
  if (!entry.is_dialer()) {
    entry.rank = {greeting.link_clock, greeting.server_id};
  }
  if (greeting.server_id == server_id_) {
    return supersede_link(entry);  // An alias has led to this server.
  }
  for (auto& [id, other] : links_) {
    if (other.is_active && other.is_shared() && !other.is_superseded &&
        other.remote_server_id == greeting.server_id &&
        other.get_channel() == entry.get_channel()) {
      return supersede_link(other.rank < entry.rank ? other : entry);
    }
  }
}

void PeerTransport::supersede_link(PeerLinkEntry& entry) {
  entry.is_superseded = true;
  stop_busy_signals(entry);
  router_.release_routes(entry);
  schedule_timers(now_ + options_.handshake_timeout);
}

void PeerTransport::activate_link(PeerLinkEntry& entry) {
  entry.is_active = true;
  accepted_link_ids_.erase(entry.link.get_id());
  if (std::erase(dialed_links_, &entry) > 0) {
    attach_alias_routes(entry);
    schedule_dials(now_);
  }
  if (entry.get_channel() == PeerChannel::kReplication && !entry.is_superseded) {
    const std::lock_guard lock(signal_mutex_);
    signal_links_.push_back(&entry.link);
  }
}

void PeerTransport::attach_alias_routes(PeerLinkEntry& entry) {
  const Endpoint& peer = entry.link.get_handshake().get_remote_endpoint();
  if (peer == entry.remote_address) {
    return;
  }
  const std::optional<PeerIndex> index =
      entry.is_shared() ? entry.reader->find_node_index(peer) : PeerIndex{0};
  for (PeerRoute* route : find_waiting_routes(entry.remote_address, entry.get_channel())) {
    if (is_member_channel(route->channel)) {
      warnings_.write_warning(
          now_, format_text("cannot connect to peer {}: the node at its address announces {}",
                            format_endpoint(route->endpoint), format_endpoint(peer)));
      router_.fail_route(*route);
      route->backoff.set_delay(now_, kAliasLifetime);  // Each dial may replace a link in use.
    } else if (index && (entry.is_shared() || &route->node == entry.node)) {
      router_.attach_route(*route, entry, *index);
      route->alias_deadline = now_ + kAliasLifetime;
    }
  }
}

void PeerTransport::stop_busy_signals(PeerLinkEntry& entry) {
  if (entry.is_active && entry.get_channel() == PeerChannel::kReplication) {
    const std::lock_guard lock(signal_mutex_);
    std::erase(signal_links_, &entry.link);
  }
}

void PeerTransport::close_link(PeerLinkEntry& entry) {
  stop_busy_signals(entry);
  router_.release_routes(entry);
  if (std::erase(dialed_links_, &entry) > 0) {
    schedule_dials(now_);
  }
  const uint64_t id = entry.link.get_id();
  accepted_link_ids_.erase(id);
  links_.erase(id);
}

void PeerTransport::fail_link(PeerLinkEntry& entry, const Error& error) {
  const PeerHandshake& handshake = entry.link.get_handshake();
  if (!handshake.is_complete()) {
    const bool was_proof_sent = handshake.is_dialer() && handshake.has_remote_hello();
    warnings_.write_warning(
        now_, format_text("handshake with peer {} failed: {}{}",
                          format_endpoint(entry.remote_address), error.message,
                          was_proof_sent ? " (it may have a different cluster secret)" : ""));
  }
  router_.remove_remote_nodes(entry);
  router_.fail_routes(entry);
  if (!entry.is_active && entry.is_dialer()) {
    fail_dial(entry.remote_address, entry.get_channel());
  }
  close_link(entry);
}

}  // namespace slotkv
