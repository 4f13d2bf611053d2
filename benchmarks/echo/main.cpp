// Measures what a network can carry without slotkv: servers echo small messages, and a client keeps
// a fixed number in flight, each to a random server and on a connection of its own.
// Usage: slotkv-echo-bench serve SECONDS HOST:PORT
//        slotkv-echo-bench {send,probe,pipeline} SECONDS HOST:PORT...
// `probe` instead sends 1,000 messages per second in an open loop, and prints each one's send time
// and round trip in microseconds. Beside another load, that shows the share of the network and the
// machines. `pipeline` runs a PipelinedEchoClient with several intervals between its sends, and
// prints each interval in milliseconds with its requests per second.

#include <algorithm>
#include <array>
#include <cstdio>
#include <vector>

#include "pipelined_echo_client.h"
#include "runtime/network/listener.h"
#include "util/random.h"

namespace slotkv {
namespace {

constexpr size_t kConcurrency = 256;
constexpr Duration kPollTimeout = 100ms;
constexpr Duration kProbeInterval = 1ms;
constexpr std::array<Duration, 4> kSendIntervals{2ms, 4ms, 8ms, 16ms};

void run_server(const SocketAddress& address, Duration duration) {
  Poller poller = *Poller::create();
  Listener listener(poller, EventSource::kClientListener, *bind_socket(address));
  SLOTKV_CHECK(listener.start_listening());
  std::vector<FileDescriptor> sockets;
  std::vector<char> buffer(PipelinedEchoClient::kMaxBytes);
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
      if (byte_count <= 0 ||
          ::send(socket.get(), buffer.data(), byte_count, MSG_NOSIGNAL) != byte_count) {
        socket = {};
      }
    }
  }
}

class EchoClient {
 public:
  explicit EchoClient(std::vector<SocketAddress> addresses)
      : addresses_(std::move(addresses)), idle_indexes_(addresses_.size()) {}

  // Returns the number of completed requests.
  int64_t run_closed_loop(Duration duration) {
    int64_t request_count = 0;
    const MonotonicTime end = read_monotonic_clock() + duration;
    while (read_monotonic_clock() < end) {
      for (size_t count = active_count_; count < kConcurrency; ++count) {
        start_request();
      }
      poll_connections(kPollTimeout, [&](MonotonicTime /*send_time*/) { ++request_count; });
    }
    return request_count;
  }

  void print_round_trips(Duration duration) {
    const MonotonicTime start_time = read_monotonic_clock();
    MonotonicTime send_time = start_time;
    for (const MonotonicTime end = send_time + duration; send_time < end;) {
      const MonotonicTime now = read_monotonic_clock();
      for (; send_time <= now; send_time += kProbeInterval) {
        start_request();
      }
      poll_connections(send_time - now, [&](MonotonicTime time) {
        const Duration round_trip = read_monotonic_clock() - time;
        std::puts(format_text("{} {}", (time - start_time) / 1us, round_trip / 1us).c_str());
      });
    }
  }

  size_t get_failure_count() const { return failure_count_; }

 private:
  struct Connection {
    FileDescriptor socket;
    size_t server_index = 0;
    size_t missing_bytes = 0;
    MonotonicTime send_time;
  };

  void poll_connections(Duration timeout, const auto& handle_reply) {
    for (const PollEvent& event : poller_.wait_for_events(timeout)) {
      Connection& connection = connections_[event.token.id];
      if (!connection.socket) {
        continue;
      }
      if (event.is_writable()) {
        poller_.change_interest(connection.socket, event.token, EPOLLIN);
        send_request(connection);
      } else if (receive_reply(connection)) {
        --active_count_;
        idle_indexes_[connection.server_index].push_back(event.token.id);
        handle_reply(connection.send_time);
      }
    }
  }

