#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "runtime/network/listener.h"

namespace slotkv {

struct HttpResponse {
  unsigned status_code = 200;
  std::string body;
  std::string_view content_type = "text/plain; charset=utf-8";
};

// Serves one GET or HEAD request on each connection, without blocking. The number of connections,
// their lifetime and the size of a request are limited.
class HttpServer {
 public:
  // Beyond this the oldest connection is closed, so idle ones cannot lock out a health check.
  static constexpr size_t kMaxConnectionCount = 8;

  // Returns nothing if the response to a request, which is `age` old, is not available yet.
  using RequestHandler =
      std::function<std::optional<HttpResponse>(std::string_view path, Duration age)>;

  // `socket` is bound.
  HttpServer(Poller& poller, FileDescriptor socket);
  ~HttpServer();

  Status start_listening() { return listener_.start_listening(); }
  // Calls `handle_request` for each complete request that has no response yet.
  void handle_events(std::span<const PollEvent> events, MonotonicTime now,
                     const RequestHandler& handle_request);
  MonotonicTime get_next_wakeup() const;

 private:
  class Connection;

  void add_connection(FileDescriptor socket, MonotonicTime now);

  Poller& poller_;
  Listener listener_;
  uint64_t last_id_ = 0;
  std::map<uint64_t, std::unique_ptr<Connection>> connections_;  // Oldest first.
};

}  // namespace slotkv
