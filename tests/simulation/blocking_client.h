#pragma once

#include <deque>
#include <memory>
#include <string>

#include "simulation/socket.h"

namespace slotkv::simulation {

// Formats a reply compactly: OK, 7, nil, -ERR text, [a, b].
std::string format_reply(const Reply& reply);

// A client for straight-line code. Waiting for a reply advances the simulation.
class BlockingClient {
 public:
  BlockingClient(World& world, SocketServer& machine);

  Socket& get_socket() { return *socket_; }

  void send_command(const Command& command);
  void send_bytes(std::string_view bytes, size_t reply_count);
  bool has_reply() const { return !replies_->empty(); }
  // Returns the error CLOSED if the connection has closed, or TIMEOUT after ten seconds.
  Reply receive_reply();
  std::string receive_text() { return format_reply(receive_reply()); }

  std::string run_command(const Command& command);
  // Returns the reply to EXEC, or the first other reply that is neither OK nor QUEUED.
  std::string run_transaction(const std::vector<Command>& commands);

 private:
  World& world_;
  std::shared_ptr<Socket> socket_;
  std::shared_ptr<std::deque<Reply>> replies_ = std::make_shared<std::deque<Reply>>();
};

}  // namespace slotkv::simulation
