// A blocking command in a RequestPipeline. It is the pipeline's only request.
//
// A node answers it with a *blocked notice* if it finds nothing, and later sends a *ready notice*,
// after which the proxy repeats the request. Between the two notices the request cannot take an
// element. So the proxy can then end it, or move it to another node, by closing its circuit.

#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

using State = PendingRequest::State;

}  // namespace

void RequestPipeline::handle_blocking_notice(PendingRequest& request, std::string_view notice) {
  ShardCircuit& circuit = *request.circuit;
  circuit.await_reply(request);
  circuit.last_answer_time = proxy_.now;
  if (notice == kReadyNotice) {
    is_waiter_ready_ = true;
    return proxy_.clients.wake_connection(connection_);
  }
  const std::vector<std::string_view> fields = split_array_reply(notice);
  begin_waiter(request.send_time, std::chrono::milliseconds(get_reply_integer(fields.at(0))));
  if (fields.size() > 1) {
    replace_arguments(request, std::span(fields).subspan(1));
  }
  request.state = State::kBlocked;
  request.retry.get_mutable().retry_duration = {};
  request.retry.get_mutable().refusing_link_id = {};
  request.retry.get_mutable().last_error.clear();
  is_waiter_ready_ = false;
  circuit.shard.is_down = false;
  circuit.unlink();
  proxy_.blocked_circuits.push_back(circuit);
  proxy_.clients.wake_connection(connection_);  // The wait may have ended meanwhile.
}

void RequestPipeline::begin_waiter(MonotonicTime start_time, std::chrono::milliseconds timeout) {
  Session& session = connection_.session;
  if (!session.blocked) {
    session.blocked = std::make_unique<BlockedRequest>(start_time, timeout);
    proxy_.blocked_clients.emplace(session.blocked->deadline, session.id);
  }
}

void RequestPipeline::replace_arguments(PendingRequest& request,
                                        std::span<const std::string_view> indexes_and_values) {
  RequestParser parser;
  std::vector<std::string_view> arguments;
  parser.parse_request(get_request_bytes(request), proxy_.settings.common.requests, arguments);
  for (size_t index = 0; index + 1 < indexes_and_values.size(); index += 2) {
    arguments.at(get_reply_integer(indexes_and_values[index])) =
        get_bulk_text(indexes_and_values[index + 1]);
  }
  request.generated_bytes.get_mutable() = encode_command(arguments);
  request.input_bytes = 0;
}

bool RequestPipeline::is_waiter_misrouted() const {
  const ShardCircuit& circuit = *first_request_->circuit;
  return &circuit.link != circuit.shard.primary ||
         proxy_.routes.find_owner(first_request_->route.slot.value_or(home_slot_)) !=
             &circuit.shard;
}

void RequestPipeline::check_waiter_route() {
  if (is_waiter_misrouted()) {
    proxy_.clients.wake_connection(connection_);
  }
}

// Only the node knows whether a request in flight has taken an element, which is then the client's.
void RequestPipeline::handle_hangup() {
  if (!is_empty() && (first_request_->may_block || first_request_->route.changes_catalog) &&
      first_request_->state == State::kSent) {
    first_request_->circuit->send_hangup();
  } else if (connection_.session.blocked && doubt_count_ == 0) {
    connection_.session.is_closing = true;
  }
}

void RequestPipeline::advance_waiter() {
  Session& session = connection_.session;
  PendingRequest& request = *first_request_;
  if (request.state == State::kSent || request.state == State::kInDoubt || session.is_closing) {
    return;
  }
  const bool may_resend = request.state == State::kBlocked && is_waiter_ready_;
  if ((may_resend ? proxy_.clients.detect_hangup(connection_) : connection_.has_hung_up) ||
      proxy_.is_stopping) {
    session.is_closing = true;
    return proxy_.clients.schedule_update(connection_);
  }
  if (session.blocked->unblock_reason || proxy_.now >= session.blocked->deadline) {
    if (request.circuit != nullptr) {
      get_state(request.circuit->shard).get_circuit(request.circuit->is_internal).reset();
    }
    request.cross_shard.reset();  // Its decision is not in flight, so that aborts it.
    request.cross_shard_pop.reset();
    ByteBuffer reply;
    session.blocked->write_empty_reply({reply, session.resp_version});
    finish_request(request, reply.get_view());
    is_blocked_ = false;
    return advance();
  }
  if (request.state != State::kBlocked) {
    return;
  }
  ShardCircuit& circuit = *request.circuit;
  if (is_waiter_misrouted()) {
    abandon_circuit(circuit, /*is_clean=*/true);
  } else if (is_waiter_ready_) {
    circuit.forget_requests();
    circuit.unlink();
    proxy_.circuits.push_back(circuit);
    mark_as_waiting(request);
    send_request(request, circuit);
  }
}

void RequestPipeline::end_waiter() {
  Session& session = connection_.session;
  if (session.blocked) {
    proxy_.blocked_clients.erase({session.blocked->deadline, session.id});
    session.blocked.reset();
  }
}

}  // namespace slotkv
