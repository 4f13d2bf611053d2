#include "bench/driver/pipelined_connection.h"

#include <algorithm>

#include "bench/key_name.h"
#include "client/connection.h"
#include "client/request.h"
#include "util/byte_size.h"

namespace slotkv::bench {

bool is_unavailable_error(std::string_view error) {
  const std::string_view code = client::get_error_code(error);
  return code == "CLUSTERDOWN" || code == "LOADING" || code == "MASTERDOWN" || code == "READONLY";
}

void PipelinedConnection::attach_socket(SocketStream socket, uint32_t connection_id) {
  state_.socket = std::move(socket);
  state_.history = {connection_id};
  if (!config_.credentials.username.empty()) {
    append_handshake_command({"AUTH", config_.credentials.username, config_.credentials.password});
  } else if (!config_.credentials.password.empty()) {
    append_handshake_command({"AUTH", config_.credentials.password});
  }
  if (config_.accepts_shedding && route_ != Route::kProbe) {
    append_handshake_command({"CLIENT", "CAPA", "overload"});
  }
  if (route_ == Route::kReplica) {
    append_handshake_command({"READONLY"});
  }
  if (route_ == Route::kPrimary && !config_.script.empty()) {
    append_handshake_command({"SCRIPT", "LOAD", config_.script});
  }
}

void PipelinedConnection::append_handshake_command(
    std::initializer_list<std::string_view> command) {
  client::append_command(state_.output, command);
  ++state_.handshake_reply_count;
  ++state_.outstanding_reply_count;
}

OperationQueue PipelinedConnection::close_socket() {
  size_t sent_count = state_.has_sent ? in_flight_.size() - state_.next_batch_operation_count : 0;
  for (auto operation = in_flight_.begin(); sent_count > 0; ++operation, --sent_count) {
    operation->may_have_applied |= operation->is_write();
  }
  state_ = SocketState();
  OperationQueue unanswered;
  unanswered.swap(in_flight_);
  return unanswered;
}

void PipelinedConnection::add_operation(Operation& operation, OperationHandler& handler,
                                        MonotonicTime now) {
  if (in_flight_.empty()) {
    last_progress_at_ = now;
  }
  operation.sent_at = now;
  if (route_ == Route::kProbe) {
    // Only a primary with a quorum accepts this write, and it changes nothing.
    client::append_command(state_.next_batch, {"DEL", make_probe_key(operation.slot)});
    operation.reply_count = 1;
  } else {
    operation.reply_count = handler.encode_request(operation, state_.next_batch);
  }
  in_flight_.push_back(operation);
  ++state_.next_batch_operation_count;
  state_.next_batch_reply_count += operation.reply_count;
  state_.next_batch_has_write |= operation.is_write();
}

size_t PipelinedConnection::seal_batch() {
  if (is_waiting()) {
    return 0;
  }
  if (state_.output.empty()) {
    state_.output.swap(state_.next_batch);
  } else {
    state_.output.append(state_.next_batch.get_view());
    state_.next_batch.clear();
  }
  state_.outstanding_reply_count += std::exchange(state_.next_batch_reply_count, 0);
  if (std::exchange(state_.next_batch_has_write, false) && config_.wait_mode != WaitMode::kNone) {
    append_wait_commands();
  }
  return std::exchange(state_.next_batch_operation_count, 0);
}

void PipelinedConnection::append_wait_commands() {
  if (config_.wait_mode != WaitMode::kAppendOnlyFile) {
    client::append_command(state_.output, {"WAIT", "1", "0"});
    ++state_.unscanned_wait_count;
  }
  if (config_.wait_mode != WaitMode::kReplica) {
    client::append_command(state_.output, {"WAITAOF", "1", "1", "0"});
    ++state_.unscanned_wait_count;
  }
  state_.unscanned_reply_count = state_.outstanding_reply_count;
  state_.scan_offset = 0;
}

Status PipelinedConnection::send_output() {
  const size_t initial_size = state_.output.size();
  if (initial_size > 0) {
    SLOTKV_RETURN_IF_ERROR(client::send_available(state_.socket, state_.output));
    state_.has_sent |= state_.output.size() < initial_size;
  }
  return {};
}

Status PipelinedConnection::receive_input() {
  // Thousands of pooled connections must not each hold a large buffer.
  const size_t max_bytes =
      std::min(2 * kKiB * (in_flight_.size() + 1) + state_.input.size(), 256 * kKiB);
  SLOTKV_RETURN_IF_ERROR(client::receive_available(state_.socket, state_.input, max_bytes));
  last_progress_at_ = received_at_ = read_monotonic_clock();
  state_.has_received = true;
  scan_for_wait_replies();
  return {};
}

void PipelinedConnection::scan_for_wait_replies() {
  while (is_waiting()) {
    const std::optional<client::ReplyView> reply =
        parse_reply(state_.scan_parser, state_.scan_offset);
    if (!reply) {
      return;
    }
    state_.scan_offset += state_.scan_parser.get_reply_size();
    if (state_.unscanned_reply_count > 0) {
      --state_.unscanned_reply_count;
      state_.wait_replies_offset = state_.scan_offset;
    } else if (reply->is_error()) {
      return reject_reply(*reply);
    } else if (--state_.unscanned_wait_count == 0) {
      state_.input.truncate_to(state_.wait_replies_offset);
    }
  }
}

std::optional<PipelinedConnection::FinishedAttempt> PipelinedConnection::take_finished_attempt() {
  while (!is_waiting() && !state_.input.empty()) {
    const std::optional<client::ReplyView> reply = parse_reply(state_.parser, 0);
    if (!reply) {
      break;
    }
    const bool is_handshake = state_.handshake_reply_count > 0;
    if (state_.outstanding_reply_count == 0 || (is_handshake && reply->is_error())) {
      state_.is_node_unavailable = is_handshake && is_unavailable_error(reply->get_text());
      reject_reply(*reply);
      break;
    }
    state_.input.consume_front(state_.parser.get_reply_size());
    --state_.outstanding_reply_count;
    if (is_handshake) {
      --state_.handshake_reply_count;
      continue;
    }
    // Valkey and Redis redirect a queued command, and then answer EXEC with a plain EXECABORT.
    if (reply->is_error() && !std::exchange(state_.has_attempt_error, true)) {
      state_.attempt_error = reply->get_text();
    }
    if (Operation& operation = in_flight_.front(); --operation.reply_count == 0) {
      in_flight_.pop_front();
      __builtin_prefetch(in_flight_.begin().pointed_node());
      const bool has_error = std::exchange(state_.has_attempt_error, false);
      return FinishedAttempt{operation,
                             {*reply, received_at_, get_history(operation)},
                             has_error ? state_.attempt_error : std::string_view()};
    }
  }
  return std::nullopt;
}

// A proxy shows a prefix of each shard's log. Only the keys of one slot are certain to share a log.
ConnectionHistory& PipelinedConnection::get_history(const Operation& operation) {
  constexpr size_t kSlotHistoryCount = 256;
  if (!config_.may_span_shards) {
    return state_.history;
  }
  // The request may have spanned shards. Only later requests for its keys then had to follow it.
  if (operation.has_other_slots) {
    return state_.unordered_history = state_.history;
  }
  const Slot slot = operation.slot;
  state_.slot_histories.resize(kSlotHistoryCount, {slot, state_.history});
  auto& entry = state_.slot_histories[slot.value % kSlotHistoryCount];
  if (entry.first != slot) {
    entry = {slot, state_.history};
  }
  return entry.second;
}

std::optional<client::ReplyView> PipelinedConnection::parse_reply(client::ReplyParser& parser,
                                                                  size_t offset) {
  const client::ReplyParseStatus status =
      parser.parse_reply(state_.input.get_view().substr(offset));
  if (status == client::ReplyParseStatus::kComplete) {
    return parser.get_reply();
  }
  if (status == client::ReplyParseStatus::kMalformed) {
    state_.protocol_error = "the reply is not valid RESP";
  }
  return std::nullopt;
}

void PipelinedConnection::reject_reply(client::ReplyView reply) {
  state_.protocol_error = format_text("unexpected reply '{}'", sanitize_text(reply.get_text()));
}

}  // namespace slotkv::bench
