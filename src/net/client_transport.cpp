#include "net/client_transport.h"

#include <algorithm>
#include <tuple>

namespace slotkv {
namespace {

// The ready connections share this equally, which bounds the time until peers are served again.
constexpr size_t kMaxIterationInputBytes = 512 * kKiB;
constexpr size_t kMaxConnectionInputBytes = 128 * kKiB;
constexpr std::chrono::seconds kKeepaliveTime = 60s;

}  // namespace

ClientTransport::ClientTransport(Poller& poller, FileDescriptor socket, TlsContext tls,
                                 size_t max_connection_count)
    : poller_(poller),
      listener_(poller, EventSource::kClientListener, std::move(socket)),
      tls_(std::move(tls)),
      max_connection_count_(max_connection_count) {}

Status ClientTransport::start_listening() {
  enable_keepalive(listener_.get_socket(), kKeepaliveTime);
  return listener_.start_listening();
}

void ClientTransport::handle_events(std::span<const PollEvent> events, MonotonicTime now,
                                    Node& node) {
  listener_.run_timers(now);
  const size_t max_input_bytes = std::min(
      kMaxConnectionInputBytes, kMaxIterationInputBytes / std::max<size_t>(events.size(), 1));
  for (const PollEvent& event : events) {
    if (event.token.source == EventSource::kClient) {
      handle_connection_event(event, max_input_bytes, node);
    } else if (event.token.source == EventSource::kClientListener) {
      listener_.accept_connections(
          now, [&](AcceptedSocket accepted) { add_connection(std::move(accepted), now, node); });
    }
  }
}

size_t ClientTransport::send_to_client(ClientId id, std::string_view bytes) {
  Connection& connection = connections_.at(id);
  if (connection.has_failed) {
    return 0;
  }
  const Result<size_t> sent_bytes = connection.stream.send_bytes(bytes);
  if (!sent_bytes) {
    // The next poll then reports the connection as broken.
    ::shutdown(connection.stream.get_socket().get(), SHUT_RDWR);
    connection.has_failed = true;
    return 0;
  }
  if (*sent_bytes < bytes.size()) {
    set_interest_flag(id, connection, EPOLLOUT, true);
  }
  return *sent_bytes;
}

void ClientTransport::set_client_reading(ClientId id, bool is_enabled) {
  Connection& connection = connections_.at(id);
  set_interest_flag(id, connection, EPOLLIN, is_enabled && !connection.has_input_ended);
}

void ClientTransport::close_client(ClientId id) { SLOTKV_CHECK(connections_.erase(id) == 1); }

void ClientTransport::add_connection(AcceptedSocket accepted, MonotonicTime now, Node& node) {
  SocketStream stream(std::move(accepted.socket), tls_.create_server_session());
  if (connections_.size() >= max_connection_count_) {
    std::ignore = stream.send_bytes("-ERR max number of clients reached\r\n");
    return warnings_.write_warning(
        now, format_text("refusing clients: the descriptor limit (ulimit -n) allows only {}",
                         max_connection_count_));
  }
  const ClientId id = {++last_id_.value};
  const Status status =
      poller_.add_descriptor(stream.get_socket(), {EventSource::kClient, id.value}, EPOLLIN);
  if (!status) {
    return warnings_.write_warning(now, "refusing clients: " + status.get_error().message);
  }
  connections_.emplace(id, Connection{.stream = std::move(stream)});
  node.handle_client_connected(id, format_endpoint(to_endpoint(accepted.remote_address)));
}

// Each call into `node` may close connections, so no reference is kept across one.
void ClientTransport::handle_connection_event(const PollEvent& event, size_t max_input_bytes,
                                              Node& node) {
  const ClientId id = {event.token.id};
  auto entry = connections_.find(id);
  if (entry != connections_.end() && event.is_writable() && !event.is_broken()) {
    set_interest_flag(id, entry->second, EPOLLOUT, false);
    node.handle_client_writable(id);
    entry = connections_.find(id);
  }
  if (entry == connections_.end()) {
    return;
  }
  if (event.is_broken()) {
    node.handle_client_error(id);
  } else if (event.is_readable() && (entry->second.interest & EPOLLIN) != 0) {
    receive_input(id, entry->second, max_input_bytes, node);
  }
}

void ClientTransport::receive_input(ClientId id, Connection& connection, size_t max_bytes,
                                    Node& node) {
  input_.clear();
  const Result<StreamState> state = connection.stream.receive_bytes(input_, max_bytes);
  if (!state) {
    connection.has_failed = true;
    return node.handle_client_error(id);
  }
  const bool has_input_ended = *state == StreamState::kEndOfInput;
  if (has_input_ended) {
    connection.has_input_ended = true;
    set_interest_flag(id, connection, EPOLLIN, false);
  }
  if (!input_.empty()) {
    node.handle_client_input(id, input_.get_view());
  }
  if (has_input_ended && connections_.contains(id)) {
    node.handle_client_end_of_input(id);
  }
}

void ClientTransport::set_interest_flag(ClientId id, Connection& connection, uint32_t flag,
                                        bool is_set) {
  const uint32_t interest = is_set ? connection.interest | flag : connection.interest & ~flag;
  if (std::exchange(connection.interest, interest) != interest) {
    poller_.change_interest(connection.stream.get_socket(), {EventSource::kClient, id.value},
                            interest);
  }
}

}  // namespace slotkv
