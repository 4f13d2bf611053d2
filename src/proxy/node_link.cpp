#include "proxy/node_link.h"

#include "proxy/resp_text.h"
#include "util/log.h"
#include "util/partial_input.h"
#include "util/prefetch.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
constexpr Duration kTrimInterval = 5s;
// A link is pinged after this much silence while requests are recent, and otherwise rarely.
constexpr Duration kBusyPingInterval = 10ms;
constexpr Duration kIdlePingInterval = 100ms;
constexpr Duration kUnusedPingInterval = 5s;
constexpr Duration kMaxResponsiveSilence = 20ms;

// So much output fills packets, and does not wait for more.
constexpr size_t kMaxHeldBytes = 32 * kKiB;

}  // namespace

Duration NodeLink::get_silence() const {
  return ping_time_ ? std::max(environment_.now - *ping_time_ - 2 * round_trip_, Duration{})
                    : Duration{};
}

LinkCircuit& NodeLink::open_circuit(CircuitReceiver& owner) {
  std::vector<LinkCircuit*>& free_circuits =
      idle_circuits_.empty() ? closed_circuits_ : idle_circuits_;
  if (free_circuits.empty()) [[unlikely]] {
    SLOTKV_CHECK(circuits_.size() < kMaxCircuitCount);
    circuits_.push_back({*this, static_cast<uint16_t>(circuits_.size())});
    circuits_.back().next_write_id =
        LinkIdentity{series_id_, id_.value}.derive_write_id_base(circuits_.back().index);
    free_circuits.push_back(&circuits_.back());
  }
  LinkCircuit& circuit = *free_circuits.back();
  free_circuits.pop_back();
  min_idle_count_ = std::min(min_idle_count_, idle_circuits_.size());
  circuit.owner = &owner;
  request_timers();
  return circuit;
}

void NodeLink::send_data(LinkCircuit& circuit, FrameHeader header, std::string_view bytes) {
  header.circuit_index = circuit.index;
  header.user_index += environment_.settings.retired_user_count;
  last_request_time_ = environment_.now;
  if (connection_ != nullptr) [[likely]] {
    connection_->record_request();
  }
  first_send_time_ = first_send_time_.value_or(environment_.now);
  if (bytes.size() <= circuit.send_credit) [[likely]] {
    circuit.send_credit -= bytes.size();
    circuit.next_write_id += bytes.size();
    return send_frame(header, bytes);
  }
  circuit.unsent_header = header;
  circuit.unsent.append(bytes);
  send_unsent(circuit);
}

void NodeLink::prefetch_state() const {
  // The fields from `endpoint_` on serve no request.
  const char* bytes = reinterpret_cast<const char*>(this);
  for (; bytes < reinterpret_cast<const char*>(&endpoint_); bytes += kCacheLineBytes) {
    prefetch_object(*bytes);
  }
}

void NodeLink::prefetch_send_state() const {
  if (!idle_circuits_.empty()) {
    prefetch_object(*idle_circuits_.back());
  }
  __builtin_prefetch(output_.get_view().data() + output_.size(), /*rw=*/1);
}

void NodeLink::prefetch_circuits(std::string_view bytes, PrefetchedCircuits& circuits) const {
  while (circuits.size() < circuits.capacity() && input_.empty()) {
    const std::optional<Frame> frame = take_frame(bytes);
    if (!frame || frame->header.circuit_index >= circuits_.size()) {
      return;
    }
    circuits.push_back(&circuits_[frame->header.circuit_index]);
    prefetch_object(*circuits.back());
  }
}

void NodeLink::send_hangup(const LinkCircuit& circuit) {
  send_frame({.kind = FrameKind::kCredit, .circuit_index = circuit.index, .value = kHangupCredit});
}

void NodeLink::send_view(const ViewVersion& version, const ProxyView& view) {
  view_version_ = version;
  send_frame({.kind = FrameKind::kView}, encode_value(view));
}

