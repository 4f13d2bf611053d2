#include "node/client_table.h"

#include <algorithm>

#include "util/log.h"

namespace slotkv {
namespace {

constexpr Duration kSourceCheckInterval = 100ms;
constexpr Duration kPressureCheckInterval = 20ms;
// Under memory pressure, a connection that transfers nothing for this long is closed.
constexpr Duration kStallTimeout = 2s;
// A connection that waits for a barrier reads this far ahead, so that the next one covers more.
constexpr size_t kMaxBarrierBacklogBytes = kMiB;
// The capacity that all empty buffers of one kind may keep together.
constexpr size_t kRetainedBufferBytes = 8 * kMiB;

// Whether the connection has nothing left to execute or to send.
bool is_finished(const ClientConnection& connection) {
  const bool accepts_requests =
      !connection.session.is_closing &&
      (!connection.has_ended_input || connection.schedule_hook.is_linked());
  return !accepts_requests && connection.held_replies.empty() && connection.output.empty();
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

}  // namespace

ClientTable::ClientTable(const NodeSettings& settings, NodeStatistics& statistics, ClientIo& io)
    : settings_(settings), statistics_(statistics), io_(io) {}

void ClientTable::open_connection(ClientId id, std::string remote_address) {
  const auto [position, is_new] = connections_.emplace(id, std::make_unique<ClientConnection>());
  SLOTKV_CHECK(is_new);
  ClientConnection& connection = *position->second;
  connection.session.id = id;
  connection.session.remote_address = std::move(remote_address);
  connection.session.reset_user(settings_.credentials);
  connection.session.connect_time = connection.session.last_request_time = now_;
  track_authentication(connection);
  const bool is_below_client_limit = ++open_count_ <= settings_.clients.max_client_count;
  if (is_below_client_limit &&
      unauthenticated_.size() <= settings_.clients.max_unauthenticated_count) {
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

void ClientTable::receive_input(ClientId id, std::string_view bytes) {
  ClientConnection& connection = get_connection(id);
  statistics_.input_bytes += bytes.size();
  if (connection.session.is_closing) {
    return;
  }
  if (const size_t expected_bytes = estimate_request_bytes(connection);
      expected_bytes > connection.input.size()) [[unlikely]] {
    connection.input.prepare_append(expected_bytes - connection.input.size());
  }
  connection.input.append(bytes);
  connection.last_input_time = now_;
  statistics_.lockstep_request_count += connection.lockstep.record_input(
      connection.held_replies.empty() &&
      now_ - connection.last_send_time < 2 * settings_.batch_interval);
  if (!connection.schedule_hook.is_linked()) {
    ready_.push_back(connection);
  }
  if (connection.is_import_source) {
    source_quota_bytes_ -= std::ssize(bytes);
    if ((source_quota_bytes_ <= 0 || !throttled_.empty()) &&
        !connection.throttle_hook.is_linked()) {
      throttled_.push_back(connection);
    }
  }
  schedule_update(connection);
}

void ClientTable::resume_sending(ClientId id) {
  ClientConnection& connection = get_connection(id);
  connection.is_socket_full = false;
  connection.has_released_replies = true;
  schedule_update(connection);
}

void ClientTable::end_input(ClientId id) {
  ClientConnection& connection = get_connection(id);
  connection.has_ended_input = true;
  schedule_update(connection);
}

void ClientTable::abort_connection(ClientId id) {
  ClientConnection& connection = get_connection(id);
  connection.session.is_closing = true;
  connection.is_aborted = true;
  schedule_update(connection);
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
  ReplyWriter(connection.output, connection.session.resp_version).write_error(error);
  connection.has_released_replies = true;
  schedule_update(connection);
}

void ClientTable::grant_source_input(size_t byte_count) {
  const auto granted_bytes = static_cast<int64_t>(byte_count);
  source_quota_bytes_ = std::min(source_quota_bytes_ + granted_bytes, granted_bytes);
  // Each resumed source is expected to deliver up to one small buffer.
  for (int64_t remaining = source_quota_bytes_; remaining > 0 && !throttled_.empty();
       remaining -= static_cast<int64_t>(kSmallBufferBytes)) {
    schedule_update(throttled_.front());
    throttled_.pop_front();
  }
}

void ClientTable::release_former_sources(const TransferManager& transfers) {
  if (source_bytes_ == 0 || now_ < next_source_check_) {
    return;
  }
  next_source_check_ = now_ + kSourceCheckInterval;
  for (const auto& [id, connection] : connections_) {
    if (connection->is_import_source && !transfers.is_import_source(id)) {
      connection->is_import_source = false;
      update_buffers(*connection);
      schedule_update(*connection);
    }
  }
}

std::vector<ClientId> ClientTable::flush_connections() {
  if (next_pressure_check_ && *next_pressure_check_ <= now_) {
    next_pressure_check_.reset();
    relieve_input_pressure();
    relieve_output_pressure();
  }
  while (get_authentication_deadline() <= now_) {
    evict_unauthenticated(get_connection(unauthenticated_.begin()->second));
  }
  std::vector<ClientId> closed_sources;
  update_connections(closed_sources);
  while (has_source_pressure() != next_source_selection_.has_value() ||
         source_bytes_ > max_source_bytes_ ||
         next_source_selection_.value_or(MonotonicTime::max()) <= now_) {
    relieve_source_pressure();
    update_connections(closed_sources);
  }
  if (input_bytes_ > settings_.clients.max_input_bytes) {
    next_pressure_check_ = now_;
  } else if (has_input_pressure() || has_output_pressure()) {
    schedule_pressure_check();
  }
  return closed_sources;
}

MonotonicTime ClientTable::get_next_wakeup() const {
  return ready_.empty() ? std::min({next_pressure_check_.value_or(MonotonicTime::max()),
                                    next_source_selection_.value_or(MonotonicTime::max()),
                                    get_authentication_deadline()})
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
  return {.client_count = open_count_, .buffer_bytes = input_bytes_ + output_bytes_};
}

ClientConnection& ClientTable::get_connection(ClientId id) {
  const auto position = connections_.find(id);
  SLOTKV_CHECK(position != connections_.end());
  return *position->second;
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
  if (connection.is_aborted) {
    connection.output = {};
  }
  if (connection.session.is_closing) {
    connection.input = {};
    connection.schedule_hook.unlink();
  }
  send_output(connection);
  if (connection.unauthenticated_since || !connection.session.is_authenticated()) [[unlikely]] {
    // Requests are buffered while the socket is full, which only an authenticated client may cause.
    if (connection.is_socket_full && !connection.session.is_authenticated() &&
        !connection.is_aborted) {
      return evict_unauthenticated(connection);  // It schedules another update.
    }
    track_authentication(connection);
  }
  update_buffers(connection);
  if (connection.is_preferred_source && connection.source_charge.get_bytes() == 0) {
    connection.is_preferred_source = false;
    next_source_selection_ = now_;
  }

  if (!connection.is_closed && (connection.is_aborted || is_finished(connection))) {
    connection.is_closed = true;
    --open_count_;
    track_authentication(connection);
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
  if (has_input_pressure()) {
    schedule_pressure_check();
  }
  if (should_read(connection) != connection.is_reading) {
    connection.is_reading = !connection.is_reading;
    connection.last_input_time = now_;
    io_.set_client_reading(id, connection.is_reading);
  }
}

void ClientTable::send_output(ClientConnection& connection) {
  // Replies that need no commit, such as QUEUED, share one send with the held reply behind them.
  const bool is_due = connection.has_released_replies || connection.held_replies.empty();
  if (connection.output.empty() || connection.is_socket_full || !is_due) {
    return;
  }
  const size_t sent_bytes = io_.send_to_client(connection.session.id, connection.output.get_view());
  statistics_.output_bytes += sent_bytes;
  connection.output.consume_front(sent_bytes);
  connection.is_socket_full = !connection.output.empty();
  connection.has_released_replies = false;
  connection.last_send_time = now_;
  if (connection.wait.reason == WaitReason::kOutput && !connection.session.is_closing) {
    wake_connection(connection);
  }
}

void ClientTable::update_buffers(ClientConnection& connection) {
  charge_output(connection);
  connection.input_charge.set_bytes(input_bytes_, connection.input.size());
  connection.source_charge.set_bytes(source_bytes_,
                                     connection.is_import_source ? connection.input.size() : 0);
  for (ByteBuffer* buffer : {&connection.input, &connection.held_replies, &connection.output}) {
    if (buffer->capacity() * connections_.size() > kRetainedBufferBytes &&
        std::max(buffer->size(), buffer == &connection.input ? estimate_request_bytes(connection)
                                                             : 0) < buffer->capacity() / 4) {
      buffer->shrink_to_fit();
    }
  }
}

bool ClientTable::should_read(const ClientConnection& connection) const {
  if (connection.has_ended_input || connection.throttle_hook.is_linked()) {
    return false;
  }
  if (connection.is_import_source && next_source_selection_ && !connection.is_preferred_source) {
    return false;
  }
  const bool has_backlog = connection.schedule_hook.is_linked();
  if (connection.input.size() < kSmallBufferBytes) {
    return !(has_backlog && connection.is_import_source);
  }
  if (has_input_pressure()) {
    return connection.session.id == preferred_reader_id_ && !has_backlog;
  }
  if (is_barrier_wait(connection.wait.reason) &&
      connection.input.size() < kMaxBarrierBacklogBytes) {
    return true;
  }
  // Many clients write a whole pipeline before they read, and would deadlock if both directions
  // paused.
  return !has_backlog || connection.is_socket_full;
}

void ClientTable::track_authentication(ClientConnection& connection) {
  const bool is_pending =
      !connection.session.is_authenticated() && !connection.is_aborted && !connection.is_closed;
  std::optional<MonotonicTime>& since = connection.unauthenticated_since;
  if (is_pending && !since) {
    since = now_;
    unauthenticated_.emplace(now_, connection.session.id);
  } else if (!is_pending && since) {
    unauthenticated_.erase({*since, connection.session.id});
    since.reset();
  }
}

MonotonicTime ClientTable::get_authentication_deadline() const {
  return unauthenticated_.empty()
             ? MonotonicTime::max()
             : unauthenticated_.begin()->first + settings_.clients.authentication_timeout;
}

void ClientTable::evict_unauthenticated(ClientConnection& connection) {
  ++statistics_.evicted_connection_count;
  abort_connection(connection.session.id);
  track_authentication(connection);
}

void ClientTable::schedule_pressure_check() {
  next_pressure_check_ = next_pressure_check_.value_or(now_ + kPressureCheckInterval);
}

std::vector<ClientConnection*> ClientTable::list_largest_first(
    ByteCharge ClientConnection::* charge) {
  std::vector<ClientConnection*> connections;
  for (const auto& [id, connection] : connections_) {
    if (!connection->is_aborted && (connection.get()->*charge).get_bytes() > 0) {
      connections.push_back(connection.get());
    }
  }
  std::ranges::sort(connections, std::greater(), [&](const ClientConnection* connection) {
    return std::pair((connection->*charge).get_bytes(), connection->session.id);
  });
  return connections;
}

void ClientTable::relieve_input_pressure() {
  preferred_reader_id_ = {};
  bool is_large_request_waiting = false;
  for (ClientConnection* connection : list_largest_first(&ClientConnection::input_charge)) {
    const bool is_sender_stalled =
        connection->is_reading && now_ - connection->last_input_time >= kStallTimeout;
    const bool is_stalled = connection->input.size() >= kSmallBufferBytes &&
                            (is_sender_stalled || is_receiver_stalled(*connection));
    if (input_bytes_ > settings_.clients.max_input_bytes || (has_input_pressure() && is_stalled)) {
      evict_connection(*connection, "input");
    } else if (!preferred_reader_id_ && !connection->schedule_hook.is_linked()) {
      preferred_reader_id_ = connection->session.id;
    }
    is_large_request_waiting |= connection->wait.reason == WaitReason::kLog &&
                                connection->input.size() >= kSmallBufferBytes;
    schedule_update(*connection);
  }
  // Further requests would queue behind it until they reach the limit and are evicted.
  if (is_large_request_waiting) {
    preferred_reader_id_ = {};
  }
}

void ClientTable::relieve_output_pressure() {
  for (ClientConnection* connection : list_largest_first(&ClientConnection::output_charge)) {
    if ((output_bytes_ > settings_.clients.max_output_bytes && connection->is_socket_full) ||
        (has_output_pressure() && is_receiver_stalled(*connection))) {
      evict_connection(*connection, "output");
    }
  }
}

// Prefers the source with the largest partial request, and the next one while that sends nothing.
void ClientTable::relieve_source_pressure() {
  for (const auto& [id, connection] : connections_) {
    connection->is_preferred_source = false;
    if (connection->is_import_source) {
      schedule_update(*connection);
    }
  }
  bool has_active_source = false;
  for (ClientConnection* connection : list_largest_first(&ClientConnection::source_charge)) {
    if (!has_source_pressure()) {
      break;
    }
    const Duration idle_time =
        connection->is_reading ? now_ - connection->last_input_time : Duration{};
    if (source_bytes_ > max_source_bytes_ || idle_time >= kStallTimeout ||
        is_receiver_stalled(*connection)) {
      evict_connection(*connection, "import");
    } else if (!has_active_source && !connection->schedule_hook.is_linked()) {
      connection->is_preferred_source = true;
      connection->throttle_hook.unlink();
      has_active_source = idle_time < kPressureCheckInterval;
    }
  }
  next_source_selection_ =
      has_source_pressure() ? std::optional(now_ + kPressureCheckInterval) : std::nullopt;
}

bool ClientTable::is_receiver_stalled(const ClientConnection& connection) const {
  return connection.is_socket_full && now_ - connection.last_send_time >= kStallTimeout;
}

void ClientTable::evict_connection(ClientConnection& connection, std::string_view buffer_kind) {
  log_warning(
      "closing client {} at {} to bound the node's {} buffers: input_bytes={} output_bytes={}",
      connection.session.id.value, connection.session.remote_address, buffer_kind,
      connection.input.size(), connection.output_charge.get_bytes());
  ++statistics_.evicted_connection_count;
  // An error can only answer the next request, and only if that has not started to run.
  if (connection.output_charge.get_bytes() == 0 && !connection.wait.retry_term) {
    close_with_error(connection,
                     connection.is_import_source && has_source_pressure()
                         ? format_text("IMPORTFULL buffered requests exceed max_source_bytes={}",
                                       max_source_bytes_)
                         : format_text("ERR buffered requests exceed max-input-memory={}",
                                       settings_.clients.max_input_bytes));
  } else {
    abort_connection(connection.session.id);
    connection.output = {};
  }
  connection.input = {};
  update_buffers(connection);
}

}  // namespace slotkv
