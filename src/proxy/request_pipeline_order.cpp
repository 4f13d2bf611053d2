// The order of one client's requests. See journal/proxy-order.md.

#include <algorithm>

#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

using State = PendingRequest::State;

// Whether a client can tell if `later` runs before `request`. A message must follow the earlier
// writes and messages, but need not precede a later write.
bool must_precede(const RequestRoute& request, const RequestRoute& later) {
  return request.reads_keys ? later.reads_keys || later.may_write
                            : request.may_write && later.may_write && !later.reads_keys;
}

}  // namespace

// The invariant. It depends on where requests have run, and not on where the map expected them.
const PendingRequest* RequestPipeline::find_overtaking_request(const PendingRequest& request,
                                                               const ShardLinks& shard) {
  if (request.capture != nullptr) {  // The requests of one round have no order.
    return nullptr;
  }
  if (request.cross_shard) [[unlikely]] {
    return find_overtaking_key_use(request);
  }
  // A script can reach a slot that a later request has used on that slot's former owner.
  const bool may_reach_gained_slot =
      request.route.has_script && shard.gain_version > request.first_map_version;
  if (get_state(shard).last_sent_number <= request.number && request.circuit_number == 0 &&
      !may_reach_gained_slot) [[likely]] {
    return nullptr;
  }
  const auto is_owned = [&](Slot slot) { return proxy_.routes.find_owner(slot) == &shard; };
  for (const PendingRequest* later = request.next.get(); later != nullptr;
       later = later->next.get()) {
    if (later->shard != nullptr && must_precede(request.route, later->route) &&
        (later->shard == &shard || later->circuit_number == request.circuit_number ||
         (may_reach_gained_slot && later->route.has_slot_that(is_owned)))) {
      return later;
    }
  }
  return nullptr;
}

// A write on any shard excludes it, because its slot may have moved since an earlier read.
bool RequestPipeline::can_repeat_later_reads(const PendingRequest& request) {
  for (const PendingRequest* later = request.next.get(); later != nullptr;
       later = later->next.get()) {
    if (later->shard != nullptr && (later->route.may_write || later->watch ||
                                    (later->circuit != nullptr && later->circuit->watch))) {
      return false;
    }
  }
  return true;
}

void RequestPipeline::repeat_later_reads(const PendingRequest& request) {
  for (PendingRequest* later = request.next.get(); later != nullptr; later = later->next.get()) {
    if (later->shard == nullptr) {
      continue;
    }
    if (later->state == State::kSent) {
      get_state(*later->shard).get_circuit(/*is_internal=*/false).reset();
    }
    if (later->shared_read) {
      discard_shared_read(*later);
    }
    take_reply(*later);
    mark_as_waiting(*later);
    ++proxy_.statistics.retried_request_count;
  }
}

void RequestPipeline::clear_reservations() {
  ++reservation_number_;
  reservation_map_version_ = proxy_.routes.get_version();
  write_shard_ = nullptr;
  has_writes_on_several_shards_ = false;
  running_part_count_ = 0;
}

void RequestPipeline::reserve_shards(PendingRequest& request) {
  if (request.state == State::kAnswered) {
    return;
  }
  if (request.cross_shard) [[unlikely]] {
    reserve_for_cross_shard(request);
  }
  const auto reserve_shard = [&](const ShardLinks* shard) {
    if (shard != nullptr && shard != request.shard) [[unlikely]] {
      get_state(*shard).reservation_number = reservation_number_;
      if (request.predecessor_number != 0) {
        get_state(*shard).delay_reservation_number = reservation_number_;
      }
      request.settled_map_version = UINT64_MAX;
    }
  };
  if (request.settled_map_version != proxy_.routes.get_version()) {
    request.settled_map_version = request.state == State::kSent || request.state == State::kShared
                                      ? proxy_.routes.get_version()
                                      : UINT64_MAX;
    request.route.visit_slots([&](Slot slot) {
      reserve_shard(proxy_.routes.find_owner(slot));
      reserve_shard(proxy_.routes.find_next_owner(slot));
    });
  }
  if (request.route.may_write) {
    has_writes_on_several_shards_ |=
        request.shard == nullptr || (write_shard_ != nullptr && write_shard_ != request.shard);
    write_shard_ = request.shard;
  }
}

bool RequestPipeline::is_reserved(const ShardLinks& shard) {
  return get_state(shard).reservation_number == reservation_number_;
}

// A node orders a message behind the earlier writes of its circuit.
bool RequestPipeline::may_message_overtake_write(const ShardLinks& shard) const {
  return has_writes_on_several_shards_ || (write_shard_ != nullptr && write_shard_ != &shard);
}

bool RequestPipeline::has_exclusive_conflict(const PendingRequest& request) const {
  return request.is_exclusive ? !is_first_unanswered(request) : exclusive_request_ != nullptr;
}

const PendingRequest& RequestPipeline::find_first_unanswered() const {
  const PendingRequest* first_unanswered = first_request_.get();
  while (first_unanswered->state == State::kAnswered) {
    first_unanswered = first_unanswered->next.get();
  }
  return *first_unanswered;
}

// A WATCH that is unanswered elsewhere can still end up on `shard`, unannounced.
bool RequestPipeline::may_overtake_watch(const PendingRequest& request,
                                         const ShardLinks& shard) const {
  const ShardCircuit* circuit = unanswered_watch_ != nullptr ? unanswered_watch_->circuit : nullptr;
  return circuit != nullptr && &circuit->shard != &shard &&
         unanswered_watch_->number < request.number;
}

}  // namespace slotkv
