#pragma once

#include <array>
#include <deque>
#include <span>
#include <vector>

#include "runtime/network/listener.h"
#include "util/random.h"

namespace slotkv {

inline constexpr size_t kMessageBytes = 80;

// A closed loop with the traffic of a proxy. Each request goes to a random server, and all share
// one socket for each server. A request completes only after the earlier ones of its pipeline.
class PipelinedEchoClient {
 public:
  static constexpr size_t kPipelineCount = 16;
  static constexpr size_t kPipelineDepth = 128;
  static constexpr size_t kMaxBytes = kPipelineCount * kPipelineDepth * kMessageBytes;

  explicit PipelinedEchoClient(Duration send_interval) : send_interval_(send_interval) {}

  Status connect_to_servers(std::span<const SocketAddress> addresses);
  // Returns the number of completed requests.
  Result<int64_t> run_closed_loop(Duration duration);

 private:
  struct Server {
    FileDescriptor socket;
    uint64_t queued_bytes = 0;
    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
  };
  struct Request {
    size_t server_index = 0;
    uint64_t end_offset = 0;  // In the bytes of that server.
  };

  // Replaces the completed requests with new ones, and returns their number.
  int64_t refill_pipelines();
  void send_requests();

  const Duration send_interval_;
  std::vector<Server> servers_;
  std::array<std::deque<Request>, kPipelineCount> pipelines_;
  Poller poller_ = *Poller::create();
  Random random_{static_cast<uint64_t>(read_monotonic_clock().time_since_epoch().count())};
  std::vector<char> buffer_ = std::vector<char>(kMaxBytes);
};

}  // namespace slotkv
