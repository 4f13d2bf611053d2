#include "proxy/tracking_relay.h"

#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kResponseTimeout = 1s;
constexpr uint64_t kNoClientId = UINT64_MAX;
constexpr size_t kBacklogCreditCount = kCircuitWindowBytes / kMinCreditBytes - 1;

std::string encode_relay_command(const RelayRequest& request) {
  return encode_command({"CLIENT", "RELAY", encode_value(request)});
}

RelayRequest make_client_request(RelayAction action, const TrackedClient& client) {
  return {.action = action,
          .client_id = client.get_id(),
          .is_broadcast = client.options.is_broadcast,
          .skips_own_writes = client.options.skips_own_writes};
}

bool is_unconfirmed(TrackingTable& table, uint64_t client_id) {
  return std::ranges::count(table.get_unconfirmed_broadcasts(), client_id,
                            &UnconfirmedBroadcast::client_id) > 0;
}

}  // namespace

bool TrackingRelay::has_channel(const Session& session, const NodeLink& link) const {
  const auto entry = channels_.find({link.get_endpoint(), session.credential_index});
  return entry != channels_.end() && entry->second.circuit != nullptr;
}

bool TrackingRelay::has_recent_route_change() const {
  return proxy_.now < route_change_time_ + 3 * kResponseTimeout;
}

// A node receives a request after all earlier credit, so it then lacks less than kMinCreditBytes
// of the window, apart from the bytes that arrive here after `send_time`.
bool TrackingRelay::may_have_backlog(const Session& session, const NodeLink& link,
                                     MonotonicTime send_time) const {
  const auto entry = channels_.find({link.get_endpoint(), session.credential_index});
  return entry != channels_.end() && entry->second.credit_times.size() == kBacklogCreditCount &&
         entry->second.credit_times.front() >= send_time;
}

std::string TrackingRelay::encode_adoption(const Session& session, NodeLink& link,
                                           bool tracks_reads) {
  TrackedClient& client = *session.tracking;
  Channel* channel = ensure_channel(link, session.credential_index);
  if (channel == nullptr) {
    client.invalidate_all_keys();
    return {};
  }
  channel->clients.try_emplace(client.get_id());
  RelayRequest request = make_client_request(RelayAction::kAdoptClient, client);
  request.channel_id = channel->id;
  request.tracks_reads = tracks_reads;
  return encode_relay_command(request);
}

TrackingRelay::Channel* TrackingRelay::ensure_channel(NodeLink& link, size_t credential_index) {
  Channel& channel =
      channels_.try_emplace({link.get_endpoint(), credential_index}, *this, credential_index)
          .first->second;
  if (channel.circuit == nullptr && link.can_open_circuit()) {
    channel.circuit = &link.open_circuit(channel);
    channel.id = proxy_.random();
    channel.send_request({.action = RelayAction::kOpenChannel, .client_id = kNoClientId});
  }
  return channel.circuit != nullptr ? &channel : nullptr;
}

void TrackingRelay::close_channels() {
  for (auto& [key, channel] : channels_) {
    channel.close_circuit();
  }
}

void TrackingRelay::update_channels() {
  if (proxy_.now >= check_time_) {
    check_time_ = proxy_.now + kCheckInterval;
    check_broadcast_clients();
    check_channels();
  }
  confirm_broadcasts();
  sender_.send_invalidations(proxy_.now);
  next_wakeup_ = std::min(
      table_.get_clients().empty() && channels_.empty() ? MonotonicTime::max() : check_time_,
      sender_.get_next_wakeup());
}

