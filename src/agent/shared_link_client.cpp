#include "agent/shared_link_client.h"

#include <algorithm>

#include "util/byte_parts.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// A broken route is left well before the election timeout.
constexpr Duration kProbeInterval = 50ms;
constexpr Duration kReceiveTimeout = 125ms;
constexpr Duration kAnnouncementInterval = 200ms;
constexpr Duration kAnnouncementLifetime = 500ms;
constexpr Duration kBypassDuration = 200ms;
constexpr Duration kUnusedRouteTimeout = 1s;

// A replication message starts with its shard ID, which is never zero.
constexpr std::string_view kAnnouncementPrefix("\0\0\0\0\0\0\0\0", 8);

struct RouteAnnouncement {
  std::optional<Endpoint> agent_endpoint;  // Absent once the sender has stopped sharing.
  bool is_receiving = false;               // Messages of the recipient arrive through that agent.
};

}  // namespace

SharedLinkClient::SharedLinkClient(AgentChannel& channel, PeerSender& own_links,
                                   const Endpoint& own_endpoint)
    : channel_(channel), own_links_(own_links), encoded_endpoint_(encode_value(own_endpoint)) {}

const SharedLinkClient::Route* SharedLinkClient::find_route(const Endpoint& peer) const {
  const auto route = std::ranges::find(routes_, peer, &Route::peer);
  return route == routes_.end() ? nullptr : &*route;
}

SharedLinkClient::Route& SharedLinkClient::get_route(const Endpoint& peer) {
  const auto route = std::ranges::find(routes_, peer, &Route::peer);
  return route != routes_.end()
             ? *route
             : routes_.emplace_back(
                   Route{.peer = peer, .encoded_peer = encode_value(peer), .last_use_time = now_});
}

bool SharedLinkClient::is_usable(const Route& route) const {
  return channel_.is_sharing && now_ < route.usable_until && now_ >= route.bypass_until;
}

bool SharedLinkClient::is_link_shared(const Endpoint& peer) const {
  const Route* route = find_route(peer);
  return route != nullptr && is_usable(*route);
}

bool SharedLinkClient::write_message(NodeRequest kind, const Route& route,
                                     std::span<const std::string_view> parts) {
  parts_ = {{reinterpret_cast<const char*>(&kind), 1}, route.envelope};
  parts_.insert(parts_.end(), parts.begin(), parts.end());
  return channel_.attachment->output.write_message(parts_);
}

void SharedLinkClient::send_parts(const Endpoint& recipient, PeerChannel channel,
                                  std::span<const std::string_view> parts) {
  if (channel_.is_sharing && channel == PeerChannel::kReplication) {
    Route& route = get_route(recipient);
    route.last_use_time = now_;
    const bool is_small = count_part_bytes(parts) <= kMaxSharedMessageBytes;
    if (is_small && is_usable(route) && write_message(NodeRequest::kSend, route, parts)) {
      ++channel_.statistics.shared_message_count;
      return;
    }
    if (!is_small || is_usable(route)) {
      route.bypass_until = now_ + kBypassDuration;
    }
  }
  own_links_.send_parts(recipient, channel, parts);
}

void SharedLinkClient::send_after_write(const Endpoint& recipient, std::string_view message) {
  Route& route = get_route(recipient);
  SLOTKV_CHECK(is_usable(route));
  route.last_use_time = now_;
  if (write_message(NodeRequest::kSendAfterSync, route, {&message, 1})) {
    ++channel_.statistics.shared_message_count;
    ++channel_.statistics.held_message_count;
  } else {
    route.bypass_until = now_ + kBypassDuration;
  }
}

bool SharedLinkClient::handle_announcement(const Endpoint& sender, PeerChannel channel,
                                           std::string_view message) {
  if (channel != PeerChannel::kReplication || !message.starts_with(kAnnouncementPrefix))
      [[likely]] {
    return false;
  }
  const auto announcement =
      decode_value<RouteAnnouncement>(message.substr(kAnnouncementPrefix.size()));
  if (!announcement || !channel_.is_sharing) {
    return true;
  }
  Route& route = get_route(sender);
  route.is_disconnected = false;
  route.usable_until = announcement->agent_endpoint && announcement->is_receiving
                           ? now_ + kAnnouncementLifetime
                           : MonotonicTime{};
  ByteBuffer envelope;
  if (announcement->agent_endpoint) {
    append_sized_bytes(envelope, encode_value(*announcement->agent_endpoint));
    append_fixed(envelope, sender.port);
    append_sized_bytes(envelope, encoded_endpoint_);
  }
  if (route.envelope != envelope.get_view()) {
    route.envelope = envelope.get_view();
    route.announcement_time = probe_time_ = now_;
  }
  return true;
}

void SharedLinkClient::handle_disconnect(const Endpoint& peer, PeerChannel channel) {
  if (const auto route = std::ranges::find(routes_, peer, &Route::peer);
      route != routes_.end() && channel == PeerChannel::kReplication) {
    route->is_disconnected = true;
    route->usable_until = route->receiving_until = {};
  }
}

void SharedLinkClient::deliver_messages(PeerReceiver& receiver) {
  if (!channel_.attachment) {
    return;
  }
  channel_.attachment->input.read_messages([&](std::string_view bytes) {
    ByteReader reader(bytes);
    const std::string_view encoded_sender = reader.read_sized_bytes();
    const std::string_view message = reader.get_remaining();  // Empty for a probe.
    const auto route = std::ranges::find(routes_, encoded_sender, &Route::encoded_peer);
    if (route == routes_.end()) [[unlikely]] {
      if (const auto sender = decode_value<Endpoint>(encoded_sender); sender && !message.empty()) {
        receiver.handle_peer_message(*sender, PeerChannel::kReplication, message);
      }
      return true;
    }
    if (route->is_disconnected) [[unlikely]] {
      return true;
    }
    route->receiving_until = now_ + kReceiveTimeout;
    if (!route->has_announced_receiving) [[unlikely]] {
      send_announcement(*route);
    }
    if (!message.empty()) {
      receiver.handle_peer_message(route->peer, PeerChannel::kReplication, message);
    }
    return true;
  });
}

void SharedLinkClient::send_announcement(Route& route) {
  route.has_announced_receiving = now_ < route.receiving_until;
  route.announcement_time = now_ + kAnnouncementInterval;
  RouteAnnouncement announcement{.is_receiving = route.has_announced_receiving};
  if (channel_.is_sharing) {
    announcement.agent_endpoint = channel_.attachment->agent_endpoint;
  }
  const std::string encoded = encode_value(announcement);
  own_links_.send_parts(route.peer, PeerChannel::kReplication, {{kAnnouncementPrefix, encoded}});
}

void SharedLinkClient::run_timers(MonotonicTime now) {
  now_ = now;
  if (routes_.empty() || (channel_.is_sharing && now < probe_time_)) [[likely]] {
    return;
  }
  probe_time_ = now + kProbeInterval;
  for (Route& route : routes_) {
    if (!channel_.is_sharing || now >= route.announcement_time ||
        route.has_announced_receiving != (now < route.receiving_until)) {
      send_announcement(route);
    }
    if (channel_.is_sharing && !route.envelope.empty()) {
      write_message(NodeRequest::kSend, route, {});
    }
  }
  routes_.remove_if([&](const Route& route) {
    return !channel_.is_sharing || now - route.last_use_time >= kUnusedRouteTimeout;
  });
}

}  // namespace slotkv
