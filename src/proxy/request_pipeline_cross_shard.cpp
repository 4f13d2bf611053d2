// The requests of a RequestPipeline whose keys are on several shards. See CrossShardRequest and
// KeyOrder, and journal/cross-shard-coordinator.md.

#include "execution/executor.h"
#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

using Phase = CrossShardRequest::Phase;

// A request waits for earlier ones that have this many parts on circuits of their own.
constexpr size_t kMaxRunningPartCount = 512;
// The replies of parts get no backpressure, so a client with this much output starts no attempt.
constexpr size_t kMaxOutputBytes = 3 * kMiB;

}  // namespace

const RequestList& RequestPipeline::parse_queued_commands(const PendingRequest& request,
                                                          bool is_transaction) const {
  RequestParser& parser = proxy_.cross_shard.parser;
  RequestList& requests = proxy_.cross_shard.requests;
  parser.release_arguments();
  requests.clear();
  std::vector<std::string_view>& arguments = requests.get_argument_sink();
  const std::string_view all_bytes = get_request_bytes(request);
  for (std::string_view bytes = all_bytes; !bytes.empty();) {
    const size_t old_count = arguments.size();
    const bool is_first = bytes.size() == all_bytes.size();
    bytes.remove_prefix(
        parser.parse_request(bytes, proxy_.settings.common.requests, arguments).request_bytes);
    if (is_transaction && (is_first || bytes.empty())) {  // MULTI or EXEC.
      arguments.resize(old_count);
    } else if (arguments.size() > old_count) {
      requests.finish_request(KeyHasher(0));
    }
  }
  return requests;
}

// On its own shard, a transaction would wait until a hot counter has no holder of its shared lock.
bool RequestPipeline::must_join_counter_decider(const PendingRequest& request,
                                                const KeyHashes* key_hashes) const {
  const CounterDeciders& counters = proxy_.cross_shard.deciders.counters;
  if (key_hashes == nullptr || !request.route.slot || !request.route.may_write ||
      request.preceding_reply_count == 0 || request.route.may_use_undeclared_keys ||
      request.route.may_publish || request.watch || request.capture != nullptr) {
    return false;
  }
  const auto has_remote_decider = [&](uint64_t hash) {
    const std::optional<Slot> slot = counters.find_running_decider(hash, proxy_.now);
    return slot && proxy_.routes.find_owner(*slot) != proxy_.routes.find_owner(*request.route.slot);
  };
  if (std::ranges::none_of(key_hashes->get_hashes(), has_remote_decider)) {
    return false;
  }
  // A command without keys would run on the decider. Any other write than a counter update could
  // make the copy of the counter exceed kMaxPartBytes.
  const RequestList& requests = parse_queued_commands(request, /*is_transaction=*/true);
  for (size_t index = 0; index < requests.size(); ++index) {
    if (const Request queued = requests.get_request(index);
        queued.keys.empty() ||
        (queued.command->may_change_state() && !is_counter_update(*queued.command) &&
         std::ranges::any_of(queued.keys, has_remote_decider, &SlotKey::get_hash))) {
      return false;
    }
  }
  return true;
}

bool RequestPipeline::convert_to_cross_shard(PendingRequest& request, bool joins_counter_decider) {
  const RoutingTable& routes = proxy_.routes;
  const bool has_several_watches = request.has_several_watches();
  if (request.route.other_slots.empty() && !has_several_watches && !joins_counter_decider)
      [[likely]] {
    return false;
  }
  const ShardLinks* shard = routes.find_owner(*request.route.slot);
  const auto is_foreign = [&](Slot slot) { return routes.find_owner(slot) != shard; };
  if ((!has_several_watches && !joins_counter_decider &&
       !request.route.has_slot_that(is_foreign)) ||
      (request.may_block && !request.cross_shard_pop) ||
      request.route.has_slot_that([&](Slot slot) { return routes.find_owner(slot) == nullptr; })) {
    return false;
  }
  const RequestList& requests = parse_queued_commands(request, request.preceding_reply_count > 0);
  // The route can also have the slot of a script's undeclared key.
  if (!has_several_watches && request.retry->redirect_slot &&
      std::ranges::none_of(requests.get_all_keys(), is_foreign, &SlotKey::get_slot)) {
    return false;
  }
  std::optional<KeyLayout> layout = KeyLayout::create_layout(
      requests, routes, *request.route.slot, proxy_.cross_shard.deciders, proxy_.now);
  if (!layout) {
    return false;
  }
  // The parts of a request with watches need the client's circuits to themselves.
  request.is_exclusive |=
      request.watch || layout->has_remote_pattern || layout->keys.size() > kMaxRecordedKeyCount;
  if (request.retry.is_allocated()) [[unlikely]] {
    request.retry.get_mutable().refusing_link_id = {};
    request.retry.get_mutable().last_error.clear();
  }
  request.cross_shard =
      std::make_unique<CrossShardRequest>(proxy_, *this, request, requests, *std::move(layout));
  return true;
}

