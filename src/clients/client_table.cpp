#include "clients/client_table.h"

#include <algorithm>

#include "commands/scripts/script_catalog.h"
#include "protocol/link_frame.h"
#include "util/byte_parts.h"
#include "util/log.h"

namespace slotkv {
namespace {

// The capacity that all empty buffers of one kind may keep together.
constexpr size_t kRetainedBufferBytes = 8 * kMiB;

// Whether the connection has nothing left to execute or to send.
bool is_finished(const ClientConnection& connection) {
  const bool accepts_requests =
      !connection.session.is_closing && (!connection.has_ended_input || connection.has_backlog());
  return !accepts_requests && connection.held_replies.empty() && connection.output.empty();
}

// The held replies lose their shared values too, so the connection must be aborted.
void discard_output(ClientConnection& connection) {
  connection.output = {};
  connection.shared_values = {};
}

// Whether the output should share a send with the replies of the connection's next turns. Only a
// ready connection qualifies, so its next turn repeats this check. See journal/overload.md.
bool should_coalesce_replies(const ClientConnection& connection, MonotonicTime now) {
  constexpr size_t kMaxCoalescedBytes = 16 * kKiB;
  constexpr Duration kMaxSendInterval = 100ms;
  return connection.input.size() >= kSmallBufferBytes && connection.has_backlog() &&
         connection.wait.reason == WaitReason::kNone &&
         connection.output.size() < kMaxCoalescedBytes && connection.shared_values.empty() &&
         now - connection.last_send_time < kMaxSendInterval;
}

void consume_output(ClientConnection& connection, size_t byte_count) {
  connection.output.consume_front(byte_count);
  connection.output_offset += byte_count;
}

// Returns how many bytes of the buffered output may be sent.
size_t count_sendable_bytes(const ClientConnection& connection) {
  if (!connection.session.is_output_held()) [[likely]] {
    return connection.output.size();
  }
  return connection.unconfirmed_replies.empty()
             ? 0
             : std::min<size_t>(
                   connection.output.size(),
                   connection.unconfirmed_replies.front().offset - connection.output_offset);
}

void record_send(ClientConnection& connection, MonotonicTime now) {
  constexpr Duration kSlowReadDuration = 100ms;
  connection.is_socket_full = count_sendable_bytes(connection) > 0;
  connection.has_released_replies = false;
  connection.last_send_time = now;
  const MonotonicTime start_time = connection.blocked_since.value_or(now);
  connection.is_slow_reader = now - start_time >= kSlowReadDuration;
  connection.blocked_since = connection.is_socket_full ? std::optional(start_time) : std::nullopt;
}

// Reserving this saves the copies of a doubling buffer. A client must send a share of what it
// announces, so that headers alone reserve little.
size_t estimate_request_bytes(const ClientConnection& connection) {
  constexpr size_t kMaxGrowthFactor = 32;
  constexpr size_t kTrailingOptionBytes = 256;
  const size_t announced_bytes = connection.parser.get_announced_bytes();
  return announced_bytes == 0 ? 0
                              : std::min(announced_bytes + kTrailingOptionBytes,
                                         kMaxGrowthFactor * connection.input.size());
}

// Returns the room after the buffered input that the incomplete request is expected to fill.
std::span<char> reserve_input(ClientConnection& connection) {
  const size_t missing_bytes =
      subtract_saturating(estimate_request_bytes(connection), connection.input.size());
  return {connection.input.prepare_append(missing_bytes), missing_bytes};
}

}  // namespace

ClientTable::ClientTable(const NodeSettings& settings, NodeStatistics& statistics, ClientIo& io)
    : settings_(settings), statistics_(statistics), io_(io) {}

ClientConnection& ClientTable::add_connection(ClientId id, std::string remote_address) {
  const auto [position, is_new] = connections_.emplace(id, std::make_unique<ClientConnection>());
  SLOTKV_CHECK(is_new);
  ClientConnection& connection = *position->second;
  connection.session.id = id;
  connection.session.remote_address = std::move(remote_address);
  connection.session.reset_user(settings_.credentials);
  connection.session.connect_time = connection.session.last_request_time = now_;
  return connection;
}

// After a failover, the clients of all proxies can be waiting for one node.
ClientConnection& ClientTable::open_circuit(ClientId id, std::string remote_address) {
  constexpr size_t kMaxCircuitsPerClient = 8;
  ClientConnection& connection = add_connection(id, std::move(remote_address));
  connection.session.is_proxied = true;
  if (++circuit_count_ > kMaxCircuitsPerClient * settings_.clients.max_client_count) {
    ++statistics_.rejected_connection_count;
    close_with_error(connection, "ERR max number of proxied clients reached");
  }
  return connection;
}

void ClientTable::open_connection(ClientId id, std::string remote_address) {
  ClientConnection& connection = add_connection(id, std::move(remote_address));
  connection.session.presence = {id.value, now_ - io_.measure_accept_delay(id)};
  unauthenticated_.update_connection(connection, now_);
  const bool is_below_client_limit =
      ++open_count_ <= settings_.clients.max_client_count + import_flow_.count_sources();
  if (is_below_client_limit && admit_unauthenticated(connection)) {
    ++statistics_.accepted_connection_count;
    return;
  }
  ++statistics_.rejected_connection_count;
  close_with_error(connection, is_below_client_limit
                                   ? "ERR max number of unauthenticated clients reached"
                                   : "ERR max number of clients reached");
}

void ClientTable::close_with_error(ClientConnection& connection, std::string_view error) {
  SLOTKV_CHECK(connection.held_replies.empty());
  statistics_.errors.record_error(error);
  ReplyWriter(connection.output, connection.session.resp_version).write_error(error);
  connection.session.is_closing = true;
  schedule_update(connection);
}

std::span<char> ClientTable::prepare_input(ClientId id) {
  ClientConnection& connection = get_connection(id);
  const bool is_limited =
      connection.is_import_source || !memory_.has_input_capacity(kMaxInPlaceInputBytes);
  return is_limited ? std::span<char>() : reserve_input(connection);
}

void ClientTable::commit_input(ClientId id, size_t byte_count) {
  ClientConnection& connection = get_connection(id);
  connection.input.commit_append(byte_count);
  record_input(connection, byte_count);
}

void ClientTable::receive_input(ClientId id, std::string_view bytes) {
  receive_input(get_connection(id), bytes);
}

void ClientTable::receive_input(ClientConnection& connection, std::string_view bytes) {
  reserve_input(connection);
  connection.input.append(bytes);
  record_input(connection, bytes.size());
}

void ClientTable::record_input(ClientConnection& connection, size_t byte_count) {
  ++statistics_.input_count;
  statistics_.input_bytes += byte_count;
  schedule_update(connection);
  if (connection.session.is_closing) {
    return;
  }
  connection.last_input_time = now_;
  statistics_.lockstep_request_count += connection.lockstep.record_input(
      connection.held_replies.empty() && connection.forwarded_bytes == 0 &&
      now_ - connection.last_send_time < 2 * settings_.batch_interval);
  if (!connection.has_backlog()) {
    ready_.push_back(connection);
  }
  if (connection.is_import_source) {
    import_flow_.record_input(connection, byte_count);
  }
}

void ClientTable::resume_sending(ClientId id) {
  ClientConnection& connection = get_connection(id);
  connection.is_socket_full = false;
  connection.has_released_replies = true;
  schedule_update(connection);
}

void ClientTable::record_hangup(ClientId id) {
  ClientConnection& connection = get_connection(id);
  connection.has_hung_up = true;
  connection.forbids_blocking_pops |= connection.wait.is_waiting_for_server();
  connection.session.is_closing |= connection.wait.ends_at_hangup;
  if (connection.wait.reason == WaitReason::kHandler) {
    wake_connection(connection);  // Its wait now has a limit.
  }
  schedule_update(connection);
}

void ClientTable::end_input(ClientId id) {
  get_connection(id).has_ended_input = true;
  record_hangup(id);
}

void ClientTable::abort_connection(ClientId id) {
  ClientConnection& connection = get_connection(id);
  connection.session.is_closing = true;
  connection.is_aborted = true;
  schedule_update(connection);
}

bool ClientTable::unblock_connection(ClientId id, UnblockReason reason) {
  ClientConnection* connection = find_connection(id);
  // Only its proxy can end the wait of a circuit.
  if (connection == nullptr || !connection->session.blocked || connection->session.is_proxied ||
      connection->session.is_closing || connection->session.blocked->unblock_reason) {
    return false;
  }
  connection->session.blocked->unblock_reason = reason;
  if (connection->has_backlog() && connection->wait.reason == WaitReason::kNone) {
    return true;  // It is already scheduled.
  }
  wake_connection(*connection);
  return true;
}

void ClientTable::release_replies(ClientConnection& connection, size_t byte_count) {
  if (connection.output.empty() && connection.held_replies.size() == byte_count) {
    connection.output.swap(connection.held_replies);
  } else {
    connection.output.append(connection.held_replies.get_view().substr(0, byte_count));
    connection.held_replies.consume_front(byte_count);
  }
  connection.has_released_replies = true;
  schedule_update(connection);
}

void ClientTable::replace_reply(ClientConnection& connection, size_t byte_count,
                                std::string_view error) {
  statistics_.errors.record_error(error);
  connection.held_replies.consume_front(byte_count);
  const size_t offset = connection.output.size();
  ReplyWriter(connection.output, connection.session.resp_version).write_error(error);
  connection.shared_values.replace_range(offset, byte_count, connection.output.size() - offset);
  connection.has_released_replies = true;
  schedule_update(connection);
}

void ClientTable::redirect_reply(ClientConnection& connection, size_t byte_count,
                                 std::string_view error) {
  const size_t offset = connection.output.size();
  replace_reply(connection, byte_count, error);
  if (connection.session.is_proxied) {
    connection.output.data()[offset] = kRefusalMarker;
    connection.session.is_closing = true;
  }
}

std::vector<ClientId> ClientTable::flush_connections() {
  memory_.run_pressure_check();
  while (unauthenticated_.get_first_deadline() <= now_) {
    evict_unauthenticated(get_connection(unauthenticated_.get_first_client_id()));
  }
  if (now_ >= get_idle_check_time()) [[unlikely]] {
    close_idle_connections();
  }
  std::vector<ClientId> closed_sources;
  update_connections(closed_sources);
  if (memory_.advance_reader()) {
    update_connections(closed_sources);
  }
  while (import_flow_.needs_source_selection()) {
    import_flow_.select_sources();
    update_connections(closed_sources);
  }
  memory_.schedule_pressure_check();
  return closed_sources;
}

void ClientTable::close_idle_connections() {
  last_idle_check_time_ = now_;
  const std::chrono::seconds timeout(settings_.clients.idle_timeout_seconds);
  for (const auto& [id, connection] : connections_) {
    const Session& session = connection->session;
    const bool is_exempt = session.is_link || session.is_proxied || session.subscriber ||
                           session.backup || connection->is_import_source;
    const bool has_request = connection->has_backlog() || !connection->held_replies.empty() ||
                             connection->forwarded_bytes > 0;
    const MonotonicTime activity_time = std::max(
        {session.last_request_time, connection->last_input_time, connection->last_send_time});
    if (!is_exempt && !has_request && now_ - activity_time >= timeout) {
      abort_connection(id);
    }
  }
}

MonotonicTime ClientTable::get_next_wakeup() const {
  return ready_.empty() ? std::min({memory_.get_next_wakeup(), import_flow_.get_next_wakeup(),
                                    unauthenticated_.get_first_deadline(), get_idle_check_time()})
                        : now_;
}

std::vector<ClientSummary> ClientTable::list_clients() const {
  std::vector<ClientSummary> clients;
  for (const auto& [id, connection] : connections_) {
    if (!connection->is_aborted) {
      clients.push_back(
          {&connection->session, connection->input.size(), connection->output_charge.get_bytes()});
    }
  }
  std::ranges::sort(clients, {}, [](const ClientSummary& client) { return client.session->id; });
  return clients;
}

ClientTotals ClientTable::get_totals() const {
  return {.client_count = open_count_ + circuit_count_,
          .buffer_bytes = memory_.get_total_bytes() + import_flow_.get_buffer_bytes()};
}

ClientConnection& ClientTable::get_connection(ClientId id) {
  const auto position = connections_.find(id);
  SLOTKV_CHECK(position != connections_.end());
  return *position->second;
}

ClientConnection* ClientTable::find_connection(ClientId id) {
  const auto position = connections_.find(id);
  return position != connections_.end() ? position->second.get() : nullptr;
}

const Session* ClientTable::find_session(ClientId id) {
  const ClientConnection* connection = find_connection(id);
  return connection != nullptr && !connection->is_closed && !connection->session.is_closing
             ? &connection->session
             : nullptr;
}

void ClientTable::update_connections(std::vector<ClientId>& closed_sources) {
  while (!updated_.empty()) {
    ClientConnection& connection = updated_.front();
    updated_.pop_front();
    update_connection(connection, closed_sources);
  }
}

void ClientTable::update_connection(ClientConnection& connection,
                                    std::vector<ClientId>& closed_sources) {
  const ClientId id = connection.session.id;
  if (connection.has_hung_up) [[unlikely]] {
    if (connection.session.catalog_change) {
      connection.session.catalog_change->has_client_hung_up = true;
    }
    if (const Status status = import_flow_.admit_hangup(connection); !status) {
      // Flapping sources cause thousands of these each second. It schedules another update.
      return evict_without_warning(connection, status.get_error().message);
    }
  }
  if (connection.is_aborted) {
    discard_output(connection);
  }
  if (connection.session.is_closing) {
    connection.input = {};
    connection.leave_queues();
  }
  send_output(connection);
  if (connection.unauthenticated_since || !connection.session.is_authenticated()) [[unlikely]] {
    // Requests are buffered while the socket is full, which only an authenticated client may cause.
    if (connection.is_socket_full && !connection.session.is_authenticated() &&
        !connection.is_aborted) {
      return evict_unauthenticated(connection);  // It schedules another update.
    }
    unauthenticated_.update_connection(connection, now_);
  }
  update_buffers(connection);
  if (memory_.exceeds_unauthenticated_share(connection)) [[unlikely]] {
    connection.input = {};
    update_buffers(connection);
    return evict_unauthenticated(connection);
  }

  if (!connection.is_closed && (connection.is_aborted || is_finished(connection))) {
    connection.is_closed = true;
    --(connection.session.is_proxied ? circuit_count_ : open_count_);
    unauthenticated_.update_connection(connection, now_);
    connection.session.subscriber.reset();
    connection.session.tracking.reset();
    connection.session.tracking_channel.reset();
    io_.close_client(id);
    if (connection.is_import_source) {
      closed_sources.push_back(id);
    }
  }
  if (connection.is_closed) {
    if (connection.held_replies.empty()) {
      connections_.erase(id);
    }
    return;
  }
  const bool should_read =
      memory_.should_read(connection) && !connection.has_ended_input &&
      (!connection.session.is_output_held() || !connection.unconfirmed_replies.empty()) &&
      import_flow_.allows_reading(connection);
  if (should_read != connection.is_reading) {
    connection.is_reading = !connection.is_reading;
    connection.last_input_time = now_;
    io_.set_client_reading(id, connection.is_reading);
  }
}

void ClientTable::send_output(ClientConnection& connection) {
  // Replies that need no commit, such as QUEUED, share one send with the held reply behind them.
  const bool is_due = connection.has_released_replies || connection.held_replies.empty();
  const size_t sendable_bytes = count_sendable_bytes(connection);
  if (sendable_bytes == 0 || connection.is_socket_full || !is_due ||
      should_coalesce_replies(connection, now_)) {
    return;
  }
  if (connection.shared_values.empty()) [[likely]] {
    const size_t sent_bytes = io_.send_to_client(
        connection.session.id, connection.output.get_view().substr(0, sendable_bytes));
    statistics_.output_bytes += sent_bytes;
    consume_output(connection, sent_bytes);
  } else {
    send_output_parts(connection);
  }
  record_send(connection, now_);
  if (connection.wait.reason == WaitReason::kOutput && !connection.session.is_closing) {
    wake_connection(connection);
  }
}

void ClientTable::send_output_parts(ClientConnection& connection) {
  constexpr size_t kMaxValuesPerSend = 256;
  for (bool is_socket_full = false; !is_socket_full && count_sendable_bytes(connection) > 0;) {
    const std::vector<std::string_view> parts = connection.shared_values.list_parts(
        connection.output.get_view().substr(0, count_sendable_bytes(connection)),
        kMaxValuesPerSend);
    const size_t sent_bytes = io_.send_parts_to_client(connection.session.id, parts);
    statistics_.output_bytes += sent_bytes;
    is_socket_full = sent_bytes < count_part_bytes(parts);
    consume_output(connection, connection.shared_values.consume_front(sent_bytes));
  }
}

void ClientTable::update_buffers(ClientConnection& connection) {
  memory_.update_charges(connection);
  import_flow_.update_charge(connection);
  // Sources send in turns, so the allocator gives each the same resident buffer.
  if (connection.is_import_source && connection.input.empty()) [[unlikely]] {
    connection.input = {};
  }
  release_capacity(connection.input, estimate_request_bytes(connection));
  release_capacity(connection.held_replies);
  release_capacity(connection.output);
}

void ClientTable::release_capacity(ByteBuffer& buffer, size_t expected_bytes) const {
  if (buffer.capacity() * connections_.size() > kRetainedBufferBytes &&
      std::max(buffer.size(), expected_bytes) < buffer.capacity() / 4) {
    buffer.shrink_to_fit();
  }
}

void ClientTable::evict_receiver(ClientConnection& connection) {
  log_warning("closing client {} at {}, whose waiting replies exceed max-output-memory",
              connection.session.id.value, connection.session.remote_address);
  ++statistics_.evicted_connection_count;
  abort_connection(connection.session.id);
  discard_output(connection);
}

void ClientTable::evict_subscriber(ClientConnection& connection) {
  ++statistics_.pubsub.evicted_subscriber_count;
  evict_connection(connection, "subscriber output",
                   "ERR a message exceeds the free part of max-output-memory");
}

bool ClientTable::admit_unauthenticated(const ClientConnection& connection) {
  if (!connection.unauthenticated_since ||
      unauthenticated_.count_connections() <= settings_.clients.max_unauthenticated_count) {
    return true;
  }
  const std::optional<ClientId> victim_id = unauthenticated_.select_victim(connection);
  if (victim_id) {
    evict_unauthenticated(get_connection(*victim_id));
  }
  return victim_id.has_value();
}

void ClientTable::evict_unauthenticated(ClientConnection& connection) {
  ++statistics_.evicted_connection_count;
  abort_connection(connection.session.id);
  unauthenticated_.update_connection(connection, now_);
}

void ClientTable::evict_connection(ClientConnection& connection, std::string_view buffer_kind,
                                   std::string_view error) {
  log_warning(
      "closing client {} at {} to bound the node's {} buffers: input_bytes={} output_bytes={}",
      connection.session.id.value, connection.session.remote_address, buffer_kind,
      connection.input.size(), connection.output_charge.get_bytes());
  evict_without_warning(connection, error);
}

void ClientTable::evict_without_warning(ClientConnection& connection, std::string_view error) {
  ++statistics_.evicted_connection_count;
  memory_.charge_output(connection);
  // An error can only answer the next request, and only if that has not started to run.
  if (connection.output_charge.get_bytes() == 0 && !connection.wait.retry_term) {
    close_with_error(connection, error);
  } else {
    abort_connection(connection.session.id);
    discard_output(connection);
  }
  connection.input = {};
  update_buffers(connection);
}

}  // namespace slotkv