void NodeLink::send_unsent(LinkCircuit& circuit) {
  const std::string_view bytes = circuit.unsent.get_view().substr(0, circuit.send_credit);
  if (bytes.empty()) {
    return;
  }
  circuit.send_credit -= bytes.size();
  circuit.next_write_id += bytes.size();
  send_frame(circuit.unsent_header, bytes);
  circuit.unsent.consume_front(bytes.size());
  if (circuit.unsent.empty()) {
    circuit.unsent = {};
  }
}

void NodeLink::set_circuit_reading(LinkCircuit& circuit, bool is_enabled) {
  circuit.is_reading = is_enabled;
  return_credit(circuit);
}

void NodeLink::return_credit(LinkCircuit& circuit) {
  if (circuit.uncredited_bytes >= kMinCreditBytes && circuit.is_reading && !circuit.is_closing) {
    send_frame({.kind = FrameKind::kCredit,
                .circuit_index = circuit.index,
                .value = std::exchange(circuit.uncredited_bytes, 0)});
    if (connection_ != nullptr) {
      connection_->request_immediate_flush();  // The node may be waiting for it.
    }
  }
}

void NodeLink::release_circuit(LinkCircuit& circuit) {
  circuit.owner = nullptr;
  set_circuit_reading(circuit, true);
  idle_circuits_.push_back(&circuit);
}

void NodeLink::close_circuit(LinkCircuit& circuit) {
  circuit.owner = nullptr;
  circuit.is_closing = true;
  circuit.unsent = {};
  send_frame({.kind = FrameKind::kClose, .circuit_index = circuit.index});
}

void NodeLink::close_unused_circuits() {
  const auto end = idle_circuits_.begin() +
                   static_cast<ptrdiff_t>(std::min(min_idle_count_, idle_circuits_.size()));
  for (LinkCircuit* circuit : std::span(idle_circuits_.begin(), end)) {
    close_circuit(*circuit);
  }
  idle_circuits_.erase(idle_circuits_.begin(), end);
  min_idle_count_ = idle_circuits_.size();
  trim_time_ = environment_.now;
}

void NodeLink::set_subscribed(bool is_subscribed) {
  if (is_ready()) {
    send_frame({.kind = FrameKind::kSubscribe, .value = is_subscribed ? 1U : 0U});
  }
}

void NodeLink::send_frame(FrameHeader header, std::string_view payload) {
  if (connection_ == nullptr) [[unlikely]] {  // An owner has closed a circuit during `disconnect`.
    return;
  }
  if (output_.empty()) {
    connection_->schedule_output(*this);
  }
  append_frame(output_, header, payload);
  if (output_.size() > kMaxHeldBytes) [[unlikely]] {
    connection_->request_immediate_flush();
  }
}

void NodeLink::send_ping() {
  const MonotonicTime now = environment_.now;
  ping_time_ = now;
  request_timers();
  send_frame(
      {.kind = FrameKind::kPing, .value = static_cast<uint64_t>(now.time_since_epoch().count())});
  connection_->request_immediate_flush();
}

void NodeLink::request_timers() {
  if (!is_linked()) {
    environment_.observer.activate_link(*this);
  }
}

void NodeLink::connect_if_due() {
  if (state_ != State::kDisconnected || environment_.now < backoff_.get_retry_time()) {
    return;
  }
  connection_ = &environment_.observer.open_connection(*this);
  id_ = connection_->get_id();
  last_input_time_ = environment_.now;
  series_id_ = series_id_ != 0 ? series_id_ : environment_.io.generate_token() | 1;
  send_handshake(State::kDialing);
}

void NodeLink::move_to_connection(ServerConnection& connection, uint64_t node_number) {
  const uint32_t number = connection.add_link(*this, node_number);
  std::exchange(connection_, &connection)->remove_link(*this, std::exchange(number_, number));
  output_.clear();
  is_legacy_node_ = false;
  send_handshake(State::kAuthenticating);
}

