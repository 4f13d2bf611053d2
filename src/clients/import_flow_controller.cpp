#include "clients/import_flow_controller.h"

#include <algorithm>
#include <array>
#include <set>

namespace slotkv {
namespace {

constexpr Duration kReleaseInterval = 100ms;
// Sources pause while this many iterations' worth of input is uncommitted, so that a client's write
// queues behind little more.
constexpr size_t kMaxPacedIterations = 8;
// On a node with few other requests, the import continues during a slow log sync.
constexpr size_t kMaxUnpacedIterations = 32;
// Keeps the uncommitted writes of other clients from starving a paced import.
constexpr Duration kMaxPacedPause = 2ms;
// While a member lags or the uncommitted log is long, sources are read once in this interval. Other
// clients can keep the log long indefinitely.
constexpr Duration kLaggingInterval = 40ms;
// Sources may have this fraction of maxclients or of the descriptors, whichever is lower.
constexpr size_t kConnectionShareDivisor = 4;
constexpr size_t kMaxDrainedSourceCount = 64;

}  // namespace

bool starts_with_source_command(std::string_view input) {
  constexpr size_t kMaxArrayHeaderBytes = 10;
  if (input.starts_with('*')) {
    input.remove_prefix(input.substr(0, kMaxArrayHeaderBytes).find('\n') + 1);
  }
  const auto is_prefix = [&](std::string_view text) {
    return equals_ignoring_case(input.substr(0, text.size()), text);
  };
  return std::ranges::any_of(
      std::to_array({"$6\r\nimport\r\n$5\r\napply", "$6\r\nimport\r\n$5\r\nbegin", "import apply ",
                     "import begin "}),
      is_prefix);
}

Status ImportFlowController::admit_source(ClientConnection& connection) {
  // maxclients applies to one node, and the descriptors to all nodes of its server.
  const size_t server_count =
      shared_source_count_ != nullptr ? *shared_source_count_ : source_count_;
  const auto [source_count, connection_limit] =
      server_count * kConnectionShareDivisor >= max_socket_count_
          ? std::pair(server_count, max_socket_count_)
          : std::pair(source_count_, limits_.max_client_count);
  if (source_count * kConnectionShareDivisor >= connection_limit) {
    return make_error(
        "IMPORTFULL import_sources={} is a quarter of the {} connections that maxclients and the "
        "descriptor limit allow",
        source_count, connection_limit);
  }
  if (buffer_bytes_ + connection.input.size() > get_admission_limit()) {
    return describe_full_buffers();
  }
  connection.is_import_source = true;
  update_charge(connection);
  return {};
}

Status ImportFlowController::admit_hangup(ClientConnection& connection) {
  const bool needs_draining = connection.is_import_source && !connection.session.is_closing &&
                              (!connection.has_ended_input || connection.has_backlog());
  connection.drained_count_charge.set_bytes(drained_count_, needs_draining ? 1 : 0);
  if (drained_count_ <= kMaxDrainedSourceCount) {
    return {};
  }
  connection.drained_count_charge.release_bytes(1);
  return make_error("IMPORTFULL {} sources that have ended their input still have requests",
                    kMaxDrainedSourceCount);
}

Error ImportFlowController::describe_full_buffers() const {
  return make_error("IMPORTFULL buffered requests exceed max_source_bytes={}", max_buffer_bytes_);
}

void ImportFlowController::record_input(ClientConnection& source, size_t byte_count) {
  quota_bytes_ -= static_cast<int64_t>(byte_count);
  has_used_quota_ = true;
  source.may_start_request = false;
  if ((quota_bytes_ <= 0 || !throttled_.empty()) && !source.throttle_hook.is_linked()) {
    // The other sources cannot be read before a preferred one has completed its request.
    throttled_.insert(source.is_preferred_source ? throttled_.begin() : throttled_.end(), source);
  }
}

bool ImportFlowController::allows_reading(const ClientConnection& connection) const {
  if (connection.throttle_hook.is_linked()) {
    return false;
  }
  if (!connection.is_import_source) [[likely]] {
    return true;
  }
  const bool has_small_backlog =
      connection.has_backlog() && connection.input.size() < kSmallBufferBytes;
  return !has_small_backlog &&
         (!next_selection_time_ || connection.is_preferred_source || connection.may_start_request);
}

MonotonicTime ImportFlowController::compute_grant_time(const ImportLoad& load) const {
  const size_t iteration_count = load.paced_iteration_bytes < load.max_iteration_bytes
                                     ? kMaxPacedIterations
                                     : kMaxUnpacedIterations;
  if (load.has_lagging_member ||
      load.uncommitted_bytes >= iteration_count * load.max_iteration_bytes) {
    return last_grant_time_ + kLaggingInterval;
  }
  const bool must_pause = load.uncommitted_bytes >= iteration_count * load.paced_iteration_bytes;
  return last_grant_time_ + (must_pause ? kMaxPacedPause : Duration{});
}

void ImportFlowController::grant_quota(const ImportLoad& load) {
  if (compute_grant_time(load) <= now_) {
    last_grant_time_ = now_;
    const auto granted_bytes = static_cast<int64_t>(load.paced_iteration_bytes);
    quota_bytes_ = std::min(quota_bytes_ + granted_bytes, granted_bytes);
    has_used_quota_ = quota_bytes_ < granted_bytes;
    // Each resumed source is expected to deliver up to one small buffer.
    for (int64_t remaining = quota_bytes_; remaining > 0 && !throttled_.empty();
         remaining -= static_cast<int64_t>(kSmallBufferBytes)) {
      control_.schedule_update(throttled_.front());
      throttled_.pop_front();
    }
  }
  next_grant_time_ = compute_grant_time(load);
}

void ImportFlowController::release_former_sources(const TransferManager& transfers) {
  if (source_count_ == 0 || now_ < next_release_time_) {
    return;
  }
  next_release_time_ = now_ + kReleaseInterval;
  for (const auto& [id, connection] : connections_) {
    if (connection->is_import_source && !transfers.is_import_source(id) &&
        !starts_with_source_command(connection->input.get_view())) {
      connection->is_import_source = false;
      update_charge(*connection);
      control_.schedule_update(*connection);
    }
  }
}

// Prefers the source with the largest partial request, and the next one while that sends nothing.
// Sources that stall just before the end of a request must not fill the buffers in this way.
void ImportFlowController::select_sources() {
  std::set<ClientId> former_ids;
  for (const auto& [id, connection] : connections_) {
    if (std::exchange(connection->is_preferred_source, false)) {
      former_ids.insert(id);
    }
    if (connection->is_import_source) {
      control_.schedule_update(*connection);
    }
  }
  bool has_active_source = false;
  bool has_preferred_source = false;
  for (ClientConnection* source :
       list_largest_first(connections_, &ClientConnection::source_charge)) {
    if (!has_pressure()) {
      break;
    }
    if (buffer_bytes_ > max_buffer_bytes_ || is_sender_stalled(*source, now_) ||
        is_receiver_stalled(*source, now_)) {
      control_.evict_connection(*source, "import", describe_full_buffers().message);
    } else if (!has_active_source && !source->has_backlog() &&
               (!has_preferred_source || former_ids.contains(source->session.id) ||
                buffer_bytes_ <= get_selection_limit())) {
      has_preferred_source = source->is_preferred_source = true;
      source->throttle_hook.unlink();
      has_active_source =
          !source->is_reading || now_ - source->last_input_time < kPressureCheckInterval;
    }
  }
  if (has_pressure()) {
    resume_starved_sources();
    next_selection_time_ = now_ + kPressureCheckInterval;
  } else {
    end_pressure();
  }
}

// A source without a partial request is never preferred, and its job would time out.
void ImportFlowController::resume_starved_sources() {
  if (now_ < next_starvation_check_time_ || buffer_bytes_ > get_selection_limit()) {
    return;
  }
  next_starvation_check_time_ = now_ + kPressureCheckInterval;
  size_t expected_bytes = buffer_bytes_;
  for (ClientConnection* source : list_paused_sources()) {
    if (source->input.empty() && expected_bytes <= get_selection_limit() &&
        now_ - source->last_input_time >= kClientStallTimeout) {
      source->may_start_request = true;
      expected_bytes += kSmallBufferBytes;
    }
  }
}

// If all paused sources resumed at once, their next reads together could exceed the limit.
void ImportFlowController::end_pressure() {
  next_selection_time_.reset();
  for (ClientConnection* source : list_paused_sources()) {
    throttled_.push_back(*source);
  }
}

std::vector<ClientConnection*> ImportFlowController::list_paused_sources() const {
  std::vector<ClientConnection*> sources;
  for (const auto& [id, connection] : connections_) {
    if (connection->is_import_source && !connection->is_reading &&
        !connection->throttle_hook.is_linked()) {
      sources.push_back(connection.get());
    }
  }
  std::ranges::sort(sources, {}, [](const ClientConnection* source) {
    return std::pair(source->last_input_time, source->session.id);
  });
  return sources;
}

}  // namespace slotkv
