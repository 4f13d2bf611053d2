#include "simulation/socket.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kMaxReadBytes = 64 * kKiB;
constexpr double kSplitProbability = 0.1;

size_t draw_piece_size(Random& random, size_t available_bytes) {
  return random.draw_boolean(kSplitProbability) ? 1 + random.draw_below(available_bytes)
                                                : available_bytes;
}

}  // namespace

std::shared_ptr<Socket> Socket::connect_to(World& world, SocketServer& machine) {
  auto socket = std::make_shared<Socket>(world, machine);
  socket->id_ = machine.accept_socket(socket);
  if (!socket->id_) {
    socket->close_from_server();
  }
  return socket;
}

void Socket::send_commands(const std::vector<Command>& commands, ReplyHandler handler) {
  ByteBuffer bytes;
  for (const Command& command : commands) {
    client::append_command(bytes, command);
  }
  send_bytes(bytes.get_view(), commands.size(), std::move(handler));
}

void Socket::send_bytes(std::string_view bytes, size_t reply_count, ReplyHandler handler) {
  if (reply_count > 0) {
    pending_.push_back({reply_count, std::move(handler)});
  }
  if (!is_open_) {
    return close_from_server();
  }
  unread_requests_.append(bytes);
  notify_server([this](ClientReceiver& server) { deliver_requests(server); });
}

void Socket::send_with_timeout(const std::vector<Command>& commands, Duration timeout,
                               ReplyHandler handler) {
  send_commands(commands, std::move(handler));
  world_.schedule_event(timeout,
                        [self = shared_from_this(), number = completed_count_ + pending_.size()] {
                          if (self->completed_count_ < number) {
                            self->close_socket();
                          }
                        });
}

void Socket::end_output() {
  has_unread_end_ = true;
  notify_server([this](ClientReceiver& server) { deliver_requests(server); });
}

void Socket::close_socket() {
  if (is_open_) {
    notify_server([this](ClientReceiver& server) { server.handle_client_error(id_); });
    fail_pending_requests();
  }
}

void Socket::set_client_reading(bool is_enabled) {
  is_client_reading_ = is_enabled;
  if (is_enabled) {
    notify_server([this](ClientReceiver& server) { server.handle_client_writable(id_); });
  }
}

size_t Socket::accept_from_server(std::string_view bytes) {
  if (!is_client_reading_) {
    return 0;
  }
  const size_t accepted_bytes = draw_piece_size(world_.get_random(), bytes.size());
  schedule_arrival(
      last_reply_arrival_,
      [this, piece = std::string(bytes.substr(0, accepted_bytes))] { receive_replies(piece); });
  if (accepted_bytes < bytes.size()) {
    notify_server([this](ClientReceiver& server) { server.handle_client_writable(id_); });
  }
  return accepted_bytes;
}

void Socket::set_server_reading(bool is_enabled) {
  is_server_reading_ = is_enabled;
  if (is_enabled) {
    notify_server([this](ClientReceiver& server) { deliver_requests(server); });
  }
}

void Socket::close_from_server() {
  schedule_arrival(last_reply_arrival_, [this] { fail_pending_requests(); });
}

void Socket::schedule_arrival(Duration& last_arrival_time, std::function<void()> event) {
  last_arrival_time =
      std::max(last_arrival_time, world_.get_elapsed() + world_.draw_duration(20us, 300us));
  world_.schedule_event(last_arrival_time - world_.get_elapsed(),
                        [self = shared_from_this(), event = std::move(event)] { event(); });
}

void Socket::notify_server(std::function<void(ClientReceiver&)> input) {
  schedule_arrival(last_request_arrival_, [this, input = std::move(input)] {
    machine_.post_client_input(
        id_, [self = shared_from_this(), input](ClientReceiver& server) { input(server); });
  });
}

void Socket::deliver_requests(ClientReceiver& server) {
  if (!is_server_reading_) {
    return has_unread_end_ ? server.handle_client_hangup(id_) : void();
  }
  if (!unread_requests_.empty()) {
    const size_t size =
        draw_piece_size(world_.get_random(), std::min(unread_requests_.size(), kMaxReadBytes));
    std::string_view bytes = unread_requests_.get_view().substr(0, size);
    if (const std::span<char> room = server.prepare_client_input(id_); room.size() >= size) {
      bytes = {room.data(), bytes.copy(room.data(), size)};
    }
    server.handle_client_input(id_, bytes);
    unread_requests_.consume_front(size);
    if (!unread_requests_.empty() || has_unread_end_) {
      notify_server([this](ClientReceiver& same_server) { deliver_requests(same_server); });
    }
  } else if (std::exchange(has_unread_end_, false)) {
    server.handle_client_end_of_input(id_);
  }
}

void Socket::receive_replies(std::string_view bytes) {
  if (byte_handler_) {
    return is_open_ ? byte_handler_(bytes) : void();
  }
  unparsed_replies_.append(bytes);
  while (is_open_) {
    const client::ReplyParseStatus status = parser_.parse_reply(unparsed_replies_.get_view());
    if (status == client::ReplyParseStatus::kIncomplete) {
      return;
    }
    if (status == client::ReplyParseStatus::kMalformed || (pending_.empty() && !push_handler_)) {
      world_.report_violation(
          format_text("{} sent a malformed or unrequested reply", machine_.get_name()));
      return close_socket();
    }
    Reply reply = client::copy_reply(parser_.get_reply());
    unparsed_replies_.consume_front(parser_.get_reply_size());
    if (pending_.empty()) {
      push_handler_(reply);
      continue;
    }
    pending_.front().replies.push_back(std::move(reply));
    if (pending_.front().replies.size() == pending_.front().reply_count) {
      complete_oldest_request();
    }
  }
}

void Socket::complete_oldest_request() {
  const PendingRequest request = std::move(pending_.front());
  pending_.pop_front();
  ++completed_count_;
  request.handler(request.replies);
}

void Socket::fail_pending_requests() {
  if (std::exchange(is_open_, false) && byte_handler_) {
    byte_handler_({});
  }
  for (size_t count = pending_.size(); count > 0; --count) {
    complete_oldest_request();
  }
}

}  // namespace slotkv::simulation