// One credential that the node accepts is enough, so that passwords can be replaced in any order.
void NodeLink::send_handshake(State state) {
  state_ = state;
  if (output_.empty()) {
    connection_->schedule_output(*this);
  }
  const std::vector<UserCredential>& credentials = environment_.settings.common.credentials;
  for (const UserCredential& credential : credentials) {
    output_.append(encode_command({"AUTH", credential.user_name, credential.password}));
  }
  const int64_t version = state == State::kDialing ? kMultiplexedLinkVersion : kLinkVersion;
  output_.append(encode_command({"CLIENT", "LINK", std::to_string(version)}));
  missing_reply_count_ = credentials.size() + 1;
  connection_->request_immediate_flush();
}

void NodeLink::disconnect_after_timeout() {
  connection_->record_timeout(kHandshakeTimeout);
  disconnect("the node does not answer");
}

void NodeLink::run_timers() {
  const MonotonicTime now = environment_.now;
  if (!is_ready()) {
    if (state_ != State::kDisconnected && now - last_input_time_ >= kHandshakeTimeout) {
      disconnect_after_timeout();
    }
    return;
  }
  if (get_silence() >= std::max(2 * environment_.settings.retry_timeout, kHandshakeTimeout)) {
    return disconnect_after_timeout();
  }
  if (now - trim_time_ >= kTrimInterval) {
    close_unused_circuits();
  }
  const Duration ping_interval = !has_open_circuits() ? kUnusedPingInterval
                                 : now - last_request_time_ < kIdlePingInterval ? kBusyPingInterval
                                                                                : kIdlePingInterval;
  if (!ping_time_ &&
      now - first_send_time_.value_or(last_input_time_) >= ping_interval + get_expected_latency()) {
    send_ping();
  }
  if (get_silence() >= kMaxResponsiveSilence && !std::exchange(is_unresponsive_, true)) {
    environment_.observer.handle_usability_change(*this);
  }
}

void NodeLink::receive_input(std::string_view bytes) {
  last_input_time_ = environment_.now;
  first_send_time_ = ping_time_ = std::nullopt;
  if (std::exchange(is_unresponsive_, false)) [[unlikely]] {
    environment_.observer.handle_usability_change(*this);
  }
  if (state_ < State::kAwaitingMap) [[unlikely]] {
    return receive_handshake_input(bytes);
  }
  const Status status = consume_input(input_, bytes, [this](std::string_view& input) -> Status {
    while (const std::optional<Frame> frame = take_frame(input)) {
      SLOTKV_RETURN_IF_ERROR(handle_frame(*frame));
    }
    return {};
  });
  if (!status) [[unlikely]] {
    disconnect(status.get_error().message);
  }
}

// Only a greeting can follow the replies at once. A node sends its first frame in answer to one.
void NodeLink::receive_handshake_input(std::string_view bytes) {
  const Result<std::optional<std::string>> reply = consume_input(
      input_, bytes, [this](std::string_view& input) { return take_handshake_reply(input); });
  if (!reply) {
    return disconnect(reply.get_error().message);
  }
  if (!*reply) {
    return;
  }
  const std::string& line = **reply;
  is_legacy_node_ = state_ == State::kDialing ? line.find(kLinkVersionError) == 1 : is_legacy_node_;
  if (line == "+OK") {
    return state_ == State::kDialing
               ? connection_->start_multiplexing(std::exchange(input_, {}).get_view())
               : identify_link();
  }
  if (state_ == State::kDialing && is_legacy_node_) {
    return send_handshake(State::kAuthenticating);
  }
  const std::string_view advice =
      line.starts_with("-NOAUTH")
          ? " (it accepts no password of this proxy's password-file or users-file)"
      : line.starts_with("-ERR") ? " (a proxy links only to nodes of 0.3.0 and later)"
                                 : "";
  disconnect(format_text("it answered {}{}", sanitize_text(line), advice));
}

