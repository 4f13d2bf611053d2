#pragma once

#include <string_view>

#include "util/clock.h"
#include "util/endpoint.h"
#include "util/identifiers.h"

namespace slotkv {

// Identifies one outgoing connection of a proxy. Never reused within a process.
using LinkId = Identifier<struct LinkIdTag>;

// The events of a proxy's outgoing connections.
class LinkReceiver {
 public:
  virtual ~LinkReceiver() = default;

  virtual void handle_link_input(LinkId id, std::string_view bytes) = 0;
  virtual void handle_link_writable(LinkId id) = 0;
  // The connection was refused or has ended. LinkIo::close_link follows.
  virtual void handle_link_error(LinkId id, std::string_view reason) = 0;
};

// Sockets in the program, queues in the simulator. None of these blocks or calls back.
class LinkIo {
 public:
  virtual ~LinkIo() = default;

  // Returns a number that no client can predict.
  virtual uint64_t generate_token() = 0;
  virtual LinkId open_link(const Endpoint& endpoint) = 0;
  // Returns how many bytes were accepted, which may be none until the connection is established.
  // After a short count, handle_link_writable or handle_link_error follows.
  virtual size_t send_on_link(LinkId id, std::string_view bytes) = 0;
  // Returns the shortest round trip that TCP has measured, or zero.
  virtual Duration read_min_round_trip(LinkId id) = 0;
  // Called exactly once for each connection. Discards its unsent bytes. No event may follow.
  virtual void close_link(LinkId id) = 0;
};

}  // namespace slotkv
