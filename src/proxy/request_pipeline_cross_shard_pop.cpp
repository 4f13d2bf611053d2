// A blocking pop of a RequestPipeline whose keys are on several shards. See CrossShardPop.
//
// Its PendingRequest is rewritten for each attempt, and is kWaiting between them.

#include "proxy/request_pipeline.h"

namespace slotkv {

bool RequestPipeline::convert_to_cross_shard_pop(PendingRequest& request) {
  if (!request.may_block || request.cross_shard_pop) {
    return false;
  }
  const Request command = parse_queued_commands(request, /*is_transaction=*/false).get_request(0);
  if (!CrossShardPop::is_supported(command)) {
    return false;
  }
  request.cross_shard_pop = std::make_unique<CrossShardPop>(proxy_, *this, command);
  prepare_pop_attempt(request);
  return true;
}

void RequestPipeline::prepare_pop_attempt(PendingRequest& request) {
  request.generated_bytes.get_mutable() = request.cross_shard_pop->encode_attempt();
  request.input_bytes = 0;
  const RequestList& commands = parse_queued_commands(request, /*is_transaction=*/true);
  request.preceding_reply_count = 1 + commands.size();
  request.route = {};
  for (size_t index = 0; index < commands.size(); ++index) {
    request.route.add_request(commands.get_request(index));
  }
  request.retry.get_mutable().refusing_link_id = {};
  request.retry.get_mutable().last_error.clear();
  request.retry.get_mutable().redirect_slot.reset();
  request.retry.get_mutable().retry_time = {};
  request.retry.get_mutable().retry_duration = {};
  request.is_retried = false;
}

bool RequestPipeline::advance_cross_shard_pop(PendingRequest& request) {
  const CrossShardPop::ProbeResult result = request.cross_shard_pop->advance_probes();
  if (!result.error.empty()) {
    fail_request(request, result.error);
    return true;
  }
  if (result.has_found_key) {
    prepare_pop_attempt(request);
    return dispatch_request(request);
  }
  if (result.unavailable_shard != nullptr) {
    request.retry.get_mutable().retry_duration =
        std::max(request.retry->retry_duration, result.unavailable_duration);
    return wait_for_route(request, result.unavailable_shard);
  }
  if (result.is_blocked && !connection_.session.blocked) {
    begin_waiter(request.cross_shard_pop->get_start_time(), request.cross_shard_pop->get_timeout());
    proxy_.clients.wake_connection(connection_);  // The wait may have ended meanwhile.
  }
  return false;
}

void RequestPipeline::finish_cross_shard_pop(PendingRequest& request, std::string_view reply) {
  CrossShardPop& pop = *request.cross_shard_pop;
  const std::optional<std::string> result =
      pop.has_attempt() ? pop.finish_attempt(reply) : std::string(reply);
  // A command that has begun to block has only its own timeout.
  if (result && !(connection_.session.blocked && result->starts_with("-CLUSTERDOWN"))) {
    request.cross_shard_pop.reset();
    return finish_request(request, *result);
  }
  if (request.state != PendingRequest::State::kWaiting) {
    mark_as_waiting(request);
  }
  if (pop.has_attempt()) {
    prepare_pop_attempt(request);
  }
  exclusive_request_ = nullptr;
  defer_advance();
}

}  // namespace slotkv
