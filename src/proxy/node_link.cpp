#include "proxy/node_link.h"

#include "proxy/resp_text.h"
#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
// A link is pinged after this much silence while requests are recent, and otherwise rarely.
constexpr Duration kBusyPingInterval = 10ms;
constexpr Duration kIdlePingInterval = 100ms;
constexpr Duration kUnusedPingInterval = 5s;
constexpr Duration kMaxResponsiveSilence = 20ms;

}  // namespace

Duration NodeLink::get_silence() const {
  return ping_time_ ? std::max(environment_.now - *ping_time_ - 2 * round_trip_, Duration{})
                    : Duration{};
}

LinkStream& NodeLink::open_stream(StreamReceiver& owner) {
  if (idle_streams_.empty()) [[unlikely]] {
    SLOTKV_CHECK(streams_.size() < kMaxStreamCount);
    streams_.push_back({*this, static_cast<uint16_t>(streams_.size())});
    idle_streams_.push_back(&streams_.back());
  }
  LinkStream& stream = *idle_streams_.back();
  idle_streams_.pop_back();
  stream.owner = &owner;
  return stream;
}

void NodeLink::send_data(LinkStream& stream, FrameHeader header, std::string_view bytes) {
  header.stream_index = stream.index;
  last_request_time_ = environment_.now;
  first_send_time_ = first_send_time_.value_or(environment_.now);
  if (bytes.size() <= stream.send_credit) [[likely]] {
    stream.send_credit -= bytes.size();
    return send_frame(header, bytes);
  }
  stream.unsent_header = header;
  stream.unsent.append(bytes);
  send_unsent(stream);
}

void NodeLink::send_unsent(LinkStream& stream) {
  const std::string_view bytes = stream.unsent.get_view().substr(0, stream.send_credit);
  if (bytes.empty()) {
    return;
  }
  stream.send_credit -= bytes.size();
  send_frame(stream.unsent_header, bytes);
  stream.unsent.consume_front(bytes.size());
  if (stream.unsent.empty()) {
    stream.unsent = {};
  }
}

void NodeLink::set_stream_reading(LinkStream& stream, bool is_enabled) {
  stream.is_reading = is_enabled;
  return_credit(stream);
}

void NodeLink::return_credit(LinkStream& stream) {
  if (stream.uncredited_bytes >= kMinCreditBytes && stream.is_reading && !stream.is_closing) {
    send_frame({.kind = FrameKind::kCredit,
                .stream_index = stream.index,
                .value = std::exchange(stream.uncredited_bytes, 0)});
  }
}

void NodeLink::release_stream(LinkStream& stream) {
  stream.owner = nullptr;
  set_stream_reading(stream, true);
  idle_streams_.push_back(&stream);
}

void NodeLink::close_stream(LinkStream& stream) {
  stream.owner = nullptr;
  stream.is_closing = true;
  stream.unsent = {};
  send_frame({.kind = FrameKind::kClose, .stream_index = stream.index});
}

void NodeLink::set_subscribed(bool is_subscribed) {
  if (is_ready()) {
    send_frame({.kind = FrameKind::kSubscribe, .value = is_subscribed ? 1U : 0U});
  }
}

void NodeLink::send_frame(FrameHeader header, std::string_view payload) {
  append_frame(output_, header, payload);
  schedule_flush();
}

void NodeLink::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) {
    environment_.observer.schedule_flush(*this);
  }
}

void NodeLink::resume_sending() {
  is_socket_full_ = false;
  schedule_flush();
}

void NodeLink::flush_output() {
  is_flush_scheduled_ = false;
  if (!output_.empty() && !is_socket_full_) {
    ++environment_.statistics.link_send_count;
    output_.consume_front(environment_.io.send_on_link(id_, output_.get_view()));
    is_socket_full_ = !output_.empty();
  }
}