// Recording is expensive, so it lasts only while a remote use is unanswered.
void RequestPipeline::order_by_keys(PendingRequest& request, const KeyHashes* key_hashes) {
  const uint64_t first_unanswered_number = dispatch_cache_.get_first_unanswered_number();
  if (key_order_ && key_order_->get_last_remote_number() < first_unanswered_number) {
    key_order_.reset();
  }
  if (!key_order_) {
    if (!request.cross_shard || request.is_exclusive || request.capture != nullptr) {
      return;
    }
    key_order_ = std::make_unique<KeyOrder>();
    // An answered read can be repeated, unless it has no shard.
    for (const PendingRequest* earlier = &dispatch_cache_.get_first_unanswered();
         earlier != &request; earlier = earlier->next.get()) {
      if (earlier->state != PendingRequest::State::kAnswered || earlier->shard != nullptr) {
        record_key_uses(*earlier, nullptr);
      }
    }
  }
  key_order_->remove_answered_uses(first_unanswered_number, request.number);
  Predecessors predecessors = record_key_uses(request, key_hashes);
  dispatch_cache_.remove_answered_requests(predecessors);
  if (!predecessors.is_empty()) [[unlikely]] {
    request.predecessors.get_mutable() = std::move(predecessors);
  }
}

Predecessors RequestPipeline::record_key_uses(const PendingRequest& request,
                                              const KeyHashes* key_hashes) {
  KeyOrder& order = *key_order_;
  if (request.is_exclusive || request.capture != nullptr) {
    return {};
  }
  KeyOrder::User user{request.number, !request.route.may_write && !request.cross_shard};
  if (const CrossShardRequest* coordinator = request.cross_shard.get()) {
    coordinator->get_layout().record_uses(order, user, !coordinator->may_skip_locks());
    return user.predecessors;
  }
  if (key_hashes != nullptr && key_hashes->is_complete()) {
    for (const uint64_t hash : key_hashes->get_hashes()) {
      order.add_circuit_use(user, hash);
    }
  } else {
    const RequestList& requests = parse_queued_commands(request, request.preceding_reply_count > 0);
    if (requests.get_all_keys().size() > kMaxRecordedKeyCount) {
      order.add_unrecorded_request(user);
      return user.predecessors;
    }
    for (const SlotKey& key : requests.get_all_keys()) {
      order.add_circuit_use(user, key.get_hash());
    }
  }
  if (request.route.slot && (request.route.reaches_unnamed_keys() || request.watch)) {
    if (const ShardLinks* shard = proxy_.routes.find_owner(*request.route.slot)) {
      order.add_whole_shard_use(user, shard->index);
    }
  }
  return user.predecessors;
}

void RequestPipeline::order_by_shard(PendingRequest& request, const ShardLinks& shard) {
  for (const PendingRequest* other = &dispatch_cache_.get_first_unanswered(); other != nullptr;
       other = other->next.get()) {
    if (other == &request || !other->cross_shard || !has_key_on_shard(*other, shard)) {
      continue;
    }
    if (other->number < request.number) {
      request.predecessors.get_mutable().add_single(other->number);
    } else if (other->state == PendingRequest::State::kWaiting && other->has_started()) {
      other->cross_shard->suspend_attempt();
    }
  }
}

