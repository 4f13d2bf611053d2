// The order of one client's requests. See journal/proxy-order.md.

#include <algorithm>

#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

using State = PendingRequest::State;
using DispatchKind = CachedDispatch::Kind;

// Whether a client can tell if `later` runs before `request`. A message must follow the earlier
// writes and messages, but need not precede a later write.
bool must_precede(const RequestRoute& request, const RequestRoute& later) {
  return request.reads_keys ? later.reads_keys || later.may_write
                            : request.may_write && later.may_write && !later.reads_keys;
}

// Whether `request` is an answered cross-shard read that was sent on a client circuit. It is never
// repeated, and only the circuit, not KeyOrder, has ordered it behind earlier reads on its decider.
bool is_final_circuit_read(const PendingRequest& request) {
  return request.state == State::kAnswered && request.shard == nullptr &&
         request.circuit_number != 0 && !request.route.may_write;
}

uint64_t measure_predecessor_distance(const PendingRequest& request) {
  const auto& [prefix_end, singles] = *request.predecessors;
  return request.number - (prefix_end != 0 || singles.empty() ? prefix_end : singles.back());
}

}  // namespace

// The invariant. It depends on where requests have run, and not on where the map expected them.
const PendingRequest* RequestPipeline::find_overtaking_request(const PendingRequest& request,
                                                               const ShardLinks& shard) {
  if (request.capture != nullptr) {  // The requests of one round have no order.
    return nullptr;
  }
  if (may_use_unordered_keys(request, shard)) [[unlikely]] {
    if (const PendingRequest* later = find_later_slot_use(request, shard)) {
      return later;
    }
  }
  if (request.cross_shard) [[unlikely]] {
    return find_overtaking_key_use(request);
  }
  if (get_state(shard).last_sent_number <= request.number && request.circuit_number == 0)
      [[likely]] {
    return nullptr;
  }
  for (const PendingRequest* later = request.next.get(); later != nullptr;
       later = later->next.get()) {
    if (later->shard != nullptr && must_precede(request.route, later->route) &&
        (later->shard == &shard || later->circuit_number == request.circuit_number)) {
      return later;
    }
  }
  return nullptr;
}

// The use may have been on the slot's former owner, or in a part.
const PendingRequest* RequestPipeline::find_later_slot_use(const PendingRequest& request,
                                                           const ShardLinks& shard) const {
  for (const PendingRequest* later = request.next.get(); later != nullptr;
       later = later->next.get()) {
    if ((later->shard != nullptr || later->cross_shard_trace.is_allocated()) &&
        must_precede(request.route, later->route) && has_key_on_shard(*later, shard)) {
      return later;
    }
  }
  return nullptr;
}

// A write on any shard excludes it, because its slot may have moved since an earlier read.
bool RequestPipeline::can_repeat_later_reads(const PendingRequest& request) {
  bool has_read_to_repeat = false;
  for (const PendingRequest* later = request.next.get(); later != nullptr;
       later = later->next.get()) {
    if (later->shard != nullptr && (later->route.may_write || later->watch ||
                                    (later->circuit != nullptr && later->circuit->watch))) {
      return false;
    }
    if (has_read_to_repeat && is_final_circuit_read(*later)) {
      return false;
    }
    has_read_to_repeat |= later->shard != nullptr;
  }
  return true;
}

void RequestPipeline::repeat_later_reads(const PendingRequest& request) {
  for (PendingRequest* later = request.next.get(); later != nullptr; later = later->next.get()) {
    if (later->shard != nullptr) {
      repeat_read(*later);
    }
  }
}

void RequestPipeline::repeat_read(PendingRequest& request) {
  if (request.state == State::kSent) {
    get_state(*request.shard).get_circuit(/*is_internal=*/false).reset();
  }
  if (request.shared_read) {
    discard_shared_read(request);
  }
  take_reply(request);
  mark_as_waiting(request);
  ++proxy_.statistics.retried_request_count;
}

void RequestPipeline::clear_reservations() {
  ++reservation_number_;
  reservation_map_version_ = proxy_.routes.get_version();
  write_shard_ = nullptr;
  has_writes_on_several_shards_ = false;
  running_part_count_ = 0;
}

