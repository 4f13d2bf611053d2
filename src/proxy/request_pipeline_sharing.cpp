// The reads of a RequestPipeline that share a request with others. See SharedReadCircuit.
//
// A node orders only the requests of one circuit. So a client's unanswered requests for a shard are
// either all on its own circuit, or all on one shared circuit.

#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

using State = PendingRequest::State;

// A circuit that is never idle is drained after this many consecutive hot reads.
constexpr uint32_t kMaxUnsharedReadCount = 64;

// Whether identical requests at one instant must get identical replies.
bool is_deterministic_read(const CommandSpec& command) {
  return std::holds_alternative<ReadHandler>(command.handler) && !command.flags.is_keyspace_wide &&
         !command.flags.is_blocking && command.name.find("rand") == std::string_view::npos;
}

}  // namespace

void RequestPipeline::record_large_reply(const PendingRequest& request, size_t reply_bytes) {
  if (reply_bytes > HotReadTable::kMaxReplyBytes || !is_shareable(request)) {
    return;
  }
  HotReadTable& table = proxy_.shared_reads.hot_reads;
  const uint64_t hash = HotReadTable::hash_request(get_request_bytes(request));
  if (table.count_reply(hash, proxy_.now)) {
    RequestParser parser;
    RequestList requests;
    parse_commands(request, parser, requests);
    if (is_deterministic_read(*requests.get_request(0).command)) {
      table.mark_as_hot(hash, reply_bytes, proxy_.now);
    }
  }
}

// A node must see each read of a client with tracking.
bool RequestPipeline::is_shareable(const PendingRequest& request) const {
  const RequestRoute& route = request.route;
  return !route.may_write && route.slot && route.other_slots.empty() && !route.has_script &&
         request.input_bytes > 0 && request.input_bytes <= HotReadTable::kMaxRequestBytes &&
         request.preceding_reply_count == 0 && !request.watch && !request.may_block &&
         !request.discards_reply && !request.is_exclusive && !request.forbids_sharing &&
         !request.cross_shard && !connection_.session.tracking;
}

std::optional<bool> RequestPipeline::try_share_read(PendingRequest& request, ShardLinks& shard) {
  ShardState& state = get_state(shard);
  const std::optional<bool> unshared_result =
      state.shared_read_count > 0 ? std::optional(request.lets_others_pass()) : std::nullopt;
  const ReadPosition position = std::max(state.position, shard.min_position);
  const size_t reply_bytes = is_shareable(request)
                                 ? proxy_.shared_reads.hot_reads.find_reply_bytes(
                                       HotReadTable::hash_request(get_request_bytes(request)))
                                 : 0;
  if (ShardCircuit* circuit = state.get_circuit(/*is_internal=*/false).get()) {
    circuit->hot_read_count = reply_bytes > 0 ? circuit->hot_read_count + 1 : 0;
    if (circuit->hot_read_count <= kMaxUnsharedReadCount || circuit->watch ||
        circuit->find_first_request() == nullptr) {
      return std::nullopt;
    }
    circuit->is_awaited = true;
    return false;
  }
  // Only a reply on a client's own circuit resolves the last four.
  NodeLink* link = select_link(request, shard, nullptr);
  if (reply_bytes == 0 || link == nullptr || !link->serves_shard(shard.id) ||
      position == kUnknownReadPosition || state.has_unknown_write || shard.is_down ||
      (request.route.allows_replica && state.position_refresh_number != 0)) {
    return unshared_result;
  }
  const size_t pending_bytes = &request == first_request_.get() ? 0 : connection_.forwarded_bytes;
  if (count_unsent_bytes() + pending_bytes >= get_max_reply_bytes()) {
    connection_.wait.reason = WaitReason::kOutput;  // The next send wakes the client.
    return false;
  }
  return join_shared_circuit(request, shard, *link, reply_bytes);
}

bool RequestPipeline::join_shared_circuit(PendingRequest& request, ShardLinks& shard,
                                          NodeLink& link, size_t reply_bytes) {
  ShardState& state = get_state(shard);
  const Session& session = connection_.session;
  const FrameHeader header{.user_index = static_cast<uint16_t>(session.credential_index),
                           .is_resp3 = session.resp_version == RespVersion::kResp3,
                           .allows_replica_reads = uses_replicas(session),
                           .is_in_lockstep = connection_.lockstep.is_in_lockstep(),
                           .value = std::max(state.position, shard.min_position).value};
  const SharedReadContext context{link.get_id(), shard.id,
                                  proxy_.settings.retired_user_count + header.user_index,
                                  header.is_resp3, header.allows_replica_reads};
  auto& circuits = proxy_.shared_reads.circuits;
  auto entry = circuits.find(context);
  if (state.shared_read_count > 0 &&
      (entry == circuits.end() || entry->second->get_number() != state.shared_circuit_number)) {
    return false;
  }
  if (entry == circuits.end() || entry->second->is_finished()) {
    auto circuit = std::make_unique<SharedReadCircuit>(proxy_, shard, link);
    entry = circuits.insert_or_assign(context, std::move(circuit)).first;
  }
  SharedReadCircuit& circuit = *entry->second;
  request.shared_read = std::make_unique<SharedReadMember>(*this, request, reply_bytes);
  connection_.forwarded_bytes += reply_bytes;
  state.shared_request_number =
      circuit.add_read(*request.shared_read, header, get_request_bytes(request),
                       state.shared_read_count > 0 ? state.shared_request_number : 0);
  ++state.shared_read_count;
  ++shared_read_count_;
  state.shared_circuit_number = request.circuit_number = circuit.get_number();
  state.last_sent_number = std::max(state.last_sent_number, request.number);
  --waiting_count_;
  request.state = State::kShared;
  request.shard = &shard;
  request.send_time = proxy_.now;
  return true;
}

void RequestPipeline::handle_shared_reply(PendingRequest& request, const SharedBytes& reply,
                                          ReadPosition position) {
  ShardState& state = shards_[request.shard->index];
  state.position = std::max(state.position, position);
  --state.shared_read_count;
  --shared_read_count_;
  SharedReadMember& member = *request.shared_read;
  connection_.forwarded_bytes += reply->size() - std::exchange(member.charged_bytes, reply->size());
  member.reply = reply;
  mark_as_answered(request);
  proxy_.statistics.node_durations.add_sample(proxy_.now - request.send_time);
  defer_advance();
}

void RequestPipeline::requeue_shared_read(PendingRequest& request, bool may_share_again) {
  discard_shared_read(request);
  request.forbids_sharing = !may_share_again;
  mark_as_waiting(request);
  ++proxy_.statistics.retried_request_count;
  is_blocked_ = true;
  defer_advance();
}

void RequestPipeline::discard_shared_read(PendingRequest& request) {
  if (request.state == State::kShared) {
    --shards_[request.shard->index].shared_read_count;
    --shared_read_count_;
  }
  connection_.forwarded_bytes -= request.shared_read->charged_bytes;
  request.shared_read.reset();
}

void RequestPipeline::output_shared_reply(PendingRequest& request) {
  SharedBytes& reply = request.shared_read->reply;
  // A TLS stream cannot send parts.
  if (proxy_.settings.common.tls.certificate_file.empty()) {
    std::vector<SharedValue> values{{0, std::move(reply)}};
    connection_.shared_values.append_values(values, connection_.output.size());
  } else {
    connection_.output.append(reply->get_part(0));
  }
  connection_.output.append("\r\n");
  discard_shared_read(request);
}

}  // namespace slotkv