  void start_request() {
    const size_t server_index = random_.draw_below(addresses_.size());
    if (std::vector<size_t>& indexes = idle_indexes_[server_index]; !indexes.empty()) {
      Connection& connection = connections_[indexes.back()];
      indexes.pop_back();
      ++active_count_;
      return send_request(connection);
    }
    Result<FileDescriptor> socket = start_connect(addresses_[server_index]);
    if (!socket) {
      ++failure_count_;
      return;
    }
    SLOTKV_CHECK(poller_.add_descriptor(*socket, {.id = connections_.size()}, EPOLLOUT));
    connections_.push_back({*std::move(socket), server_index, kMessageBytes});
    ++active_count_;
  }

  void send_request(Connection& connection) {
    connection.missing_bytes = kMessageBytes;
    connection.send_time = read_monotonic_clock();
    if (::send(connection.socket.get(), buffer_.data(), kMessageBytes, MSG_NOSIGNAL) !=
        std::ssize(buffer_)) {
      close_connection(connection);
    }
  }

  // Returns whether the reply is complete.
  bool receive_reply(Connection& connection) {
    const ssize_t byte_count = ::recv(connection.socket.get(), buffer_.data(), kMessageBytes, 0);
    if (byte_count <= 0) {
      close_connection(connection);
      return false;
    }
    connection.missing_bytes -= byte_count;
    return connection.missing_bytes == 0;
  }

  void close_connection(Connection& connection) {
    std::erase(idle_indexes_[connection.server_index],
               static_cast<size_t>(&connection - connections_.data()));
    active_count_ -= connection.missing_bytes > 0 ? 1 : 0;
    connection.socket = {};
    ++failure_count_;
  }

  const std::vector<SocketAddress> addresses_;
  std::vector<std::vector<size_t>> idle_indexes_;  // Into connections_, for each server.
  std::vector<Connection> connections_;
  size_t active_count_ = 0;
  size_t failure_count_ = 0;
  Poller poller_ = *Poller::create();
  Random random_{static_cast<uint64_t>(read_monotonic_clock().time_since_epoch().count())};
  std::array<char, kMessageBytes> buffer_{};
};

Status run_program(const std::vector<std::string_view>& arguments) {
  const std::chrono::seconds duration(arguments.size() < 3 ? 0
                                                           : parse_int64(arguments[1]).value_or(0));
  constexpr auto kModes = std::to_array<std::string_view>({"serve", "send", "probe", "pipeline"});
  if (duration <= 0s || std::ranges::find(kModes, arguments[0]) == kModes.end()) {
    return Error{"usage: slotkv-echo-bench {serve,send,probe,pipeline} SECONDS HOST:PORT..."};
  }
  std::vector<SocketAddress> addresses;
  for (const std::string_view argument : std::span(arguments).subspan(2)) {
    SLOTKV_ASSIGN_OR_RETURN(const Endpoint endpoint, parse_endpoint(argument));
    SLOTKV_ASSIGN_OR_RETURN(addresses.emplace_back(), resolve_endpoint(endpoint));
  }
  raise_descriptor_limit();
  if (arguments[0] == "serve") {
    run_server(addresses.front(), duration);
  } else if (arguments[0] == "probe") {
    EchoClient(std::move(addresses)).print_round_trips(duration);
  } else if (arguments[0] == "pipeline") {
    for (const Duration send_interval : kSendIntervals) {
      PipelinedEchoClient client(send_interval);
      SLOTKV_RETURN_IF_ERROR(client.connect_to_servers(addresses));
      SLOTKV_ASSIGN_OR_RETURN(const int64_t count, client.run_closed_loop(duration));
      std::puts(format_text("{} {}", send_interval / 1ms, count / duration.count()).c_str());
    }
  } else {
    EchoClient client(std::move(addresses));
    client.run_closed_loop(duration / 2);  // Opens the connections.
    const int64_t request_count = client.run_closed_loop(duration);
    if (client.get_failure_count() > 0) {
      return make_error("{} connections failed", client.get_failure_count());
    }
    std::puts(format_text("{} requests/s", request_count / duration.count()).c_str());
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
