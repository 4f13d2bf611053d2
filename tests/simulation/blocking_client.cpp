#include "simulation/blocking_client.h"

namespace slotkv::simulation {

using client::ReplyType;

std::string format_reply(const Reply& reply) {
  switch (reply.type) {
    case ReplyType::kNull:
      return "nil";
    case ReplyType::kError:
      return "-" + reply.text;
    case ReplyType::kInteger:
      return std::to_string(reply.integer);
    case ReplyType::kSimpleString:
    case ReplyType::kBulkString:
      return reply.text;
    case ReplyType::kArray:
    case ReplyType::kMap:
      break;
  }
  std::string text = "[";
  for (const Reply& element : reply.elements) {
    text += (&element == reply.elements.data() ? "" : ", ") + format_reply(element);
  }
  return text + "]";
}

BlockingClient::BlockingClient(World& world, SocketServer& machine)
    : world_(world), socket_(Socket::connect_to(world, machine)) {}

void BlockingClient::send_command(const Command& command) {
  ByteBuffer bytes;
  client::append_command(bytes, command);
  send_bytes(bytes.get_view(), 1);
}

void BlockingClient::send_bytes(std::string_view bytes, size_t reply_count) {
  socket_->send_bytes(bytes, reply_count,
                      [replies = replies_, reply_count](const std::vector<Reply>& received) {
                        replies->insert(replies->end(), received.begin(), received.end());
                        replies->insert(replies->end(), reply_count - received.size(),
                                        {ReplyType::kError, "CLOSED"});
                      });
}

Reply BlockingClient::receive_reply() {
  if (!world_.run_until([this] { return has_reply(); }, 10s, 100us)) {
    return {ReplyType::kError, "TIMEOUT"};
  }
  Reply reply = std::move(replies_->front());
  replies_->pop_front();
  return reply;
}

std::string BlockingClient::run_command(const Command& command) {
  send_command(command);
  return receive_text();
}

std::string BlockingClient::run_transaction(const std::vector<Command>& commands) {
  if (std::string reply = run_command({"MULTI"}); reply != "OK") {
    return reply;
  }
  for (const Command& command : commands) {
    if (std::string reply = run_command(command); reply != "QUEUED") {
      return reply;
    }
  }
  return run_command({"EXEC"});
}

}  // namespace slotkv::simulation
