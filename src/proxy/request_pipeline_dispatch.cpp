// Where and when a RequestPipeline sends a request.

#include <algorithm>

#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

constexpr Duration kStickyDuration = 100ms;
constexpr Duration kPrimaryPreferenceDuration = 1s;
constexpr std::string_view kGroupingAdvice =
    "Give them one hash tag, or keep their slots together with 'slotkv cluster group add'";

}  // namespace

bool RequestPipeline::dispatch_request(PendingRequest& request) {
  if (request.may_block &&
      (request.retry->route_wait_time || request.is_retried || connection_.session.blocked ||
       (request.cross_shard_pop ? request.cross_shard_pop->has_waited()
                                : request.circuit_number != 0 || request.cross_shard)) &&
      proxy_.clients.detect_hangup(connection_)) [[unlikely]] {
    connection_.session.is_closing = true;  // It must take no element for a client that has left.
    return false;
  }
  if (request.retry->route_wait_time) [[unlikely]] {
    request.retry.get_mutable().retry_duration += proxy_.now - *request.retry->route_wait_time;
    request.retry.get_mutable().route_wait_time.reset();
  }
  if (!request.retry->refusing_link_id && proxy_.now < request.retry->retry_time) [[unlikely]] {
    register_as_waiting();
    return false;
  }
  if (dispatch_window_ && !is_in_dispatch_window(request)) [[unlikely]] {
    return false;
  }
  if ((request.route.may_write || request.cross_shard) && must_await_large_reads(request))
      [[unlikely]] {
    return false;
  }
  if (request.cross_shard_pop && !request.cross_shard_pop->has_attempt()) [[unlikely]] {
    return advance_cross_shard_pop(request);
  }
  if (request.cross_shard) [[unlikely]] {
    request.cross_shard->update_plan();
  }
  const RoutingTable& routes = proxy_.routes;
  const auto lacks_owner = [&](Slot slot) { return routes.find_owner(slot) == nullptr; };
  if (!routes.is_complete() || request.route.has_slot_that(lacks_owner)) [[unlikely]] {
    return wait_for_route(request, nullptr);
  }
  if (request.route.has_writing_script() && !request.route.may_publish) {
    // The refusal of an unordered script would end a watch.
    const bool has_watch = request.watch || has_watch_circuit();
    request.route.may_publish = has_publishing_script_ || has_watch;
    request.is_presumed_message = has_publishing_script_ && !has_watch;
  }
  if (request.route.is_keyless_message()) [[unlikely]] {
    if (ShardLinks* shard = select_message_shard()) {
      // The node tells its recipients of the removal, so that they await the earlier messages.
      if (message_shard_ != nullptr && message_shard_->is_removed && shard->primary != nullptr &&
          shard->primary->may_lack_removal(message_shard_->id)) {
        return wait_for_route(request, shard);
      }
      return dispatch_to_shard(request, *shard);
    }
  }
  const Slot slot = request.route.slot ? *request.route.slot : select_home_slot();
  if (ShardLinks* shard = routes.find_owner(slot)) [[likely]] {
    return dispatch_to_shard(request, *shard);
  }
  return wait_for_route(request, nullptr);
}

