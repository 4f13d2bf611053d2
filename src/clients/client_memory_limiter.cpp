#include "clients/client_memory_limiter.h"

#include <algorithm>
#include <ranges>

namespace slotkv {
namespace {

// A connection that waits for a barrier reads this far ahead, so that the next one covers more.
constexpr size_t kMaxBarrierBacklogBytes = kMiB;
// A FIN arrives only after the input before it. So blocked clients are read while all input takes
// less than this fraction of its limit, which leaves a buffer room to double without pressure.
constexpr size_t kBlockedInputDivisor = 8;
constexpr Duration kMinIdleDuration = kPressureCheckInterval / 2;
// Extra readers share this fraction of the input limit. Each is granted at least one full read.
constexpr size_t kExtraInputDivisor = 16;
constexpr size_t kMinExtraInputBytes = 128 * kKiB;
// In a proxy, a reader that would exceed the input limit first waits for the reply to a request of
// this fraction of the limit, for up to kClientStallTimeout.
constexpr size_t kLargeRequestDivisor = 8;
// A preferred reader that blocks another request must receive this much per kClientStallTimeout.
constexpr size_t kMinReaderProgressBytes = 512 * kKiB;

// A proxy keeps a complete request in the input until its reply.
bool awaits_input(const ClientConnection& connection) {
  return connection.input.size() >= kSmallBufferBytes && !connection.has_backlog() &&
         connection.forwarded_bytes == 0;
}

bool has_large_waiting_write(const ClientConnection* connection) {
  return (connection->wait.reason == WaitReason::kLog ||
          connection->wait.reason == WaitReason::kCopiers) &&
         connection->input.size() >= kSmallBufferBytes;
}

}  // namespace

bool ClientMemoryLimiter::should_read(const ClientConnection& connection) {
  if (has_input_pressure()) {
    start_pressure_timer();
  }
  if (!connection.session.is_authenticated()) [[unlikely]] {
    return !connection.has_backlog();
  }
  if (connection.input.size() < kSmallBufferBytes) {
    return true;
  }
  const bool has_backlog = connection.has_backlog();
  if (has_input_pressure() && !connection.is_import_source) {
    return (connection.session.id == preferred_reader_id_ || is_extra_reader(connection)) &&
           !has_backlog;
  }
  if (is_barrier_wait(connection.wait.reason) &&
      connection.input.size() < kMaxBarrierBacklogBytes) {
    return true;
  }
  if (connection.session.blocked && input_bytes_ < limits_.max_input_bytes / kBlockedInputDivisor) {
    return true;
  }
  // Many clients write a whole pipeline before they read, and would deadlock if both directions
  // paused.
  return !has_backlog || connection.is_socket_full;
}

// Each reply takes at most half of the free memory, so a smaller one always finds room after it.
size_t ClientMemoryLimiter::get_allowance_under_pressure(const ClientConnection& connection) const {
  if (connection.output_charge.get_bytes() >= kSmallBufferBytes) {
    return 0;
  }
  return std::max(std::min(kSmallBufferBytes, limits_.max_output_bytes / 2),
                  connection.is_slow_reader ? 0 : get_free_output_bytes() / 2);
}

size_t ClientMemoryLimiter::get_awaited_free_bytes(const ClientConnection& connection) const {
  const size_t free_bytes_without_pressure =
      limits_.max_output_bytes - limits_.max_output_bytes / 2 + 1;
  return connection.is_slow_reader
             ? free_bytes_without_pressure
             : std::min(free_bytes_without_pressure, 4 * get_allowance_under_pressure(connection));
}

bool ClientMemoryLimiter::admits_large_push(const ClientConnection& connection,
                                            size_t byte_count) const {
  constexpr Duration kMaxBlockedDuration = 100ms;
  const size_t queued_bytes = connection.output_charge.get_bytes();
  const bool is_slow = now_ - connection.blocked_since.value_or(now_) >= kMaxBlockedDuration;
  return (queued_bytes < kKiB ||
          queued_bytes + byte_count <= limits_.max_subscriber_output_bytes) &&
         byte_count <= get_free_output_bytes() && !(is_slow && has_output_pressure());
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

void ClientMemoryLimiter::relieve_input_pressure() {
  const std::vector<ClientConnection*> largest_first =
      list_largest_first(connections_, &ClientConnection::input_charge);
  evict_stalled_connections(largest_first);
  for (ClientConnection* connection : largest_first) {
    if (input_bytes_ > limits_.max_input_bytes && connection->input_charge.get_bytes() > 0) {
      evict_connection(*connection, "input");
    }
    control_.schedule_update(*connection);
  }
  if (const ClientId id = select_reader(largest_first);
      std::exchange(preferred_reader_id_, id) != id) {
    turn_start_time_ = now_;
  }
  enforce_min_input_rate(select_extra_readers(largest_first));
  checked_input_bytes_ = input_bytes_;
  next_reader_ids_.clear();
  if (preferred_reader_id_ && has_input_pressure() && now_ >= stall_search_deadline_) {
    for (const ClientConnection* connection : std::views::reverse(largest_first)) {
      next_reader_ids_.push_back(connection->session.id);
    }
  }
}

bool ClientMemoryLimiter::advance_reader() {
  // Complete requests that wait for a log or a shard must not accumulate up to the limit.
  if (next_reader_ids_.empty() ||
      input_bytes_ > std::max(checked_input_bytes_, limits_.max_input_bytes / 16 * 9)) [[likely]] {
    return false;
  }
  if (const auto reader = connections_.find(preferred_reader_id_);
      reader != connections_.end() && reader->second->input.size() >= kSmallBufferBytes &&
      reader->second->forwarded_bytes == 0) {
    return false;
  }
  while (!next_reader_ids_.empty()) {
    const auto next = connections_.find(next_reader_ids_.back());
    next_reader_ids_.pop_back();
    if (next != connections_.end() && awaits_input(*next->second)) {
      preferred_reader_id_ = next->first;
      turn_start_time_ = now_;
      control_.schedule_update(*next->second);
      return true;
    }
  }
  return false;
}

// A client may await a reply before it continues.
bool ClientMemoryLimiter::is_sender_idle(const ClientConnection& connection,
                                         Duration duration) const {
  const MonotonicTime start_time =
      connection.is_reading ? connection.last_input_time
                            : std::max(connection.last_input_time, connection.last_send_time);
  return awaits_input(connection) && now_ - start_time >= duration &&
         control_.count_unread_bytes(connection) == 0;
}

void ClientMemoryLimiter::evict_stalled_connections(
    std::span<ClientConnection* const> largest_first) {
  if (!has_input_pressure()) {
    return;
  }
  // Stalled connections that remained just below half of the limit would soon renew the pressure.
  for (ClientConnection* connection : largest_first) {
    const bool is_urgent = input_bytes_ > limits_.max_input_bytes && now_ < stall_search_deadline_;
    if (is_sender_idle(*connection, kClientStallTimeout)) {
      stall_search_deadline_ = now_ + kClientStallTimeout;
      evict_connection(*connection, "input");
    } else if ((is_urgent && is_sender_idle(*connection, kMinIdleDuration)) ||
               (connection->input.size() >= kSmallBufferBytes &&
                is_receiver_stalled(*connection, now_))) {
      // A briefly idle sender may be healthy. If it extended the search, that might never end.
      evict_connection(*connection, "input");
    }
  }
}

ClientId ClientMemoryLimiter::select_reader(
    std::span<ClientConnection* const> largest_first) const {
  // Further requests would queue behind it until they reach the limit and are evicted.
  if (std::ranges::any_of(largest_first, has_large_waiting_write)) {
    return {};
  }
  const bool expects_free_memory =
      std::ranges::any_of(largest_first, [this](const ClientConnection* connection) {
        return connection->forwarded_bytes > 0 &&
               connection->input.size() >= limits_.max_input_bytes / kLargeRequestDivisor &&
               now_ - connection->last_input_time < kClientStallTimeout;
      });
  const ClientConnection* latest_sender = nullptr;  // The least likely to have stalled.
  for (const ClientConnection* connection : largest_first) {
    const size_t missing_bytes =
        subtract_saturating(connection->parser.get_announced_bytes(), connection->input.size());
    if (!awaits_input(*connection) ||
        (expects_free_memory && input_bytes_ + missing_bytes > limits_.max_input_bytes)) {
      continue;
    }
    if (now_ >= stall_search_deadline_) {
      return connection->session.id;
    }
    if (is_sender_idle(*connection, kMinIdleDuration)) {
      continue;
    }
    if (connection->session.id == preferred_reader_id_) {
      return preferred_reader_id_;
    }
    if (latest_sender == nullptr || connection->last_input_time > latest_sender->last_input_time) {
      latest_sender = connection;
    }
  }
  return latest_sender != nullptr ? latest_sender->session.id : ClientId{};
}

// While the preferred reader's sender is slow, other requests proceed if the rest that they
// have announced fits into a fixed share of the limit. Those that have waited longest go first.
bool ClientMemoryLimiter::select_extra_readers(std::vector<ClientConnection*> connections) {
  const auto count_missing_bytes = [](const ClientConnection& connection) {
    return std::max(
        subtract_saturating(connection.parser.get_announced_bytes(), connection.input.size()),
        kMinExtraInputBytes);
  };
  size_t free_bytes = limits_.max_input_bytes / kExtraInputDivisor;
  for (const auto& [id, extra] : std::exchange(extra_inputs_, {})) {
    const auto found = connections_.find(id);
    if (found != connections_.end() && found->second->input_offset < extra.start_offset) {
      const uint64_t end_offset = found->second->input_offset + found->second->input.size();
      free_bytes =
          subtract_saturating(free_bytes, subtract_saturating(end_offset, extra.start_offset));
      extra_inputs_[id] = {extra.start_offset};
    }
  }
  const auto reader = connections_.find(preferred_reader_id_);
  if (!has_input_pressure() || now_ < stall_search_deadline_ || reader == connections_.end() ||
      now_ - turn_start_time_ < kClientStallTimeout ||
      control_.count_unread_bytes(*reader->second) > 0) {
    return false;
  }
  free_bytes = std::min(free_bytes,
                        subtract_saturating(limits_.max_input_bytes,
                                            input_bytes_ + count_missing_bytes(*reader->second)) /
                            2);
  std::ranges::sort(connections, {}, &ClientConnection::last_input_time);
  const size_t share_bytes = free_bytes;
  bool has_blocked_request = false;
  for (const ClientConnection* connection : connections) {
    if (!awaits_input(*connection) || control_.count_unread_bytes(*connection) == 0) {
      continue;
    }
    const size_t missing_bytes = count_missing_bytes(*connection);
    has_blocked_request |= missing_bytes > share_bytes;
    if (missing_bytes <= free_bytes) {
      const uint64_t offset = connection->input_offset + connection->input.size();
      extra_inputs_.try_emplace(connection->session.id, ExtraInput{offset})
          .first->second.end_offset = offset + missing_bytes;
      free_bytes -= missing_bytes;
    }
  }
  return has_blocked_request;
}

void ClientMemoryLimiter::enforce_min_input_rate(bool blocks_request) {
  const auto found = connections_.find(preferred_reader_id_);
  if (found == connections_.end()) {
    return;
  }
  ClientConnection& reader = *found->second;
  const uint64_t offset = reader.input_offset + reader.input.size();
  if (reader_progress_time_ < turn_start_time_ ||
      offset >= reader_progress_offset_ + kMinReaderProgressBytes) {
    reader_progress_time_ = now_;
    reader_progress_offset_ = offset;
  } else if (blocks_request && now_ - reader_progress_time_ >= kClientStallTimeout) {
    stall_search_deadline_ = now_ + kClientStallTimeout;
    evict_connection(reader, "input");
  }
}

bool ClientMemoryLimiter::is_extra_reader(const ClientConnection& connection) const {
  const auto extra = extra_inputs_.find(connection.session.id);
  return extra != extra_inputs_.end() &&
         connection.input_offset + connection.input.size() < extra->second.end_offset;
}

void ClientMemoryLimiter::relieve_output_pressure() {
  for (ClientConnection* connection :
       list_largest_first(connections_, &ClientConnection::output_charge)) {
    if ((output_bytes_ > limits_.max_output_bytes && connection->is_socket_full) ||
        (has_output_pressure() && is_receiver_stalled(*connection, now_))) {
      evict_connection(*connection, "output");
    }
  }
}

void ClientMemoryLimiter::evict_connection(ClientConnection& connection,
                                           std::string_view buffer_kind) {
  control_.evict_connection(
      connection, buffer_kind,
      format_text("ERR buffered requests exceed max-input-memory={}", limits_.max_input_bytes));
}

}  // namespace slotkv
