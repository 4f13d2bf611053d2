#pragma once

#include <map>
#include <span>

#include "clients/connection_control.h"
#include "config/node_settings.h"

namespace slotkv {

// Counts the buffered bytes of all connections, and decides which of them pause or are evicted.
//
// Input and output each have a node-wide limit. From half of it, large requests and replies wait,
// smaller ones proceed, and connections that make no progress are closed. At the limit, the largest
// user is closed. The input of import sources counts only toward the ImportFlowController's limit.
class ClientMemoryLimiter {
 public:
  ClientMemoryLimiter(const ClientLimits& limits, const ClientConnectionMap& connections,
                      ConnectionControl& control)
      : limits_(limits), connections_(connections), control_(control) {}

  void set_time(MonotonicTime now) { now_ = now; }
  size_t get_total_bytes() const { return input_bytes_ + output_bytes_; }
  bool has_output_pressure() const { return output_bytes_ >= limits_.max_output_bytes / 2; }
  size_t get_free_output_bytes() const {
    return subtract_saturating(limits_.max_output_bytes, output_bytes_);
  }

  void charge_output(ClientConnection& connection) {
    connection.output_charge.set_bytes(
        output_bytes_, connection.output.size() + connection.held_replies.size() +
                           connection.shared_values.get_value_bytes() + connection.forwarded_bytes);
  }
  void update_charges(ClientConnection& connection) {
    charge_output(connection);
    connection.input_charge.set_bytes(input_bytes_,
                                      connection.is_import_source ? 0 : connection.input.size());
    connection.unauthenticated_charge.set_bytes(
        unauthenticated_bytes_,
        connection.session.is_authenticated() ? 0 : connection.input.size());
  }
  // Whether `connection` must be closed, so that unauthenticated clients cause no input pressure.
  bool exceeds_unauthenticated_share(const ClientConnection& connection) const {
    return connection.unauthenticated_charge.get_bytes() > kKiB &&
           unauthenticated_bytes_ > limits_.max_input_bytes / 8;
  }

  // Returns the size of the largest reply that `connection` may produce now, possibly zero.
  size_t get_reply_allowance(const ClientConnection& connection) const {
    const size_t half_limit = limits_.max_output_bytes / 2;
    if (output_bytes_ >= half_limit) [[unlikely]] {
      return get_allowance_under_pressure(connection);
    }
    return connection.output_charge.get_bytes() < kMaxPipelinedReplyBytes ? half_limit : 0;
  }
  // The free output memory from which a reply that has exceeded its allowance is worth a retry.
  size_t get_awaited_free_bytes(const ClientConnection& connection) const;
  // A push cannot wait as a reply does, so a connection that does not admit one must be closed.
  bool admits_push(const ClientConnection& connection, size_t byte_count) const {
    const size_t queued_bytes = connection.output_charge.get_bytes();
    const bool is_small = queued_bytes + byte_count <=
                          std::min(kSmallBufferBytes, limits_.max_subscriber_output_bytes);
    return (is_small && (!connection.is_socket_full || byte_count <= get_free_output_bytes())) ||
           admits_large_push(connection, byte_count);
  }
  // Whether `byte_count` more bytes of input would cause no input pressure.
  bool has_input_capacity(size_t byte_count) const {
    return input_bytes_ + byte_count < limits_.max_input_bytes / 2;
  }
  // Also schedules the check that ends a pause under input pressure.
  bool should_read(const ClientConnection& connection);

  // Relieves input and output pressure, if a check is due.
  void run_pressure_check();
  // Prefers the next reader if the present one has completed its request, and returns whether it
  // has scheduled an update. The charges must be current.
  bool advance_reader();
  // Must follow the last change of the charges in an iteration.
  void schedule_pressure_check();
  MonotonicTime get_next_wakeup() const {
    return next_pressure_check_.value_or(MonotonicTime::max());
  }

 private:
  static constexpr size_t kMaxPipelinedReplyBytes = 4 * kMiB;

  // Part of a request that is received beside that of the preferred reader. Has input offsets.
  struct ExtraInput {
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;  // The connection is read up to here.
  };

  bool has_input_pressure() const { return input_bytes_ >= limits_.max_input_bytes / 2; }

  bool admits_large_push(const ClientConnection& connection, size_t byte_count) const;
  void start_pressure_timer();
  size_t get_allowance_under_pressure(const ClientConnection& connection) const;
  void relieve_input_pressure();
  // Whether `connection`, which may be paused, has sent none of its large request for `duration`.
  bool is_sender_idle(const ClientConnection& connection, Duration duration) const;
  void evict_stalled_connections(std::span<ClientConnection* const> largest_first);
  ClientId select_reader(std::span<ClientConnection* const> largest_first) const;
  // Returns whether a request has to wait for the preferred reader, since it exceeds the share.
  bool select_extra_readers(std::vector<ClientConnection*> connections);
  // Closes the preferred reader if `blocks_request` and its sender is below the minimum rate.
  void enforce_min_input_rate(bool blocks_request);
  bool is_extra_reader(const ClientConnection& connection) const;
  void relieve_output_pressure();
  void evict_connection(ClientConnection& connection, std::string_view buffer_kind);

  const ClientLimits& limits_;
  const ClientConnectionMap& connections_;
  ConnectionControl& control_;
  MonotonicTime now_;

  size_t input_bytes_ = 0;
  size_t unauthenticated_bytes_ = 0;  // Part of `input_bytes_`.
  size_t output_bytes_ = 0;

  // Under input pressure, the one connection that may continue to receive a large request.
  ClientId preferred_reader_id_;
  MonotonicTime turn_start_time_;
  // When that reader was last seen at the minimum rate, and its input offset then.
  MonotonicTime reader_progress_time_;
  uint64_t reader_progress_offset_ = 0;
  std::vector<ClientId> next_reader_ids_;  // As of the last check. Taken from the back.
  size_t checked_input_bytes_ = 0;         // `input_bytes_` after the last check.
  std::map<ClientId, ExtraInput> extra_inputs_;
  // Senders often stall together. So after one has, and until this time, an idle sender loses its
  // turn and is the first to be closed at the limit. Their timeouts then run concurrently.
  MonotonicTime stall_search_deadline_ = MonotonicTime::min();
  std::optional<MonotonicTime> next_pressure_check_;
};

}  // namespace slotkv
