#pragma once

#include <future>
#include <map>
#include <optional>

#include "runtime/socket/tcp_socket.h"

namespace slotkv {

// Resolves host names without blocking the caller. Each lookup has its own short-lived thread, so
// an unresponsive name does not delay the others.
class HostResolver {
 public:
  // Returns nullopt while the lookup is in progress. The caller polls.
  std::optional<Result<SocketAddress>> poll_address(const Endpoint& endpoint, MonotonicTime now);

 private:
  struct Lookup {
    std::future<Result<SocketAddress>> result;
    MonotonicTime poll_time;

    bool is_finished() const { return result.wait_for(0s) == std::future_status::ready; }
  };

  std::map<Endpoint, Lookup> lookups_;
};

}  // namespace slotkv