// Each reply is one line.
Result<std::optional<std::string>> NodeLink::take_handshake_reply(std::string_view& bytes) {
  constexpr size_t kMaxLineBytes = 4 * kKiB;
  for (size_t line_end = 0; (line_end = bytes.find("\r\n")) != std::string_view::npos;) {
    const std::string_view line = bytes.substr(0, line_end);
    bytes.remove_prefix(line_end + 2);
    if (--missing_reply_count_ == 0) {
      return std::optional<std::string>(line);
    }
  }
  if (bytes.size() >= kMaxLineBytes) {
    return make_error("its reply is not RESP");
  }
  return std::optional<std::string>();
}

void NodeLink::identify_link() {
  state_ = State::kAwaitingMap;
  send_frame({.kind = FrameKind::kIdentity}, encode_value(LinkIdentity{series_id_, id_.value}));
  if (number_ != 0) {  // A node of 0.3.0 would close the link.
    send_frame({.kind = FrameKind::kLogReplies});
  }
  for (size_t index = 0; index < environment_.settings.retired_user_count; ++index) {
    send_frame({.kind = FrameKind::kUser}, encode_value(LinkUser{}));
  }
  send_users();
}

void NodeLink::send_users() {
  if (state_ < State::kAwaitingMap) {
    return;
  }
  const std::vector<UserCredential>& credentials = environment_.settings.common.credentials;
  const std::vector<UserCredential> open_access{{std::string(kDefaultUserName), &get_admin_role()}};
  for (const UserCredential& user : credentials.empty() ? open_access : credentials) {
    send_frame({.kind = FrameKind::kUser},
               encode_value(LinkUser{user.user_name, user.password, std::string(user.role->name)}));
  }
}

Status NodeLink::handle_frame(const Frame& frame) {
  if (frame.header.kind > FrameKind::kClose) [[unlikely]] {
    return handle_control_frame(frame);
  }
  if (frame.header.circuit_index >= circuits_.size()) [[unlikely]] {
    return make_error("it sent a frame for the unknown circuit {}", frame.header.circuit_index);
  }
  handle_circuit_frame(circuits_[frame.header.circuit_index], frame);
  return {};
}

Status NodeLink::handle_control_frame(const Frame& frame) {
  if (frame.header.kind == FrameKind::kMap) {
    denies_primary_role_ = frame.header.value != 0;
    return handle_map_frame(frame.payload);
  }
  if (frame.header.kind == FrameKind::kUserAccess) {
    if (const size_t user_index = frame.header.user_index; frame.header.value != 0) {
      denied_user_indexes_.erase(user_index);
    } else {
      denied_user_indexes_.insert(user_index);
      environment_.observer.handle_denied_user();
    }
    return {};
  }
  if (frame.header.kind == FrameKind::kDepartures) {
    return handle_departures(frame.payload);
  }
  if (frame.header.kind == FrameKind::kEndpoint) {
    is_alias_ = decode_value<Endpoint>(frame.payload) != endpoint_;
    return {};
  }
  if (frame.header.kind == FrameKind::kLogReplies) {
    logs_replies_ = true;
    position_ = {frame.header.value};
    if (const auto sequence = decode_value<uint64_t>(frame.payload);
        std::exchange(script_flush_sequence_, sequence) != sequence) {
      environment_.observer.handle_script_flush();
    }
    return {};
  }
  if (frame.header.kind == FrameKind::kSchedule) {
    return {};
  }
  if (frame.header.kind == FrameKind::kPing) {
    if (std::cmp_greater(frame.header.value, environment_.now.time_since_epoch().count())) {
      return make_error("it answered a ping with the future time {}", frame.header.value);
    }
    // It rises slowly, because a ping that a pause has delayed says nothing about the network.
    const Duration sample = environment_.now.time_since_epoch() - Duration(frame.header.value);
    round_trip_ = std::min(sample, round_trip_ + round_trip_ / 4 + 100us);
    return {};
  }
  return make_error("it sent a frame of kind {}", static_cast<int>(frame.header.kind));
}

