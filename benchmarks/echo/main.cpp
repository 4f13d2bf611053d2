// Measures what a network can carry without slotkv: servers echo small messages, and a client keeps
// a fixed number in flight, each to a random server and on a connection of its own.
// Usage: slotkv-echo-bench serve SECONDS HOST:PORT
//        slotkv-echo-bench send SECONDS HOST:PORT...

#include <array>
#include <cstdio>
#include <vector>

#include "runtime/network/listener.h"
#include "util/random.h"

namespace slotkv {
namespace {

constexpr size_t kMessageBytes = 80;
constexpr size_t kConcurrency = 256;
constexpr Duration kPollTimeout = 100ms;

void run_server(const SocketAddress& address, Duration duration) {
  Poller poller = *Poller::create();
  Listener listener(poller, EventSource::kClientListener, *bind_socket(address));
  SLOTKV_CHECK(listener.start_listening());
  std::vector<FileDescriptor> sockets;
  std::array<char, kMessageBytes> buffer{};
  for (const MonotonicTime end = read_monotonic_clock() + duration; read_monotonic_clock() < end;) {
    for (const PollEvent& event : poller.wait_for_events(kPollTimeout)) {
      if (event.token.source == EventSource::kClientListener) {
        listener.accept_connections(read_monotonic_clock(), [&](AcceptedSocket accepted) {
          SLOTKV_CHECK(poller.add_descriptor(accepted.socket, {.id = sockets.size()}, EPOLLIN));
          sockets.push_back(std::move(accepted.socket));
        });
        continue;
      }
      FileDescriptor& socket = sockets[event.token.id];
      const ssize_t byte_count = ::recv(socket.get(), buffer.data(), buffer.size(), 0);
      if (byte_count <= 0 || ::send(socket.get(), buffer.data(), byte_count, MSG_NOSIGNAL) < 0) {
        socket = {};
      }
    }
  }
}

class EchoClient {
 public:
  explicit EchoClient(std::vector<SocketAddress> addresses)
      : addresses_(std::move(addresses)), idle_indexes_(addresses_.size()) {
    for (size_t count = 0; count < kConcurrency; ++count) {
      start_request();
    }
  }

  // Returns the number of completed requests.
  int64_t run_for(Duration duration) {
    int64_t request_count = 0;
    const MonotonicTime end = read_monotonic_clock() + duration;
    while (read_monotonic_clock() < end) {
      for (const PollEvent& event : poller_.wait_for_events(kPollTimeout)) {
        Connection& connection = connections_[event.token.id];
        if (event.is_writable()) {
          poller_.change_interest(connection.socket, event.token, EPOLLIN);
          send_request(connection);
        } else if (receive_reply(connection)) {
          ++request_count;
          idle_indexes_[connection.server_index].push_back(event.token.id);
          start_request();
        }
      }
    }
    return request_count;
  }

 private:
  struct Connection {
    FileDescriptor socket;
    size_t server_index = 0;
    size_t missing_bytes = 0;
  };

  void start_request() {
    const size_t server_index = random_.draw_below(addresses_.size());
    if (std::vector<size_t>& indexes = idle_indexes_[server_index]; !indexes.empty()) {
      send_request(connections_[indexes.back()]);
      return indexes.pop_back();
    }
    FileDescriptor socket = *start_connect(addresses_[server_index]);
    SLOTKV_CHECK(poller_.add_descriptor(socket, {.id = connections_.size()}, EPOLLOUT));
    connections_.push_back({std::move(socket), server_index});
  }

  void send_request(Connection& connection) {
    SLOTKV_CHECK(::send(connection.socket.get(), buffer_.data(), kMessageBytes, MSG_NOSIGNAL) ==
                 std::ssize(buffer_));
    connection.missing_bytes = kMessageBytes;
  }

  // Returns whether the reply is complete.
  bool receive_reply(Connection& connection) {
    const ssize_t byte_count = ::recv(connection.socket.get(), buffer_.data(), kMessageBytes, 0);
    SLOTKV_CHECK(byte_count > 0);
    connection.missing_bytes -= byte_count;
    return connection.missing_bytes == 0;
  }

  const std::vector<SocketAddress> addresses_;
  std::vector<std::vector<size_t>> idle_indexes_;  // Into connections_, for each server.
  std::vector<Connection> connections_;
  Poller poller_ = *Poller::create();
  Random random_{static_cast<uint64_t>(read_monotonic_clock().time_since_epoch().count())};
  std::array<char, kMessageBytes> buffer_{};
};

Status run_program(const std::vector<std::string_view>& arguments) {
  const std::chrono::seconds duration(arguments.size() < 3 ? 0
                                                           : parse_int64(arguments[1]).value_or(0));
  if (duration <= 0s || (arguments[0] != "serve" && arguments[0] != "send")) {
    return Error{"usage: slotkv-echo-bench {serve,send} SECONDS HOST:PORT..."};
  }
  std::vector<SocketAddress> addresses;
  for (const std::string_view argument : std::span(arguments).subspan(2)) {
    SLOTKV_ASSIGN_OR_RETURN(const Endpoint endpoint, parse_endpoint(argument));
    SLOTKV_ASSIGN_OR_RETURN(addresses.emplace_back(), resolve_endpoint(endpoint));
  }
  raise_descriptor_limit();
  if (arguments[0] == "serve") {
    run_server(addresses.front(), duration);
  } else {
    EchoClient client(std::move(addresses));
    client.run_for(duration / 2);  // Opens the connections.
    std::puts(format_text("{} requests/s", client.run_for(duration) / duration.count()).c_str());
  }
  return {};
}

}  // namespace
}  // namespace slotkv

int main(int argument_count, char** arguments) {
  const slotkv::Status status = slotkv::run_program({arguments + 1, arguments + argument_count});
  if (!status) {
    std::fputs((status.get_error().message + '\n').c_str(), stderr);
  }
  return status ? 0 : 2;
}