bool RequestPipeline::dispatch_to_shard(PendingRequest& request, ShardLinks& shard) {
  const bool is_split = std::ranges::any_of(request.route.other_slots, [&](Slot slot) {
    return proxy_.routes.find_owner(slot) != &shard;
  });
  request.is_exclusive |= is_split || request.has_several_watches() ||
                          request.route.changes_catalog ||
                          (request.route.has_script && !request.route.slot);
  if (has_exclusive_conflict(request) || may_overtake_watch(request, shard) ||
      (request.route.may_publish && may_message_overtake_write(shard))) [[unlikely]] {
    return false;
  }
  if (request.route.changes_catalog && shard.primary != nullptr &&
      shard.primary->is_version_4_node()) [[unlikely]] {
    if (const std::optional<bool> is_unblocked = check_change_for_version_4_node(request)) {
      return *is_unblocked;
    }
  }
  if (request.route.may_publish && message_probes_) [[unlikely]] {
    if (const std::optional<bool> is_unblocked = await_returned_messages(request)) {
      return *is_unblocked;
    }
  }
  if ((is_split || request.has_several_watches()) && !request.cross_shard) [[unlikely]] {
    if (const std::optional<bool> is_unblocked = dispatch_split_request(request)) {
      return *is_unblocked;
    }
  }
  if (key_order_ && may_use_unordered_keys(request, shard)) [[unlikely]] {
    order_by_shard(request, shard);
  }
  if (request.predecessors.is_allocated()) [[unlikely]] {
    dispatch_cache_.remove_answered_requests(request.predecessors.get_mutable());
  }
  const bool awaits_parts = request.cross_shard && !is_ready_to_decide(request);
  if ((is_reserved(shard) && !awaits_parts) || !request.predecessors->is_empty()) [[unlikely]] {
    return request.lets_others_pass();  // It is held.
  }
  if (const PendingRequest* later = find_overtaking_request(request, shard)) [[unlikely]] {
    if (later->shard != nullptr && can_repeat_later_reads(request)) {
      if (!is_first_unanswered(request)) {
        return false;
      }
      repeat_later_reads(request);
      return dispatch_to_shard(request, shard);
    }
    if (request.cross_shard && request.cross_shard->forbid_undeclared_keys()) {
      return dispatch_to_shard(request, shard);
    }
    if (later->circuit != nullptr) {  // The node may yet refuse it.
      later->circuit->is_awaited = true;
      return false;
    }
    ++proxy_.statistics.overtaken_request_count;
    fail_request(request, encode_error(kOvertakenError));
    return true;
  }
  if (awaits_parts) [[unlikely]] {
    return advance_cross_shard_request(request);
  }
  if (!proxy_.shared_reads.hot_reads.is_empty() || shared_read_count_ > 0) [[unlikely]] {
    if (const std::optional<bool> result = try_share_read(request, shard)) {
      return *result;
    }
  }
  // Closing the circuit of a blocking command must not end the watch of its client.
  const bool is_internal = request.capture != nullptr || request.may_block;
  std::unique_ptr<ShardCircuit>& circuit = get_state(shard).get_circuit(is_internal);
  NodeLink* link = is_split ? shard.primary : select_link(request, shard, circuit.get());
  if (link == nullptr || !link->serves_shard(shard.id)) [[unlikely]] {
    return wait_for_route(request, &shard);
  }
  if (link->get_id() == request.retry->refusing_link_id) [[unlikely]] {
    if (request.retry->last_error.starts_with("-CROSSSLOT") &&
        convert_to_cross_shard_pop(request)) {
      return dispatch_request(request);
    }
    // The map alone does not decide this, because it may show only a part of a group's move.
    // A script's route can also have a slot that an earlier redirect has named arbitrarily.
    const bool is_split_confirmed =
        is_split && (!request.route.has_script ||
                     (request.retry->redirect_slot &&
                      proxy_.routes.find_owner(*request.retry->redirect_slot) != &shard));
    if (is_split_confirmed ||
        ((request.route.has_script || request.may_block || request.route.may_publish) &&
         !request.cross_shard_pop && request.retry->last_error.starts_with("-CROSSSLOT"))) {
      fail_request(request, encode_error(describe_split_keys(request)));
      return true;
    }
    if (proxy_.now < request.retry->retry_time || is_behind_timed_out_request(request, shard)) {
      return wait_for_route(request, &shard);
    }
  }
  if (circuit && (&circuit->link != link || circuit->is_refusing || circuit->has_stale_watch))
      [[unlikely]] {
    if (circuit->find_first_request() != nullptr || circuit->is_refusing) {
      if (request.route.may_write && !circuit->was_primary) {
        prefers_primary_until_ = proxy_.now + kPrimaryPreferenceDuration;
      }
      circuit->is_awaited = true;
      return false;
    }
    circuit.reset();
  }
  if (request.watch && finish_without_watch(request, circuit.get())) [[unlikely]] {
    return true;
  }
  if (!circuit) {
    circuit = std::make_unique<ShardCircuit>(*this, shard, *link, ++proxy_.last_circuit_number,
                                             is_internal);
    circuit->sticky_until = proxy_.now + kStickyDuration;
    circuit->last_progress_time = proxy_.now;
    proxy_.circuits.push_back(*circuit);
  }
  send_request(request, *circuit);
  return true;
}

void RequestPipeline::register_as_waiting() {
  if (!std::exchange(is_registered_as_waiting_, true)) {
    proxy_.waiting_client_ids.push_back(connection_.session.id);
  }
}