bool RequestPipeline::has_key_on_shard(const PendingRequest& request,
                                       const ShardLinks& shard) const {
  return request.has_key_slot_that(
      [&](Slot slot) { return proxy_.routes.get_owner_index(slot) == shard.index; });
}

void RequestPipeline::suspend_later_attempts(const PendingRequest& request) {
  for (const PendingRequest* later = request.next.get(); later != nullptr;
       later = later->next.get()) {
    if (later->state == PendingRequest::State::kWaiting && later->has_started()) {
      later->cross_shard->suspend_attempt();
    }
  }
}

bool RequestPipeline::is_ready_to_decide(const PendingRequest& request) {
  return request.cross_shard->get_phase() == Phase::kVoted && !follows_delayed_request(request);
}

// For a request whose slots or watches have come apart since it was submitted, or that has a
// command which cannot span shards. Returns nothing if a node must confirm that.
std::optional<bool> RequestPipeline::dispatch_split_request(PendingRequest& request) {
  if (request.watch && !request.ends_watch) {  // Like a watch whose keys move afterwards.
    discard_watch(*request.watch);
    finish_request(request, "+OK\r\n");
    return true;
  }
  if (convert_to_cross_shard(request) || convert_to_cross_shard_pop(request)) {
    return dispatch_request(request);
  }
  if (request.has_several_watches()) {
    fail_request(request, encode_error(describe_split_keys(request)));
    return true;
  }
  return std::nullopt;
}

bool RequestPipeline::advance_cross_shard_request(PendingRequest& request) {
  CrossShardRequest& coordinator = *request.cross_shard;
  if (coordinator.get_phase() == Phase::kVoted) {
    coordinator.suspend_attempt();
  }
  // To keep a watch, the node refuses a decision without stopping the requests behind it.
  if (may_have_watch_circuit_ && coordinator.get_phase() == Phase::kIdle && !request.is_exclusive &&
      !request.bypasses_circuits()) [[unlikely]] {
    const ShardCircuit* circuit =
        get_state(coordinator.get_layout().decider_index).get_circuit(/*is_internal=*/false).get();
    if (circuit != nullptr && circuit->watch) {
      request.is_exclusive = true;
      return dispatch_request(request);
    }
  }
  if (coordinator.get_phase() == Phase::kIdle && !must_delay_attempt(request)) {
    if (ShardLinks* shard = coordinator.find_unusable_shard()) [[unlikely]] {
      return wait_for_route(request, shard);
    }
    if (coordinator.admit_attempt()) [[likely]] {
      coordinator.start_attempt(connection_.write_meter.is_heavy(proxy_.now));
      if (coordinator.get_phase() == Phase::kIdle || coordinator.get_phase() == Phase::kVoted) {
        defer_advance();
      }
    } else if (coordinator.is_queued()) {
      // Each ticket costs a dispatch of the whole pipeline, so the later attempts share its turn.
      queue_reservation_number_ = reservation_number_;
    }
  }
  if (coordinator.get_phase() == Phase::kFinished) {
    finish_request(request, {});
    return true;
  }
  return !request.is_exclusive && !request.route.may_publish;
}

bool RequestPipeline::must_delay_attempt(const PendingRequest& request) {
  const CrossShardRequest& coordinator = *request.cross_shard;
  const bool is_first = &request == first_request_.get();
  const size_t max_output_bytes = proxy_.clients.get_memory_limiter().has_output_pressure()
                                      ? kSmallBufferBytes
                                      : kMaxOutputBytes;
  if (proxy_.now < coordinator.get_retry_time() ||
      connection_.output.size() + (is_first ? 0 : connection_.forwarded_bytes) >= max_output_bytes)
      [[unlikely]] {
    register_as_waiting();
    return true;
  }
  if (last_part_reservation_number_ == reservation_number_ &&
      std::ranges::any_of(coordinator.get_layout().keys, [this](const KeyLayout::Key& key) {
        return get_state(key.placement.shard_index).part_reservation_number == reservation_number_;
      })) [[unlikely]] {
    return true;
  }
  if (request.bypasses_circuits()) {
    return is_at_part_limit();
  }
  return is_attempt_held(get_state(coordinator.get_layout().decider_index));
}

