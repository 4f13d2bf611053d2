#pragma once

#include <functional>
#include <memory>

#include "util/client_io.h"

namespace slotkv::simulation {

class Socket;

// A machine that accepts clients: that of a node or of a proxy.
class SocketServer {
 public:
  virtual ~SocketServer() = default;

  virtual const std::string& get_name() const = 0;
  // Returns zero if no process listens.
  virtual ClientId accept_socket(std::shared_ptr<Socket> socket) = 0;
  // Passes `input` to an iteration that reads clients, unless the process has closed the connection
  // by then.
  virtual void post_client_input(ClientId id, std::function<void(ClientReceiver&)> input) = 0;
};

}  // namespace slotkv::simulation