void TrackingRelay::check_channels() {
  const bool has_removed_clients =
      std::exchange(removed_client_count_, table_.count_removed_clients()) !=
      table_.count_removed_clients();
  for (auto entry = channels_.begin(); entry != channels_.end();) {
    Channel& channel = entry->second;
    for (auto client = channel.clients.begin();
         has_removed_clients && client != channel.clients.end();) {
      if (const uint64_t id = (client++)->first; table_.find_client(id) == nullptr) {
        channel.remove_client(id);
      }
    }
    if (channel.clients.empty() ||
        (!channel.sent_requests.empty() &&
         proxy_.now >= channel.sent_requests.front().send_time + kResponseTimeout)) {
      entry = channels_.erase(entry);
      continue;
    }
    if (channel.sent_requests.empty()) {
      channel.send_request({.action = RelayAction::kPing, .client_id = kNoClientId});
    }
    ++entry;
  }
}

// While a shard lacks the prefixes of a client, that must keep nothing for long.
void TrackingRelay::check_broadcast_clients() {
  if (table_.count_prefixes() == 0) {
    return;
  }
  for (const auto& [id, client] : table_.get_clients()) {
    if (client->options.is_broadcast && !is_unconfirmed(table_, id) &&
        !register_prefixes(*client)) {
      client->invalidate_all_keys();
    }
  }
  std::set<const NodeLink*> primaries;
  for (const auto& [id, shard] : proxy_.routes.get_shards()) {
    primaries.insert(shard->is_removed ? nullptr : shard->primary);
  }
  for (auto& [key, channel] : channels_) {
    if (channel.circuit == nullptr || primaries.contains(&channel.circuit->link)) {
      continue;
    }
    for (auto entry = channel.clients.begin(); entry != channel.clients.end();) {
      if (const auto [id, registration] = *entry++; registration.sent_count > 0) {
        channel.remove_client(id);
      }
    }
  }
}

bool TrackingRelay::register_prefixes(const TrackedClient& client) {
  const size_t credential_index =
      proxy_.clients.get_connection(client.connection_id).session.credential_index;
  const size_t prefix_count = client.get_prefixes().size();
  bool is_complete = proxy_.routes.is_complete();
  for (const auto& [id, shard] : proxy_.routes.get_shards()) {
    if (shard->is_removed) {
      continue;
    }
    Channel* channel = shard->primary != nullptr && shard->primary->get_shard_id() == id
                           ? ensure_channel(*shard->primary, credential_index)
                           : nullptr;
    if (channel == nullptr) {
      is_complete = false;
      continue;
    }
    Registration& registration = channel->clients[client.get_id()];
    if (registration.sent_count != prefix_count) {
      registration.sent_count = prefix_count;
      RelayRequest request = make_client_request(RelayAction::kAddPrefixes, client);
      request.prefixes.assign(client.get_prefixes().begin(), client.get_prefixes().end());
      channel->send_request(std::move(request));
    }
    is_complete &= registration.confirmed_count == prefix_count;
  }
  return is_complete;
}

void TrackingRelay::confirm_broadcasts() {
  std::erase_if(table_.get_unconfirmed_broadcasts(), [this](const UnconfirmedBroadcast& broadcast) {
    const TrackedClient* client = table_.find_client(broadcast.client_id);
    if (client != nullptr && !register_prefixes(*client) &&
        proxy_.now < broadcast.start_time + kResponseTimeout) {
      return false;
    }
    dispatcher_.confirm_request(broadcast.connection_id, ConfirmationKind::kBroadcast);
    return true;
  });
}

// The client cannot be told of that shard's changes, so it is closed.
void TrackingRelay::reject_prefixes(const TrackedClient& client, std::string_view encoded_error) {
  ClientConnection& connection = proxy_.clients.get_connection(client.connection_id);
  if (connection.session.is_closing) {
    return;
  }
  log_warning("closing client {}, because a node has refused its tracking prefixes: {}",
              connection.session.id.value, encoded_error.substr(1, encoded_error.find('\r') - 1));
  const auto reply = std::ranges::find(connection.unconfirmed_replies, ConfirmationKind::kBroadcast,
                                       &UnconfirmedReply::kind);
  if (reply == connection.unconfirmed_replies.end()) {
    return proxy_.clients.abort_connection(connection.session.id);
  }
  connection.output.truncate_to(reply->offset - connection.output_offset);
  connection.output.append(encoded_error);
  connection.session.is_closing = true;
  proxy_.clients.schedule_update(connection);
}

