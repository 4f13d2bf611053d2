#pragma once

#include <sys/epoll.h>

#include <span>
#include <vector>

#include "util/clock.h"
#include "util/file_descriptor.h"

namespace slotkv::bench {

// Waits for readable sockets and for a periodic tick with microsecond resolution.
class Poller {
 public:
  struct Events {
    std::span<const epoll_event> sockets;  // `data.ptr` is the `owner` given to add_socket.
    bool has_ticked = false;
  };

  explicit Poller(Duration tick_interval);

  // Closing the socket removes it.
  Status add_socket(const FileDescriptor& socket, void* owner);
  // The result is valid until the next call.
  Events wait_for_events();

 private:
  FileDescriptor epoll_;
  FileDescriptor timer_;
  std::vector<epoll_event> events_;
};

}  // namespace slotkv::bench