bool RequestPipeline::is_at_part_limit() const {
  return running_part_count_ >= kMaxRunningPartCount ||
         queue_reservation_number_ == reservation_number_;
}

bool RequestPipeline::is_attempt_held(const ShardState& decider) const {
  return is_at_part_limit() || decider.delay_reservation_number == reservation_number_;
}

// A decision waits for the earlier requests for its shard. If one of those is delayed, it may be
// waiting for this request's locks, directly or through other connections, so none may be held.
bool RequestPipeline::follows_delayed_request(const PendingRequest& request) {
  const KeyLayout& layout = request.cross_shard->get_layout();
  return get_state(layout.decider_index).delay_reservation_number == reservation_number_;
}

void RequestPipeline::reserve_for_cross_shard(const PendingRequest& request) {
  has_writes_on_several_shards_ |= request.route.may_write;
  const CrossShardRequest& coordinator = *request.cross_shard;
  const Phase phase = coordinator.get_phase();
  if (phase == Phase::kVoted || phase == Phase::kDeciding) {
    if (coordinator.is_header_probe()) [[unlikely]] {
      get_state(coordinator.get_layout().decider_index).reservation_number = reservation_number_;
    }
    return;
  }
  running_part_count_ += phase != Phase::kIdle ? coordinator.get_parts().size() : 0;
  const KeyLayout& layout = coordinator.get_layout();
  if ((phase == Phase::kIdle || coordinator.is_contended()) && !request.bypasses_circuits()) {
    get_state(layout.decider_index).delay_reservation_number = reservation_number_;
  }
}

// Only an attempt that follows a sent decision, or has other shards than planned, can be overtaken.
const PendingRequest* RequestPipeline::find_overtaking_key_use(
    const PendingRequest& request) const {
  // The search visits all later requests, so it runs before and after the parts, not during them.
  if ((request.circuit_number == 0 && !request.is_exclusive) ||
      request.cross_shard->has_unanswered_parts()) [[likely]] {
    return nullptr;
  }
  const auto& keys = request.cross_shard->get_layout().keys;
  const auto has_slot = [&](Slot slot) {
    return std::ranges::count(keys, slot, &KeyLayout::Key::slot) > 0;
  };
  const auto has_key = [&](const SlotKey& key) {
    return std::ranges::count(keys, key.get_hash(), &KeyLayout::Key::hash) > 0;
  };
  const auto is_used_shard = [&](ShardIndex shard_index) {
    return std::ranges::any_of(
        keys, [&](const KeyLayout::Key& key) { return key.placement.shard_index == shard_index; });
  };
  // The request reaches unnamed keys only on its decider.
  const ShardIndex decider_index = request.cross_shard->get_layout().decider_index;
  const auto is_on_decider = [&](Slot slot) {
    const ShardLinks* owner = proxy_.routes.find_owner(slot);
    return owner != nullptr && owner->index == decider_index;
  };
  for (const PendingRequest* later = request.next.get(); later != nullptr;
       later = later->next.get()) {
    if (later->shard == nullptr) {
      // An answered cross-shard read has no shard. Only another plan can share keys with it.
      if (request.is_exclusive && later->route.may_use_undeclared_keys &&
          is_used_shard(later->cross_shard_trace->decider_index)) {
        return later;
      }
      continue;
    }
    const bool is_on_used_shard = is_used_shard(later->shard->index);
    if (request.route.reaches_unnamed_keys() &&
        (later->shard->index == decider_index || later->route.has_slot_that(is_on_decider))) {
      return later;
    }
    if ((later->route.reaches_unnamed_keys() &&
         (is_on_used_shard || later->route.has_slot_that(has_slot))) ||
        (later->has_key_slot_that(has_slot) &&
         std::ranges::any_of(parse_queued_commands(*later, false).get_all_keys(), has_key))) {
      return later;
    }
  }
  return nullptr;
}