[[gnu::always_inline]] inline bool RequestPipeline::is_still_held(const CachedDispatch& cached,
                                                                  uint64_t number) {
  // Each of these can make a held request block instead.
  if (exclusive_request_ != nullptr || unanswered_watch_ != nullptr ||
      (has_publishing_script_ && cached.has_script)) {
    return false;
  }
  const ShardState& state = get_state(cached.shard_index);
  if (cached.kind == DispatchKind::kAwaitsShard) [[likely]] {
    return state.reservation_number == reservation_number_;
  }
  switch (cached.kind) {
    case DispatchKind::kAwaitsParts:
    case DispatchKind::kReadAwaitsParts:
      return true;
    case DispatchKind::kAwaitsPredecessor:
    case DispatchKind::kReadAwaitsPredecessor:
      number -= cached.predecessor_distance;
      return cached.awaits_prefix ? dispatch_cache_.get_first_unanswered_number() <= number
                                  : !dispatch_cache_.is_answered(number);
    case DispatchKind::kAwaitsAttempt:
      return is_attempt_held(state);
    case DispatchKind::kReadAwaitsAttempt:
      return is_at_part_limit();
    case DispatchKind::kAwaitsDecider:
      return state.reservation_number == reservation_number_ &&
             state.delay_reservation_number != reservation_number_;
    default:
      return false;
  }
}

[[gnu::always_inline]] inline bool RequestPipeline::renew_reservation(const CachedDispatch& cached,
                                                                      uint64_t number) {
  const DispatchKind kind = cached.kind;
  if (proxy_.routes.get_route_version(cached.shard_index) > cached.map_version ||
      (!cached.is_sent() && !is_still_held(cached, number))) {
    return false;
  }
  if (cached.reserves_shard()) {
    ShardState& state = shards_[cached.shard_index];
    state.reservation_number = reservation_number_;
    if (kind == DispatchKind::kAwaitsPredecessor || kind == DispatchKind::kAwaitsAttempt) {
      state.delay_reservation_number = reservation_number_;
    }
  }
  running_part_count_ += cached.running_part_count;
  if (!has_writes_on_several_shards_ && cached.may_write) {
    record_unanswered_write(
        kind == DispatchKind::kSent ? &proxy_.routes.get_shard_at(cached.shard_index) : nullptr);
  }
  return true;
}

void RequestPipeline::dispatch_waiting_requests() {
  clear_reservations();
  is_blocked_ = doubt_count_ > 0;
  are_reservations_current_ = true;
  // A sent request matters only after a change of the routes, and for record_unanswered_write.
  const bool has_new_routes = dispatched_map_version_ != reservation_map_version_;
  const auto find_next_number = [&](uint64_t number) {
    return has_new_routes || (written_slots_ && !has_writes_on_several_shards_)
               ? dispatch_cache_.find_unanswered_number(number)
               : dispatch_cache_.find_unsent_number(number);
  };
  for (uint64_t number = find_next_number(dispatch_cache_.get_first_unanswered_number());
       number <= last_request_number_ && !is_blocked_; number = find_next_number(number + 1)) {
    // An entry does not depend on the routes of the participants.
    if (const CachedDispatch& cached = dispatch_cache_.get_entry(number);
        (has_new_routes && key_order_ && cached.request->cross_shard &&
         cached.request->cross_shard->has_outdated_owner()) ||
        !renew_reservation(cached, number)) {
      PendingRequest& request = *cached.request;
      is_blocked_ = request.state == State::kWaiting && !dispatch_request(request);
      reserve_shards(request);
    }
  }
  dispatched_map_version_ = is_blocked_ ? dispatched_map_version_ : reservation_map_version_;
}