void TrackingRelay::Channel::send_request(RelayRequest request) {
  request.channel_id = id;
  sent_requests.push_back({relay.proxy_.now, request.client_id, request.prefixes.size()});
  circuit->link.send_data(*circuit, {.user_index = static_cast<uint16_t>(credential_index)},
                          encode_relay_command(request));
}

void TrackingRelay::Channel::remove_client(uint64_t client_id) {
  if (TrackedClient* client = relay.table_.find_client(client_id)) {
    client->invalidate_all_keys();
  }
  clients.erase(client_id);
  for (SentRequest& request : sent_requests) {  // Their confirmations no longer hold.
    request.client_id = request.client_id == client_id ? kNoClientId : request.client_id;
  }
  send_request({.action = RelayAction::kRemoveClient, .client_id = client_id});
}

void TrackingRelay::Channel::handle_circuit_data(LinkCircuit& /*source*/, std::string_view bytes,
                                                 ReadPosition /*position*/) {
  const uint64_t old_credit_count = received_bytes / kMinCreditBytes;
  received_bytes += bytes.size();
  for (uint64_t count = old_credit_count; count < received_bytes / kMinCreditBytes; ++count) {
    if (credit_times.size() == kBacklogCreditCount) {
      credit_times.pop_front();
    }
    credit_times.push_back(relay.proxy_.now);
  }
  while (!bytes.empty()) {
    const size_t byte_count = scanner.scan_reply(bytes);
    reply.append(bytes.substr(0, byte_count));
    bytes.remove_prefix(byte_count);
    if (scanner.is_between_replies() && !handle_reply(std::exchange(reply, {}).get_view())) {
      return close_circuit();
    }
  }
}

bool TrackingRelay::Channel::handle_reply(std::string_view encoded_reply) {
  TrackingTable& table = relay.table_;
  const bool is_out_of_memory = encoded_reply.starts_with("-OOM prefixes");
  if ((encoded_reply.starts_with('+') || is_out_of_memory) && !sent_requests.empty()) {
    const SentRequest request = sent_requests.front();
    sent_requests.pop_front();
    TrackedClient* client = table.find_client(request.client_id);
    if (client != nullptr && request.prefix_count > 0) {
      clients[request.client_id].confirmed_count = request.prefix_count;
      if (is_out_of_memory) {
        relay.reject_prefixes(*client, encoded_reply);
      } else if (!is_unconfirmed(table, request.client_id)) {
        client->invalidate_all_keys();  // It has missed the shard's earlier changes.
      }
    }
    return true;
  }
  const auto message = decode_value<RelayedInvalidations>(get_bulk_text(encoded_reply));
  if (TrackedClient* client = message ? table.find_client(message->client_id) : nullptr) {
    if (message->invalidations.covers_all_keys) {
      client->invalidate_all_keys();
    }
    for (const std::string& key : message->invalidations.keys) {
      client->invalidate_key(key);
    }
  }
  return message.has_value();
}

void TrackingRelay::Channel::handle_circuit_closed(bool /*is_clean*/) {
  circuit = nullptr;
  sent_requests.clear();
  scanner = {};
  reply = {};
  for (const auto& [client_id, registration] : std::exchange(clients, {})) {
    if (TrackedClient* client = relay.table_.find_client(client_id)) {
      client->invalidate_all_keys();
    }
  }
}

void TrackingRelay::Channel::close_circuit() {
  if (circuit != nullptr) {
    circuit->link.close_circuit(*circuit);
    handle_circuit_closed(/*is_clean=*/true);
  }
}

}  // namespace slotkv
