#include "clients/link_multiplexer.h"

#include <algorithm>

#include "util/log.h"
#include "util/partial_input.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// A link's ClientId is this bit, the number of its connection, and its own number.
constexpr uint64_t kLinkIdBit = uint64_t{1} << 61;

// Below this limit, each link may add one full chunk between two drains of the connection's output.
// So no node starves another.
constexpr size_t kMaxOutputBytes = 16 * kMiB;
// A node stops reading a link only during its handshake, which is far smaller.
constexpr size_t kMaxPausedBytes = kMiB;
constexpr Duration kUnusedCheckInterval = 5s;

bool is_link_id(ClientId id) { return (id.value & kLinkIdBit) != 0; }

uint32_t get_link_number(ClientId link_id) { return static_cast<uint32_t>(link_id.value); }

}  // namespace

void LinkMultiplexer::adopt_socket(ClientId socket_id, std::string remote_address,
                                   uint64_t node_number) {
  const uint64_t prefix = kLinkIdBit | (++last_connection_number_ << 32) % kLinkIdBit;
  std::unique_ptr<Connection>& connection = connections_[socket_id];
  connection =
      std::make_unique<Connection>(Connection{socket_id, prefix, std::move(remote_address)});
  set_receiver_(socket_id, *this);
  sockets_.set_client_reading(socket_id, true);
  add_chunk(*connection, {.kind = ChunkKind::kGreeting},
            encode_value(MultiplexerGreeting{server_id_, node_number}));
}

void LinkMultiplexer::handle_client_input(ClientId id, std::string_view bytes) {
  Connection& connection = *connections_.at(id);
  const bool is_valid = consume_input(connection.input, bytes, [&](std::string_view& input) {
    while (const std::optional<Chunk> chunk = take_frame<ChunkHeader>(input)) {
      if (!handle_chunk(connection, *chunk)) [[unlikely]] {
        return false;
      }
    }
    return input.size() < sizeof(ChunkHeader) + kMaxChunkPayloadBytes;
  });
  if (!is_valid) [[unlikely]] {
    log_warning("closing the connection of the proxy at {}: it sent an invalid chunk",
                connection.remote_address);
    close_connection(id);
  }
}

bool LinkMultiplexer::handle_chunk(Connection& connection, const Chunk& chunk) {
  const ChunkKind kind = chunk.header.kind;
  if (kind != ChunkKind::kData && kind != ChunkKind::kClose) [[unlikely]] {
    return kind == ChunkKind::kOpen && open_link(connection, chunk);
  }
  const ClientId link_id{connection.link_id_prefix | chunk.header.link_number};
  const auto entry = links_.find(link_id);
  if (entry == links_.end() || entry->second.connection == nullptr) [[unlikely]] {
    return true;
  }
  Link& link = entry->second;
  link.paused_bytes += link.is_reading ? 0 : chunk.payload.size();
  if (kind == ChunkKind::kClose) [[unlikely]] {
    --std::exchange(link.connection, nullptr)->link_count;
    link.node->handle_client_error(link_id);
  } else if (link.paused_bytes > kMaxPausedBytes) [[unlikely]] {
    return false;
  } else if (!chunk.payload.empty()) {
    link.node->handle_client_input(link_id, chunk.payload);
  }
  return true;
}

// Only the answers to this chunk can take the output far beyond kMaxOutputBytes.
bool LinkMultiplexer::open_link(Connection& connection, const Chunk& chunk) {
  const uint32_t link_number = chunk.header.link_number;
  const std::optional<uint64_t> node_number = decode_value<uint64_t>(chunk.payload);
  if (!node_number || link_number <= std::exchange(connection.last_link_number, link_number) ||
      connection.output.size() >= 2 * kMaxOutputBytes) {
    return false;
  }
  const auto node = nodes_.find(*node_number);
  if (node == nodes_.end()) {
    add_chunk(connection, {.kind = ChunkKind::kClose, .link_number = link_number});
    return true;
  }
  const ClientId link_id{connection.link_id_prefix | link_number};
  links_.emplace(link_id, Link{&connection, node->second});
  ++connection.link_count;
  connection.was_unused = false;
  node->second->handle_client_connected(link_id, connection.remote_address);
  return true;
}

