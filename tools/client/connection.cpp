#include "client/connection.h"

#include <poll.h>

#include "runtime/socket/tcp_socket.h"
#include "util/byte_size.h"
#include "util/reason_codes.h"
#include "util/text_file.h"

namespace slotkv::client {
namespace {

// Returns the events that occurred.
Result<int> wait_for_events(const FileDescriptor& socket, int events, Duration timeout) {
  const auto timeout_ms = static_cast<int>(std::chrono::ceil<Milliseconds>(timeout).count());
  pollfd request{.fd = socket.get(), .events = static_cast<int16_t>(events)};
  while (true) {
    const int ready_count = ::poll(&request, 1, timeout_ms);
    if (ready_count > 0) {
      return request.revents;
    }
    if (ready_count == 0) {
      return make_error("timed out after {} ms", timeout_ms).with_code(ErrorCode::kUnavailable);
    }
    if (errno != EINTR) {
      return make_system_error("poll");
    }
  }
}

ErrorCode classify_error_reply(const Reply& reply) {
  return find_reason_code(reply.text)
      .value_or(reply.text.starts_with("CLUSTERDOWN") ? ErrorCode::kUnavailable
                                                      : ErrorCode::kOther);
}

}  // namespace

Status send_available(SocketStream& stream, ByteBuffer& output) {
  SLOTKV_ASSIGN_OR_RETURN(const size_t sent_bytes, stream.send_bytes(output.get_view()));
  output.consume_front(sent_bytes);
  return {};
}

Status receive_available(SocketStream& stream, ByteBuffer& input, size_t max_bytes) {
  SLOTKV_ASSIGN_OR_RETURN(const StreamState state, stream.receive_bytes(input, max_bytes));
  return state == StreamState::kOpen
             ? Status()
             : Error{"the server closed the connection", ErrorCode::kConnectionClosed};
}

Result<Connection> Connection::open(const Endpoint& endpoint, const ConnectionOptions& options) {
  Result<Connection> connection = open_with_tls_name(endpoint, options, endpoint.host);
  if (!connection && !options.alternative_tls_name.empty() &&
      connection.get_error().code != ErrorCode::kUnavailable) {
    return open_with_tls_name(endpoint, options, options.alternative_tls_name);
  }
  return connection;
}

Result<Connection> Connection::open_with_tls_name(const Endpoint& endpoint,
                                                  const ConnectionOptions& options,
                                                  const std::string& tls_name) {
  Connection connection(endpoint, options.reply_timeout);
  if (const Status status =
          connection.connect_socket(options.connect_timeout, options.credentials.tls, tls_name);
      !status) {
    return connection.close_with_error(status.get_error());
  }
  if (!options.credentials.password.empty()) {
    SLOTKV_RETURN_IF_ERROR(connection.authenticate_user(options.credentials));
  } else if (!options.alternative_tls_name.empty()) {
    SLOTKV_RETURN_IF_ERROR(connection.run_command({"PING"}));  // It verifies the certificate.
  }
  return connection;
}

Status Connection::authenticate_user(const Credentials& credentials) {
  SLOTKV_ASSIGN_OR_RETURN(const Reply reply, run_command(credentials.username.empty()
                                                             ? Command{"AUTH", credentials.password}
                                                             : Command{"AUTH", credentials.username,
                                                                       credentials.password}));
  if (!reply.is_error()) {
    return {};
  }
  // A server that does not know AUTH quotes its arguments.
  const std::string cause =
      sanitize_text(reply.text.substr(0, reply.text.find_first_of("'`")), kKiB);
  const bool has_whitespace = trim_secret(credentials.password) != credentials.password;
  return close_with_error(
      make_error("{}{}", cause,
                 has_whitespace ? " (the password has leading or trailing whitespace)" : "")
          .with_code(classify_error_reply(reply)));
}

Status Connection::connect_socket(Duration timeout, const TlsContext& tls,
                                  const std::string& tls_name) {
  SLOTKV_ASSIGN_OR_RETURN(const SocketAddress address, resolve_endpoint(endpoint_));
  SLOTKV_ASSIGN_OR_RETURN(FileDescriptor socket, start_connect(address));
  SLOTKV_RETURN_IF_ERROR(wait_for_events(socket, POLLOUT, timeout));
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  ::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) {
    return make_system_error("connect", error_number).with_code(ErrorCode::kUnavailable);
  }
  stream_ = SocketStream(std::move(socket), tls.create_client_session(tls_name));
  return {};
}

Result<Reply> Connection::run_command(const Command& command) {
  queue_command(command);
  return read_reply();
}

Result<Reply> Connection::run_checked_command(const Command& command) {
  queue_command(command);
  return read_checked_reply();
}

void Connection::send_command(const Command& command) {
  queue_command(command);
  if (is_open()) {
    std::ignore = send_available(stream_, output_);
  }
}

Result<Reply> Connection::read_checked_reply() {
  Result<Reply> reply = read_reply();
  if (reply && reply->is_error()) {
    return make_error("{}: {}", format_endpoint(endpoint_), sanitize_text(reply->text, kKiB))
        .with_code(classify_error_reply(*reply));
  }
  return reply;
}

Result<std::vector<Reply>> Connection::run_pipeline(std::span<const Command> commands) {
  for (const Command& command : commands) {
    queue_command(command);
  }
  std::vector<Reply> replies;
  replies.reserve(commands.size());
  while (replies.size() < commands.size()) {
    Result<Reply> reply = read_reply();
    SLOTKV_RETURN_IF_ERROR(reply);
    replies.push_back(*std::move(reply));
  }
  return replies;
}

Result<Reply> Connection::read_reply() {
  if (!is_open()) {
    return close_with_error({"the connection is closed", ErrorCode::kConnectionClosed});
  }
  while (true) {
    const ReplyParseStatus parse_status = parser_.parse_reply(input_.get_view());
    if (parse_status == ReplyParseStatus::kComplete) {
      Reply reply = copy_reply(parser_.get_reply());
      input_.consume_front(parser_.get_reply_size());
      return reply;
    }
    if (parse_status == ReplyParseStatus::kMalformed) {
      return close_with_error({"the reply is not valid RESP"});
    }
    if (const Status status = transfer_bytes(); !status) {
      return close_with_error(status.get_error());
    }
  }
}

Status Connection::exchange_bytes(Duration timeout) {
  if (!is_open()) {
    return close_with_error({"the connection is closed", ErrorCode::kConnectionClosed});
  }
  Status status = output_.empty() ? Status{} : send_available(stream_, output_);
  if (status && wait_for_events(stream_.get_socket(), POLLIN, timeout)) {
    status = receive_available(stream_, input_, 256 * kKiB);
  }
  return status ? status : close_with_error(status.get_error());
}

Status Connection::transfer_bytes() {
  const bool can_send = !output_.empty() && !stream_.is_send_waiting_for_input();
  const Result<int> events =
      wait_for_events(stream_.get_socket(), can_send ? POLLIN | POLLOUT : POLLIN, reply_timeout_);
  SLOTKV_RETURN_IF_ERROR(events);
  // Receiving first delivers the error reply of a server that has closed the connection.
  if (*events != POLLOUT) {
    return receive_available(stream_, input_, 64 * kKiB);
  }
  return send_available(stream_, output_);
}

Error Connection::close_with_error(const Error& cause) {
  stream_ = SocketStream();
  return make_error("{}: {}", format_endpoint(endpoint_), cause.message).with_code(cause.code);
}

}  // namespace slotkv::client
