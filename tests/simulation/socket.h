#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "client/reply.h"
#include "client/request.h"
#include "simulation/machine.h"

namespace slotkv::simulation {

using client::Command;
using client::Reply;

// A client's TCP connection to a machine. Bytes arrive in order, after a delay and in random
// pieces.
class Socket : public std::enable_shared_from_this<Socket> {
 public:
  // Receives fewer replies than requested if the connection closes first.
  using ReplyHandler = std::function<void(const std::vector<Reply>&)>;

  Socket(World& world, SocketServer& machine) : world_(world), machine_(machine) {}
  static std::shared_ptr<Socket> connect_to(World& world, SocketServer& machine);

  // The client's side.

  const SocketServer& get_server() const { return machine_; }
  bool is_open() const { return is_open_; }
  void send_commands(const std::vector<Command>& commands, ReplyHandler handler);
  void send_bytes(std::string_view bytes, size_t reply_count, ReplyHandler handler);
  // Sends commands, and closes the connection if their replies take longer than `timeout`.
  void send_with_timeout(const std::vector<Command>& commands, Duration timeout,
                         ReplyHandler handler);
  // Passes the server's bytes to `handler` instead of parsing them. An empty view reports the end.
  void set_byte_handler(std::function<void(std::string_view)> handler) {
    byte_handler_ = std::move(handler);
  }
  // Receives the replies that no request awaits, which are otherwise violations.
  void set_push_handler(std::function<void(const Reply&)> handler) {
    push_handler_ = std::move(handler);
  }
  void end_output();
  void close_socket();
  // The end of the input has reached the server's kernel, but its event loop has not polled it.
  void add_unreported_hangup() { has_unreported_hangup_ = true; }
  bool has_unreported_hangup() const { return has_unreported_hangup_; }
  // While the client does not read, the server can send nothing.
  void set_client_reading(bool is_enabled);
  // Sent bytes that the server has not read.
  size_t count_unread_bytes() const { return unread_requests_.size(); }

  // The machine's side.

  Duration get_age() const { return world_.get_elapsed() - connect_time_; }
  size_t accept_from_server(std::string_view bytes);
  void set_server_reading(bool is_enabled);
  void close_from_server();

 private:
  struct PendingRequest {
    size_t reply_count = 0;
    ReplyHandler handler;
    std::vector<Reply> replies;
  };

  // Schedules `event` after a network delay, and after the earlier events of the same direction.
  void schedule_arrival(Duration& last_arrival_time, std::function<void()> event);
  void notify_server(std::function<void(ClientReceiver&)> input);
  void deliver_requests(ClientReceiver& server);
  void receive_replies(std::string_view bytes);
  void complete_oldest_request();
  void fail_pending_requests();

  World& world_;
  SocketServer& machine_;
  Duration connect_time_ = world_.get_elapsed();
  ClientId id_;
  bool has_unreported_hangup_ = false;
  bool is_open_ = true;
  bool is_server_reading_ = true;
  bool is_client_reading_ = true;
  bool has_unread_end_ = false;
  Duration last_request_arrival_{};
  Duration last_reply_arrival_{};
  ByteBuffer unread_requests_;
  ByteBuffer unparsed_replies_;
  client::ReplyParser parser_;
  std::deque<PendingRequest> pending_;
  std::function<void(std::string_view)> byte_handler_;
  uint64_t completed_count_ = 0;
  std::function<void(const Reply&)> push_handler_;
};

}  // namespace slotkv::simulation