// One credential that the node accepts is enough, so that passwords can be replaced in any order.
void NodeLink::connect_if_due() {
  if (state_ != State::kDisconnected || environment_.now < backoff_.get_retry_time()) {
    return;
  }
  state_ = State::kAuthenticating;
  id_ = environment_.io.open_link(endpoint_);
  last_input_time_ = environment_.now;
  const std::vector<UserCredential>& credentials = environment_.settings.common.credentials;
  for (const UserCredential& credential : credentials) {
    output_.append(encode_command({"AUTH", credential.user_name, credential.password}));
  }
  output_.append(encode_command({"CLIENT", "LINK", std::to_string(kLinkVersion)}));
  missing_reply_count_ = credentials.size() + 1;
  schedule_flush();
}

void NodeLink::run_timers() {
  const MonotonicTime now = environment_.now;
  if (!is_ready()) {
    if (state_ != State::kDisconnected && now - last_input_time_ >= kHandshakeTimeout) {
      disconnect("the node does not answer");
    }
    return;
  }
  const Duration ping_interval = !has_open_streams() ? kUnusedPingInterval
                                 : now - last_request_time_ < kIdlePingInterval ? kBusyPingInterval
                                                                                : kIdlePingInterval;
  if (!ping_time_ && now - first_send_time_.value_or(last_input_time_) >= ping_interval) {
    ping_time_ = now;
    send_frame(
        {.kind = FrameKind::kPing, .value = static_cast<uint64_t>(now.time_since_epoch().count())});
  }
  if (get_silence() >= kMaxResponsiveSilence && !std::exchange(is_unresponsive_, true)) {
    environment_.observer.handle_usability_change(*this);
  }
}

void NodeLink::receive_input(std::string_view bytes) {
  if (state_ == State::kAwaitingMap) [[unlikely]] {
    round_trip_ = environment_.now - last_input_time_;
  }
  last_input_time_ = environment_.now;
  first_send_time_ = ping_time_ = std::nullopt;
  if (std::exchange(is_unresponsive_, false)) [[unlikely]] {
    environment_.observer.handle_usability_change(*this);
  }
  const bool is_buffered = !input_.empty();
  if (is_buffered) {
    input_.append(bytes);
    bytes = input_.get_view();
  }
  Status status = receive_handshake_replies(bytes);
  while (status && state_ != State::kAuthenticating) {
    const std::optional<Frame> frame = take_frame(bytes);
    if (!frame) {
      break;
    }
    if (Status frame_status = handle_frame(*frame); !frame_status) [[unlikely]] {
      status = std::move(frame_status);
    }
  }
  if (!status) [[unlikely]] {
    return disconnect(status.get_error().message);
  }
  is_buffered ? input_.consume_front(input_.size() - bytes.size()) : input_.append(bytes);
}

// Each reply is one line.
Status NodeLink::receive_handshake_replies(std::string_view& bytes) {
  constexpr size_t kMaxLineBytes = 4 * kKiB;
  while (state_ == State::kAuthenticating) {
    const size_t line_end = bytes.find("\r\n");
    if (line_end == std::string_view::npos) {
      return bytes.size() < kMaxLineBytes ? Status() : make_error("its reply is not RESP");
    }
    const std::string_view line = bytes.substr(0, line_end);
    bytes.remove_prefix(line_end + 2);
    if (--missing_reply_count_ > 0) {
      continue;
    }
    if (line != "+OK") {
      const std::string_view advice =
          line.starts_with("-NOAUTH")
              ? " (it accepts no password of this proxy's password-file or users-file)"
          : line.starts_with("-ERR unknown") ? " (upgrade the node first)"
                                             : "";
      return make_error("it answered {}{}", sanitize_text(line), advice);
    }
    state_ = State::kAwaitingMap;
    send_users();
  }
  return {};
}

void NodeLink::send_users() {
  const std::vector<UserCredential>& credentials = environment_.settings.common.credentials;
  const std::vector<UserCredential> open_access{{std::string(kDefaultUserName), &get_admin_role()}};
  for (const UserCredential& user : credentials.empty() ? open_access : credentials) {
    send_frame({.kind = FrameKind::kUser},
               encode_value(LinkUser{user.user_name, user.password, std::string(user.role->name)}));
  }
}

