#include "agent/proxy_relay.h"

#include <algorithm>

#include "util/byte_codec.h"
#include "util/partial_input.h"
#include "util/segment_relay.h"

namespace slotkv {
namespace {

constexpr size_t kMaxOutputBytes = 256 * kKiB;
constexpr Duration kUsageCheckInterval = 10s;

}  // namespace

void ProxyRelay::set_listener(ClientIo& sockets, uint16_t port) {
  sockets_ = &sockets;
  port_ = port;
}

void ProxyRelay::attach_node(uint16_t peer_port, NodeMemory& memory) {
  memory.relay_port = port_;
  nodes_.push_back({peer_port, RingWriter(memory.from_proxies), RingReader(memory.to_proxies)});
}

void ProxyRelay::detach_node(uint16_t peer_port) {
  std::erase_if(nodes_, [&](const NodeRings& node) { return node.peer_port == peer_port; });
}

void ProxyRelay::handle_client_connected(ClientId id, std::string /*remote_address*/) {
  connections_.try_emplace(id);
}

void ProxyRelay::handle_client_input(ClientId id, std::string_view bytes) {
  Connection& connection = connections_.at(id);
  const std::string_view encoded_id(reinterpret_cast<const char*>(&id.value), sizeof(id.value));
  consume_input(connection.input, bytes, [&](std::string_view& input) {
    while (const std::optional<Segment> segment = take_segment(input)) {
      const auto node = std::ranges::find(nodes_, segment->header.node_port, &NodeRings::peer_port);
      if (node != nodes_.end()) [[likely]] {
        node->requests.write_message({{encoded_id, segment->bytes}});
      } else if (segment->header.node_port == 0 && segment->header.payload_bytes == 0 &&
                 connection.output.empty()) {
        add_output(id, connection, segment->bytes);
      }
    }
    return true;
  });
}

void ProxyRelay::handle_client_writable(ClientId id) {
  connections_.at(id).is_socket_full = false;
  scheduled_ids_.push_back(id);
}

void ProxyRelay::add_output(ClientId id, Connection& connection, std::string_view segment) {
  if (connection.output.empty()) {
    scheduled_ids_.push_back(id);
  }
  if (connection.output.size() < kMaxOutputBytes) {
    connection.output.append(segment);
  }
}

void ProxyRelay::flush_connections(MonotonicTime now, bool has_node_output) {
  for (NodeRings& node : has_node_output ? std::span(nodes_) : std::span<NodeRings>()) {
    node.replies.read_messages([this](std::string_view message) {
      ByteReader reader(message);
      const auto entry = connections_.find(ClientId{reader.read_fixed<uint64_t>()});
      message = reader.get_remaining();
      if (const std::optional<Segment> segment = take_segment(message);
          segment && entry != connections_.end()) {
        entry->second.is_used = true;
        add_output(entry->first, entry->second, segment->bytes);
      }
      return true;
    });
  }
  for (const ClientId id : scheduled_ids_) {
    const auto entry = connections_.find(id);
    if (entry == connections_.end() || entry->second.is_socket_full) {
      continue;
    }
    if (ByteBuffer& output = entry->second.output; !output.empty()) {
      output.consume_front(sockets_->send_to_client(id, output.get_view()));
      entry->second.is_socket_full = !output.empty();
    }
  }
  scheduled_ids_.clear();
  if (now >= next_check_time_) [[unlikely]] {
    next_check_time_ = now + kUsageCheckInterval;
    close_unused_connections();
  }
}

void ProxyRelay::close_unused_connections() {
  std::vector<ClientId> unused_ids;
  for (auto& [id, connection] : connections_) {
    if (!std::exchange(connection.is_used, false)) {
      unused_ids.push_back(id);
    }
  }
  for (const ClientId id : unused_ids) {
    close_connection(id);
  }
}

void ProxyRelay::close_connection(ClientId id) {
  connections_.erase(id);
  sockets_->close_client(id);
}

}  // namespace slotkv