// The watched keys end with their circuit. Any of them may have changed since.
bool RequestPipeline::finish_without_watch(PendingRequest& request, const ShardCircuit* circuit) {
  WatchState& watch = *request.watch;
  watch.is_lost |=
      watch.circuit_number != 0 && (circuit == nullptr || circuit->number != watch.circuit_number);
  if (!watch.is_lost || !request.ends_watch) {
    return false;
  }
  fail_request(request,
               connection_.session.resp_version == RespVersion::kResp3 ? "_\r\n" : "*-1\r\n");
  return true;
}

bool RequestPipeline::has_watch_circuit() {
  may_have_watch_circuit_ =
      may_have_watch_circuit_ && std::ranges::any_of(shards_, [](ShardState& state) {
        const ShardCircuit* circuit = state.get_circuit(/*is_internal=*/false).get();
        return circuit != nullptr && circuit->watch;
      });
  return may_have_watch_circuit_;
}

bool RequestPipeline::is_shard_usable(const ShardLinks& shard) {
  return get_state(shard).get_circuit(/*is_internal=*/false) ||
         (shard.primary != nullptr && shard.primary->serves_shard(shard.id));
}

// A message for another shard must await the earlier ones, here and at each subscriber. So only a
// removal changes the shard of a connection that has sent a message.
ShardLinks* RequestPipeline::select_message_shard() {
  if (message_shard_ != nullptr && !message_shard_->is_removed) {
    return message_shard_;
  }
  return write_shard_ != nullptr && !write_shard_->is_removed
             ? write_shard_
             : proxy_.routes.find_owner(select_home_slot());
}

// It stays the same while it works, so that a client's requests without keys keep their order.
Slot RequestPipeline::select_home_slot() {
  constexpr int kMaxDrawCount = 32;
  for (int draw_count = 0; draw_count < kMaxDrawCount; ++draw_count) {
    const ShardLinks* shard = proxy_.routes.find_owner(home_slot_);
    if (shard != nullptr && is_shard_usable(*shard)) {
      break;
    }
    home_slot_ = make_slot(proxy_.random.draw_below(kSlotCount));
  }
  return home_slot_;
}

NodeLink* RequestPipeline::select_link(const PendingRequest& request, const ShardLinks& shard,
                                       const ShardCircuit* circuit) const {
  if (const ShardState& state = shards_[shard.index]; !request.route.allows_replica ||
                                                      state.has_unknown_write ||
                                                      state.position_refresh_number != 0) {
    return shard.primary;
  }
  if (circuit != nullptr && (circuit->watch || proxy_.now < circuit->sticky_until)) {
    return circuit->was_primary ? shard.primary : &circuit->link;
  }
  return proxy_.now < prefers_primary_until_ ? shard.primary
                                             : RoutingTable::select_reader(shard, proxy_.now);
}

void RequestPipeline::record_write(const RequestRoute& route, ShardState& state) {
  state.has_written = true;
  if (!written_slots_) [[unlikely]] {
    written_slots_ = std::make_unique<std::bitset<kSlotCount>>();
  }
  route.visit_slots([this](Slot slot) { written_slots_->set(slot.value); });
}

FrameHeader RequestPipeline::make_frame_header() const {
  const Session& session = connection_.session;
  return {.user_index = static_cast<uint16_t>(session.credential_index),
          .is_resp3 = session.resp_version == RespVersion::kResp3,
          .is_in_lockstep = connection_.lockstep.is_in_lockstep()};
}

