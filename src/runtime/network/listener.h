#pragma once

#include "runtime/poller.h"
#include "runtime/socket/tcp_socket.h"
#include "util/warning_throttle.h"

namespace slotkv {

struct AcceptedSocket {
  FileDescriptor socket;
  SocketAddress remote_address;
};

// A listening socket. When the process or the system runs out of descriptors it pauses, since the
// pending connection would otherwise keep the event loop spinning.
class Listener {
 public:
  // `socket` is bound.
  Listener(Poller& poller, EventSource source, FileDescriptor socket, uint64_t id = 0)
      : poller_(poller), token_{source, id}, socket_(std::move(socket)) {}

  const FileDescriptor& get_socket() const { return socket_; }

  Status start_listening();

  // Calls `handle_connection(AcceptedSocket)` for a bounded number of pending connections.
  template <typename Handler>
  void accept_connections(MonotonicTime now, Handler handle_connection) {
    constexpr int kMaxAcceptCount = 64;
    for (int count = 0; count < kMaxAcceptCount; ++count) {
      AcceptedSocket accepted = accept_connection(now);
      if (!accepted.socket) {
        return;
      }
      handle_connection(std::move(accepted));
    }
  }

  // Each connection that has been accepted since this time has connected after it.
  MonotonicTime get_empty_backlog_time() const { return empty_backlog_time_; }

  void run_timers(MonotonicTime now);
  MonotonicTime get_next_wakeup() const { return resume_time_; }

 private:
  AcceptedSocket accept_connection(MonotonicTime now);

  Poller& poller_;
  PollToken token_;
  FileDescriptor socket_;
  MonotonicTime resume_time_ = MonotonicTime::max();
  MonotonicTime empty_backlog_time_;
  WarningThrottle warnings_;
};

}  // namespace slotkv
