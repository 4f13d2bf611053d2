#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "clients/client_connection.h"
#include "config/node_settings.h"

namespace slotkv {

using ClientConnectionMap = boost::unordered_flat_map<ClientId, std::unique_ptr<ClientConnection>>;

// Counts the buffered bytes of all connections, and decides which of them pause or are evicted.
//
// Input and output each have a node-wide limit. From half of it, large requests and replies wait,
// small ones proceed, and connections that make no progress are closed. At the limit, the largest
// user is closed. The input of import sources has a further limit, which works in the same way.
class ClientMemoryLimiter {
 public:
  static constexpr size_t kSmallBufferBytes = 64 * kKiB;

  class Handler {
   public:
    // The result of should_read may have changed.
    virtual void schedule_update(ClientConnection& connection) = 0;
    // Must release the connection's buffers, call update_charges, and not destroy it yet. `error`
    // is the reply to its next request.
    virtual void evict_connection(ClientConnection& connection, std::string_view error) = 0;

   protected:
    ~Handler() = default;
  };

  ClientMemoryLimiter(const ClientLimits& limits, const ClientConnectionMap& connections,
                      Handler& handler)
      : limits_(limits), connections_(connections), handler_(handler) {}

  void set_time(MonotonicTime now) { now_ = now; }
  void set_max_source_bytes(size_t byte_count) {
    max_source_bytes_ = std::max(byte_count, kMinSourceLimitBytes);
  }
  size_t get_source_bytes() const { return source_bytes_; }
  size_t get_total_bytes() const { return input_bytes_ + output_bytes_; }

  void charge_output(ClientConnection& connection) {
    connection.output_charge.set_bytes(output_bytes_,
                                       connection.output.size() + connection.held_replies.size() +
                                           connection.shared_values.get_value_bytes());
  }
  void update_charges(ClientConnection& connection) {
    charge_output(connection);
    connection.input_charge.set_bytes(input_bytes_, connection.input.size());
    connection.source_charge.set_bytes(source_bytes_,
                                       connection.is_import_source ? connection.input.size() : 0);
  }

  // Returns the size of the largest reply that `connection` may produce now, possibly zero.
  size_t get_reply_allowance(const ClientConnection& connection) const {
    const size_t half_limit = limits_.max_output_bytes / 2;
    const size_t own_bytes = connection.output_charge.get_bytes();
    if (output_bytes_ < half_limit) [[likely]] {
      return own_bytes < kMaxPipelinedReplyBytes ? half_limit : 0;
    }
    return own_bytes < kSmallBufferBytes ? std::min(kSmallBufferBytes, half_limit) : 0;
  }
  // Whether `byte_count` more bytes of input would cause no input pressure.
  bool has_input_capacity(size_t byte_count) const {
    return input_bytes_ + byte_count < limits_.max_input_bytes / 2;
  }
  // Also schedules the check that ends a pause under input pressure.
  bool should_read(const ClientConnection& connection);

  // Relieves input and output pressure, if a check is due.
  void run_pressure_check();
  // Must follow the last change of the charges in an iteration.
  void schedule_pressure_check();
  // A preferred source whose input has been executed loses its preference.
  void update_source_preference(ClientConnection& connection) {
    if (connection.is_preferred_source && connection.source_charge.get_bytes() == 0) {
      connection.is_preferred_source = false;
      next_source_selection_ = now_;
    }
  }
  bool needs_source_selection() const {
    return has_source_pressure() != next_source_selection_.has_value() ||
           source_bytes_ > max_source_bytes_ ||
           next_source_selection_.value_or(MonotonicTime::max()) <= now_;
  }
  void relieve_source_pressure();
  MonotonicTime get_next_wakeup() const {
    return std::min(next_pressure_check_.value_or(MonotonicTime::max()),
                    next_source_selection_.value_or(MonotonicTime::max()));
  }

 private:
  static constexpr size_t kMaxPipelinedReplyBytes = 4 * kMiB;
  // Half of this exceeds what one loop iteration reads, so pausing at half keeps the limit.
  static constexpr size_t kMinSourceLimitBytes = 2 * kMiB;

  bool has_input_pressure() const { return input_bytes_ >= limits_.max_input_bytes / 2; }
  bool has_output_pressure() const { return output_bytes_ >= limits_.max_output_bytes / 2; }
  bool has_source_pressure() const { return source_bytes_ >= max_source_bytes_ / 2; }

  void start_pressure_timer();
  std::vector<ClientConnection*> list_largest_first(ByteCharge ClientConnection::* charge);
  bool is_receiver_stalled(const ClientConnection& connection) const;
  void relieve_input_pressure();
  void relieve_output_pressure();
  void evict_connection(ClientConnection& connection, std::string_view buffer_kind);

  const ClientLimits& limits_;
  const ClientConnectionMap& connections_;
  Handler& handler_;
  MonotonicTime now_;

  size_t input_bytes_ = 0;
  size_t output_bytes_ = 0;
  size_t source_bytes_ = 0;
  size_t max_source_bytes_ = kMinSourceLimitBytes;
  // Present while only the preferred sources read.
  std::optional<MonotonicTime> next_source_selection_;

  // Under input pressure, the one connection that may continue to receive a large request.
  ClientId preferred_reader_id_;
  std::optional<MonotonicTime> next_pressure_check_;
};

}  // namespace slotkv