void LinkMultiplexer::handle_client_writable(ClientId id) {
  Connection& connection = *connections_.at(id);
  connection.is_socket_full = false;
  schedule_flush(connection);
}

void LinkMultiplexer::close_connection(ClientId socket_id) {
  const std::unique_ptr<Connection> connection = std::move(connections_.at(socket_id));
  connections_.erase(socket_id);
  std::erase(scheduled_connections_, connection.get());
  sockets_.close_client(socket_id);
  if (connection->link_count == 0) {
    return;
  }
  std::vector<std::pair<ClientId, ClientReceiver*>> broken_links;
  for (auto& [link_id, link] : links_) {
    if (link.connection == connection.get()) {
      link.connection = nullptr;
      broken_links.emplace_back(link_id, link.node);
    }
  }
  for (const auto& [link_id, node] : broken_links) {
    node->handle_client_error(link_id);
  }
}

// No node counts a connection without links among its clients.
void LinkMultiplexer::close_unused_connections() {
  std::vector<ClientId> unused_ids;
  for (const auto& [socket_id, connection] : connections_) {
    if (connection->link_count == 0 && std::exchange(connection->was_unused, true)) {
      unused_ids.push_back(socket_id);
    }
  }
  for (const ClientId socket_id : unused_ids) {
    close_connection(socket_id);
  }
}

size_t LinkMultiplexer::send_on_link(ClientId link_id, std::string_view bytes) {
  Link& link = links_.at(link_id);
  if (link.connection == nullptr || link.is_blocked) [[unlikely]] {
    return 0;
  }
  Connection& connection = *link.connection;
  if (std::exchange(link.drain_count, connection.drain_count) != connection.drain_count) {
    link.output_bytes = 0;
  }
  const std::string_view payload = bytes.substr(0, connection.output.size() < kMaxOutputBytes
                                                       ? kMaxChunkPayloadBytes - link.output_bytes
                                                       : 0);
  link.output_bytes += payload.size();
  if (!payload.empty()) {
    add_chunk(connection, {.link_number = get_link_number(link_id)}, payload);
  }
  if (payload.size() < bytes.size()) [[unlikely]] {
    link.is_blocked = true;
    connection.blocked_link_ids.push_back(link_id);
  }
  return payload.size();
}

void LinkMultiplexer::set_link_reading(ClientId link_id, bool is_enabled) {
  Link& link = links_.at(link_id);
  link.is_reading = is_enabled;
  link.paused_bytes = 0;
}

void LinkMultiplexer::close_link(ClientId link_id) {
  if (Connection* connection = links_.at(link_id).connection) {
    --connection->link_count;
    add_chunk(*connection, {.kind = ChunkKind::kClose, .link_number = get_link_number(link_id)});
  }
  links_.erase(link_id);
}

uint64_t LinkMultiplexer::add_node(ClientReceiver& node) {
  nodes_[++last_node_number_] = &node;
  return last_node_number_;
}

void LinkMultiplexer::remove_node(uint64_t node_number) {
  const auto node = nodes_.extract(node_number);
  std::vector<ClientId> link_ids;
  for (const auto& [link_id, link] : links_) {
    if (node && link.node == node.mapped()) {
      link_ids.push_back(link_id);
    }
  }
  for (const ClientId link_id : link_ids) {
    close_link(link_id);
  }
}

void LinkMultiplexer::add_chunk(Connection& connection, ChunkHeader header,
                                std::string_view payload) {
  append_frame(connection.output, header, payload);
  schedule_flush(connection);
}

