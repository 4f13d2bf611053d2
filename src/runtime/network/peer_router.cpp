#include "runtime/network/peer_router.h"

#include <algorithm>

#include "util/byte_codec.h"
#include "util/byte_parts.h"

namespace slotkv {
namespace {

// A shared link with this much unsent output is congested: messages then wait in the queues of
// their routes, which take turns. It is also the size of a turn.
constexpr size_t kCongestionBytes = 256 * kKiB;
// A congested link serves a queue of at most this size next.
constexpr size_t kMaxPriorityBytes = 4 * kKiB;
constexpr size_t kMaxFlushBytes = 4 * kMiB;
constexpr Duration kUnusedRouteLifetime = 5s;

std::string_view get_first_message(const ByteBuffer& queue) {
  return queue.get_view().substr(sizeof(uint32_t), load_fixed<uint32_t>(queue.get_view().data()));
}

// Servers with many nodes have a route for each pair of them, so these take constant time.
void insert_route(std::vector<PeerRoute*>& routes, PeerRoute& route, size_t PeerRoute::* position) {
  route.*position = routes.size();
  routes.push_back(&route);
}

void erase_route(std::vector<PeerRoute*>& routes, PeerRoute& route, size_t PeerRoute::* position) {
  if (const size_t index = route.*position; index < routes.size() && routes[index] == &route) {
    routes[index] = routes.back();
    routes[index]->*position = index;
    routes.pop_back();
  }
}

// The caller must detach each of the returned routes.
std::vector<PeerRoute*> take_routes(PeerLinkEntry& entry) {
  entry.queued_routes.clear();
  return std::exchange(entry.routes, {});
}

}  // namespace

void PeerPort::send_parts(const Endpoint& recipient, PeerChannel channel,
                          std::span<const std::string_view> parts) {
  router_.send_parts(*this, recipient, channel, parts);
}

std::optional<FormatVersion> PeerPort::find_peer_version(const Endpoint& peer) const {
  return router_.find_peer_version(*this, peer);
}

bool PeerPort::is_link_shared(const Endpoint& peer) const { return router_.is_link_shared(peer); }

void PeerRouter::skip_idle_time(Duration pause) {
  for_each_route([&](PeerRoute& route) { route.activity_time += pause; });
}

PeerPort& PeerRouter::add_node(Poller& poller, Endpoint endpoint, FileDescriptor socket) {
  SLOTKV_CHECK(nodes_.size() < kPeerIndexCount);
  // An index is reused as late as possible, since frames for its last node may be in flight.
  PeerIndex index = 0;
  do {
    index = std::exchange(next_index_, (next_index_ + 1) % kPeerIndexCount);
  } while (nodes_.contains(index));
  Listener listener(poller, EventSource::kPeerListener, std::move(socket), index);
  return *(nodes_[index] =
               std::make_unique<PeerPort>(*this, index, std::move(endpoint), std::move(listener)));
}

void PeerRouter::start_node(PeerPort& node, PeerReceiver& receiver) {
  node.receiver_ = &receiver;
  started_nodes_[node.endpoint_] = &node;
  // The node may have moved here from a server whose removal frame is still in flight.
  for (const auto& index : routes_by_endpoint_) {
    if (const auto routes = index.find(node.endpoint_); routes != index.end()) {
      for (PeerRoute* route : routes->second) {
        if (route->link != nullptr) {
          disconnect_route(*route);
        }
      }
    }
  }
  has_dial_request_ = true;
}

void PeerRouter::remove_node(PeerPort& node) {
  for_each_route([&](PeerRoute& route) {
    if (&route.node == &node) {
      detach_route(route);
      end_wait(route);
      unindex_route(route);
    } else if (route.local_peer == &node) {
      disconnect_route(route);
    }
  });
  std::erase_if(disconnects_, [&](const Disconnect& entry) { return entry.node == &node; });
  erase_if(started_nodes_, [&](const auto& entry) { return entry.second == &node; });
  nodes_.erase(PeerIndex{node.index_});
}

std::vector<AnnouncedNode> PeerRouter::list_started_nodes() const {
  std::vector<AnnouncedNode> nodes;
  for (const auto& [endpoint, node] : started_nodes_) {
    nodes.push_back({node->index_, endpoint});
  }
  return nodes;
}

void PeerRouter::send_parts(PeerPort& node, const Endpoint& recipient, PeerChannel channel,
                            std::span<const std::string_view> parts) {
  PeerRoute& route = use_route(node, recipient, channel);
  if (!send_on_route(route, parts)) [[unlikely]] {
    const size_t link_bytes = route.link == nullptr ? 0 : route.link->link.count_queued_bytes();
    warnings_.write_warning(
        now_, format_text("dropping messages to peer {}: queued_bytes={}",
                          format_endpoint(recipient), route.queue.size() + link_bytes));
  }
}

bool PeerRouter::send_on_route(PeerRoute& route, std::span<const std::string_view> parts) {
  const bool was_queue_empty = route.queue.empty();
  if (PeerLinkEntry* entry = route.link) [[likely]] {
    schedule_flush(*entry);
    if (!entry->is_shared()) {
      return entry->link.send_message({}, parts);
    }
    const auto header = encode_message_header({route.node.index_, route.remote_index});
    if (was_queue_empty && count_part_bytes(parts) <= kMaxUnfragmentedBytes &&
        entry->link.send_message({header.data(), header.size()}, parts, kCongestionBytes)) {
      return true;
    }
  }
  if (!enqueue_frame(route.queue, parts)) {
    return false;
  }
  if (was_queue_empty) {
    schedule_queue(route);
  }
  return true;
}

void PeerRouter::schedule_queue(PeerRoute& route) {
  if (route.local_peer != nullptr) {
    local_routes_.push_back(&route);
  } else if (route.link == nullptr) {
    request_dial(route);
  } else if (route.queue.size() <= kMaxPriorityBytes) {
    route.link->queued_routes.push_front(&route);
  } else {
    route.link->queued_routes.push_back(&route);
  }
}

std::optional<FormatVersion> PeerRouter::find_peer_version(const PeerPort& node,
                                                           const Endpoint& peer) const {
  for (size_t channel = 0; channel < kPeerChannelCount; ++channel) {
    if (const auto remote = directories_[channel].find(peer);
        remote != directories_[channel].end()) {
      return remote->second.link->link.get_handshake().get_common_version();
    }
    if (const auto route = node.routes_[channel].find(peer);
        route != node.routes_[channel].end() && route->second->link != nullptr) {
      return route->second->link->link.get_handshake().get_common_version();
    }
  }
  return started_nodes_.contains(peer) ? std::optional(format_version_) : std::nullopt;
}

PeerRoute& PeerRouter::get_route(PeerPort& node, const Endpoint& peer, PeerChannel channel) {
  if (channel == PeerChannel::kReplication) {
    for (PeerRoute* route : node.recent_routes_) {
      if (route != nullptr && route->endpoint.port == peer.port &&
          route->endpoint.host == peer.host) {
        return *route;
      }
    }
  }
  std::unique_ptr<PeerRoute>& route = node.routes_[static_cast<size_t>(channel)][peer];
  if (route == nullptr) [[unlikely]] {
    route =
        std::make_unique<PeerRoute>(PeerRoute{.node = node, .endpoint = peer, .channel = channel});
    insert_route(routes_by_endpoint_[static_cast<size_t>(channel)][peer], *route,
                 &PeerRoute::endpoint_position);
  }
  if (channel == PeerChannel::kReplication) {
    node.recent_routes_ = {route.get(), node.recent_routes_.front()};
  }
  return *route;
}

void PeerRouter::unindex_route(PeerRoute& route) {
  auto& index = routes_by_endpoint_[static_cast<size_t>(route.channel)];
  const auto routes = index.find(route.endpoint);
  erase_route(routes->second, route, &PeerRoute::endpoint_position);
  if (routes->second.empty()) {
    index.erase(routes);
  }
}

PeerRoute& PeerRouter::use_route(PeerPort& node, const Endpoint& peer, PeerChannel channel) {
  PeerRoute& route = get_route(node, peer, channel);
  route.activity_time = now_;
  if (now_ >= route.alias_deadline && route.queue.empty()) [[unlikely]] {
    detach_route(route);
  }
  if (route.link == nullptr) {
    resolve_route(route);
  }
  return route;
}

void PeerRouter::resolve_route(PeerRoute& route) {
  if (route.local_peer != nullptr || route.node.receiver_ == nullptr) {
    return;
  }
  const EndpointMap<RemoteNode>& directory = get_directory(route.channel);
  if (const auto local = started_nodes_.find(route.endpoint); local != started_nodes_.end()) {
    end_wait(route);
    route.local_peer = local->second;
    if (!route.queue.empty()) {
      schedule_queue(route);
    }
  } else if (const auto remote = directory.find(route.endpoint); remote != directory.end()) {
    attach_route(route, *remote->second.link, remote->second.index);
  }
}

void PeerRouter::add_remote_node(PeerLinkEntry& entry, const AnnouncedNode& node) {
  EndpointMap<RemoteNode>& directory = get_directory(entry.get_channel());
  if (const auto previous = directory.find(node.endpoint); previous != directory.end()) {
    // Two servers cannot listen on one port, so the node has left the other.
    remove_remote_node(*previous->second.link, node.endpoint);
  }
  directory[node.endpoint] = {&entry, node.index};
  // Existing routes attach at once, so that they are told of busy signals and of a disconnect.
  const auto& index = routes_by_endpoint_[static_cast<size_t>(entry.get_channel())];
  if (const auto routes = index.find(node.endpoint); routes != index.end()) {
    for (PeerRoute* route : routes->second) {
      if (route->link != nullptr) {  // A plain link of an earlier run, or an alias.
        detach_route(*route);
      }
      resolve_route(*route);
    }
  }
}

void PeerRouter::remove_remote_node(PeerLinkEntry& entry, const Endpoint& endpoint) {
  EndpointMap<RemoteNode>& directory = get_directory(entry.get_channel());
  if (const auto remote = directory.find(endpoint);
      remote != directory.end() && remote->second.link == &entry) {
    directory.erase(remote);
  }
  const std::optional<PeerIndex> index = entry.reader->find_node_index(endpoint);
  for (PeerRoute* route : std::vector(entry.routes)) {
    if (route->remote_index == index) {
      disconnect_route(*route);
    }
  }
}

void PeerRouter::remove_remote_nodes(const PeerLinkEntry& entry) {
  if (entry.is_shared()) {
    erase_if(get_directory(entry.get_channel()),
             [&](const auto& remote) { return remote.second.link == &entry; });
  }
}

void PeerRouter::attach_route(PeerRoute& route, PeerLinkEntry& entry, PeerIndex remote_index) {
  detach_route(route);
  end_wait(route);
  route.link = &entry;
  route.remote_index = remote_index;
  route.has_failed = false;
  route.backoff.clear_failures();
  insert_route(entry.routes, route, &PeerRoute::link_position);
  if (route.queue.empty()) {
    return;
  }
  schedule_flush(entry);
  if (entry.is_shared()) {
    schedule_queue(route);
  } else {
    entry.link.enqueue_frames(std::exchange(route.queue, {}).get_view());
  }
}

void PeerRouter::detach_route(PeerRoute& route) {
  if (PeerLinkEntry* entry = std::exchange(route.link, nullptr)) {
    erase_route(entry->routes, route, &PeerRoute::link_position);
    std::erase(entry->queued_routes, &route);
  } else if (std::exchange(route.local_peer, nullptr) != nullptr) {
    std::erase(local_routes_, &route);
  }
  route.fragment_offset = 0;
  route.alias_deadline = MonotonicTime::max();
}

void PeerRouter::release_routes(PeerLinkEntry& entry) {
  remove_remote_nodes(entry);
  for (PeerRoute* route : take_routes(entry)) {
    detach_route(*route);
    end_wait(*route);
    if (!route->queue.empty()) {
      request_dial(*route);
    }
  }
}

void PeerRouter::fail_route(PeerRoute& route) {
  detach_route(route);
  end_wait(route);
  route.queue = {};
  route.activity_time = now_;
  if (std::exchange(route.has_failed, true)) {
    route.backoff.record_failure(now_);
  }
  disconnects_.push_back({&route.node, route.endpoint, route.channel});
}

void PeerRouter::disconnect_route(PeerRoute& route) {
  // The peer closes idle links too, which is no sign of a failure.
  const bool is_unused = route.queue.empty() && (now_ - route.activity_time > idle_timeout_ / 2 ||
                                                 now_ >= route.alias_deadline);
  if (!is_unused) {
    return fail_route(route);
  }
  detach_route(route);
  end_wait(route);
}

void PeerRouter::fail_routes(PeerLinkEntry& entry) {
  for (PeerRoute* route : take_routes(entry)) {
    disconnect_route(*route);
  }
}

void PeerRouter::request_dial(PeerRoute& route) {
  if (!route.wait_start_time) {
    route.wait_start_time = std::max(now_, route.backoff.get_retry_time());
    insert_route(waiting_routes_, route, &PeerRoute::wait_position);
    has_dial_request_ = true;
  }
}

void PeerRouter::end_wait(PeerRoute& route) {
  if (std::exchange(route.wait_start_time, std::nullopt)) {
    erase_route(waiting_routes_, route, &PeerRoute::wait_position);
  }
}

std::vector<PeerRoute*> PeerRouter::collect_waiting_routes() {
  std::vector<PeerRoute*> routes = waiting_routes_;
  std::erase_if(routes, [this](PeerRoute* route) {
    if (route->link == nullptr) {
      resolve_route(*route);
    }
    return !route->wait_start_time || route->node.receiver_ == nullptr;
  });
  return routes;
}

void PeerRouter::schedule_flush(PeerLinkEntry& entry) {
  entry.activity_time = now_;
  if (!std::exchange(entry.is_flush_scheduled, true)) {
    unflushed_link_ids_.push_back(entry.link.get_id());
  }
}

Result<bool> PeerRouter::flush_link(PeerLinkEntry& entry) {
  std::deque<PeerRoute*>& routes = entry.queued_routes;
  size_t flushed_bytes = 0;
  while (true) {
    while (!routes.empty() && flushed_bytes < kMaxFlushBytes &&
           entry.link.count_queued_bytes() < kCongestionBytes) {
      PeerRoute& route = *routes.front();
      routes.pop_front();
      flushed_bytes += send_queued_frames(route);
      if (!route.queue.empty()) {
        routes.push_back(&route);
      }
    }
    SLOTKV_RETURN_IF_ERROR(entry.link.send_output());
    if (routes.empty() || entry.link.count_queued_bytes() > 0) {
      return false;
    }
    if (flushed_bytes >= kMaxFlushBytes) {
      return true;
    }
  }
}

size_t PeerRouter::send_queued_frames(PeerRoute& route) {
  const PeerPair pair = {route.node.index_, route.remote_index};
  size_t sent_bytes = 0;
  const auto send_frame = [&](const auto& header, std::string_view payload) {
    route.link->link.send_message({header.data(), header.size()}, {&payload, 1});
    route.fragment_offset += payload.size();
    sent_bytes += header.size() + payload.size();
  };
  while (!route.queue.empty() && sent_bytes < kCongestionBytes) {
    const std::string_view message = get_first_message(route.queue);
    if (message.size() <= kMaxUnfragmentedBytes) {
      send_frame(encode_message_header(pair), message);
    } else {
      send_frame(encode_fragment_header(pair, message.size(), route.fragment_offset),
                 message.substr(route.fragment_offset, kFragmentBytes));
    }
    if (route.fragment_offset == message.size()) {
      route.fragment_offset = 0;
      route.queue.consume_front(sizeof(uint32_t) + message.size());
    }
  }
  return sent_bytes;
}

void PeerRouter::deliver_local_messages() {
  delivered_routes_.swap(local_routes_);
  for (PeerRoute* route : delivered_routes_) {
    PeerPort& recipient = *route->local_peer;
    use_route(recipient, route->node.endpoint_, route->channel);
    delivered_frames_.swap(route->queue);
    while (!delivered_frames_.empty()) {
      const std::string_view message = get_first_message(delivered_frames_);
      recipient.receiver_->handle_peer_message(route->node.endpoint_, route->channel, message);
      delivered_frames_.consume_front(sizeof(uint32_t) + message.size());
    }
  }
  delivered_routes_.clear();
}

void PeerRouter::deliver_busy_signal(PeerLinkEntry& entry) {
  for (PeerRoute* route : std::vector(entry.routes)) {  // A receiver may send, which adds routes.
    route->activity_time = now_;
    route->node.receiver_->handle_peer_busy(route->endpoint);
  }
}

void PeerRouter::report_disconnects() {
  if (disconnects_.empty()) [[likely]] {
    return;
  }
  for (const Disconnect& disconnect : std::exchange(disconnects_, {})) {
    disconnect.node->receiver_->handle_peer_disconnect(disconnect.peer, disconnect.channel);
  }
}

void PeerRouter::sweep_routes() {
  delivered_frames_.shrink_to_fit();
  for (const auto& [index, node] : nodes_) {
    node->recent_routes_ = {};
    for (auto& routes : node->routes_) {
      erase_if(routes, [this](const auto& entry) {
        PeerRoute& route = *entry.second;
        if (!route.queue.empty() || route.wait_start_time) {
          return false;
        }
        route.queue.shrink_to_fit();
        const Duration idle_time = now_ - route.activity_time;
        if (idle_time > idle_timeout_ || now_ >= route.alias_deadline) {
          detach_route(route);
        }
        const bool is_unused = route.link == nullptr && route.local_peer == nullptr &&
                               idle_time > kUnusedRouteLifetime;
        if (is_unused) {
          unindex_route(route);
        }
        return is_unused;
      });
    }
  }
}

void PeerRouter::for_each_route(const std::function<void(PeerRoute&)>& visit) {
  for (const auto& [index, node] : nodes_) {
    for (const auto& routes : node->routes_) {
      for (const auto& [endpoint, route] : routes) {
        visit(*route);
      }
    }
  }
}

}  // namespace slotkv