void NodeLink::handle_circuit_frame(LinkCircuit& circuit, const Frame& frame) {
  if (frame.header.kind == FrameKind::kData) [[likely]] {
    circuit.uncredited_bytes += frame.payload.size();
    position_ = {frame.header.value};
    if (circuit.owner != nullptr) {
      circuit.owner->handle_circuit_data(circuit, frame.payload, {frame.header.value});
    }
    return_credit(circuit);
  } else if (frame.header.kind == FrameKind::kCredit) {
    circuit.send_credit += frame.header.value;
    send_unsent(circuit);
  } else {
    handle_close(circuit, frame.header.value != 0);
  }
}

Status NodeLink::handle_map_frame(std::string_view payload) {
  const std::optional<MapUpdate> update = decode_value<MapUpdate>(payload);
  if (!update) {
    return make_error("it sent a malformed map");
  }
  SLOTKV_RETURN_IF_ERROR(environment_.observer.handle_map_update(*update));
  removed_shard_ids_.insert(update->delta.removed_shard_ids.begin(),
                            update->delta.removed_shard_ids.end());
  const bool has_new_shard =
      std::exchange(shard_id_, update->sender_shard_id) != update->sender_shard_id;
  if (std::exchange(state_, State::kReady) != State::kReady || has_new_shard) {
    if (!std::exchange(logged_reason_, {}).empty()) {
      log_info("the link to {} works again", format_endpoint(endpoint_));
    }
    backoff_.clear_failures();
    round_trip_ = environment_.io.read_min_round_trip(connection_->get_id());
    environment_.observer.handle_usability_change(*this);
  }
  return {};
}

Status NodeLink::handle_departures(std::string_view payload) {
  auto departures = decode_value<std::vector<SlotDeparture>>(payload);
  if (!departures) {
    return make_error("it sent a malformed list of migrations");
  }
  departures_ = *std::move(departures);
  environment_.observer.handle_departure_change(*this);
  return {};
}

void NodeLink::handle_close(LinkCircuit& circuit, bool is_clean) {
  CircuitReceiver* owner = circuit.owner;
  if (owner == nullptr && !circuit.is_closing) {
    std::erase(idle_circuits_, &circuit);
  }
  closed_circuits_.push_back(&circuit);
  if (!circuit.is_closing) {
    close_circuit(circuit);
  }
  circuit.is_closing = false;
  circuit.is_reading = true;
  circuit.send_credit = kCircuitWindowBytes;
  circuit.uncredited_bytes = 0;
  if (owner != nullptr) {
    owner->handle_circuit_closed(is_clean);
  }
}

void NodeLink::disconnect(std::string_view reason) {
  if (state_ == State::kDisconnected) {
    return;
  }
  if (std::exchange(logged_reason_, reason) != reason) {
    const bool has_closed_silently =
        state_ == State::kDialing && connection_->is_output_sent() && missing_reply_count_ > 0;
    log_warning("no link to {}: {}{}", format_endpoint(endpoint_), reason,
                has_closed_silently ? " (check that --tls-cluster matches the node)" : "");
  }
  ++environment_.statistics.link_failure_count;
  std::exchange(connection_, nullptr)->remove_link(*this, std::exchange(number_, 0));
  id_ = {};
  state_ = State::kDisconnected;
  backoff_.record_failure(environment_.now);
  request_timers();
  for (LinkCircuit& circuit : circuits_) {
    if (CircuitReceiver* owner = std::exchange(circuit.owner, nullptr)) {
      owner->handle_circuit_closed(/*is_clean=*/false);
    }
  }
  circuits_.clear();
  idle_circuits_.clear();
  closed_circuits_.clear();
  loaded_scripts_.clear();
  view_version_ = {};
  denied_user_indexes_.clear();
  departures_.clear();
  removed_shard_ids_.clear();
  input_ = {};
  output_ = {};
  is_unresponsive_ = is_alias_ = logs_replies_ = false;
  first_send_time_ = ping_time_ = std::nullopt;
  environment_.observer.handle_usability_change(*this);
}

}  // namespace slotkv
