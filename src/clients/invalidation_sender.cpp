#include "clients/invalidation_sender.h"

#include "pubsub/tracking_protocol.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// For how long an invalidation waits for a reply on a connection that sends nothing.
constexpr Duration kMaxHoldDuration = 250ms;
constexpr Duration kStallCheckInterval = 50ms;

// A push overtakes a blocked command, but not the held replies before that.
bool are_pushes_held(const ClientConnection& connection) {
  return !connection.held_replies.empty() ||
         (connection.forwarded_bytes > 0 && !connection.session.blocked);
}

// Without `keys`, it invalidates all.
void write_invalidation(std::span<const std::string> keys, RespVersion version, ByteBuffer& push) {
  ReplyWriter writer(push, version);
  if (version == RespVersion::kResp3) {
    writer.write_push_header(2);
    writer.write_bulk_string("invalidate");
  } else {
    writer.write_push_header(3);
    writer.write_bulk_string("message");
    writer.write_bulk_string("__redis__:invalidate");
  }
  if (keys.empty()) {
    return writer.write_null();
  }
  writer.write_array_header(keys.size());
  for (const std::string& key : keys) {
    writer.write_bulk_string(key);
  }
}

}  // namespace

// As in Valkey, each key has its own message, or in broadcast mode each prefix.
void write_invalidations(const TrackedClient& client, std::vector<std::string> keys,
                         RespVersion version, ByteBuffer& push) {
  if (keys.empty()) {
    return write_invalidation({}, version, push);
  }
  if (client.options.is_broadcast) {
    std::ranges::sort(keys);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
  }
  for (auto first = keys.begin(); first != keys.end();) {
    const std::string* prefix = client.find_prefix_of(*first);
    const auto end = std::find_if(first + 1, keys.end(), [&](const std::string& key) {
      return prefix == nullptr || !key.starts_with(*prefix);
    });
    write_invalidation({std::exchange(first, end), end}, version, push);
  }
}

void InvalidationSender::send_invalidations(MonotonicTime now) {
  for (const uint64_t id : table_.take_pending_ids()) {
    if (TrackedClient* client = table_.find_client(id)) {
      send_to_client(*client, now);
    }
  }
  if (now >= stall_check_time_) {
    stall_check_time_ = now + kStallCheckInterval;
    check_stalled_connections(now);
  }
}

void InvalidationSender::send_to_client(TrackedClient& client, MonotonicTime now) {
  Invalidations invalidations = client.take_invalidations();
  ClientConnection* receiver = find_receiver(client);
  if (receiver == nullptr) {
    return;
  }
  ByteBuffer push;
  if (client.relayed_id != 0) {
    ReplyWriter(push, RespVersion::kResp2)
        .write_bulk_string(
            encode_value(RelayedInvalidations{client.relayed_id, std::move(invalidations)}));
    dispatcher_.write_push(*receiver, push.get_view());
    return clients_.prioritize_update(*receiver);  // The proxy needs it before the write's reply.
  }
  if (are_pushes_held(*receiver)) {
    hold_times_.try_emplace(receiver->session.id, now);
  }
  const bool is_own_connection = receiver->session.id == client.connection_id;
  if (hooks_.attach_invalidations && is_own_connection) {
    hooks_.attach_invalidations(*receiver, invalidations);
  }
  if (invalidations.is_empty()) {
    return;
  }
  write_invalidations(client, std::move(invalidations.keys), receiver->session.resp_version, push);
  dispatcher_.write_push(*receiver, push.get_view());
  if (is_own_connection && client.has_request_behind_write && !receiver->held_replies.empty() &&
      !receiver->session.is_closing) {
    overtake_held_replies(*receiver, push.get_view());
  }
}

void InvalidationSender::overtake_held_replies(ClientConnection& connection,
                                               std::string_view push) {
  connection.shared_values.replace_range(connection.output.size(), 0, push.size());
  connection.output.append(push);
  connection.has_released_replies = true;
  clients_.finish_push(connection);
}

ClientConnection* InvalidationSender::find_receiver(TrackedClient& client) {
  ClientConnection* connection = clients_.find_connection(client.connection_id);
  if (connection == nullptr || client.relayed_id != 0) {
    return connection;
  }
  const ClientId redirect_id = client.options.redirect_id;
  const bool accepts_pushes = connection->session.resp_version == RespVersion::kResp3;
  if (!redirect_id) {
    return accepts_pushes ? connection : nullptr;
  }
  ClientConnection* target = clients_.find_connection(redirect_id);
  if (target != nullptr && !target->is_closed && !target->session.is_closing &&
      !target->session.is_link) {
    return target->session.resp_version == RespVersion::kResp3 || target->session.subscriber
               ? target
               : nullptr;
  }
  client.has_broken_redirect = true;
  if (accepts_pushes) {
    ByteBuffer push;
    ReplyWriter writer(push, RespVersion::kResp3);
    writer.write_push_header(2);
    writer.write_bulk_string("tracking-redir-broken");
    writer.write_count(redirect_id.value);
    dispatcher_.write_push(*connection, push.get_view());
  }
  return nullptr;
}

// A reply can take seconds in a failover. The client then clears its cache at once, and the held
// invalidations still follow the replies that they concern. This repeats until they are sent,
// because the client can meanwhile receive and cache one of those replies.
void InvalidationSender::check_stalled_connections(MonotonicTime now) {
  std::erase_if(hold_times_, [&](const auto& entry) {
    const auto& [id, hold_time] = entry;
    ClientConnection* connection = clients_.find_connection(id);
    if (connection == nullptr || !are_pushes_held(*connection) ||
        (connection->session.resp_version == RespVersion::kResp2 &&
         connection->session.subscriber == nullptr)) {
      return true;
    }
    if (now < std::max(hold_time, connection->last_send_time) + kMaxHoldDuration ||
        connection->is_socket_full) {
      return false;
    }
    if (hooks_.has_partial_reply && hooks_.has_partial_reply(*connection)) {
      clients_.abort_connection(id);
      return true;
    }
    ByteBuffer push;
    write_invalidation({}, connection->session.resp_version, push);
    overtake_held_replies(*connection, push.get_view());
    return false;
  });
}

}  // namespace slotkv
