#pragma once

#include <string>
#include <vector>

#include "clients/authentication_deadlines.h"
#include "clients/client_memory_limiter.h"
#include "commands/server_context.h"
#include "util/client_io.h"

namespace slotkv {

// Owns the client connections and moves their bytes.
class ClientTable final : private ClientMemoryLimiter::Handler {
 public:
  ClientTable(const NodeSettings& settings, NodeStatistics& statistics, ClientIo& io);

  void set_time(MonotonicTime now) {
    now_ = now;
    memory_.set_time(now);
  }

  // Events of the sockets. See Node.
  void open_connection(ClientId id, std::string remote_address);
  std::span<char> prepare_input(ClientId id);
  void commit_input(ClientId id, size_t byte_count);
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

  // See ClientMemoryLimiter.
  size_t get_reply_allowance(const ClientConnection& connection) const {
    return memory_.get_reply_allowance(connection);
  }
  void charge_output(ClientConnection& connection) { memory_.charge_output(connection); }

  // Includes `connection`, whose buffers or state have changed, in the next flush.
  void schedule_update(ClientConnection& connection) override {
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
  void set_max_source_bytes(size_t byte_count) { memory_.set_max_source_bytes(byte_count); }
  bool has_throttled_sources() const { return !throttled_.empty(); }
  size_t get_source_buffer_bytes() const { return memory_.get_source_bytes(); }

  // Sends output, applies backpressure and closes finished connections. Returns the IDs of the
  // import sources that it closed.
  std::vector<ClientId> flush_connections();
  MonotonicTime get_next_wakeup() const;

  std::vector<ClientSummary> list_clients() const;
  ClientTotals get_totals() const;

 private:
  ClientConnection& get_connection(ClientId id);
  void record_input(ClientConnection& connection, size_t byte_count);
  void update_connections(std::vector<ClientId>& closed_sources);
  void update_connection(ClientConnection& connection, std::vector<ClientId>& closed_sources);
  void send_output(ClientConnection& connection);
  void send_output_parts(ClientConnection& connection);
  void update_buffers(ClientConnection& connection);
  void evict_unauthenticated(ClientConnection& connection);
  void evict_connection(ClientConnection& connection, std::string_view error) override;

  const NodeSettings& settings_;
  NodeStatistics& statistics_;
  ClientIo& io_;
  MonotonicTime now_;

  size_t open_count_ = 0;
  int64_t source_quota_bytes_ = 0;
  MonotonicTime next_source_check_;

  ScheduleList ready_;
  ConnectionList<&ClientConnection::update_hook> updated_;
  ConnectionList<&ClientConnection::throttle_hook> throttled_;
  ClientMemoryLimiter memory_{settings_.clients, connections_, *this};
  AuthenticationDeadlines unauthenticated_{settings_.clients};
  ClientConnectionMap connections_;  // Their charges refer to `memory_`.
};

}  // namespace slotkv
