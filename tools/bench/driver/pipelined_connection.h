#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "bench/config.h"
#include "bench/driver/routing_table.h"
#include "bench/operation.h"
#include "runtime/socket/socket_stream.h"

namespace slotkv::bench {

// Returns whether `error` is the reply of a node that cannot serve at present.
bool is_unavailable_error(std::string_view error);

// A non-blocking connection that sends operations in batches and matches replies to them. The
// object outlives its sockets: operations can be added while it is closed.
//
// With a WaitMode, a batch that has a write ends with a wait for a replica. Its replies are
// withheld until the wait succeeds. The server reads nothing more from a waiting client, so the
// next batch accumulates meanwhile and needs only one wait.
class PipelinedConnection : public QueueHook {
 public:
  struct FinishedAttempt {
    Operation& operation;
    Response response;
    std::string_view error;  // The first error among the attempt's replies, or empty.
  };

  PipelinedConnection(const ClientConfig& config, NodeIndex node, Route route)
      : config_(config), node_(node), route_(route) {}

  NodeIndex get_node() const { return node_; }
  Route get_route() const { return route_; }
  bool is_open() const { return static_cast<bool>(state_.socket); }
  bool has_received() const { return state_.has_received; }
  bool has_capacity() const { return in_flight_.size() < config_.max_pipeline_depth; }
  bool has_output() const { return !state_.next_batch.empty() || !state_.output.empty(); }
  // Returns for how long a reply has been outstanding without any byte arriving.
  Duration measure_silence(MonotonicTime now) const {
    return in_flight_.empty() ? Duration::zero() : now - last_progress_at_;
  }

  void attach_socket(SocketStream socket, uint32_t connection_id);
  // Returns the unanswered operations, with `may_have_applied` set on writes that were sent.
  OperationQueue close_socket();

  void add_operation(Operation& operation, OperationHandler& handler, MonotonicTime now);
  // Moves the added operations to the output unless the previous batch awaits its WAIT reply.
  // Returns their number.
  size_t seal_batch();
  Status send_output();

  Status receive_input();
  // Returns the next attempt whose replies have all arrived. It is valid until the next call.
  std::optional<FinishedAttempt> take_finished_attempt();
  // Describes input after which the connection must be closed. Empty if there was none.
  const std::string& get_protocol_error() const { return state_.protocol_error; }
  // Whether that input was an unavailable node's refusal of the handshake.
  bool is_node_unavailable() const { return state_.is_node_unavailable; }

  bool is_flush_scheduled = false;  // Maintained by the owner.

 private:
  // Everything that ends with the socket.
  struct SocketState {
    SocketStream socket;
    ConnectionHistory history;
    std::vector<std::pair<Slot, ConnectionHistory>> slot_histories;  // A direct-mapped cache.
    ConnectionHistory unordered_history;                             // Of one reply.
    ByteBuffer next_batch;
    ByteBuffer output;
    ByteBuffer input;
    client::ReplyParser parser;
    size_t next_batch_operation_count = 0;
    size_t next_batch_reply_count = 0;
    size_t outstanding_reply_count = 0;  // Of the handshake and of sealed batches, without WAIT.
    size_t handshake_reply_count = 0;
    bool next_batch_has_write = false;
    bool has_sent = false;
    bool has_received = false;
    bool has_attempt_error = false;
    bool is_node_unavailable = false;
    std::string attempt_error;
    std::string protocol_error;

    // The search for the replies to WAIT and WAITAOF, which end the input.
    client::ReplyParser scan_parser;
    size_t scan_offset = 0;
    size_t wait_replies_offset = 0;
    size_t unscanned_reply_count = 0;
    size_t unscanned_wait_count = 0;
  };

  void append_handshake_command(std::initializer_list<std::string_view> command);
  ConnectionHistory& get_history(const Operation& operation);
  void append_wait_commands();
  bool is_waiting() const { return state_.unscanned_wait_count > 0; }
  void scan_for_wait_replies();
  std::optional<client::ReplyView> parse_reply(client::ReplyParser& parser, size_t offset);
  void reject_reply(client::ReplyView reply);

  const ClientConfig& config_;
  NodeIndex node_;
  Route route_;
  OperationQueue in_flight_;
  MonotonicTime last_progress_at_;
  MonotonicTime received_at_;
  SocketState state_;
};

}  // namespace slotkv::bench