void RequestPipeline::finish_cross_shard_request(PendingRequest& request, std::string_view reply) {
  if (request.cross_shard->get_phase() == Phase::kDeciding &&
      CrossShardRequest::is_retryable(reply)) [[unlikely]] {
    request.retry.get_mutable().last_error = reply;
    return mark_as_waiting(request);
  }
  const std::unique_ptr<CrossShardRequest> coordinator = std::move(request.cross_shard);
  // No participant can meter the client, whose parts use many circuits and lack the copies' values.
  if (coordinator->get_phase() == Phase::kDeciding && request.route.may_write) {
    connection_.write_meter.record_turn(coordinator->estimate_participant_bytes(),
                                        /*request_count=*/1, Duration{}, proxy_.now);
  }
  if (request.route.has_script && coordinator->get_phase() == Phase::kDeciding) {
    record_returned_messages(*coordinator, reply);
  }
  coordinator->finish_with_reply(reply);
  // A replica that has a prepare waits for its outcome, so the client reads its own writes there.
  // But no read waits for a read lock, and the prepare's position lacks the writes between the
  // prepare and the decision, which can precede this request in the serial order.
  const bool may_have_read_locks =
      !coordinator->skips_locks() &&
      (coordinator->get_layout().may_take_read_lock || !coordinator->get_watches().empty());
  for (const PartCircuit& part : coordinator->get_parts()) {
    ShardState& state = get_state(part.get_shard());
    state.position = std::max(state.position, part.get_position());
    state.has_written |= request.route.may_write && written_slots_;
    if (may_have_read_locks && part.get_shard().index != coordinator->get_layout().decider_index) {
      state.position_refresh_number = state.last_sent_number + 1;
    }
  }
  if (request.route.may_write && written_slots_) {
    for (const KeyLayout::Key& key : coordinator->get_layout().keys) {
      written_slots_->set(key.slot.value);
    }
  }
  for (const std::shared_ptr<WatchState>& watch : coordinator->get_watches()) {
    discard_watch(*watch);
  }
  if (!is_first_unanswered(request)) {
    CrossShardTrace& trace = request.cross_shard_trace.get_mutable();
    trace.decider_index = coordinator->get_layout().decider_index;
    std::ranges::transform(coordinator->get_layout().keys, std::back_inserter(trace.slots),
                           &KeyLayout::Key::slot);
  }
  finish_request(request, coordinator->get_reply());
  if (coordinator->has_exports()) {
    invalidate_untracked_read(request);
  }
  if (!request.route.may_write) {
    request.shard = nullptr;  // repeat_later_reads must leave it alone.
  }
}

ShardCircuit* RequestPipeline::find_watch_circuit(const WatchState& watch) {
  const ShardLinks* shard = proxy_.routes.find_owner(watch.slot);
  if (watch.is_lost || shard == nullptr || shard->index != watch.shard_index) {
    return nullptr;
  }
  ShardCircuit* circuit = get_state(*shard).get_circuit(/*is_internal=*/false).get();
  return circuit != nullptr && circuit->watch.get() == &watch &&
                 circuit->number == watch.circuit_number && &circuit->link == shard->primary &&
                 !circuit->is_refusing && !circuit->has_stale_watch
             ? circuit
             : nullptr;
}

bool RequestPipeline::charge_part_reply(const PendingRequest& request, size_t byte_count,
                                        size_t total_bytes) {
  connection_.forwarded_bytes += byte_count;
  if (total_bytes < kSmallBufferBytes) [[likely]] {
    return true;
  }
  proxy_.clients.charge_output(connection_);
  return !check_reply_limit(total_bytes) &&
         (connection_.forwarded_bytes < kMaxOutputBytes || is_first_unanswered(request));
}

std::optional<Error> RequestPipeline::check_reply_limit(size_t reply_bytes) const {
  const size_t max_bytes = proxy_.settings.common.clients.max_output_bytes / 2;
  return reply_bytes > max_bytes ? std::optional(make_reply_limit_error(max_bytes)) : std::nullopt;
}

}  // namespace slotkv
