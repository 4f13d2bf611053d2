// Bounds the replies that a RequestPipeline stores behind its first request.
//
// Each circuit delivers up to kCircuitWindowBytes without credit, so pausing alone would let a
// client take that much for each shard. Under output pressure, the pipeline discards the replies of
// its later reads, and repeats those within a *dispatch window* that starts at one request. No read
// can be repeated after a later write on its shard, so writes await reads that may be large.

#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

using State = PendingRequest::State;

// Whether no earlier read of any shard may run again, because `request` cannot follow it again.
bool prevents_repetition(const PendingRequest& request) {
  if (request.cross_shard_pop || request.capture != nullptr) {
    return true;
  }
  if (!request.has_started()) {
    return false;
  }
  return request.shard == nullptr || request.cross_shard ||
         request.cross_shard_trace.is_allocated() || request.route.may_publish ||
         request.is_exclusive || request.watch || request.may_block || request.is_refused ||
         request.tracking.is_allocated() || (request.circuit != nullptr && request.circuit->watch);
}

}  // namespace

void RequestPipeline::limit_stored_replies() {
  const ClientMemoryLimiter& limiter = proxy_.clients.get_memory_limiter();
  proxy_.clients.charge_output(connection_);
  if (is_empty() || !limiter.has_output_pressure()) {
    return;
  }
  const auto count_stored_bytes = [this] {
    return subtract_saturating(
        connection_.forwarded_bytes,
        request_count_ * sizeof(PendingRequest) + first_request_->reply.size());
  };
  // A search visits all requests, so it needs some growth since the last one.
  retained_reply_bytes_ = std::min(retained_reply_bytes_, count_stored_bytes());
  if (count_stored_bytes() < retained_reply_bytes_ + kSmallBufferBytes) {
    return;
  }
  const size_t remaining_bytes = discard_later_reads();
  retained_reply_bytes_ = count_stored_bytes();
  proxy_.clients.charge_output(connection_);
  if (remaining_bytes >= kSmallBufferBytes && limiter.get_free_output_bytes() == 0) {
    proxy_.clients.evict_receiver(connection_);
  }
}

size_t RequestPipeline::discard_later_reads() {
  uint64_t last_kept_number = first_request_->number;
  uint64_t last_write_number = 0;
  std::vector<uint64_t> write_numbers(shards_.size());  // The last of each shard.
  for (const PendingRequest* later = first_request_->next.get(); later != nullptr;
       later = later->next.get()) {
    if (prevents_repetition(*later)) {
      last_kept_number = later->number;
    } else if (later->shard != nullptr && later->route.may_write) {
      last_write_number = write_numbers[later->shard->index] = later->number;
    }
  }
  const auto is_kept = [&](const PendingRequest& request) {
    // A write on another shard can have the key of a read whose slot has moved.
    const bool has_moved_slot = request.shard->slot_version > request.first_map_version;
    return request.number <= std::max(last_kept_number, has_moved_slot
                                                            ? last_write_number
                                                            : write_numbers[request.shard->index]);
  };
  // Closing a circuit ends all of its requests, so a shard with an earlier one keeps its reads.
  std::vector<bool> is_shard_kept(shards_.size());
  size_t remaining_bytes = 0;
  for (PendingRequest* request = first_request_.get(); request != nullptr;
       request = request->next.get()) {
    if (request->shard != nullptr && (is_kept(*request) || is_shard_kept[request->shard->index])) {
      is_shard_kept[request->shard->index] =
          is_shard_kept[request->shard->index] || request->state != State::kAnswered;
    } else if (request->shard != nullptr) {
      repeat_read(*request);
      dispatch_window_ = 1;
      is_blocked_ = true;
    }
    remaining_bytes += request != first_request_.get() ? request->reply.size() : 0;
  }
  return remaining_bytes;
}

// Each client has an equal share of half of the limit.
bool RequestPipeline::must_await_large_reads(const PendingRequest& request) const {
  const uint64_t first_number = dispatch_cache_.get_first_unanswered_number();
  if (last_read_number_ < first_number) {
    return false;
  }
  const size_t expected_bytes =
      (request.number - first_number) * mean_reply_bytes_.value_or(kSmallBufferBytes);
  return expected_bytes > kSmallBufferBytes &&
         expected_bytes * proxy_.clients.get_totals().client_count >
             proxy_.settings.common.clients.max_output_bytes / 2 &&
         request.circuit_number == 0 && !request.has_started();
}

bool RequestPipeline::is_in_dispatch_window(const PendingRequest& request) {
  if (count_unsent_bytes() >= get_max_reply_bytes()) {
    register_as_waiting();
    return false;
  }
  return request.number < dispatch_cache_.get_first_unanswered_number() + *dispatch_window_;
}

void RequestPipeline::widen_dispatch_window(size_t answered_count) {
  if (proxy_.clients.get_memory_limiter().has_output_pressure()) {
    return;
  }
  *dispatch_window_ += answered_count;
  if (*dispatch_window_ > request_count_) {
    dispatch_window_.reset();
    if (waiting_count_ > 0) {
      defer_advance();
    }
  }
}

}  // namespace slotkv
