// How long a RequestPipeline retries a request.
//
// An unanswered request is on a node, behind an earlier request of its client, or in
// wait_for_route. It returns from a node only through requeue_request. These two functions add to
// its `retry_duration`, and fail it at the retry timeout. The duration restarts only when a node
// answers an earlier request of the same circuit, and their number is finite.

#include <algorithm>

#include "proxy/request_pipeline.h"

namespace slotkv {

bool RequestPipeline::wait_for_route(PendingRequest& request, ShardLinks* shard) {
  const Duration timeout = proxy_.settings.retry_timeout;
  if (shard == nullptr) {  // The proxy has waited for the owner since its start.
    proxy_.links.distrust_subscription(kMapSourceInterval);
    if (proxy_.now - proxy_.client_statistics.start_time < timeout) {
      register_as_waiting();
      return false;
    }
    ++proxy_.statistics.timed_out_request_count;
    fail_request(request, proxy_.routes.is_complete() ? "-CLUSTERDOWN Hash slot not served\r\n"
                                                      : kMissingMapError);
    return true;
  }
  // An outage also counts while the request was behind one for another shard.
  const Duration outage_duration = proxy_.now - shard->unusable_since.value_or(proxy_.now);
  request.retry.get_mutable().retry_duration = std::max(
      request.retry->retry_duration, std::min(outage_duration, proxy_.now - request.queue_time));
  const bool is_refused = request.retry->refusing_link_id && shard->primary != nullptr &&
                          !shard->unusable_since &&
                          shard->primary->get_id() == request.retry->refusing_link_id;
  // No reply to a message clears is_down, so that may remain from an earlier outage.
  const bool is_down = shard->is_down && (is_refused || outage_duration >= timeout / 2);
  if (is_down || (is_refused && is_behind_timed_out_request(request, *shard))) {
    request.retry.get_mutable().retry_duration = std::max(request.retry->retry_duration, timeout);
  }
  if (enforce_retry_timeout(
          request, *shard,
          is_refused ? request.retry->get_last_error_message() : "its primary does not answer")) {
    // The request may have spent most of its timeout before the present outage.
    shard->is_down |= outage_duration >= timeout / 2;
    if (is_refused) {
      record_refusal_timeout(request, *shard);
    }
    return true;
  }
  if (request.input_offset >= blocked_input_offset_) {
    blocked_input_offset_ = connection_.input_offset + connection_.input.size();
    blocked_input_time_ = proxy_.now;
  }
  request.retry.get_mutable().route_wait_time = proxy_.now;
  register_as_waiting();
  return false;
}

void RequestPipeline::requeue_request(PendingRequest& request, std::string_view cause) {
  const ShardCircuit& circuit = *request.circuit;
  ShardLinks& shard = circuit.shard;
  const bool is_refused_by_primary = request.is_refused && &circuit.link == shard.primary;
  if (request.state == PendingRequest::State::kBlocked) {
    request.is_retried = false;  // The time since it was sent is no delay.
  }
  mark_as_waiting(request);
  if (circuit.last_answer_time > request.send_time) {
    request.retry.get_mutable().retry_duration = {};
  }
  if (std::exchange(request.is_retried, true)) {
    const MonotonicTime start_time =
        std::max({request.send_time, circuit.last_answer_time, circuit.resume_time});
    // A node that keeps a request for longer has accepted it, as it does with WAIT.
    request.retry.get_mutable().retry_duration +=
        std::min(proxy_.now - start_time, proxy_.settings.common.unavailable_timeout);
    if (enforce_retry_timeout(request, shard, cause)) {
      if (is_refused_by_primary) {
        record_refusal_timeout(request, shard);
      }
      return;
    }
  }
  ++proxy_.statistics.retried_request_count;
  is_blocked_ = true;
}

void RequestPipeline::mark_as_waiting(PendingRequest& request) {
  ++waiting_count_;
  request.state = PendingRequest::State::kWaiting;
  request.circuit = nullptr;
  request.shard = nullptr;
  invalidate_dispatch(request);
  request.is_refused = false;
  request.queue_time = proxy_.now;
  if (request.cross_shard) [[unlikely]] {
    request.cross_shard->handle_refused_decision(request.retry->last_error);
    if (CrossShardRequest::is_retryable(request.retry->last_error)) {
      request.retry.get_mutable().last_error.clear();
      request.retry.get_mutable().refusing_link_id = {};
      request.retry.get_mutable().retry_time = {};
      request.is_retried = false;  // The CrossShardRequest has its own timeout for these.
    }
  }
}

// A refusal that concerns only some slots fails no other client's request.
void RequestPipeline::record_refusal_timeout(const PendingRequest& request, ShardLinks& shard) {
  shard.is_down |= !request.retry->last_error.empty() &&
                   concerns_whole_shard(request.retry->get_last_error_message());
  get_state(shard).timed_out_input_offset = connection_.input_offset + connection_.input.size();
}

bool RequestPipeline::is_behind_timed_out_request(const PendingRequest& request,
                                                  const ShardLinks& shard) {
  return request.input_offset < get_state(shard).timed_out_input_offset;
}

// The requests that a failing one has delayed must not take a timeout each.
bool RequestPipeline::check_attempt_timeout(const PendingRequest& request, const ShardLinks& shard,
                                            Duration retry_duration) {
  if (retry_duration >= proxy_.settings.retry_timeout) {
    get_state(shard).timed_out_input_offset = connection_.input_offset + connection_.input.size();
    return true;
  }
  return is_behind_timed_out_request(request, shard);
}

bool RequestPipeline::enforce_retry_timeout(PendingRequest& request, const ShardLinks& shard,
                                            std::string_view cause) {
  const Duration timeout = proxy_.settings.retry_timeout;
  if (request.retry->retry_duration >= std::min(timeout, kMapSourceInterval)) {
    proxy_.links.distrust_subscription(kMapSourceInterval);
  }
  // A command that has begun to block has only its own timeout.
  if (request.retry->retry_duration < timeout || connection_.session.blocked) {
    return false;
  }
  ++proxy_.statistics.timed_out_request_count;
  fail_request(request, encode_error(format_text("CLUSTERDOWN Shard {} accepts no requests: {}",
                                                 format_identifier(shard.id), cause)));
  return true;
}

}  // namespace slotkv
