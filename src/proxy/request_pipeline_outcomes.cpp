// The writes of a RequestPipeline whose replies were lost. See journal/exactly-once.md.
//
// Such a write is *in doubt* until its shard's primary has returned its logged reply, or has said
// that it has changed nothing and never will. Meanwhile the pipeline sends no request.

#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

using State = PendingRequest::State;

constexpr size_t kMaxQueryWriteCount = 256;
constexpr Duration kQueryRetryDelay = 2ms;
// A link that was given up has this long to return. Each doubt also takes at least this much of the
// retry timeout, so a write that breaks each circuit is repeated only a few times.
constexpr Duration kMinDoubtDuration = 500ms;

}  // namespace

void RequestPipeline::handle_lost_reply(PendingRequest& request, std::string_view unknown_reply) {
  if (request.ticket.write_id == 0 || request.has_partial_reply) {
    return fail_as_unknown(request, unknown_reply);
  }
  if (WriteTicket& ticket = request.ticket; ticket.has_awaited_window) {
    ticket.term = std::max(ticket.term, request.circuit->link.get_view_version().term);
  }
  request.state = State::kInDoubt;
  request.circuit = nullptr;
  request.queue_time = proxy_.now;
  ++doubt_count_;
  is_blocked_ = true;
}

void RequestPipeline::fail_as_unknown(PendingRequest& request, std::string_view reply) {
  ++proxy_.statistics.unknown_outcome_count;
  fail_request(request, reply);
}

bool RequestPipeline::is_doubt_expired(const PendingRequest& request) const {
  const ShardLinks& shard = *request.shard;
  const Duration timeout = proxy_.settings.retry_timeout;
  const Duration doubt_duration = proxy_.now - request.queue_time;
  const Duration outage_duration = proxy_.now - shard.unusable_since.value_or(proxy_.now);
  return shard.is_removed || doubt_duration >= timeout ||
         (outage_duration >= timeout && doubt_duration >= kMinDoubtDuration);
}

void RequestPipeline::resolve_doubts() {
  if (outcome_query_) {
    const std::optional<std::string_view> reply = outcome_query_->find_reply();
    if (!reply && !outcome_query_->has_failed() &&
        !is_doubt_expired(*outcome_query_->get_requests().front())) {
      return register_as_waiting();
    }
    if (reply && reply->front() != kRefusalMarker) {
      adopt_outcomes(*reply);
    } else {
      query_retry_time_ = proxy_.now + kQueryRetryDelay;
    }
    outcome_query_.reset();
  }
  std::vector<PendingRequest*> requests;
  for (PendingRequest* request = first_request_.get(); request != nullptr;
       request = request->next.get()) {
    if (request->state != State::kInDoubt) {
      continue;
    }
    if (is_doubt_expired(*request)) {
      --doubt_count_;
      fail_as_unknown(*request, kLostReplyError);
    } else if (proxy_.now >= query_retry_time_ && requests.size() < kMaxQueryWriteCount &&
               (requests.empty() || requests.front()->shard == request->shard) &&
               OutcomeQuery::can_ask_primary(*request)) {
      requests.push_back(request);
    }
  }
  if (!requests.empty()) {
    outcome_query_ = std::make_unique<OutcomeQuery>(*this, std::move(requests),
                                                    connection_.session.credential_index);
  }
  doubt_count_ > 0 ? register_as_waiting() : dispatch_waiting_requests();
}

void RequestPipeline::adopt_outcomes(std::string_view reply) {
  const std::vector<PendingRequest*>& requests = outcome_query_->get_requests();
  const std::vector<std::string_view> outcomes = split_array_reply(reply);
  ShardLinks& shard = *requests.front()->shard;
  ShardState& state = get_state(shard);
  state.position = std::max(state.position, outcome_query_->get_position());
  doubt_count_ -= requests.size();
  for (size_t index = 0; index < requests.size(); ++index) {
    PendingRequest& request = *requests[index];
    const std::string_view outcome = outcomes.size() == requests.size() ? outcomes[index] : "";
    if (outcome == "$-1\r\n") {
      request.retry.get_mutable().retry_duration +=
          std::max(proxy_.now - request.queue_time, kMinDoubtDuration);
      mark_as_waiting(request);
      if (!std::exchange(request.is_retried, true) ||
          !enforce_retry_timeout(request, shard, "each attempt has lost its reply")) {
        ++proxy_.statistics.retried_request_count;
      }
    } else if (const std::string_view logged_reply = get_bulk_text(outcome);
               !logged_reply.empty()) {
      ++proxy_.statistics.recovered_reply_count;
      fail_request(request, logged_reply);
    } else {
      fail_as_unknown(request, kLostReplyError);
    }
  }
}

}  // namespace slotkv
