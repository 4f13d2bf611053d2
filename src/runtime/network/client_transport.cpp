#include "runtime/network/client_transport.h"

#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <ctime>
#include <tuple>

#include "util/byte_parts.h"

namespace slotkv {
namespace {

// The ready connections share this equally, which bounds the time until peers are served again.
constexpr size_t kMaxIterationInputBytes = 512 * kKiB;
constexpr size_t kMaxConnectionInputBytes = 128 * kKiB;
constexpr std::chrono::seconds kKeepaliveTime = 60s;
constexpr Duration kLingerTime = 5s;
constexpr Duration kBacklogProbeInterval = 10ms;
constexpr uint64_t kTlsAcceptorId = 0;  // No listener has it.

}  // namespace

ClientTransport::ClientTransport(Poller& poller, TlsContext tls, size_t max_connection_count,
                                 std::optional<uint64_t> memory_limit)
    : poller_(poller),
      has_tls_(tls.is_enabled()),
      tls_acceptor_(poller, {EventSource::kClientListener, kTlsAcceptorId}, std::move(tls),
                    memory_limit),
      max_connection_count_(max_connection_count) {}

Status ClientTransport::add_listener(FileDescriptor socket, ClientReceiver& receiver) {
  enable_keepalive(socket, kKeepaliveTime);
  int domain = 0;
  socklen_t size = sizeof(domain);
  ::getsockopt(socket.get(), SOL_SOCKET, SO_DOMAIN, &domain, &size);
  Listener listener(poller_, EventSource::kClientListener, std::move(socket), ++last_listener_id_);
  SLOTKV_RETURN_IF_ERROR(listener.start_listening());
  listeners_.emplace(last_listener_id_,
                     ListenerEntry{std::move(listener), receiver,
                                   domain == AF_UNIX ? now_ : MonotonicTime::max()});
  return {};
}

void ClientTransport::remove_receiver(const ClientReceiver& receiver) {
  std::erase_if(listeners_, [&](const auto& entry) { return &entry.second.receiver == &receiver; });
  std::vector<ClientId> open_ids;
  for (const auto& [id, connection] : connections_) {
    if (connection.receiver == &receiver && !connection.is_lingering) {
      open_ids.push_back(id);
    }
  }
  for (const ClientId id : open_ids) {
    close_client(id);
  }
}

void ClientTransport::handle_events(std::span<const PollEvent> events, MonotonicTime now) {
  now_ = now;
  in_place_input_bytes_ = 0;
  for (auto& [id, entry] : listeners_) {
    entry.listener.run_timers(now);
    if (now >= entry.probe_time) [[unlikely]] {
      entry.probe_time = now + kBacklogProbeInterval;
      accept_connections(id);
    }
  }
  while (!linger_deadlines_.empty() && linger_deadlines_.front().time <= now) {
    close_oldest_lingering_connection();
  }
  const size_t max_input_bytes = std::min(
      kMaxConnectionInputBytes, kMaxIterationInputBytes / std::max<size_t>(events.size(), 1));
  for (const PollEvent& event : events) {
    if (event.token.source == EventSource::kClient) {
      handle_connection_event(event, max_input_bytes);
    } else if (event.token.source == EventSource::kClientListener &&
               listeners_.contains(event.token.id)) {
      accept_connections(event.token.id);
    } else if (event.token.source == EventSource::kClientListener &&
               event.token.id == kTlsAcceptorId) {
      for (IncomingConnection& incoming : tls_acceptor_.take_connections()) {
        add_connection(std::move(incoming));
      }
    }
  }
}

MonotonicTime ClientTransport::get_next_wakeup() const {
  MonotonicTime wakeup =
      linger_deadlines_.empty() ? MonotonicTime::max() : linger_deadlines_.front().time;
  for (const auto& [id, entry] : listeners_) {
    wakeup = std::min({wakeup, entry.listener.get_next_wakeup(), entry.probe_time});
  }
  return wakeup;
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
  if (*sent_bytes < bytes.size() && !connection.stream.is_send_waiting_for_input()) {
    set_interest_flag(id, connection, EPOLLOUT, true);
  }
  return *sent_bytes;
}

// After an error, the next poll reports the connection as broken.
size_t ClientTransport::send_parts_to_client(ClientId id, std::span<const std::string_view> parts) {
  Connection& connection = connections_.at(id);
  const size_t sent_bytes = connection.stream.try_send_parts(parts);
  if (sent_bytes < count_part_bytes(parts)) {
    set_interest_flag(id, connection, EPOLLOUT, true);
  }
  return sent_bytes;
}

void ClientTransport::set_client_reading(ClientId id, bool is_enabled) {
  Connection& connection = connections_.at(id);
  set_interest_flag(id, connection, EPOLLIN, is_enabled && !connection.has_input_ended);
}

size_t ClientTransport::count_unread_bytes(ClientId id) {
  int byte_count = 0;
  ::ioctl(connections_.at(id).stream.get_socket().get(), FIONREAD, &byte_count);
  return byte_count;
}

bool ClientTransport::has_hung_up(ClientId id) {
  pollfd interest{.fd = connections_.at(id).stream.get_socket().get(), .events = POLLRDHUP};
  return ::poll(&interest, 1, /*timeout=*/0) > 0;
}

// The result is an upper bound. The kernel counts in ticks.
Duration ClientTransport::measure_accept_delay(ClientId id) {
  const Connection& connection = connections_.at(id);
  if (connection.is_unix) {
    return now_ - min_unix_connect_time_;
  }
  static const Duration tick = [] {
    timespec resolution{};
    ::clock_getres(CLOCK_MONOTONIC_COARSE, &resolution);
    return std::chrono::ceil<Milliseconds>(std::chrono::nanoseconds(resolution.tv_nsec));
  }();
  return get_idle_output_duration(connection.stream.get_socket()) + tick;
}

void ClientTransport::close_client(ClientId id) {
  Connection& connection = connections_.at(id);
  if (!connection.has_failed) {
    connection.stream.shut_down_output();
  }
  if (connection.has_failed || connection.has_input_ended) {
    connections_.erase(id);
    return;
  }
  connection.is_lingering = true;
  set_interest_flag(id, connection, EPOLLOUT, false);
  set_interest_flag(id, connection, EPOLLIN, true);
  linger_deadlines_.push_back({now_ + kLingerTime, id});
}

void ClientTransport::close_oldest_lingering_connection() {
  connections_.erase(linger_deadlines_.front().id);
  linger_deadlines_.pop_front();
}

void ClientTransport::accept_connections(uint64_t listener_id) {
  Listener& listener = listeners_.at(listener_id).listener;
  min_unix_connect_time_ = listener.get_empty_backlog_time();
  listener.accept_connections(
      now_, [&](AcceptedSocket accepted) { accept_connection(listener_id, std::move(accepted)); });
}

void ClientTransport::accept_connection(uint64_t listener_id, AcceptedSocket accepted) {
  const auto is_full = [this] {
    return connections_.size() + tls_acceptor_.count_handshakes() >= max_connection_count_;
  };
  while (is_full() && !linger_deadlines_.empty()) {
    close_oldest_lingering_connection();
  }
  const bool has_tls = has_tls_ && accepted.remote_address.storage.ss_family != AF_UNIX;
  if (is_full()) {
    if (!has_tls) {
      std::ignore = SocketStream(std::move(accepted.socket), nullptr)
                        .send_bytes("-ERR max number of clients reached\r\n");
    }
    warnings_.write_warning(
        now_, format_text("refusing clients: the descriptor limit (ulimit -n) allows only {}",
                          max_connection_count_));
  } else if (!has_tls) {
    add_connection({listener_id, accepted.remote_address, {std::move(accepted.socket), nullptr}});
  } else if (const Status status = tls_acceptor_.start_handshake(listener_id, std::move(accepted));
             !status) {
    warnings_.write_warning(now_, "refusing clients: " + status.get_error().message);
  }
}

void ClientTransport::add_connection(IncomingConnection incoming) {
  const auto listener = listeners_.find(incoming.listener_id);
  if (listener == listeners_.end()) {
    return;  // Its node has stopped during the handshake.
  }
  ClientReceiver& receiver = listener->second.receiver;
  const ClientId id = {++last_id_.value};
  const SocketAddress& address = incoming.remote_address;
  const bool is_unix = address.storage.ss_family == AF_UNIX;
  Connection connection{
      .stream = std::move(incoming.stream), .receiver = &receiver, .is_unix = is_unix};
  const Status status = poller_.add_descriptor(
      connection.stream.get_socket(), {EventSource::kClient, id.value}, connection.interest);
  if (!status) {
    return warnings_.write_warning(now_, "refusing clients: " + status.get_error().message);
  }
  connections_.emplace(id, std::move(connection));
  receiver.handle_client_connected(id, is_unix ? "unix:0" : format_endpoint(to_endpoint(address)));
  if (is_open(id)) {
    deliver_input(id, connections_.at(id), incoming.input.get_view(), incoming.has_input_ended);
  }
}

// Each call into a receiver may close connections, so no reference is kept across one.
void ClientTransport::handle_connection_event(const PollEvent& event, size_t max_input_bytes) {
  const ClientId id = {event.token.id};
  auto entry = connections_.find(id);
  if (event.is_writable() && !event.is_broken() && is_open(id)) {
    set_interest_flag(id, entry->second, EPOLLOUT, false);
    entry->second.receiver->handle_client_writable(id);
    entry = connections_.find(id);
  }
  if (entry == connections_.end()) {
    return;
  }
  if (entry->second.is_lingering) {
    return discard_input(id, entry->second);
  }
  ClientReceiver& receiver = *entry->second.receiver;
  if (event.is_broken()) {
    entry->second.has_failed = true;
    receiver.handle_client_error(id);
  } else if (event.is_readable() && (entry->second.interest & EPOLLIN) != 0) {
    receive_input(id, entry->second, max_input_bytes, receiver);
  } else if ((event.flags & EPOLLRDHUP) != 0) {
    set_interest_flag(id, entry->second, EPOLLRDHUP, false);
    receiver.handle_client_hangup(id);
  }
}

void ClientTransport::receive_input(ClientId id, Connection& connection, size_t max_bytes,
                                    ClientReceiver& receiver) {
  if (connection.stream.is_send_waiting_for_input()) [[unlikely]] {
    set_interest_flag(id, connection, EPOLLOUT, true);
  }
  if (connection.has_filled_share && try_receive_in_place(id, connection, max_bytes, receiver)) {
    return;
  }
  input_.clear();
  const Result<StreamState> state = connection.stream.receive_bytes(input_, max_bytes);
  if (!state) {
    connection.has_failed = true;
    return receiver.handle_client_error(id);
  }
  connection.has_filled_share = input_.size() >= max_bytes;
  deliver_input(id, connection, input_.get_view(), *state == StreamState::kEndOfInput);
}

void ClientTransport::deliver_input(ClientId id, Connection& connection, std::string_view bytes,
                                    bool has_input_ended) {
  ClientReceiver& receiver = *connection.receiver;
  if (has_input_ended) {
    connection.has_input_ended = true;
    set_interest_flag(id, connection, EPOLLIN | EPOLLRDHUP, false);
  }
  if (!bytes.empty()) {
    receiver.handle_client_input(id, bytes);
  }
  if (has_input_ended && is_open(id)) {
    receiver.handle_client_end_of_input(id);
  }
}

// These bytes need no parsing, so they take less time than as many bytes of small requests.
bool ClientTransport::try_receive_in_place(ClientId id, Connection& connection, size_t share_bytes,
                                           ClientReceiver& receiver) {
  const std::span<char> room = receiver.prepare_client_input(id);
  const size_t max_bytes = std::min(
      {room.size(), kMaxConnectionInputBytes, kMaxInPlaceInputBytes - in_place_input_bytes_});
  const size_t byte_count =
      max_bytes < share_bytes ? 0 : connection.stream.try_receive_into(room.first(max_bytes));
  if (byte_count == 0) {
    return false;
  }
  in_place_input_bytes_ += byte_count;
  receiver.commit_client_input(id, byte_count);
  return true;
}

void ClientTransport::discard_input(ClientId id, const Connection& connection) {
  const ssize_t byte_count =
      ::recv(connection.stream.get_socket().get(), input_.prepare_append(kMaxConnectionInputBytes),
             kMaxConnectionInputBytes, MSG_TRUNC);
  if (byte_count == 0 || (byte_count < 0 && errno != EAGAIN)) {
    connections_.erase(id);
  }
}

bool ClientTransport::is_open(ClientId id) const {
  const auto entry = connections_.find(id);
  return entry != connections_.end() && !entry->second.is_lingering;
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