void RequestPipeline::send_request(PendingRequest& request, ShardCircuit& circuit) {
  ShardState& state = shards_[circuit.shard.index];
  const Session& session = connection_.session;
  const bool is_unordered_script =
      request.route.has_writing_script() && !request.route.may_publish &&
      (!request.route.slot || may_message_overtake_write(circuit.shard) ||
       has_message_on_other_shard(circuit.shard) || message_probes_);
  FrameHeader header = make_frame_header();
  header.allows_replica_reads = uses_replicas(session);
  header.value = is_unordered_script ? kUnorderedScriptValue
                                     : std::max(state.position, circuit.shard.min_position).value;
  proxy_.routes.send_view(circuit.shard, circuit.link);
  request.skipped_reply_count = request.preceding_reply_count;
  if (!request.script_digests.empty()) {
    // The node cannot ask for a source without closing the circuit, and so ending the watch.
    const bool sends_all = circuit.watch != nullptr;
    for (const std::string& load :
         proxy_.scripts.encode_missing_scripts(request.script_digests, circuit.link, sends_all)) {
      circuit.send_bytes(header, load);
      ++request.skipped_reply_count;
    }
    request.loads_scripts = request.skipped_reply_count > request.preceding_reply_count;
  }
  if (request.route.may_publish && has_message_on_other_shard(circuit.shard)) [[unlikely]] {
    circuit.send_bytes(header, encode_message_order(circuit.shard));
    ++request.skipped_reply_count;
  }
  if (session.tracking) [[unlikely]] {
    send_adoption(request, circuit.link, [&](std::string_view command) {
      circuit.send_bytes(header, command);
      ++request.skipped_reply_count;
    });
  }
  if (request.route.changes_catalog && !circuit.link.is_version_4_node()) [[unlikely]] {
    circuit.send_bytes(header, encode_presence(request, circuit.link));
    ++request.skipped_reply_count;
  }
  circuit.send_bytes(header, request.cross_shard ? request.cross_shard->encode_decision()
                                                 : get_request_bytes(request));
  circuit.await_reply(request);
  if (connection_.has_hung_up && (request.may_block || request.route.changes_catalog))
      [[unlikely]] {
    circuit.send_hangup();
  }

  --waiting_count_;
  request.state = PendingRequest::State::kSent;
  request.circuit = &circuit;
  request.shard = &circuit.shard;
  request.circuit_number = circuit.number;
  state.last_sent_number = std::max(state.last_sent_number, request.number);
  request.send_time = proxy_.now;
  request.last_map_version = proxy_.routes.get_version();
  exclusive_request_ = request.is_exclusive ? &request : nullptr;
  if (request.route.may_write) {
    record_write(request.route, state);
    // The effects of the others need not be in the entry that has their reply.
    const bool has_logged_reply = !request.route.changes_catalog && request.capture == nullptr;
    request.ticket = has_logged_reply ? circuit.make_write_ticket() : WriteTicket{};
  } else {
    last_read_number_ = std::max(last_read_number_, request.number);
  }
  if (request.route.is_keyless_message()) [[unlikely]] {
    message_shard_ = &circuit.shard;
  }
  if (!request.route.allows_replica) {
    circuit.sticky_until = proxy_.now + kStickyDuration;
  }
  if (request.watch || request.ends_watch) {
    // A retried transaction can follow a later WATCH, whose keys the node then forgets.
    if (circuit.watch && circuit.watch != request.watch) {
      circuit.watch->is_lost = true;
    }
    circuit.watch = request.ends_watch ? nullptr : request.watch;
    if (circuit.watch) {
      may_have_watch_circuit_ = true;
      circuit.watch->shard_index = circuit.shard.index;
    }
    unanswered_watch_ = request.ends_watch ? unanswered_watch_ : &request;
  }
  ++(circuit.was_primary ? proxy_.statistics.primary_request_count
                         : proxy_.statistics.replica_request_count);
}

std::string_view RequestPipeline::get_request_bytes(const PendingRequest& request) const {
  return request.input_bytes == 0
             ? *request.generated_bytes
             : connection_.input.get_view().substr(request.input_offset - connection_.input_offset,
                                                   request.input_bytes);
}

void RequestPipeline::parse_commands(const PendingRequest& request, RequestParser& parser,
                                     RequestList& requests) const {
  for (std::string_view bytes = get_request_bytes(request); !bytes.empty();) {
    bytes.remove_prefix(
        parser.parse_request(bytes, proxy_.settings.common.requests, requests.get_argument_sink())
            .request_bytes);
    requests.finish_request(KeyHasher(0));
  }
}

std::string RequestPipeline::describe_split_keys(const PendingRequest& request) const {
  RequestParser parser;
  RequestList requests;
  if (request.watch) {
    requests.get_argument_sink() = {"WATCH", request.watch->first_key};
    requests.finish_request(KeyHasher(0));
  }
  parse_commands(request, parser, requests);
  for (const SlotKey& key : requests.get_all_keys()) {
    const SlotKey& first_key = requests.get_all_keys().front();
    if (!request.cross_shard && proxy_.routes.find_owner(key.get_slot()) !=
                                    proxy_.routes.find_owner(first_key.get_slot())) {
      return format_text(
          "CROSSSLOT Keys '{}' and '{}' are on different shards, which {} cannot span. {}",
          sanitize_text(first_key.get_name()), sanitize_text(key.get_name()),
          request.may_block ? "a blocking stream read" : "a command of this request",
          kGroupingAdvice);
    }
  }
  return format_text(
      "CROSSSLOT The {} on different shards. {}",
      request.route.has_script ? "script uses undeclared keys" : "request names slots",
      kGroupingAdvice);
}

}  // namespace slotkv
