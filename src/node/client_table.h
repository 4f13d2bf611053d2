#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "commands/server_context.h"
#include "node/client_connection.h"
#include "node/node_io.h"

namespace slotkv {

// Owns the client connections, moves their bytes, and bounds their buffers.
//
// Input and output each have a node-wide limit. From half of it, large requests and replies wait,
// small ones proceed, and connections that make no progress are closed. At the limit, the largest
// user is closed. The input of import sources has a further limit, which works in the same way.
class ClientTable {
 public:
  ClientTable(const NodeSettings& settings, NodeStatistics& statistics, ClientIo& io);

  void set_time(MonotonicTime now) { now_ = now; }

  // Events of the sockets. See Node.
  void open_connection(ClientId id, std::string remote_address);
  void receive_input(ClientId id, std::string_view bytes);
  void resume_sending(ClientId id);
  void end_input(ClientId id);
  // Discards the connection's unexecuted requests and unsent replies, and closes it at the next
  // flush.
  void abort_connection(ClientId id);

  // Sends `error` as the last reply. No reply may be held.
  void close_with_error(ClientConnection& connection, std::string_view error);

  // Connections that may have a request to run, in order of service.
  ScheduleList& get_ready_connections() { return ready_; }
  // Moves a connection to the end of the ready ones.
  void wake_connection(ClientConnection& connection) {
    connection.wait.reason = WaitReason::kNone;
    connection.schedule_hook.unlink();
    ready_.push_back(connection);
  }

  // Returns the size of the largest reply that `connection` may produce now, possibly zero.
  size_t get_reply_allowance(const ClientConnection& connection) const {
    const size_t half_limit = settings_.clients.max_output_bytes / 2;
    const size_t own_bytes = connection.output_charge.get_bytes();
    if (output_bytes_ < half_limit) [[likely]] {
      return own_bytes < kMaxPipelinedReplyBytes ? half_limit : 0;
    }
    return own_bytes < kSmallBufferBytes ? std::min(kSmallBufferBytes, half_limit) : 0;
  }

  void charge_output(ClientConnection& connection) {
    connection.output_charge.set_bytes(output_bytes_,
                                       connection.output.size() + connection.held_replies.size());
  }
  // Includes `connection`, whose buffers or state have changed, in the next flush.
  void schedule_update(ClientConnection& connection) {
    if (!connection.update_hook.is_linked()) {
      updated_.push_back(connection);
    }
  }

  // Moves the oldest `byte_count` bytes of held replies to the output.
  void release_replies(ClientConnection& connection, size_t byte_count);
  // Outputs an error in place of the oldest held reply, which has `byte_count` bytes.
  void replace_reply(ClientConnection& connection, size_t byte_count, std::string_view error);

  // Lets import sources deliver about `byte_count` more bytes, in the order in which they paused.
  void grant_source_input(size_t byte_count);
  // Stops charging the import budget for the buffered input of connections whose jobs have ended.
  void release_former_sources(const TransferManager& transfers);
  void set_max_source_bytes(size_t byte_count) {
    max_source_bytes_ = std::max(byte_count, kMinSourceLimitBytes);
  }
  bool has_throttled_sources() const { return !throttled_.empty(); }
  size_t get_source_buffer_bytes() const { return source_bytes_; }

  // Sends output, applies backpressure and closes finished connections. Returns the IDs of the
  // import sources that it closed.
  std::vector<ClientId> flush_connections();
  MonotonicTime get_next_wakeup() const;

  std::vector<ClientSummary> list_clients() const;
  ClientTotals get_totals() const;

 private:
  static constexpr size_t kSmallBufferBytes = 64 * kKiB;
  static constexpr size_t kMaxPipelinedReplyBytes = 4 * kMiB;
  // Half of this exceeds what one loop iteration reads, so pausing at half keeps the limit.
  static constexpr size_t kMinSourceLimitBytes = 2 * kMiB;

  ClientConnection& get_connection(ClientId id);
  bool has_input_pressure() const { return input_bytes_ >= settings_.clients.max_input_bytes / 2; }
  bool has_source_pressure() const { return source_bytes_ >= max_source_bytes_ / 2; }
  bool has_output_pressure() const {
    return output_bytes_ >= settings_.clients.max_output_bytes / 2;
  }

  void update_connections(std::vector<ClientId>& closed_sources);
  void update_connection(ClientConnection& connection, std::vector<ClientId>& closed_sources);
  void send_output(ClientConnection& connection);
  void update_buffers(ClientConnection& connection);
  bool should_read(const ClientConnection& connection) const;

  void track_authentication(ClientConnection& connection);
  MonotonicTime get_authentication_deadline() const;
  void evict_unauthenticated(ClientConnection& connection);

  void schedule_pressure_check();
  std::vector<ClientConnection*> list_largest_first(ByteCharge ClientConnection::* charge);
  bool is_receiver_stalled(const ClientConnection& connection) const;
  void relieve_input_pressure();
  void relieve_output_pressure();
  void relieve_source_pressure();
  void evict_connection(ClientConnection& connection, std::string_view buffer_kind);

  const NodeSettings& settings_;
  NodeStatistics& statistics_;
  ClientIo& io_;
  MonotonicTime now_;

  size_t open_count_ = 0;
  size_t input_bytes_ = 0;
  size_t output_bytes_ = 0;
  size_t source_bytes_ = 0;
  size_t max_source_bytes_ = kMinSourceLimitBytes;
  // Present while only the preferred sources read.
  std::optional<MonotonicTime> next_source_selection_;
  int64_t source_quota_bytes_ = 0;
  MonotonicTime next_source_check_;

  // Under input pressure, the one connection that may continue to receive a large request.
  ClientId preferred_reader_id_;
  std::optional<MonotonicTime> next_pressure_check_;

  // The open connections that have yet to authenticate, by their `unauthenticated_since`.
  std::set<std::pair<MonotonicTime, ClientId>> unauthenticated_;

  ScheduleList ready_;
  ConnectionList<&ClientConnection::update_hook> updated_;
  ConnectionList<&ClientConnection::throttle_hook> throttled_;
  boost::unordered_flat_map<ClientId, std::unique_ptr<ClientConnection>> connections_;
};

}  // namespace slotkv