void LinkMultiplexer::schedule_flush(Connection& connection) {
  if (!std::exchange(connection.is_scheduled, true)) {
    scheduled_connections_.push_back(&connection);
  }
}

void LinkMultiplexer::flush_output(const TickSchedule& schedule, MonotonicTime now) {
  if (now >= next_check_time_) [[unlikely]] {
    next_check_time_ = now + kUnusedCheckInterval;
    close_unused_connections();
  }
  std::vector<ClientId> resumed_link_ids;
  for (Connection* connection : scheduled_connections_) {
    connection->is_scheduled = false;
    if (!connection->is_socket_full && !connection->output.empty()) {
      send_output(*connection, schedule, now);
    }
    if (connection->output.empty()) {
      ++connection->drain_count;
      std::ranges::copy(connection->blocked_link_ids, std::back_inserter(resumed_link_ids));
      connection->blocked_link_ids.clear();
    }
  }
  scheduled_connections_.clear();
  for (const ClientId link_id : resumed_link_ids) {
    if (const auto entry = links_.find(link_id); entry != links_.end()) {
      entry->second.is_blocked = false;
      entry->second.node->handle_client_writable(link_id);
    }
  }
}

void LinkMultiplexer::send_output(Connection& connection, const TickSchedule& schedule,
                                  MonotonicTime now) {
  const bool is_ticked = schedule.interval > Duration{};
  if (std::exchange(connection.has_announced_ticks, is_ticked) || is_ticked) {
    // The announced tick may be past, and the ticks repeat.
    const Duration delay =
        is_ticked ? compute_phase(schedule.next_tick_time - now, schedule.interval) : Duration{};
    const ScheduleAnnouncement announcement{static_cast<uint32_t>(schedule.interval.count()),
                                            static_cast<uint32_t>(delay.count())};
    append_frame(connection.output, ChunkHeader{.kind = ChunkKind::kSchedule},
                 {reinterpret_cast<const char*>(&announcement), sizeof(announcement)});
  }
  connection.output.consume_front(
      sockets_.send_to_client(connection.socket_id, connection.output.get_view()));
  connection.is_socket_full = !connection.output.empty();
  if (!connection.is_socket_full && connection.output.capacity() > 4 * kMaxChunkPayloadBytes) {
    connection.output = {};
  }
}

size_t MultiplexedClientIo::send_to_client(ClientId id, std::string_view bytes) {
  return is_link_id(id) ? multiplexer_.send_on_link(id, bytes) : sockets_.send_to_client(id, bytes);
}

size_t MultiplexedClientIo::send_parts_to_client(ClientId id,
                                                 std::span<const std::string_view> parts) {
  return is_link_id(id) ? send_parts_singly(id, parts) : sockets_.send_parts_to_client(id, parts);
}

void MultiplexedClientIo::set_client_reading(ClientId id, bool is_enabled) {
  is_link_id(id) ? multiplexer_.set_link_reading(id, is_enabled)
                 : sockets_.set_client_reading(id, is_enabled);
}

size_t MultiplexedClientIo::count_unread_bytes(ClientId id) {
  return is_link_id(id) ? 0 : sockets_.count_unread_bytes(id);
}

Duration MultiplexedClientIo::measure_accept_delay(ClientId id) {
  return is_link_id(id) ? Duration{} : sockets_.measure_accept_delay(id);
}

bool MultiplexedClientIo::has_hung_up(ClientId id) {
  return !is_link_id(id) && sockets_.has_hung_up(id);
}

void MultiplexedClientIo::close_client(ClientId id) {
  is_link_id(id) ? multiplexer_.close_link(id) : sockets_.close_client(id);
}

void MultiplexedClientIo::multiplex_client(ClientId id, const std::string& remote_address) {
  is_link_id(id) ? multiplexer_.close_link(id)
                 : multiplexer_.adopt_socket(id, remote_address, node_number_);
}

}  // namespace slotkv
