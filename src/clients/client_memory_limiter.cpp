#include "clients/client_memory_limiter.h"

#include <algorithm>

#include "util/log.h"

namespace slotkv {
namespace {

constexpr Duration kPressureCheckInterval = 20ms;
// Under memory pressure, a connection that transfers nothing for this long is closed.
constexpr Duration kStallTimeout = 2s;
// A connection that waits for a barrier reads this far ahead, so that the next one covers more.
constexpr size_t kMaxBarrierBacklogBytes = kMiB;

}  // namespace

bool ClientMemoryLimiter::should_read(const ClientConnection& connection) {
  if (has_input_pressure()) {
    start_pressure_timer();
  }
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

void ClientMemoryLimiter::run_pressure_check() {
  if (next_pressure_check_ && *next_pressure_check_ <= now_) {
    next_pressure_check_.reset();
    relieve_input_pressure();
    relieve_output_pressure();
  }
}

void ClientMemoryLimiter::schedule_pressure_check() {
  if (input_bytes_ > limits_.max_input_bytes) {
    next_pressure_check_ = now_;
  } else if (has_input_pressure() || has_output_pressure()) {
    start_pressure_timer();
  }
}

void ClientMemoryLimiter::start_pressure_timer() {
  next_pressure_check_ = next_pressure_check_.value_or(now_ + kPressureCheckInterval);
}

std::vector<ClientConnection*> ClientMemoryLimiter::list_largest_first(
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

void ClientMemoryLimiter::relieve_input_pressure() {
  preferred_reader_id_ = {};
  bool is_large_request_waiting = false;
  for (ClientConnection* connection : list_largest_first(&ClientConnection::input_charge)) {
    const bool is_sender_stalled =
        connection->is_reading && now_ - connection->last_input_time >= kStallTimeout;
    const bool is_stalled = connection->input.size() >= kSmallBufferBytes &&
                            (is_sender_stalled || is_receiver_stalled(*connection));
    if (input_bytes_ > limits_.max_input_bytes || (has_input_pressure() && is_stalled)) {
      evict_connection(*connection, "input");
    } else if (!preferred_reader_id_ && !connection->schedule_hook.is_linked()) {
      preferred_reader_id_ = connection->session.id;
    }
    is_large_request_waiting |= connection->wait.reason == WaitReason::kLog &&
                                connection->input.size() >= kSmallBufferBytes;
    handler_.schedule_update(*connection);
  }
  // Further requests would queue behind it until they reach the limit and are evicted.
  if (is_large_request_waiting) {
    preferred_reader_id_ = {};
  }
}

void ClientMemoryLimiter::relieve_output_pressure() {
  for (ClientConnection* connection : list_largest_first(&ClientConnection::output_charge)) {
    if ((output_bytes_ > limits_.max_output_bytes && connection->is_socket_full) ||
        (has_output_pressure() && is_receiver_stalled(*connection))) {
      evict_connection(*connection, "output");
    }
  }
}

// Prefers the source with the largest partial request, and the next one while that sends nothing.
void ClientMemoryLimiter::relieve_source_pressure() {
  for (const auto& [id, connection] : connections_) {
    connection->is_preferred_source = false;
    if (connection->is_import_source) {
      handler_.schedule_update(*connection);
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

bool ClientMemoryLimiter::is_receiver_stalled(const ClientConnection& connection) const {
  return connection.is_socket_full && now_ - connection.last_send_time >= kStallTimeout;
}

void ClientMemoryLimiter::evict_connection(ClientConnection& connection,
                                           std::string_view buffer_kind) {
  log_warning(
      "closing client {} at {} to bound the node's {} buffers: input_bytes={} output_bytes={}",
      connection.session.id.value, connection.session.remote_address, buffer_kind,
      connection.input.size(), connection.output_charge.get_bytes());
  handler_.evict_connection(
      connection, connection.is_import_source && has_source_pressure()
                      ? format_text("IMPORTFULL buffered requests exceed max_source_bytes={}",
                                    max_source_bytes_)
                      : format_text("ERR buffered requests exceed max-input-memory={}",
                                    limits_.max_input_bytes));
}

}  // namespace slotkv
