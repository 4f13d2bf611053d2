#include "transfer/transfer_messenger.h"

#include "util/serialization.h"

namespace slotkv {
namespace {

// The messages of handoffs get this much even without an import budget.
constexpr uint64_t kMinQueueBytes = 64 * kKiB;

}  // namespace

void TransferMessenger::send_to_primary(ShardId shard_id, TransferMessageBody body) {
  send_on_route(confirmed_peers_, shard_id, std::move(body));
}

void TransferMessenger::send_speculatively(ShardId shard_id, TransferMessageBody body) {
  send_on_route(peers_, shard_id, std::move(body));
}

void TransferMessenger::send_on_route(PeerSender& peers, ShardId shard_id,
                                      TransferMessageBody body) {
  const ShardRoute& route = use_route(shard_id);
  const std::optional<Endpoint>& relay = route.get_outgoing_relay();
  if (const std::optional<Endpoint>& recipient = relay ? relay : route.get_primary()) {
    send_message(peers, *recipient, make_message(shard_id, std::move(body), relay.has_value()));
  }
}

void TransferMessenger::send_to_members(ShardId shard_id, TransferMessageBody body) {
  const ShardRoute& route = use_route(shard_id);
  TransferMessage message = make_message(shard_id, std::move(body), /*should_relay=*/false);
  for (const Endpoint& recipient : list_members(shard_id, route)) {
    message.should_relay = recipient == route.get_outgoing_relay();
    send_message(confirmed_peers_, recipient, message);
  }
}

void TransferMessenger::send_on_all_paths(ShardId shard_id, TransferMessageBody body) {
  const TransferMessage message = make_message(shard_id, std::move(body), /*should_relay=*/true);
  for (const Endpoint& recipient : list_members(shard_id, use_route(shard_id))) {
    send_message(confirmed_peers_, recipient, message);
  }
}

MonotonicTime TransferMessenger::send_due_probes(bool has_migrations) {
  if (environment_.now < next_probe_time_) [[likely]] {
    return next_probe_time_;
  }
  next_probe_time_ = MonotonicTime::max();
  for (auto& [shard_id, route] : routes_) {
    if (environment_.now >= route.get_next_probe_time()) {
      const TransferMessage message = make_message(
          shard_id, route.take_probe(environment_.now, has_migrations), /*should_relay=*/true);
      for (const Endpoint& recipient : list_members(shard_id, route)) {
        send_message(peers_, recipient, message);
      }
    }
    next_probe_time_ = std::min(next_probe_time_, route.get_next_probe_time());
  }
  return next_probe_time_;
}

void TransferMessenger::receive_message(const Endpoint& sender, std::string_view bytes,
                                        uint64_t max_bytes, uint64_t deferred_bytes) {
  std::optional<TransferMessage> message = decode_value<TransferMessage>(bytes);
  if (!message) {
    return;
  }
  if (environment_.primary_term == 0) {
    return relay_message(sender, *std::move(message));
  }
  const bool has_chunks = std::holds_alternative<MigrationData>(message->body);
  const bool is_admitted = has_chunks
                               ? queued_bytes_ + deferred_bytes + bytes.size() <= max_bytes ||
                                     (queued_data_count_ == 0 && deferred_bytes == 0)
                               : queued_bytes_ < std::max(max_bytes, kMinQueueBytes);
  if (is_admitted) {
    queue_.push_back({sender, std::string(bytes), has_chunks});
    queued_bytes_ += sizeof(QueuedMessage) + bytes.size();
    queued_data_count_ += has_chunks ? 1 : 0;
  }
}

void TransferMessenger::handle_partial_message(const Endpoint& sender) {
  for (auto& [shard_id, route] : routes_) {
    route.handle_partial_message(sender, environment_.now);
  }
}

std::optional<TransferMessage> TransferMessenger::dequeue_message(std::string& bytes) {
  QueuedMessage queued = std::move(queue_.front());
  queue_.pop_front();
  bytes = std::move(queued.bytes);
  queued_bytes_ -= sizeof(QueuedMessage) + bytes.size();
  queued_data_count_ -= queued.has_chunks ? 1 : 0;

  std::optional<TransferMessage> message = decode_value<TransferMessage>(bytes);
  if (!message || message->recipient_shard_id != environment_.shard_id) {
    return std::nullopt;
  }
  ShardRoute& route = routes_[message->sender.shard_id];
  route.handle_received_message(*message, queued.sender, environment_.now);
  next_probe_time_ = std::min(next_probe_time_, route.get_next_probe_time());
  return message;
}

void TransferMessenger::release_buffers() {
  queue_.clear();
  queued_bytes_ = queued_data_count_ = 0;
  encoded_ = {};
}

const ShardRoute& TransferMessenger::use_route(ShardId shard_id) {
  ShardRoute& route = routes_[shard_id];
  route.handle_sent_message(environment_.now);
  next_probe_time_ = std::min(next_probe_time_, route.get_next_probe_time());
  return route;
}

std::set<Endpoint> TransferMessenger::list_members(ShardId shard_id,
                                                   const ShardRoute& route) const {
  std::set<Endpoint> members;
  if (const std::optional<Endpoint>& primary = route.get_primary()) {
    members.insert(*primary);
  }
  if (const ShardRecord* shard = cluster_map_.find_shard(shard_id)) {
    for (const NodeRecord& node : shard->nodes) {
      members.insert(node.address.get_peer_endpoint());
    }
  }
  return members;
}

TransferMessage TransferMessenger::make_message(ShardId shard_id, TransferMessageBody body,
                                                bool should_relay) const {
  const TransferSender sender{environment_.shard_id, environment_.primary_term,
                              environment_.shard_time, environment_.format_version};
  return {sender, shard_id, std::move(body), should_relay};
}

// Without a link the recipient's version is unknown. No field may be lost, so an older recipient
// drops that message and reads its repetition.
void TransferMessenger::send_message(PeerSender& peers, const Endpoint& recipient,
                                     const TransferMessage& message) {
  const FormatVersion max_version =
      peers.find_peer_version(recipient).value_or(kLatestFormatVersion);
  encoded_.clear();
  append_versioned_value(encoded_, message, select_format_version(message, max_version));
  peers.send_message(recipient, PeerChannel::kTransfer, encoded_.get_view());
}

void TransferMessenger::relay_message(const Endpoint& sender, TransferMessage message) {
  const ShardRecord* shard = cluster_map_.find_shard(environment_.shard_id);
  if (!message.should_relay || shard == nullptr || shard->id != message.recipient_shard_id ||
      shard->primary_id == environment_.node_id) {
    return;
  }
  message.should_relay = false;
  message.origin = sender;
  peers_.send_message(shard->get_primary().address.get_peer_endpoint(), PeerChannel::kTransfer,
                      encode_value(message));
}

}  // namespace slotkv
