#include "transfer/shard_route.h"

#include <algorithm>

namespace slotkv {

void ShardRoute::handle_sent_message(MonotonicTime now) {
  idle_deadline_ = now + kIdleTimeout;
  next_probe_time_ = std::min(next_probe_time_, now + kProbeInterval);
}

void ShardRoute::handle_received_message(const TransferMessage& message, const Endpoint& last_hop,
                                         MonotonicTime now) {
  if (message.sender.term < term_) {
    return;
  }
  if (std::exchange(term_, message.sender.term) != message.sender.term) {
    outgoing_relay_.reset();
  }
  primary_ = message.origin.value_or(last_hop);

  const std::optional<Endpoint> relay = message.origin ? std::optional(last_hop) : std::nullopt;
  if (relay != incoming_relay_ && (!relay || now >= incoming_path_deadline_)) {
    incoming_relay_ = relay;
    next_probe_time_ = now;
  }
  if (relay == incoming_relay_) {
    incoming_path_deadline_ = now + kPathTimeout;
  }
  if (const auto* probe = std::get_if<RouteProbe>(&message.body)) {
    outgoing_relay_ = probe->selected_relay;
    if (probe->needs_reply) {
      next_probe_time_ = std::min(next_probe_time_, now + kProbeInterval);
    }
  }
}

void ShardRoute::handle_partial_message(const Endpoint& last_hop, MonotonicTime now) {
  if (last_hop == (incoming_relay_ ? incoming_relay_ : primary_)) {
    incoming_path_deadline_ = now + kPathTimeout;
  }
}

RouteProbe ShardRoute::take_probe(MonotonicTime now, bool has_migrations) {
  const bool has_traffic = has_migrations && now < idle_deadline_;
  next_probe_time_ = has_traffic ? now + kProbeInterval : MonotonicTime::max();
  return {.selected_relay = incoming_relay_, .needs_reply = has_traffic};
}

}  // namespace slotkv