void RequestPipeline::reserve_shards(PendingRequest& request) {
  if (request.state == State::kAnswered) {
    return;
  }
  const RoutingTable& routes = proxy_.routes;
  const ShardLinks* owner = request.route.slot ? routes.find_owner(*request.route.slot) : nullptr;
  bool is_cacheable = owner != nullptr && (request.shard == nullptr || request.shard == owner);
  const auto reserve_shard = [&](const ShardLinks* shard) {
    if (shard != nullptr && shard != request.shard && !request.bypasses_circuits()) [[unlikely]] {
      get_state(*shard).reservation_number = reservation_number_;
      if (!request.predecessors->is_empty()) {
        get_state(*shard).delay_reservation_number = reservation_number_;
      }
    }
  };
  const auto reserve_parts = [&](const ShardLinks& shard) {
    get_state(shard).part_reservation_number = last_part_reservation_number_ = reservation_number_;
    is_cacheable = false;
  };
  request.route.visit_slots([&](Slot slot) {
    const ShardLinks* slot_owner = routes.find_owner(slot);
    const ShardLinks* next_owner = routes.find_next_owner(slot);
    reserve_shard(slot_owner);
    reserve_shard(next_owner);
    if (request.route.may_use_undeclared_keys) {
      if (slot_owner != nullptr && may_use_unordered_keys(request, *slot_owner)) [[unlikely]] {
        reserve_parts(*slot_owner);
      }
      if (next_owner != nullptr) [[unlikely]] {
        reserve_parts(*next_owner);
      }
    }
    is_cacheable &= slot_owner == owner && next_owner == nullptr;
  });
  const uint32_t old_part_count = running_part_count_;
  if (request.cross_shard) [[unlikely]] {
    reserve_for_cross_shard(request);
  } else if (request.retry.is_allocated() && owner != nullptr &&
             CrossShardRequest::is_retryable(request.retry->last_error)) [[unlikely]] {
    get_state(*owner).delay_reservation_number = reservation_number_;  // It waits for a lock.
    is_cacheable = false;
  }
  if (request.route.may_write) {
    record_unanswered_write(request.shard);
  }
  if (!is_cacheable) [[unlikely]] {
    return dispatch_cache_.invalidate_entry(request.number);
  }
  const CachedDispatch entry{
      .request = &request,
      .map_version = routes.get_version(),
      .shard_index = owner->index,
      .running_part_count = static_cast<uint16_t>(running_part_count_ - old_part_count),
      .predecessor_distance = static_cast<uint16_t>(measure_predecessor_distance(request)),
      .kind = classify_dispatch(request),
      .awaits_prefix = request.predecessors->prefix_end != 0,
      .may_write = request.route.may_write,
      .has_script = request.route.has_script};
  dispatch_cache_.set_entry(request.number, entry);
}

DispatchKind RequestPipeline::classify_dispatch(const PendingRequest& request) const {
  if (request.state == State::kSent || request.state == State::kShared) [[likely]] {
    return !request.cross_shard                     ? DispatchKind::kSent
           : request.cross_shard->is_header_probe() ? DispatchKind::kUnknown
                                                    : DispatchKind::kDeciding;
  }
  if (request.state != State::kWaiting || is_blocked_ || request.circuit_number != 0 ||
      request.is_exclusive || request.watch || request.may_block) {
    return DispatchKind::kUnknown;
  }
  const bool is_read = request.bypasses_circuits();
  if (!request.predecessors->is_empty()) {
    return measure_predecessor_distance(request) > UINT16_MAX ? DispatchKind::kUnknown
           : is_read                                          ? DispatchKind::kReadAwaitsPredecessor
                                                              : DispatchKind::kAwaitsPredecessor;
  }
  if (!request.cross_shard) {
    return DispatchKind::kAwaitsShard;
  }
  switch (request.cross_shard->get_phase()) {
    case CrossShardRequest::Phase::kIdle:
      return is_read ? DispatchKind::kReadAwaitsAttempt : DispatchKind::kAwaitsAttempt;
    case CrossShardRequest::Phase::kVoted:
      return DispatchKind::kAwaitsDecider;
    default:
      return is_read                               ? DispatchKind::kReadAwaitsParts
             : request.cross_shard->is_contended() ? DispatchKind::kUnknown
                                                   : DispatchKind::kAwaitsParts;
  }
}

void RequestPipeline::record_unanswered_write(ShardLinks* shard) {
  has_writes_on_several_shards_ |=
      shard == nullptr || (write_shard_ != nullptr && write_shard_ != shard);
  write_shard_ = shard;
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

// A WATCH that is unanswered elsewhere can still end up on `shard`, unannounced.
bool RequestPipeline::may_overtake_watch(const PendingRequest& request,
                                         const ShardLinks& shard) const {
  const ShardCircuit* circuit = unanswered_watch_ != nullptr ? unanswered_watch_->circuit : nullptr;
  return circuit != nullptr && &circuit->shard != &shard &&
         unanswered_watch_->number < request.number;
}

}  // namespace slotkv