Status NodeLink::handle_frame(const Frame& frame) {
  if (frame.header.kind == FrameKind::kMap) [[unlikely]] {
    return handle_map_frame(frame.payload);
  }
  if (frame.header.kind == FrameKind::kPing) [[unlikely]] {
    // It rises slowly, because a ping that a pause has delayed says nothing about the network.
    const Duration sample = environment_.now.time_since_epoch() - Duration(frame.header.value);
    round_trip_ = std::min(sample, round_trip_ + round_trip_ / 4 + 100us);
    return {};
  }
  if (frame.header.stream_index >= streams_.size()) [[unlikely]] {
    return make_error("it sent a frame for the unknown stream {}", frame.header.stream_index);
  }
  return handle_stream_frame(streams_[frame.header.stream_index], frame);
}

Status NodeLink::handle_stream_frame(LinkStream& stream, const Frame& frame) {
  if (frame.header.kind == FrameKind::kData) [[likely]] {
    stream.uncredited_bytes += frame.payload.size();
    if (stream.owner != nullptr) {
      stream.owner->handle_stream_data(stream, frame.payload, {frame.header.value});
    }
    return_credit(stream);
  } else if (frame.header.kind == FrameKind::kCredit) {
    stream.send_credit += frame.header.value;
    send_unsent(stream);
  } else if (frame.header.kind == FrameKind::kClose) {
    handle_close(stream, frame.header.value != 0);
  } else {
    return make_error("it sent a frame of kind {}", static_cast<int>(frame.header.kind));
  }
  return {};
}

Status NodeLink::handle_map_frame(std::string_view payload) {
  const std::optional<MapUpdate> update = decode_value<MapUpdate>(payload);
  if (!update) {
    return make_error("it sent a malformed map");
  }
  SLOTKV_RETURN_IF_ERROR(environment_.observer.handle_map_update(*update));
  const bool has_new_shard =
      std::exchange(shard_id_, update->sender_shard_id) != update->sender_shard_id;
  if (std::exchange(state_, State::kReady) != State::kReady || has_new_shard) {
    if (!std::exchange(logged_reason_, {}).empty()) {
      log_info("the link to {} works again", format_endpoint(endpoint_));
    }
    backoff_.clear_failures();
    environment_.observer.handle_usability_change(*this);
  }
  return {};
}

void NodeLink::handle_close(LinkStream& stream, bool is_clean) {
  StreamReceiver* owner = stream.owner;
  if (owner != nullptr || stream.is_closing) {
    idle_streams_.push_back(&stream);
  }
  if (!stream.is_closing) {
    close_stream(stream);
  }
  stream.is_closing = false;
  stream.is_reading = true;
  stream.send_credit = kStreamWindowBytes;
  stream.uncredited_bytes = 0;
  if (owner != nullptr) {
    owner->handle_stream_closed(is_clean);
  }
}

void NodeLink::disconnect(std::string_view reason) {
  if (state_ == State::kDisconnected) {
    return;
  }
  if (std::exchange(logged_reason_, reason) != reason) {
    log_warning("no link to {}: {}", format_endpoint(endpoint_), reason);
  }
  ++environment_.statistics.link_failure_count;
  environment_.io.close_link(std::exchange(id_, {}));
  state_ = State::kDisconnected;
  backoff_.record_failure(environment_.now);
  for (LinkStream& stream : streams_) {
    if (StreamReceiver* owner = std::exchange(stream.owner, nullptr)) {
      owner->handle_stream_closed(/*is_clean=*/false);
    }
  }
  streams_.clear();
  idle_streams_.clear();
  loaded_scripts_.clear();
  input_ = {};
  output_ = {};
  is_unresponsive_ = is_socket_full_ = false;
  first_send_time_ = ping_time_ = std::nullopt;
  environment_.observer.handle_usability_change(*this);
}

}  // namespace slotkv
