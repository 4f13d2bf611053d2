#include "proxy/request_pipeline.h"

#include <algorithm>

#include "execution/executor.h"
#include "storage/reply_history.h"

namespace slotkv {
namespace {

using State = PendingRequest::State;

constexpr size_t kMaxRequestCount = 4096;
constexpr size_t kMaxRequestBytes = kMiB;
constexpr size_t kCoordinatorBudgetDivisor = 8;  // Of max-output-memory.
// Beyond this much unsent output, a client's circuits get no more credit.
constexpr size_t kMaxReplyBytes = 2 * kMiB;

// Before a request returns to the node that has refused it.
constexpr Duration kRetryDelay = 2ms;
// The silence after which a node's requests are given up, unless it is still their primary.
constexpr Duration kMaxPrimarySilence = 100ms;
constexpr Duration kMaxReplicaSilence = 500ms;

// A former primary that is cut off from its shard still answers pings, but holds requests for
// seconds in case it learns their outcome.
bool is_held_by_isolated_node(const ShardCircuit& circuit, const PendingRequest& request,
                              MonotonicTime now) {
  return circuit.was_primary && circuit.is_reading() && !request.has_partial_reply &&
         now - std::max(request.send_time, circuit.last_progress_time) >= kMaxPrimarySilence &&
         !circuit.shard.is_member_up(circuit.link);
}

bool has_expensive_request(const ShardCircuit& circuit) {
  for (const PendingRequest* request = circuit.find_first_request(); request != nullptr;
       request = request->next_in_circuit) {
    if (request->route.is_expensive || request->input_bytes > kSmallBufferBytes) {
      return true;
    }
  }
  return false;
}

}  // namespace

RequestPipeline::RequestPipeline(ProxyServices& proxy, ClientConnection& connection)
    : proxy_(proxy),
      connection_(connection),
      home_slot_(make_slot(proxy.random.draw_below(kSlotCount))) {}

RequestPipeline::~RequestPipeline() {
  end_waiter();
  shards_.clear();
  while (first_request_) {
    first_request_ = std::move(first_request_->next);
  }
}

void RequestPipeline::add_shard_states() { shards_.resize(proxy_.routes.get_shards().size() + 1); }

bool RequestPipeline::accepts_requests() const {
  proxy_.clients.charge_output(connection_);
  return !is_blocked_ && !has_blocking_request() && request_count_ < kMaxRequestCount &&
         (is_empty() || last_request_->input_offset + last_request_->input_bytes <
                            first_request_->input_offset + kMaxRequestBytes) &&
         coordinator_account_.has_capacity(proxy_.settings.common.clients.max_output_bytes /
                                           kCoordinatorBudgetDivisor) &&
         proxy_.clients.get_memory_limiter().get_reply_allowance(connection_) > 0;
}

MonotonicTime RequestPipeline::estimate_arrival_time(const PendingRequest& request) const {
  if (request.input_bytes == 0) {
    return proxy_.now;
  }
  return request.input_offset < blocked_input_offset_ ? blocked_input_time_
                                                      : connection_.last_input_time;
}

void RequestPipeline::submit_request(std::unique_ptr<PendingRequest> request,
                                     const KeyHashes* key_hashes) {
  PendingRequest& added = *request;
  if (is_empty()) {
    clear_reservations();
  }
  (is_empty() ? first_request_ : last_request_->next) = std::move(request);
  last_request_ = &added;
  ++request_count_;
  connection_.forwarded_bytes += sizeof(PendingRequest);
  added.number = ++last_request_number_;
  dispatch_cache_.append_entry(added);
  added.queue_time = added.arrival_time = estimate_arrival_time(added);
  added.first_map_version = proxy_.routes.get_version();
  added.input_offset = std::max(added.input_offset, released_offset_);
  ++waiting_count_;
  if (added.tracking.is_allocated()) [[unlikely]] {
    record_tracked_request(added);
  }
  const bool joins_counter_decider =
      proxy_.cross_shard.deciders.counters.has_common_decider(proxy_.now) &&
      must_join_counter_decider(added, key_hashes);
  const bool may_span_shards =
      !added.route.other_slots.empty() || added.has_several_watches() || joins_counter_decider;
  if ((may_span_shards && convert_to_cross_shard(added, joins_counter_decider)) || key_order_)
      [[unlikely]] {
    order_by_keys(added, key_hashes);
  }
  if (is_blocked_) {
    return;
  }
  if (reservation_map_version_ != proxy_.routes.get_version()) [[unlikely]] {
    return dispatch_waiting_requests();
  }
  is_blocked_ = !dispatch_request(added);
  reserve_shards(added);
}

void RequestPipeline::append_output(std::string_view bytes) {
  proxy_.clients.schedule_update(connection_);
  // Only a push can follow a blocking command here, and it does not wait for that.
  if (is_empty() || (has_blocking_request() && !first_request_->has_partial_reply)) {
    return connection_.output.append(bytes);
  }
  later_output_.append(bytes);
  last_request_->later_output_bytes += bytes.size();
  connection_.forwarded_bytes += bytes.size();
}

void RequestPipeline::release_input(uint64_t offset) { released_offset_ = offset; }

std::vector<Slot> RequestPipeline::list_written_shards() const {
  SlotSet slots;
  for (size_t index = 0; written_slots_ && index < kSlotCount; ++index) {
    const ShardLinks* owner = proxy_.routes.find_owner(make_slot(index));
    if (written_slots_->test(index) ||
        (owner != nullptr && owner->index < shards_.size() && shards_[owner->index].has_written)) {
      slots.insert_slot(make_slot(index));
    }
  }
  return proxy_.routes.select_slot_per_owner(slots);
}

void RequestPipeline::charge_operation_bytes(size_t byte_count) {
  operation_bytes_ += byte_count;
  connection_.forwarded_bytes += byte_count;
  proxy_.clients.charge_output(connection_);
}

void RequestPipeline::release_operation_bytes() {
  connection_.forwarded_bytes -= std::exchange(operation_bytes_, 0);
}

void RequestPipeline::retry_requests() {
  is_registered_as_waiting_ = false;
  advance();
}

void RequestPipeline::advance_after_input() {
  // submit_request has dispatched the new requests, and has extended the reservations.
  advance_pipeline(/*needs_dispatch=*/is_blocked_ || is_registered_as_waiting_ ||
                   !are_reservations_current_);
}

void RequestPipeline::advance_pipeline(bool needs_dispatch) {
  if (connection_.is_aborted) [[unlikely]] {
    return;
  }
  const size_t old_count = request_count_ + waiting_count_;
  const bool was_blocked = is_blocked_;
  if (doubt_count_ > 0) [[unlikely]] {
    resolve_doubts();
  } else if (waiting_count_ > 0 && needs_dispatch) {
    dispatch_waiting_requests();
  }
  const size_t old_request_count = request_count_;
  output_replies();
  if (dispatch_window_) [[unlikely]] {
    widen_dispatch_window(old_request_count - request_count_);
  }
  if (connection_.forwarded_bytes >= kSmallBufferBytes) [[unlikely]] {
    limit_stored_replies();
  }
  if (has_paused_circuit_) [[unlikely]] {
    resume_circuits();
  }
  if ((request_count_ + waiting_count_ < old_count || (was_blocked && !is_blocked_)) &&
      connection_.has_backlog()) {
    proxy_.clients.wake_connection(connection_);
  }
}

void RequestPipeline::output_replies() {
  while (first_request_ && first_request_->state == State::kAnswered) {
    prefetch_later_replies();
    if (first_request_->shared_read) [[unlikely]] {
      output_shared_reply(*first_request_);
    }
    if (first_request_->shard != nullptr) {
      const Duration latency = proxy_.now - first_request_->arrival_time;
      proxy_.statistics.request_durations.add_sample(latency);
      max_latency_ = std::max(max_latency_, latency);
    }
    connection_.output.append(first_request_->reply);
    connection_.forwarded_bytes -= sizeof(PendingRequest) + first_request_->reply.size();
    if (first_request_->tracking.is_allocated()) [[unlikely]] {
      connection_.output.append(first_request_->tracking->pushes);
      connection_.forwarded_bytes -= first_request_->tracking->pushes.size();
    }
    if (const size_t byte_count = first_request_->later_output_bytes; byte_count > 0) {
      connection_.output.append(later_output_.get_view().substr(0, byte_count));
      later_output_.consume_front(byte_count);
      connection_.forwarded_bytes -= byte_count;
      if (later_output_.capacity() > kSmallBufferBytes + 4 * later_output_.size()) [[unlikely]] {
        later_output_.shrink_to_fit();
      }
    }
    first_request_ = std::move(first_request_->next);
    --request_count_;
  }
  dispatch_cache_.remove_entries_before(count_answered_requests() + 1);
  // A large reply passes through in parts. It can then no longer be retried or recovered.
  if (PendingRequest* request = first_request_.get();
      request != nullptr && request->reply.size() >= kSmallBufferBytes &&
      request->capture == nullptr && !request->cross_shard && !request->cross_shard_pop &&
      !request->discards_reply && !request->circuit->is_refusing &&
      (request->ticket.write_id == 0 || request->has_partial_reply ||
       request->reply.size() > ReplyHistory::kMaxLargeReplyBytes) &&
      (request->has_partial_reply || request->reply.front() != kNoticeMarker)) [[unlikely]] {
    connection_.output.append(take_reply(*request));
    request->has_partial_reply = true;
  }
  if (!connection_.session.is_closing) {
    const uint64_t needed_offset = first_request_
                                       ? std::min(first_request_->input_offset, released_offset_)
                                       : released_offset_;
    connection_.input.consume_front(needed_offset - connection_.input_offset);
    connection_.input_offset = needed_offset;
  }
  proxy_.clients.schedule_update(connection_);
}

std::string RequestPipeline::take_reply(PendingRequest& request) {
  connection_.forwarded_bytes -= request.reply.size();
  return std::exchange(request.reply, {});
}

void RequestPipeline::handle_partial_reply(PendingRequest& request, std::string_view part) {
  if (request.capture != nullptr) [[unlikely]] {
    size_t& available_bytes = *request.capture->available_bytes;
    available_bytes = subtract_saturating(available_bytes, part.size());
    request.has_partial_reply |= available_bytes == 0;
    if (available_bytes == 0) {
      return;
    }
  }
  request.reply.append(part);
  connection_.forwarded_bytes += part.size();
}

void RequestPipeline::handle_reply(PendingRequest& request, std::string_view last_part,
                                   ReadPosition position) {
  std::string_view reply = last_part;
  std::string joined_parts;
  if (!request.reply.empty() || request.capture != nullptr) [[unlikely]] {
    handle_partial_reply(request, last_part);
    joined_parts = take_reply(request);
    reply = joined_parts;
  }
  record_reply_size(request.has_partial_reply ? kCircuitWindowBytes : reply.size());
  ShardCircuit& circuit = *request.circuit;
  if (request.route.may_have_messages()) {
    record_position(circuit.shard, position);
  }
  if (request.has_partial_reply) [[unlikely]] {
    circuit.last_answer_time = proxy_.now;
    return finish_request(request, reply);
  }
  if (request.may_block && reply.front() == kNoticeMarker) [[unlikely]] {
    return handle_blocking_notice(request, reply);
  }
  circuit.link.record_latency(proxy_.now - request.send_time);
  proxy_.statistics.node_durations.add_sample(proxy_.now - request.send_time);
  if (reply.front() == kRefusalMarker) [[unlikely]] {
    return handle_refusal(request, reply);
  }
  // A deposed primary can refuse a request that it has run, and still answer a later one.
  if (circuit.is_refusing && !request.route.may_write) [[unlikely]] {
    request.is_refused = true;
    return;
  }
  if (request.route.changes_catalog && repeat_overtaken_change(request, reply)) [[unlikely]] {
    return;
  }
  circuit.last_answer_time = proxy_.now;
  if (reply.front() == '-' && request.route.may_write &&
      reply.substr(1).starts_with(kUnknownOutcomeError)) [[unlikely]] {
    return handle_lost_reply(request, reply);
  }
  if (request.loads_scripts && reply.front() != '-') {
    proxy_.scripts.mark_loaded(request.script_digests, circuit.link);
  }
  if (ShardLinks& shard = circuit.shard; reply.front() != '-' && request.route.reads_keys) {
    shard.is_down &= !circuit.was_primary;
    ShardState& state = shards_[shard.index];
    state.has_unknown_write &= !circuit.was_primary;
    if (circuit.was_primary && request.number >= state.position_refresh_number) {
      state.position_refresh_number = 0;
    }
    if (shard.min_position == kUnknownReadPosition &&
        request.last_map_version >= shard.gain_version) {
      shard.min_position = position;
    }
    if (request.watch) {
      request.watch->circuit_number = circuit.number;
    }
    if (reply.size() >= HotReadTable::kMinReplyBytes) [[unlikely]] {
      record_large_reply(request, reply.size());
    }
  }
  finish_request(request, reply);
}

void RequestPipeline::handle_refusal(PendingRequest& request, std::string_view reply) {
  ShardCircuit& circuit = *request.circuit;
  circuit.is_refusing = true;
  if (reply.substr(1).starts_with("NOSCRIPT") || reply.substr(1).starts_with("EXECABORT") ||
      reply.substr(1).starts_with(kFailedCommandCode)) {
    return handle_missing_script(request, reply);
  }
  has_publishing_script_ |= reply.substr(1).starts_with(kUnorderedScriptError);
  request.is_refused = true;
  request.retry.get_mutable().last_error = reply;
  request.retry.get_mutable().last_error.front() = '-';
  request.retry.get_mutable().refusing_link_id = circuit.link_id;
  request.retry.get_mutable().retry_time = proxy_.now + kRetryDelay;
  request.route.allows_replica = false;
  // The redirect may name the slot of a script's undeclared key.
  if ((!request.route.slot || request.route.has_script) &&
      !CrossShardRequest::is_retryable(reply)) {
    const std::string_view arguments = reply.substr(reply.find(' ') + 1);
    request.retry.get_mutable().redirect_slot =
        parse_slot(arguments.substr(0, arguments.find(' ')));
    if (request.retry->redirect_slot) {
      request.route.add_slot(*request.retry->redirect_slot);
      invalidate_dispatch(request);
    }
  }
}

// A node loses a loaded script through SCRIPT FLUSH, or when its cache is full.
void RequestPipeline::handle_missing_script(PendingRequest& request, std::string_view reply) {
  // Each of these would close the circuit again if nobody has its script.
  for (PendingRequest* later = request.next_in_circuit; later != nullptr;
       later = later->next_in_circuit) {
    later->is_exclusive |= later->route.has_script && later->script_digests.empty();
  }
  if (request.script_digests.empty() || std::exchange(request.has_missed_script, true)) {
    return fail_request(request, "-" + std::string(reply.substr(1)));
  }
  request.circuit->link.get_loaded_scripts().clear();
  request.is_refused = true;
}

void RequestPipeline::record_position(const ShardLinks& shard, ReadPosition position) {
  ShardState& state = get_state(shard);
  state.position = std::max(state.position, position);
}

void RequestPipeline::finish_circuit_input(ShardCircuit& circuit, ReadPosition position) {
  ShardState& state = shards_[circuit.shard.index];
  state.position = std::max(state.position, position);
  circuit.last_progress_time = proxy_.now;
  circuit.size_probe.reset();
  if (circuit.find_first_request() == nullptr && !circuit.watch && !circuit.is_refusing) {
    state.get_circuit(circuit.is_internal).reset();
  } else if (!should_read(circuit)) [[unlikely]] {
    circuit.set_reading(false);
    has_paused_circuit_ = true;
  }
  // Dispatching visits all requests of the pipeline, which is too slow to follow each reply.
  waiting_count_ + doubt_count_ == 0 ? advance() : defer_advance();
}

void RequestPipeline::defer_advance() {
  if (!std::exchange(is_advance_deferred_, true)) {
    proxy_.advancing_client_ids.push_back(connection_.session.id);
  }
}

size_t RequestPipeline::get_max_reply_bytes() const {
  return proxy_.clients.get_memory_limiter().has_output_pressure() ? kSmallBufferBytes
                                                                   : kMaxReplyBytes;
}

bool RequestPipeline::should_read(const ShardCircuit& circuit) const {
  // An operation bounds its own replies, and other clients' operations may be queued behind it.
  if (circuit.is_internal && !has_blocking_request()) {
    return true;
  }
  // Buffered replies cannot leave before the first one.
  const bool is_blocking =
      !is_empty() && (first_request_->circuit == &circuit ||
                      (circuit.is_awaited && first_request_->state == State::kWaiting));
  return count_unsent_bytes() + (is_blocking ? 0 : connection_.forwarded_bytes) <
         get_max_reply_bytes();
}

void RequestPipeline::resume_circuits() {
  has_paused_circuit_ = false;
  for (const ShardState& state : shards_) {
    for (const std::unique_ptr<ShardCircuit>& circuit : state.circuits) {
      if (circuit && !circuit->is_reading()) {
        if (should_read(*circuit)) {
          circuit->set_reading(true);
          circuit->resume_time = proxy_.now;
        }
        circuit->last_progress_time = proxy_.now;
        has_paused_circuit_ |= !circuit->is_reading();
      }
    }
  }
  if (has_paused_circuit_) {
    connection_.wait.reason = WaitReason::kOutput;  // The next send wakes the client.
  }
}

void RequestPipeline::abandon_circuit(ShardCircuit& circuit, bool is_clean) {
  std::vector<PendingRequest*> requests;
  for (PendingRequest* request = first_request_.get(); request != nullptr;
       request = request->next.get()) {
    if (request->circuit == &circuit) {
      requests.push_back(request);
    }
  }
  // A replica that still owns the slot is cut off or withdrawn.
  if (circuit.is_refusing && !circuit.was_primary && !requests.empty() &&
      requests.front()->retry->refusing_link_id == circuit.link_id &&
      proxy_.routes.find_owner(requests.front()->route.slot.value_or(home_slot_)) ==
          &circuit.shard) {
    RoutingTable::avoid_replica(circuit.shard, circuit.link, proxy_.now);
  }
  const bool is_shard_refusing = circuit.shard.is_down && circuit.was_primary &&
                                 !requests.empty() && requests.front()->is_refused &&
                                 requests.front()->retry->last_error.starts_with("-CLUSTERDOWN");
  const std::string cause = !requests.empty() && requests.front()->is_refused &&
                                    !requests.front()->retry->last_error.empty()
                                ? std::string(requests.front()->retry->get_last_error_message())
                                : "no reply from " + format_endpoint(circuit.link.get_endpoint());
  for (PendingRequest* request : requests) {
    take_reply(*request);
    if (request->has_partial_reply) {
      proxy_.clients.abort_connection(connection_.session.id);
    }
    if (request->route.may_write && !is_clean && !request->is_refused &&
        request->state != State::kBlocked && circuit.may_have_sent(request->ticket)) {
      handle_lost_reply(*request, kLostReplyError);
    } else if (is_clean && !request->retry->refusing_link_id &&
               !request->retry->last_error.empty()) {
      fail_request(*request,
                   request->retry->last_error);  // The node has closed it within a transaction.
    } else {
      requeue_request(*request, cause);
      if (is_shard_refusing) {  // The node would refuse each in turn, on a new circuit.
        request->retry.get_mutable().refusing_link_id = circuit.link_id;
        request->retry.get_mutable().last_error = requests.front()->retry->last_error;
        request->retry.get_mutable().retry_time = proxy_.now + kRetryDelay;
      }
    }
  }
  shards_[circuit.shard.index].get_circuit(circuit.is_internal).reset();
  advance();
}

void RequestPipeline::finish_request(PendingRequest& request, std::string_view reply) {
  if (request.cross_shard) [[unlikely]] {
    return finish_cross_shard_request(request, reply);
  }
  if (request.cross_shard_pop) [[unlikely]] {
    return finish_cross_shard_pop(request, reply);
  }
  if (request.shard != nullptr && reply.starts_with("-UNKNOWN")) [[unlikely]] {
    shards_[request.shard->index].has_unknown_write = true;
  }
  if (request.watch && !request.ends_watch) [[unlikely]] {
    record_watch_reply(request, reply);
  }
  if (request.route.may_have_messages()) {
    record_message(request, reply);
  }
  if (connection_.session.tracking && request.route.may_write) [[unlikely]] {
    finish_tracked_write(request, reply);
  }
  if (request.capture != nullptr) [[unlikely]] {
    request.capture->shard = request.circuit != nullptr ? &request.circuit->shard : nullptr;
    request.capture->bytes.append(*request.capture->available_bytes > 0
                                      ? reply
                                      : "-ERR the reply exceeds half of max-output-memory\r\n");
    charge_operation_bytes(request.capture->bytes.size());
  } else if (&request == first_request_.get() && !request.discards_reply) {
    connection_.output.append(reply);
  } else if (!request.discards_reply) {
    handle_partial_reply(request, reply);
  }
  waiting_count_ -= request.state == State::kWaiting ? 1 : 0;
  unanswered_watch_ = unanswered_watch_ == &request ? nullptr : unanswered_watch_;
  mark_as_answered(request);
  request.circuit = nullptr;
  if (request.may_block) [[unlikely]] {
    end_waiter();
    invalidate_untracked_read(request);
  }
  if (&request == exclusive_request_) [[unlikely]] {
    exclusive_request_ = nullptr;
  }
}

void RequestPipeline::fail_request(PendingRequest& request, std::string_view reply) {
  finish_request(request, reply);
  for (WatchState* watch = request.watch.get(); watch != nullptr && request.ends_watch;
       watch = watch->next.get()) {
    discard_watch(*watch);
  }
}

// Any error loses the watch, because the client sees the reply of only one piece of its WATCH.
void RequestPipeline::record_watch_reply(const PendingRequest& request, std::string_view reply) {
  WatchState& watch = *request.watch;
  const bool is_accepted = reply.starts_with('+');
  // As on a node, a WATCH that gets OOM begins the watch, and its keys count as changed.
  watch.is_confirmed |= is_accepted || request.discards_reply || reply.starts_with("-OOM");
  watch.is_refused = !watch.is_confirmed;
  if (!is_accepted) {
    discard_watch(watch);
  }
}

void RequestPipeline::discard_watch(WatchState& watch) {
  watch.is_lost = true;
  for (ShardState& state : shards_) {
    if (ShardCircuit* circuit = state.get_circuit(/*is_internal=*/false).get();
        circuit != nullptr && circuit->watch.get() == &watch) {
      circuit->watch.reset();
      circuit->has_stale_watch = true;
    }
  }
}

void RequestPipeline::check_circuit(ShardCircuit& circuit) {
  const PendingRequest* first = circuit.find_first_request();
  if (first == nullptr && circuit.has_stale_watch && !circuit.is_refusing) {
    return abandon_circuit(circuit, /*is_clean=*/true);
  }
  if (&circuit.link == circuit.shard.primary) {
    return;
  }
  if (is_silent_for_too_long(circuit) ||
      (first != nullptr && is_held_by_isolated_node(circuit, *first, proxy_.now))) {
    return abandon_circuit(circuit, /*is_clean=*/false);
  }
  if (first == nullptr || !should_hedge(circuit, *first)) {
    return;
  }
  for (PendingRequest* request = first_request_.get(); request != nullptr;
       request = request->next.get()) {
    if (request->circuit == &circuit) {
      request->is_hedged = true;
      ++proxy_.statistics.hedged_request_count;
    }
  }
  abandon_circuit(circuit, /*is_clean=*/false);
}

// A replica that its primary still hears may be busy with these very requests. They would then
// occupy the next member too, and two busy members commit nothing.
bool RequestPipeline::is_silent_for_too_long(ShardCircuit& circuit) const {
  const Duration silence = circuit.link.get_silence();
  if (circuit.was_primary) {
    return silence >= kMaxPrimarySilence;
  }
  if (silence < kMaxReplicaSilence) {
    return false;
  }
  const PendingRequest* first = circuit.find_first_request();
  return silence >= kMaxReplicaSilence + proxy_.settings.common.execution_timeout ||
         first == nullptr || !circuit.shard.is_member_up(circuit.link) ||
         !(first->is_hedged || has_expensive_request(circuit) || may_read_large_key(circuit));
}

bool RequestPipeline::may_read_large_key(ShardCircuit& circuit) const {
  if (circuit.size_probe) {
    return circuit.size_probe->may_have_large_key();
  }
  RequestParser parser;
  RequestList requests;
  for (const PendingRequest* request = circuit.find_first_request(); request != nullptr;
       request = request->next_in_circuit) {
    parse_commands(*request, parser, requests);
  }
  std::vector<SlotKey> keys;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (const Request request = requests.get_request(index);
        !request.keys.empty() && !request.command->flags.is_fast) {
      keys.insert(keys.end(), request.keys.begin(), request.keys.end());
    }
  }
  // The other replica may be silent for the same reason as this one.
  NodeLink* primary = circuit.shard.primary;
  if (keys.empty() || primary == nullptr || !primary->serves_shard(circuit.shard.id)) {
    return false;
  }
  circuit.size_probe =
      std::make_unique<SizeProbe>(*primary, connection_.session.credential_index, keys);
  return true;
}

bool RequestPipeline::should_hedge(ShardCircuit& circuit, const PendingRequest& request) const {
  const Duration delay = proxy_.settings.hedge_delay;
  const MonotonicTime max_start_time = proxy_.now - delay - circuit.link.get_expected_latency();
  if (circuit.was_primary || delay == Duration{} || circuit.last_progress_time > max_start_time ||
      request.send_time > max_start_time || request.is_hedged || request.route.has_script ||
      request.has_partial_reply || !request.reply.empty() || !circuit.is_reading() ||
      has_expensive_request(circuit) ||
      !RoutingTable::avoid_replica(circuit.shard, circuit.link, proxy_.now)) {
    return false;
  }
  const NodeLink* other_link = RoutingTable::select_reader(circuit.shard, proxy_.now);
  return other_link != nullptr && other_link->serves_shard(circuit.shard.id) &&
         !may_read_large_key(circuit);
}

}  // namespace slotkv
