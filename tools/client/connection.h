#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/credentials.h"
#include "client/reply.h"
#include "client/request.h"
#include "runtime/socket/socket_stream.h"
#include "util/byte_buffer.h"
#include "util/clock.h"
#include "util/endpoint.h"
#include "util/result.h"

namespace slotkv::client {

struct ConnectionOptions {
  Credentials credentials;
  Duration connect_timeout = 2s;
  Duration reply_timeout = 10s;  // The longest wait without any byte sent or received.
  // If not empty, a certificate for this name is also valid for any endpoint.
  std::string alternative_tls_name;
};

// Sends and consumes as much of `output` as the stream accepts without blocking.
Status send_available(SocketStream& stream, ByteBuffer& output);

// Appends at most `max_bytes` to `input` without blocking. The end of the input is an error.
Status receive_available(SocketStream& stream, ByteBuffer& input, size_t max_bytes);

// A blocking RESP2 connection to one node. Not thread-safe.
//
// An error reply is a value. A failed Result names the endpoint and means an I/O error, a timeout
// or a malformed reply. The connection is then closed, and unanswered commands may have run.
class Connection {
 public:
  static Result<Connection> open(const Endpoint& endpoint, const ConnectionOptions& options = {});

  const Endpoint& get_endpoint() const { return endpoint_; }
  bool is_open() const { return static_cast<bool>(stream_); }
  int get_descriptor() const { return stream_.get_socket().get(); }

  // These three require that the replies to all queued commands have been read.
  Result<Reply> run_command(const Command& command);
  // Also fails for an error reply, which leaves the connection open.
  Result<Reply> run_checked_command(const Command& command);
  Result<std::vector<Reply>> run_pipeline(std::span<const Command> commands);

  // Buffers a command. read_reply sends buffered commands while it waits for the oldest reply, so
  // a pipeline of any size cannot deadlock.
  void queue_command(const Command& command) { append_command(output_, command); }
  void queue_encoded_commands(std::string_view requests) { output_.append(requests); }
  // Also sends what the socket accepts at once. read_reply reports any failure.
  void send_command(const Command& command);
  Result<Reply> read_reply();
  // Also fails for an error reply.
  Result<Reply> read_checked_reply();

  // Sends what the socket accepts, then waits at most `timeout` for bytes to append to get_input.
  // With these two a caller can read a protocol other than RESP replies.
  Status exchange_bytes(Duration timeout);
  ByteBuffer& get_input() { return input_; }
  // Returns `cause` with the endpoint.
  Error close_with_error(const Error& cause);

 private:
  Connection(Endpoint endpoint, Duration reply_timeout)
      : endpoint_(std::move(endpoint)), reply_timeout_(reply_timeout) {}

  static Result<Connection> open_with_tls_name(const Endpoint& endpoint,
                                               const ConnectionOptions& options,
                                               const std::string& tls_name);
  Status connect_socket(Duration timeout, const TlsContext& tls, const std::string& tls_name);
  Status authenticate_user(const Credentials& credentials);
  Status transfer_bytes();

  Endpoint endpoint_;
  Duration reply_timeout_;
  SocketStream stream_;
  ByteBuffer input_;
  ByteBuffer output_;
  ReplyParser parser_;
};

}  // namespace slotkv::client
