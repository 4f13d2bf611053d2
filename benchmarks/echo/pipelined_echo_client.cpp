#include "pipelined_echo_client.h"

#include <algorithm>

namespace slotkv {

Status PipelinedEchoClient::connect_to_servers(std::span<const SocketAddress> addresses) {
  for (const SocketAddress& address : addresses) {
    SLOTKV_ASSIGN_OR_RETURN(FileDescriptor socket, start_connect(address));
    SLOTKV_RETURN_IF_ERROR(poller_.add_descriptor(socket, {.id = servers_.size()}, EPOLLIN));
    servers_.push_back({std::move(socket)});
  }
  return {};
}

Result<int64_t> PipelinedEchoClient::run_closed_loop(Duration duration) {
  int64_t request_count = 0;
  MonotonicTime send_time = read_monotonic_clock();
  for (const MonotonicTime end = send_time + duration; send_time < end;) {
    const MonotonicTime now = read_monotonic_clock();
    if (now >= send_time) {
      request_count += refill_pipelines();
      send_requests();
      send_time = now + send_interval_;
    }
    for (const PollEvent& event : poller_.wait_for_events(send_time - now)) {
      Server& server = servers_[event.token.id];
      const ssize_t byte_count = ::recv(server.socket.get(), buffer_.data(), buffer_.size(), 0);
      if (byte_count <= 0) {
        return make_error("the connection to server {} failed", event.token.id);
      }
      server.received_bytes += byte_count;
    }
  }
  return request_count;
}

int64_t PipelinedEchoClient::refill_pipelines() {
  int64_t completed_count = 0;
  for (std::deque<Request>& requests : pipelines_) {
    while (!requests.empty() &&
           servers_[requests.front().server_index].received_bytes >= requests.front().end_offset) {
      requests.pop_front();
      ++completed_count;
    }
    while (requests.size() < kPipelineDepth) {
      const size_t server_index = random_.draw_below(servers_.size());
      requests.push_back({server_index, servers_[server_index].queued_bytes += kMessageBytes});
    }
  }
  return completed_count;
}

// A socket that is full or still connects is tried again after the next interval.
void PipelinedEchoClient::send_requests() {
  for (Server& server : servers_) {
    if (const size_t byte_count = server.queued_bytes - server.sent_bytes; byte_count > 0) {
      server.sent_bytes += std::max<ssize_t>(
          ::send(server.socket.get(), buffer_.data(), byte_count, MSG_NOSIGNAL), 0);
    }
  }
}

}  // namespace slotkv
