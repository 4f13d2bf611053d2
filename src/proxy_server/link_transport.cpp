#include "proxy_server/link_transport.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include "util/byte_size.h"

namespace slotkv {
namespace {

constexpr size_t kMaxReadBytes = 256 * kKiB;
constexpr std::chrono::seconds kKeepaliveTime = 5s;

// Closing then discards unsent requests, which a healed network would otherwise still deliver.
void reset_on_close(const FileDescriptor& socket) {
  const linger option{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

}  // namespace

LinkId LinkTransport::open_link(const Endpoint& endpoint) {
  const LinkId id{++last_id_.value};
  connections_.emplace(id, Connection{});
  unresolved_links_.emplace_back(id, endpoint);
  return id;
}

void LinkTransport::connect_links(MonotonicTime now, LinkReceiver& receiver) {
  for (auto& [id, endpoint] : std::exchange(unresolved_links_, {})) {
    if (!connections_.contains(id)) {
      continue;
    }
    const std::optional<Result<SocketAddress>> address = resolver_.poll_address(endpoint, now);
    if (!address) {
      unresolved_links_.emplace_back(id, std::move(endpoint));
    } else if (const Status status = connect_link(id, endpoint.host, *address); !status) {
      receiver.handle_link_error(id, status.get_error().message);
    }
  }
}

Status LinkTransport::connect_link(LinkId id, const std::string& host,
                                   const Result<SocketAddress>& address) {
  SLOTKV_RETURN_IF_ERROR(address);
  SLOTKV_ASSIGN_OR_RETURN(FileDescriptor socket, start_connect(*address));
  enable_keepalive(socket, kKeepaliveTime);
  reset_on_close(socket);
  SLOTKV_RETURN_IF_ERROR(
      poller_.add_descriptor(socket, {EventSource::kPeerLink, id.value}, EPOLLIN | EPOLLOUT));
  connections_.at(id).stream = SocketStream(std::move(socket), tls_.create_client_session(host));
  return {};
}

size_t LinkTransport::send_on_link(LinkId id, std::string_view bytes) {
  Connection& connection = connections_.at(id);
  if (connection.awaits_writability) {
    return 0;
  }
  const Result<size_t> sent_bytes = connection.stream.send_bytes(bytes);
  if (!sent_bytes) {
    ::shutdown(connection.stream.get_socket().get(), SHUT_RDWR);  // The next poll reports it.
    return 0;
  }
  if (*sent_bytes < bytes.size() && !connection.stream.is_send_waiting_for_input()) {
    set_awaits_writability(id, connection, true);
  }
  return *sent_bytes;
}

Duration LinkTransport::read_min_round_trip(LinkId id) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(connections_.at(id).stream.get_socket().get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return Duration(std::min(info.tcpi_min_rtt, info.tcpi_rtt));
}

void LinkTransport::handle_events(std::span<const PollEvent> events, LinkReceiver& receiver) {
  for (const PollEvent& event : events) {
    if (event.token.source == EventSource::kPeerLink) {
      handle_event({event.token.id}, event, receiver);
    }
  }
}

// The call into `receiver` with input may open and close connections, so it comes last.
void LinkTransport::handle_event(LinkId id, const PollEvent& event, LinkReceiver& receiver) {
  const auto entry = connections_.find(id);
  if (entry == connections_.end()) {
    return;
  }
  Connection& connection = entry->second;
  if (event.is_writable()) {
    set_awaits_writability(id, connection, false);
    receiver.handle_link_writable(id);
  }
  if (!event.is_readable() && !event.is_broken()) {
    return;
  }
  if (connection.stream.is_send_waiting_for_input()) [[unlikely]] {
    set_awaits_writability(id, connection, true);
  }
  input_.clear();
  const Result<StreamState> state = connection.stream.receive_bytes(input_, kMaxReadBytes);
  if (!input_.empty()) {
    receiver.handle_link_input(id, input_.get_view());
  }
  if (!state || *state == StreamState::kEndOfInput) [[unlikely]] {
    if (connections_.contains(id)) {
      receiver.handle_link_error(id,
                                 state ? "it closed the connection" : state.get_error().message);
    }
  }
}

void LinkTransport::set_awaits_writability(LinkId id, Connection& connection,
                                           bool awaits_writability) {
  if (std::exchange(connection.awaits_writability, awaits_writability) != awaits_writability) {
    poller_.change_interest(connection.stream.get_socket(), {EventSource::kPeerLink, id.value},
                            awaits_writability ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }
}

}  // namespace slotkv
